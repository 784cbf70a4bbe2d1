#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "engine/kernels/kernels.h"
#include "engine/kernels/key_kernel.h"
#include "engine/kernels/reversible_raise.h"

namespace paulimesh::PAULIMESH_TARGET {

// A batch and the cache lines that it touches fit the L1 cache, and a word has one bit for each of
// its pairs.
inline constexpr size_t kPairBatchSize = 64;

// Which terms of the pairs this worker holds. The source passed the branch test; the target is its partner.
enum class PairSides : uint8_t { kBoth, kSource, kTarget };

// The outcome of a rotation, with one bit for each pair.
struct PairOutcomes {
  uint64_t created_targets = 0;
  uint64_t activated_targets = 0;
  uint64_t branching_targets = 0;  // They pass the branch test of the same gate.
  uint64_t same_signatures = 0;    // Targets whose signature did not change.
  uint64_t raised_targets = 0;     // Their magnitude bucket needs an update.
  uint64_t raised_sources = 0;
};

// 32 bits that nearly always change when a term is rotated. `Integer` is uint64_t or Words.
template <typename Integer>
PAULIMESH_INLINE Integer compute_signature(Integer coefficient_bits, Integer tangent_bits) {
  const Integer sum = coefficient_bits + tangent_bits;
  return (sum ^ sum >> 32) & UINT32_MAX;
}

// Disjoint pairs as a structure of arrays, and their rotation.
//
// A term's coefficient is its stored value times its factor. A term on another worker has its coefficient as the stored
// value. Each side's update uses only its own stored value and factor and the other's coefficient, so its bits do not
// depend on which side is the source or on where the other side is.
template <ColumnLayout kLayout>
class alignas(kCacheLineBytes) PairBatch {
 public:
  template <typename T>
  using Array = std::array<T, kPairBatchSize + 8>;

  struct Side {
    std::array<Array<double>, kLayout.get_column_count()>
        stored;  // rotate_pairs replaces the old values with the new ones.
    Array<Attenuation> attenuations;
    Array<double> factors;  // rotate_pairs reads those of the local sides.

    // Computes the first `count` factors from the attenuations.
    void set_factors(size_t count) {
      store_value(&attenuations[count], Words{});
      for (size_t first = 0; first < count; first += kRealsPerVector)
        store_value(&factors[first], compute_factors(load_value<Words>(&attenuations[first])));
    }
    PAULIMESH_INLINE void set_columns(size_t pair, const double* columns) {
      for (uint32_t column = 0; column < kLayout.get_column_count(); ++column) stored[column][pair] = columns[column];
    }
    PAULIMESH_INLINE void get_columns(size_t pair, double* columns) const {
      for (uint32_t column = 0; column < kLayout.get_column_count(); ++column) columns[column] = stored[column][pair];
    }
  };

  // The sign of `item` is that of the branch from the source.
  PAULIMESH_INLINE void set_gate(size_t pair, const GateTable& gate, GateItem item) {
    items[pair] = item;
    signs_[pair] = uint64_t{item} / kNegativeGateFlag << 63;
    sines_[pair] = gate.constants.sine;
    cosines_[pair] = gate.constants.cosine;
    if constexpr (kLayout.has_gradient) probes_[pair] = gate.probe;
  }

  // The same for a vector of pairs. It sets `items` only for add_derivatives.
  PAULIMESH_INLINE void set_gates(size_t first, Reals sines, Reals cosines, Reals probes, Words gate_items) {
    store_value(&signs_[first], gate_items / kNegativeGateFlag << 63);
    if constexpr (kLayout.has_gradient)
      store_value(&items[first], __builtin_convertvector(gate_items, Vector<GateItem, kVectorBytes / 4>));
    store_value(&sines_[first], sines);
    store_value(&cosines_[first], cosines);
    if constexpr (kLayout.has_gradient) store_value(&probes_[first], probes);
  }

