#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "engine/streaming/kernels/batch_table.h"
#include "engine/streaming/kernels/scaling_sums.h"

namespace paulimesh::PAULIMESH_TARGET {

// Does the work of the scaling pass for a ComponentBatch. Each function takes a group of up to 64 terms.
template <ColumnLayout kLayout, uint32_t kWordCount>
class BatchScaler {
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

 public:
  BatchScaler(const RoundContext& context, const StreamedPass& pass, StreamWorkspace& stream, Workspace& workspace)
      : context_(context),
        pass_(pass),
        stream_(stream),
        batch_(stream.batch),
        table_(pass, stream.batch),
        workspace_(workspace) {}

  // Applies the cosines and the cutoff. Returns one bit for each term that is retained.
  __attribute__((noinline)) uint64_t scale_terms(size_t first, size_t count) {
    uint64_t* factors = &batch_.round_attenuations[first];
    if (!pass_.earlier_blocks.empty()) {
      for (size_t term = 0; term < count; ++term) factors[term] += batch_.earlier_attenuations[first + term];
      convert_to_factors(factors, count);
    }
    const Columns columns = pad_group(first, count);
    ScalingSums<kLayout> sums;
    const double cutoff = pass_.scaling->cutoff;
    const bool keeps_adjoints = pass_.scaling->keeps_adjoints;
    uint64_t retained = 0;
    for (size_t term = 0; term < count; term += kRealsPerVector) {
      const ColumnVectors<kLayout> stored = load_columns(columns, term);
      const auto scaled = stored.multiply_columns(load_value<Reals>(factors + term));
      store_columns(columns, term, scaled);
      sums.add_decay(stored, scaled, Words{} + 1);
      retained |= sums.sweep_terms(scaled, cutoff, keeps_adjoints, Words{} + 1) << term;
    }
    StepTotals& totals = workspace_.totals;
    sums.add_to_totals(totals);
    retained &= make_low_bits(count);
    totals.max_skipped_count += bound_gate_counts(first, count);
    totals.add_swept_terms(count, std::popcount(retained));
    return retained;
  }

  // Applies the cosines to the members of orbits.
  __attribute__((noinline)) void scale_members(size_t first, size_t count) {
    const Columns columns = pad_group(first, count);
    const Words gate_count = Words{} + context_.scaling_span.gate_count;
    ScalingSums<kLayout> sums;
    const uint64_t* factors = &batch_.round_attenuations[first];
    Words skipped_counts{};
    for (size_t term = 0; term < count; term += kRealsPerVector) {
      const ColumnVectors<kLayout> stored = load_columns(columns, term);
      const auto scaled = stored.multiply_columns(load_value<Reals>(factors + term));
      store_columns(columns, term, scaled);
      const Words string_counts = load_string_counts(first + term);
      sums.add_decay(stored, scaled, string_counts);
      const Words bounds =
          multiply_low_half(KeyVectors<kWordCount>::load_keys(table_.get_keys() + first + term).count_modes(),
                            context_.scaling_span.max_mode_degree);
      skipped_counts += (bounds < gate_count ? bounds : gate_count) * string_counts;
    }
    sums.add_to_totals(workspace_.totals);
    workspace_.totals.max_skipped_count += add_elements(skipped_counts);
  }

  // Follows scale_members and MemberKernel::project_members, and applies the cutoff. Returns one bit for each member
  // that stands for a retained orbit.
  __attribute__((noinline)) uint64_t sweep_orbits(size_t first, size_t count) {
    const Columns columns = table_.get_columns();
    ScalingSums<kLayout> sums;
    Words swept_counts{};
    Words retained_counts{};
    uint64_t unused = 0;
    uint64_t retained = 0;
    for (size_t term = 0; term < count; term += kRealsPerVector) {
      const Words string_counts = load_string_counts(first + term);
      const uint64_t bits = sums.sweep_terms(load_columns(columns, first + term), pass_.scaling->cutoff,
                                             pass_.scaling->keeps_adjoints, string_counts);
      swept_counts += string_counts;
      retained_counts = add_where(bits, retained_counts, string_counts);
      unused |= find_equal(string_counts, Words{}) << term;
      retained |= bits << term;
    }
    const uint64_t swept = ~unused & make_low_bits(count);
    StepTotals& totals = workspace_.totals;
    sums.add_to_totals(totals);
    totals.swept_count += add_elements(swept_counts);
    totals.erased_count += add_elements(swept_counts - retained_counts);
    totals.retained_count += add_elements(retained_counts);
    totals.swept_stored_count += std::popcount(swept);
    totals.stored_count += std::popcount(swept & retained);
    return swept & retained;
  }

