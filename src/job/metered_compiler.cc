#include "job/metered_compiler.h"

namespace paulimesh {

std::shared_ptr<const Program> compile_within_budget(const Job& job, const RunSelection& selection,
                                                     MemoryBudget& budget) {
  const auto compiled = std::make_shared<std::pair<Reservation, Program>>(Reservation(budget), Program());
  run_with_heap_meter(compiled->first, [&] { compiled->second = compile_program(job, selection); });
  return {compiled, &compiled->second};
}

}  // namespace paulimesh