  // `present_targets` has a bit for each target that is stored. With PairSides::kTarget, the source's arrays receive
  // the target's old coefficients, for the reply.
  template <PairSides kSides>
  PairOutcomes rotate_pairs(const RoundContext& context, size_t count, uint64_t present_targets, StepTotals& totals) {
    pad_pairs(count);
    const Truncation truncation = context.truncation;
    const bool clears_residues = context.clears_residues;
    const Reals max_strength = Reals{} + context.round.max_strength;
    const Reals magnitude_bucket_threshold =
        get_magnitude_bucket_bounds(Reals{} + get_selection_threshold(truncation, context.max_later_strength));
    PairOutcomes outcomes;
    Words skipped_norms{};
    Words dropped_norms{};
    Words dropped_counts{};
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      const auto signs = load_value<Words>(&signs_[first]);
      const Gates gates{Reals(load_value<Words>(&sines_[first]) ^ signs), load_value<Reals>(&cosines_[first]),
                        kLayout.has_gradient ? Reals(load_value<Words>(&probes_[first]) ^ signs) : Reals{}};
      const Terms sources = load_terms<kSides != PairSides::kTarget>(source, first);
      const Terms targets = load_terms<kSides != PairSides::kSource>(target, first);
      Derivatives derivative{};

      if constexpr (kSides != PairSides::kTarget) {
        const Update update = update_terms(sources, targets.coefficients, {-gates.sines, gates.cosines, -gates.probes},
                                           clears_residues, context);
        store_columns(source, first, update.stored);
        skipped_norms += sum_over_strings(update.skipped_norms, first);
        outcomes.raised_sources |=
            find_raised_magnitude_buckets(sources.stored, update.stored, magnitude_bucket_threshold) << first;
        derivative.add_products(sources, targets, signs ^ uint64_t{1} << 63);
      } else {
        store_columns(source, first, targets.coefficients);
      }

      if constexpr (kSides != PairSides::kSource) {
        const Update update = update_terms(targets, sources.coefficients, gates, clears_residues, context);
        store_columns(target, first, update.stored);
        store_value(&target_coefficients[first], update.coefficients.columns[kCoefficientColumn]);
        const Reals old_magnitudes = targets.coefficients.get_magnitudes();
        const Reals strengths = kLayout.has_gradient
                                    ? get_maximum(get_absolute(gates.sines), get_absolute(gates.probes))
                                    : get_absolute(gates.sines);
        outcomes.branching_targets |= passes_branch_test(old_magnitudes, strengths, truncation) << first;
        outcomes.same_signatures |= find_equal(get_signatures(targets.stored), get_signatures(update.stored)) << first;
        outcomes.raised_targets |=
            find_raised_magnitude_buckets(targets.stored, update.stored, magnitude_bucket_threshold) << first;

        // The cutoff applies to the exact sine branch, not to its value after division by the factor.
        Columns branch = update.coefficients;
        branch.columns[kCoefficientColumn] = gates.sines * sources.coefficients.columns[kCoefficientColumn];
        const uint64_t kept = present_targets >> first | creates_term(branch.get_magnitudes(), truncation);
        outcomes.created_targets |= (kept & ((1U << kRealsPerVector) - 1)) << first;
        skipped_norms = add_where(kept, skipped_norms, sum_over_strings(update.skipped_norms, first));
        if (const uint64_t dropped = ~kept & find_greater(get_absolute(branch.columns[kCoefficientColumn]), Reals{});
            dropped != 0) {
          dropped_norms = add_where(dropped, dropped_norms, sum_over_strings(branch.get_norms(), first));
          dropped_counts = add_where(dropped, dropped_counts, sum_over_strings(Words{} + 1, first));
        }

        // A target that was large enough for the round's strongest gate is active already. Otherwise it becomes active
        // if it may be now; the exact test follows in the next sub-round.
        const uint64_t was_active = passes_branch_test(old_magnitudes, max_strength, truncation);
        const uint64_t may_be_active =
            passes_branch_test(update.coefficients.get_magnitudes(), max_strength * (1 + 0x1p-40), truncation);
        outcomes.activated_targets |= (kept & may_be_active & ~was_active) << first;
        derivative.add_products(targets, sources, signs);
      }
      if constexpr (kLayout.has_gradient) {
        store_value(&derivative_integers_[first], derivative.integers);
        store_value(&derivative_fractions_[first], derivative.fractions);
      }
    }
    outcomes.created_targets &= ~present_targets;
    outcomes.raised_targets &= present_targets;
    totals.skipped_norm += add_elements(skipped_norms);
    totals.dropped_norm += add_elements(dropped_norms);
    totals.dropped_count += add_elements(dropped_counts);
    return outcomes;
  }

  // Follows rotate_pairs without a gradient. Reverts the creation of `targets`, which exceed a weight limit.
  PAULIMESH_INLINE void drop_targets(uint64_t targets, PairOutcomes& outcomes, StepTotals& totals) const {
    visit_bits(targets, [&](size_t pair) {
      totals.drop_created_term(target.stored[kCoefficientColumn][pair], target_coefficients[pair]);
    });
    outcomes.created_targets &= ~targets;
    outcomes.activated_targets &= ~targets;
  }