  // Adds the expectation values of the `selected` terms to Workspace::sums.
  __attribute__((noinline)) void evaluate_terms(size_t first, uint64_t selected) {
    const KeyGroup<kWordCount> group(&batch_.keys[first * kWordCount]);
    uint64_t passing = 0;
    for (const NibbleMatrix& matrix : pass_.scaling->checks) {
      std::array<WordPair, kKeyGroupSize> parities;
      group.evaluate_matrix(matrix, parities.data());
      for (size_t term = 0; term < kKeyGroupSize; term += kRealsPerVector) {
        const WordVectors words = load_pairs(&parities[term]);
        passing |= (find_equal(words.low, Words{}) | find_equal(words.high, Words{})) << term;
      }
    }
    visit_bits(selected & passing, [&](size_t index) { evaluate_term(first + index); });
  }

 private:
  using Columns = std::array<double*, kColumnCount>;

  static PAULIMESH_INLINE ColumnVectors<kLayout> load_columns(const Columns& columns, size_t first) {
    ColumnVectors<kLayout> vectors;
    for (uint32_t column = 0; column < kColumnCount; ++column)
      vectors.columns[column] = load_value<Reals>(columns[column] + first);
    return vectors;
  }

  static PAULIMESH_INLINE void store_columns(const Columns& columns, size_t first,
                                             const ColumnVectors<kLayout>& vectors) {
    for (uint32_t column = 0; column < kColumnCount; ++column)
      store_value(columns[column] + first, vectors.columns[column]);
  }

  [[nodiscard]] PAULIMESH_INLINE Words load_string_counts(size_t first) const {
    static_assert(sizeof(OrbitMember) == sizeof(uint32_t) && offsetof(OrbitMember, string_count) == 0);
    return __builtin_convertvector(load_value<Vector<uint32_t, kVectorBytes / 2>>(&batch_.members[first]), Words) &
           UINT16_MAX;
  }

  // Fills the last vector of the batch with terms that add nothing, and returns the columns of the group.
  PAULIMESH_INLINE Columns pad_group(size_t first, size_t count) {
    Columns columns = table_.get_columns();
    for (double*& column : columns) column += first;
    if (count == kKeyGroupSize) return columns;
    for (double* column : columns) store_value(column + count, Reals{});
    store_value(&batch_.round_attenuations[first + count], Words{});
    std::fill_n(table_.get_keys() + first + count, kRealsPerVector, StreamedKey<kWordCount>{});
    if (pass_.frames != nullptr) std::fill_n(&batch_.members[first + count], kRealsPerVector, OrbitMember{});
    return columns;
  }

  [[nodiscard]] PAULIMESH_INLINE uint64_t bound_gate_counts(size_t first, size_t count) const {
    const GateCountBounds& bounds = pass_.scaling->gate_count_bounds;
    if (bounds.are_equal) return count * bounds.bounds[0];
    const KeyFormat& format = context_.table.get_format();
    using Integers = Vector<int64_t>;
    Words excess{};
    for (size_t term = first; term < first + count; term += kRealsPerVector) {
      const auto keys = KeyVectors<kWordCount>::load_keys(table_.get_keys() + term);
      const auto lengths = Integers(keys.count_modes());
#pragma GCC unroll 3
      for (SizeClass size_class = 0; size_class < kLongClass; ++size_class) {
        Words boundary_modes{};
        for (uint32_t word = 0; word < kWordCount; ++word)
          boundary_modes |= keys.words[word] & bounds.boundary_modes[size_class][word];
        const Integers exceeds_class = format.is_sparse()
                                           ? lengths - (boundary_modes == 0) > format.get_max_length(size_class)
                                           : boundary_modes != 0;
        excess += Words(exceeds_class) & (bounds.bounds[size_class + 1] - bounds.bounds[size_class]);
      }
    }
    return count * bounds.bounds[0] + add_elements(excess);
  }

  __attribute__((noinline)) void evaluate_term(size_t term) {
    pass_.order.decode_modes(table_.get_keys()[term].words, workspace_.modes);
    double sign = 1;
    uint64_t orbit_size = 1;
    if (pass_.frames != nullptr) {
      // The rounding of the sum over the images depends on the string that they are computed from.
      sign = stream_.replace_by_representative(workspace_.modes).is_negative ? -1 : 1;
      orbit_size = batch_.members[term].string_count;
    }
    const double adjoint = add_expectations(pass_.scaling->evaluation, sign * batch_.columns[kCoefficientColumn][term],
                                            orbit_size, workspace_);
    if constexpr (kLayout.has_gradient) batch_.columns[kAdjointColumn][term] = sign * adjoint;
  }

  const RoundContext& context_;
  const StreamedPass& pass_;
  StreamWorkspace& stream_;
  ComponentBatch& batch_;
  BatchTable<kLayout, kWordCount> table_;
  Workspace& workspace_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
