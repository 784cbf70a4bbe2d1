#include "circuit/pauli_sum.h"

#include <algorithm>

namespace paulimesh {

PauliSum merge_terms(PauliSum sum) {
  // A stable sort adds the coefficients of a repeated string in file order.
  std::ranges::stable_sort(sum, {}, &ObservableTerm::pauli);
  PauliSum merged;
  merged.reserve(sum.size());
  for (ObservableTerm& term : sum) {
    if (!merged.empty() && merged.back().pauli == term.pauli) {
      merged.back().coefficient += term.coefficient;
    } else {
      merged.push_back(std::move(term));
    }
  }
  std::erase_if(merged, [](const ObservableTerm& term) { return term.coefficient == 0; });
  if (merged.empty()) merged.emplace_back();
  return merged;
}

}  // namespace paulimesh