  // Follows rotate_pairs. In a backward pass, it adds each pair's part to the derivative by its gate's angle.
  void add_derivatives(const RoundContext& context, size_t count, Workspace& workspace) const {
    if (!kLayout.has_gradient || !context.is_backward) return;
    constexpr auto kOne = static_cast<int64_t>(1 / kFixedPointUnit);
    WideFixedPoint* sums = workspace.sums.data() + size_t{context.round.first_word} * 64;
    for (size_t pair = 0; pair < count; ++pair) {
      sums[items[pair] & kGateIndexMask] +=
          WideFixedPoint{derivative_integers_[pair]} * kOne + widen_fixed_point(derivative_fractions_[pair]);
    }
  }

  // Follows rotate_pairs. Returns the target's tangent including its factor.
  [[nodiscard]] double get_target_tangent(size_t pair) const {
    return target.stored[kTangentColumn][pair] * (target.factors[pair] * cosines_[pair]);
  }

  Side source;
  Side target;
  Array<double> target_coefficients;  // After the rotation.
  Array<GateItem> items;
  // If set, a pair counts in the StepTotals for `string_counts` pairs of the full operator.
  bool has_string_counts = false;
  Array<uint64_t> string_counts;

 private:
  using Columns = ColumnVectors<kLayout>;

  struct Gates {
    Reals sines;  // Signed, so that a term gains the sine times its partner's coefficient.
    Reals cosines;
    Reals probes;
  };
  struct Terms {
    Columns stored;
    Reals factors;
    Columns coefficients;
  };
  struct Update {
    Columns stored;
    Columns coefficients;
    Words skipped_norms;
  };
  // An adjoint can exceed the range of FixedPoint, so the nearest integer of each product is summed separately.
  struct Derivatives {
    // Adds the terms' adjoints times their partners' coefficients, negated where `signs` has its sign bit.
    PAULIMESH_INLINE void add_products(const Terms& terms, const Terms& partners, Words signs) {
      if constexpr (kLayout.has_gradient) {
        constexpr double kIntegerOffset = 0x1.8p52;  // Its last bit has weight 1.
        const auto products = Reals(
            Words(terms.coefficients.columns[kAdjointColumn] * partners.coefficients.columns[kCoefficientColumn]) ^
            signs);
        const Reals rounded = products + kIntegerOffset;
        integers += Words(rounded) - std::bit_cast<uint64_t>(kIntegerOffset);
        fractions += convert_to_fixed_point(products - (rounded - kIntegerOffset));
      }
    }

    Words integers;
    Words fractions;
  };

  [[nodiscard]] PAULIMESH_INLINE Words sum_over_strings(Words addends, size_t first) const {
    return has_string_counts ? addends * load_value<Words>(&string_counts[first]) : addends;
  }

  // Fills the last vector with pairs that change nothing.
  void pad_pairs(size_t count) {
    if (count % kRealsPerVector == 0) return;
    for (Side* side : {&source, &target}) {
      for (Array<double>& column : side->stored) store_value(&column[count], Reals{});
      store_value(&side->factors[count], Reals{} + 1.0);
    }
    store_value(&sines_[count], Reals{});
    store_value(&probes_[count], Reals{});
    store_value(&cosines_[count], Reals{} + 1.0);
    store_value(&signs_[count], Words{});
  }

  template <bool kIsLocal>
  static PAULIMESH_INLINE Terms load_terms(const Side& side, size_t first) {
    Terms terms;
    for (uint32_t column = 0; column < kLayout.get_column_count(); ++column) {
      terms.stored.columns[column] = load_value<Reals>(&side.stored[column][first]);
    }
    terms.factors = kIsLocal ? load_value<Reals>(&side.factors[first]) : Reals{} + 1.0;
    terms.coefficients = terms.stored.multiply_columns(terms.factors);
    return terms;
  }

  static PAULIMESH_INLINE void store_columns(Side& side, size_t first, const Columns& values) {
    for (uint32_t column = 0; column < kLayout.get_column_count(); ++column)
      store_value(&side.stored[column][first], values.columns[column]);
  }

