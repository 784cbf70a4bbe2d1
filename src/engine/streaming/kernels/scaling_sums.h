#pragma once

#include <cstdint>

#include "engine/kernels/kernels.h"
#include "engine/kernels/vectors.h"

namespace paulimesh::PAULIMESH_TARGET {

// What the end of a scaling span adds to the StepTotals. Terms that are zero add nothing.
template <ColumnLayout kLayout>
class ScalingSums {
 public:
  // `scaled` is `stored` times its factors. Each term stands for `string_counts` strings.
  PAULIMESH_INLINE void add_decay(const ColumnVectors<kLayout>& stored, const ColumnVectors<kLayout>& scaled,
                                  Words string_counts) {
    skipped_norms_ += (stored.get_norms() - scaled.get_norms()) * string_counts;
  }

  // Returns one bit for each term that `cutoff` retains.
  PAULIMESH_INLINE uint64_t sweep_terms(const ColumnVectors<kLayout>& scaled, double cutoff, bool keeps_adjoints,
                                        Words string_counts) {
    const Reals coefficients = get_absolute(scaled.columns[kCoefficientColumn]);
    const uint64_t retained = scaled.find_retained_terms(cutoff, keeps_adjoints);
    const Words norms = scaled.get_norms() * string_counts;
    retained_norms_ = add_where(retained, retained_norms_, norms);
    dropped_norms_ = add_where(~retained, dropped_norms_, norms);
    dropped_counts_ = add_where(~retained & find_greater(coefficients, Reals{}), dropped_counts_, string_counts);
    if constexpr (kLayout.has_gradient)
      derivative_counts_ = add_where(retained & ~retains_term(coefficients, cutoff), derivative_counts_, string_counts);
    return retained;
  }

  void add_to_totals(StepTotals& totals) const {
    totals.skipped_norm += add_elements(skipped_norms_);
    totals.retained_norm += add_elements(retained_norms_);
    totals.dropped_norm += add_elements(dropped_norms_);
    totals.dropped_count += add_elements(dropped_counts_);
    totals.derivative_count += add_elements(derivative_counts_);
  }

 private:
  Words skipped_norms_{};
  Words retained_norms_{};
  Words dropped_norms_{};
  Words dropped_counts_{};
  Words derivative_counts_{};
};

}  // namespace paulimesh::PAULIMESH_TARGET
