#include "engine/transforms/transforms.h"

namespace paulimesh {

void change_basis(WorkerOperator&, const Basis&, const Basis&) {
  throw std::logic_error("change_basis is not implemented");
}
void apply_noise(WorkerOperator&, const NoiseLayer&) { throw std::logic_error("apply_noise is not implemented"); }
void remove_heavy_terms(WorkerOperator&, const Basis&) {
  throw std::logic_error("remove_heavy_terms is not implemented");
}

}  // namespace paulimesh
