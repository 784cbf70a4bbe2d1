#pragma once

#include <bit>
#include <cstdint>

#include "engine/kernels/kernels.h"
#include "engine/kernels/vectors.h"

namespace paulimesh::PAULIMESH_TARGET {

// What the end of a scaling span adds to the StepTotals. Terms that are zero add nothing.
template <ColumnLayout kLayout>
class ScalingSums {
 public:
  // `scaled` is `stored` times its factors. Returns one bit for each term that `cutoff` retains.
  PAULIMESH_INLINE uint64_t add_terms(const ColumnVectors<kLayout>& stored, const ColumnVectors<kLayout>& scaled,
                                      double cutoff, bool keeps_adjoints) {
    const Reals coefficients = get_absolute(scaled.columns[kCoefficientColumn]);
    const uint64_t retained = scaled.find_retained_terms(cutoff, keeps_adjoints);
    const Words norms = scaled.get_norms();
    skipped_norms_ += stored.get_norms() - norms;
    retained_norms_ = add_where(retained, retained_norms_, norms);
    dropped_norms_ = add_where(~retained, dropped_norms_, norms);
    dropped_count_ += std::popcount(~retained & find_greater(coefficients, Reals{}));
    if constexpr (kLayout.has_gradient)
      derivative_count_ += std::popcount(retained & ~retains_term(coefficients, cutoff));
    return retained;
  }

  void add_to_totals(StepTotals& totals) const {
    totals.skipped_norm += add_elements(skipped_norms_);
    totals.retained_norm += add_elements(retained_norms_);
    totals.dropped_norm += add_elements(dropped_norms_);
    totals.dropped_count += dropped_count_;
    totals.derivative_count += derivative_count_;
  }

 private:
  Words skipped_norms_{};
  Words retained_norms_{};
  Words dropped_norms_{};
  uint64_t dropped_count_ = 0;
  uint64_t derivative_count_ = 0;
};

}  // namespace paulimesh::PAULIMESH_TARGET