  // Returns the tangents of `rotated`. A tangent is a sum of derivatives with pseudorandom weights, so it can be small
  // by chance although they are large, and its string would be lost. A tangent therefore keeps a fraction of
  // its partial sums. A tangent that cancels up to rounding is left unchanged, because all its derivatives
  // then cancel. See journal/gradients.md.
  static PAULIMESH_INLINE Reals limit_cancellation(const Columns& initial, const Columns& probed,
                                                   const Columns& rotated, Reals factors, const RoundContext& context) {
    constexpr double kMaxBackwardCutoffMultiple = 64;
    const Reals partial_sums =
        get_maximum(get_absolute(initial.columns[kTangentColumn]), get_absolute(probed.columns[kTangentColumn]));
    const Reals tangents = rotated.columns[kTangentColumn];
    Mask is_raised = get_absolute(tangents) > partial_sums * kMaxExactFraction;
    Reals minima = partial_sums * kMinKeptFraction;
    if (context.is_backward) {
      // A backward pass cancels most terms down to their truncation errors, and needs a small one only for its adjoint.
      const Reals limits =
          kMaxBackwardCutoffMultiple * std::max(context.truncation.cutoff, context.truncation.branch_cutoff) / factors;
      minima = minima < limits ? minima : limits;
      is_raised &= (rotated.get_magnitudes() < minima) & (rotated.columns[kAdjointColumn] != 0);
    } else {
      // Neither the cutoff nor the coefficient bounds the raise: later gates may scale the tangent by any factor, and
      // may cancel the coefficient.
      // Each raise adds to the tangents' norm, which would grow exponentially with the depth without `limits`.
      const Reals limits = kMaxForwardRaise / factors;
      minima = minima < limits ? minima : limits;
      is_raised &= get_absolute(tangents) < (context.forward_raise == TangentRaise::kAdditive ? minima : Reals{});
    }
    // Two tangents that were replaced by equal minima could cancel exactly, so the minimum is added.
    return is_raised ? tangents + (tangents < 0 ? -minima : minima) : tangents;
  }

  // Each coefficient becomes cosine x itself + sine x its partner. The cosine is lazy, so it goes into the factor.
  static PAULIMESH_INLINE Update update_terms(const Terms& terms, const Columns& initial_partners, const Gates& gates,
                                              bool clears_residues, const RoundContext& context) {
    const Reals new_factors = terms.factors * gates.cosines;
    Update update{terms.stored, {}, {}};
    Columns partners = initial_partners;
    if constexpr (kLayout.has_gradient) {
      // The tangent first gains the probe times the derivative of the rotation at angle 0, on both sides.
      update.stored.columns[kTangentColumn] += gates.probes * partners.columns[kCoefficientColumn] / terms.factors;
      partners.columns[kTangentColumn] -= gates.probes * terms.coefficients.columns[kCoefficientColumn];
    }
    [[maybe_unused]] const Columns probed = update.stored;
    for (uint32_t column = 0; column < kLayout.get_column_count(); ++column) {
      update.stored.columns[column] += gates.sines * partners.columns[column] / new_factors;
    }
    if constexpr (kLayout.has_gradient) {
      if (context.forward_raise == TangentRaise::kReversible) {
        update.stored.columns[kTangentColumn] =
            rotate_tangents_reversibly(terms.coefficients, initial_partners, gates.sines, gates.cosines, gates.probes,
                                       context.is_backward) /
            new_factors;
      }
      if (!context.has_exact_tangents)
        update.stored.columns[kTangentColumn] =
            limit_cancellation(terms.stored, probed, update.stored, new_factors, context);
    }
    if (clears_residues) [[unlikely]] {
      for (uint32_t column = 0; column < kLayout.get_column_count(); ++column) {
        Reals& stored = update.stored.columns[column];
        const uint64_t residues = is_rounding_residue(get_absolute(stored * new_factors),
                                                      get_absolute(gates.sines * partners.columns[column]));
        stored = Reals(add_where(~residues, Words{}, Words(stored)));
      }
    }
    update.coefficients = update.stored.multiply_columns(new_factors);
    update.skipped_norms = (terms.stored.get_norms() - terms.coefficients.get_norms()) -
                           (update.stored.get_norms() - update.coefficients.get_norms());
    return update;
  }

  static PAULIMESH_INLINE Words get_signatures(const Columns& values) {
    Words tangent_bits{};
    if constexpr (kLayout.has_gradient) tangent_bits = Words(values.columns[kTangentColumn]);
    return compute_signature(Words(values.columns[kCoefficientColumn]), tangent_bits);
  }

  // Returns the smallest magnitude with the same magnitude bucket.
  static PAULIMESH_INLINE Reals get_magnitude_bucket_bounds(Reals magnitudes) {
    return Reals(Words(magnitudes) & (UINT64_MAX << kMagnitudeBucketShift));
  }

  // Magnitude buckets below `threshold` need no update: no later round of the scaling span selects them, and the
  // scaling pass sets all magnitude buckets.
  static PAULIMESH_INLINE uint64_t find_raised_magnitude_buckets(const Columns& old_values, const Columns& new_values,
                                                                 Reals threshold) {
    const Reals bounds = get_magnitude_bucket_bounds(new_values.get_magnitudes());
    return find_greater(bounds, old_values.get_magnitudes()) & ~find_greater(threshold, bounds);
  }

  alignas(kCacheLineBytes) Array<double> sines_;
  Array<double> cosines_;
  Array<double> probes_;
  Array<uint64_t> signs_;
  Array<int64_t> derivative_integers_;
  Array<FixedPoint> derivative_fractions_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
