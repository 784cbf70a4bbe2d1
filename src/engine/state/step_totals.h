#pragma once

#include <array>
#include <cstdint>

#include "base/arithmetic.h"

namespace paulimesh {

// What threads and workers count between two scaling passes. All fields are summed modulo 2^64, so the order is
// irrelevant. Norms are squared, of the scaled operator.
struct StepTotals {
  FixedPoint retained_norm = 0;
  // Sine branches of pairs that failed the branch test. A scaling pass adds each term's whole decay under its lazy
  // cosines, as if it had always had its final stored value, and each update of a stored value adds the correction.
  FixedPoint skipped_norm = 0;
  // Strings that were not created, and stored terms that were removed.
  FixedPoint dropped_norm = 0;
  uint64_t max_skipped_count = 0;  // An upper bound on the number of branches in skipped_norm.
  uint64_t dropped_count = 0;      // The number of nonzero addends of dropped_norm.
  uint64_t created_count = 0;
  uint64_t erased_count = 0;
  uint64_t swept_count = 0;       // Terms that the scaling pass found, including those that it removed.
  uint64_t retained_count = 0;    // Terms that the scaling pass left.
  uint64_t derivative_count = 0;  // Retained terms whose coefficient is at most the cutoff.
  // The counts above describe the full operator. These two count its representatives.
  uint64_t swept_stored_count = 0;
  uint64_t stored_count = 0;
  uint64_t branch_count = 0;
  uint64_t sent_count = 0;  // Branches sent to other workers.
  uint64_t served_count = 0;
  uint64_t wire_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t due_index_count = 0;  // Workers whose index would have to grow in the next scaling span.
  // For the OrbitRoundRunner.
  uint64_t zero_count = 0;  // Slots of terms with the value 0.
  uint64_t slot_count = 0;
  uint64_t thread_count = 0;
  uint64_t spare_memory_count = 0;     // Workers with more free memory than twice what they use.
  uint64_t memory_shortage_count = 0;  // Workers that lack the memory for a cache.

  // Accounts for a string that leaves the operator, or does not enter it, with `coefficient`.
  void drop_coefficient(double coefficient) {
    dropped_norm += convert_to_fixed_point(coefficient * coefficient);
    dropped_count += coefficient != 0 ? 1 : 0;
  }

  // Accounts for a new term that a rotation has counted with the value `stored`, and that is scaled to `coefficient`
  // and removed instead.
  void drop_created_term(double stored, double coefficient) {
    skipped_norm += convert_to_fixed_point(stored * stored) - convert_to_fixed_point(coefficient * coefficient);
    drop_coefficient(coefficient);
  }

  // Accounts for the number of terms before and after a scaling pass, if each term is its own orbit.
  void add_swept_terms(uint64_t term_count, uint64_t kept_count) {
    swept_count += term_count;
    erased_count += term_count - kept_count;
    retained_count += kept_count;
    swept_stored_count += term_count;
    stored_count += kept_count;
  }

  static constexpr size_t kFieldCount = 23;
  using Fields = std::array<uint64_t, kFieldCount>;

  StepTotals& operator+=(const StepTotals& other) {
    auto sums = std::bit_cast<Fields>(*this);
    const auto addends = std::bit_cast<Fields>(other);
    for (size_t field = 0; field < kFieldCount; ++field) sums[field] += addends[field];
    return *this = std::bit_cast<StepTotals>(sums);
  }
};

}  // namespace paulimesh
