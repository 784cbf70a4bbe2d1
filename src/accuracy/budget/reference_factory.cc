#include "accuracy/budget/reference_factory.h"

#include "accuracy/cumulants/fermions/fermion_reference.h"
#include "accuracy/cumulants/spins/spin_reference.h"

namespace paulimesh {

std::unique_ptr<cumulants::ReferenceState> create_reference(const Program& program,
                                                            const matrix::LayerSchedule& schedule, size_t state_index,
                                                            ThreadPool& pool, MemoryBudget& budget) {
  // A horizon is inversely proportional to the rotation, and each period adds to all periods within it.
  constexpr double kMinRotation = 1e-4;
  if (schedule.get_period()->rotation < kMinRotation) return nullptr;
  if (program.initial_basis->algebra == Algebra::kPauli)
    return cumulants::create_spin_reference(program, schedule, state_index, pool, budget);
  return cumulants::create_fermion_reference(program, schedule, state_index, pool, budget);
}

}  // namespace paulimesh
