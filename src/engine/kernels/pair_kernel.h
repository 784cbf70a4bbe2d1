#pragma once

#include "engine/kernels/vectors.h"

namespace paulimesh::PAULIMESH_TARGET {

// Which terms of the pairs this worker holds. The source passed the branch test; the target is its partner.
enum class PairSides : uint8_t { kBoth, kSource, kTarget };

// What has to follow the rotation of a pair.
inline constexpr uint64_t kWriteTarget = 1;
inline constexpr uint64_t kCreateTarget = 2;
inline constexpr uint64_t kActivateTarget = 4;
inline constexpr uint64_t kRaiseTargetLevel = 8;
inline constexpr uint64_t kRaiseSourceLevel = 16;
inline constexpr uint64_t kTargetBranches = 32;  // The target is the source of the same pair in the other direction.

// The pairs of one sub-round as a structure of arrays, and their rotation.
//
// A term's coefficient is its stored value times its factor. A term on another worker has its coefficient as the stored
// value and attenuation 0. Each side's update uses only its own stored value and factor and the other's coefficient, so
// its bits do not depend on which side is the source or on where the other side is.
template <uint32_t kColumnCount>
class PairBatch {
 public:
  struct Side {
    std::array<double*, kColumnCount> stored;  // rotate_pairs replaces the old values with the new ones.
    Attenuation* attenuations;
  };

  PairBatch(Buffer<double>& memory, size_t max_count) {
    constexpr size_t kArrayCount = 2 * kColumnCount + 9;
    // An odd number of cache lines spreads the arrays over the sets of the cache.
    const size_t stride = ((max_count + 15) / 8 | 1) * 8;
    double* next = memory.reset_size(kArrayCount * stride) - stride;
    for (Side* side : {&source, &target}) {
      for (double*& column : side->stored) column = next += stride;
      side->attenuations = reinterpret_cast<Attenuation*>(next += stride);
    }
    for (double** array : {&sines, &cosines, &probes, &target_coefficients}) *array = next += stride;
    for (uint64_t** array : {&target_exists, &actions, &derivatives})
      *array = reinterpret_cast<uint64_t*>(next += stride);
  }

  void set_gate(size_t pair, const GateTable& gate, GateItem item) const {
    const uint64_t sign = static_cast<uint64_t>(item & kNegativeGateFlag) << 48;
    sines[pair] = std::bit_cast<double>(std::bit_cast<uint64_t>(gate.constants.sine) ^ sign);
    cosines[pair] = gate.constants.cosine;
    if constexpr (kColumnCount > 1) probes[pair] = std::bit_cast<double>(std::bit_cast<uint64_t>(gate.probe) ^ sign);
    if constexpr (kColumnCount > 1) derivatives[pair] = sign;
  }
  static void set_columns(const Side& side, size_t pair, const double* columns) {
    for (uint32_t column = 0; column < kColumnCount; ++column) side.stored[column][pair] = columns[column];
  }
  static void get_columns(const Side& side, size_t pair, double* columns) {
    for (uint32_t column = 0; column < kColumnCount; ++column) columns[column] = side.stored[column][pair];
  }

  // With PairSides::kTarget, the source's arrays receive the target's old coefficients, for the reply.
  template <PairSides kSides>
  void rotate_pairs(const RoundContext& context, size_t count, Tally& tally) const {
    pad_pairs(count);
    const Truncation& truncation = context.truncation;
    const Reals level_threshold =
        get_level_bounds(Reals{} + get_selection_threshold(truncation.branch_cutoff, context.round.max_later_strength));
    Words skipped_norms{};
    Words dropped_norms{};
    Words dropped_counts{};
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      const Gates gates{load_value<Reals>(sines + first), load_value<Reals>(cosines + first),
                        kColumnCount > 1 ? load_value<Reals>(probes + first) : Reals{}};
      const Terms sources = load_terms<kSides != PairSides::kTarget>(source, first);
      const Terms targets = load_terms<kSides != PairSides::kSource>(target, first);
      Words flags{};
      Words derivative{};
      const Words signs = kColumnCount > 1 ? load_value<Words>(derivatives + first) : Words{};

      if constexpr (kSides != PairSides::kTarget) {
        const Update update = update_terms(sources, targets.coefficients, {-gates.sines, gates.cosines, -gates.probes});
        store_columns(source, first, update.stored);
        skipped_norms += update.skipped_norms;
        flags |= Words(raises_level(sources.stored, update.stored, level_threshold)) & kRaiseSourceLevel;
        derivative += get_derivatives(sources, targets, ~signs);
      } else {
        store_columns(source, first, targets.coefficients);
      }

      if constexpr (kSides != PairSides::kSource) {
        const Update update = update_terms(targets, sources.coefficients, gates);
        store_columns(target, first, update.stored);
        const Reals old_magnitudes = targets.coefficients.get_magnitudes();
        const Reals strengths = get_maximum(get_absolute(gates.sines), get_absolute(gates.probes));
        const Mask branches = old_magnitudes * strengths > truncation.branch_cutoff;
        const Mask exists = load_value<Mask>(target_exists + first);
        const Mask written = kSides == PairSides::kBoth ? exists & ~branches : exists;

        // The cutoff applies to the exact sine branch, not to its value after division by the factor.
        Columns branch = update.coefficients;
        branch.columns[kCoefficientColumn] = gates.sines * sources.coefficients.columns[kCoefficientColumn];
        const Mask created = ~exists & (branch.get_magnitudes() > truncation.cutoff);
        const Mask dropped = ~exists & ~created & (branch.columns[kCoefficientColumn] != 0);
        store_value(target_coefficients + first, update.coefficients.columns[kCoefficientColumn]);
        skipped_norms += update.skipped_norms & Words(written | created);
        dropped_norms += branch.get_norms() & Words(dropped);
        dropped_counts -= Words(dropped);

        // A target that was large enough for the round's strongest gate is active already. Otherwise it becomes active
        // if it may be now; the exact test follows in the next sub-round.
        const double strength = context.round.max_strength;
        const Mask activated =
            ~(old_magnitudes * strength > truncation.branch_cutoff) &
            (update.coefficients.get_magnitudes() * (strength * (1 + 0x1p-40)) > truncation.branch_cutoff);
        flags |= (Words(written) & kWriteTarget) | (Words(created) & kCreateTarget) |
                 (Words(branches) & kTargetBranches) | (Words(activated & (written | created)) & kActivateTarget) |
                 (Words(written & raises_level(targets.stored, update.stored, level_threshold)) & kRaiseTargetLevel);
        derivative += get_derivatives(targets, sources, signs) & Words(written);
      }
      store_value(actions + first, flags);
      if constexpr (kColumnCount > 1) store_value(derivatives + first, derivative);
    }
    tally.skipped_norm += add_elements(skipped_norms);
    tally.dropped_norm += add_elements(dropped_norms);
    tally.dropped_count += add_elements(dropped_counts);
  }

  Side source;
  Side target;
  double* sines;  // Signed, so that the target gains the sine times the source's coefficient.
  double* cosines;
  double* probes;
  uint64_t* target_exists;  // All ones or zero.
  double* target_coefficients;
  uint64_t* actions;
  // The pair's part of the derivative by the gate's angle, in fixed point. Before rotate_pairs, the sign of the branch.
  uint64_t* derivatives;

 private:
  using Columns = ColumnVectors<kColumnCount>;

  struct Gates {
    Reals sines;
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

  // Fills the last vector with pairs that change nothing.
  void pad_pairs(size_t count) const {
    for (const Side* side : {&source, &target}) {
      for (double* column : side->stored) store_value(column + count, Reals{});
      store_value(side->attenuations + count, Words{});
    }
    for (double* array : {sines, probes}) store_value(array + count, Reals{});
    for (uint64_t* array : {target_exists, derivatives}) store_value(array + count, Words{});
    store_value(cosines + count, Reals{} + 1.0);
  }

  template <bool kIsLocal>
  static Terms load_terms(const Side& side, size_t first) {
    Terms terms;
    for (uint32_t column = 0; column < kColumnCount; ++column) {
      terms.stored.columns[column] = load_value<Reals>(side.stored[column] + first);
    }
    terms.factors = kIsLocal ? compute_factors(load_value<Words>(side.attenuations + first)) : Reals{} + 1.0;
    terms.coefficients = terms.stored.multiply_columns(terms.factors);
    return terms;
  }

  static void store_columns(const Side& side, size_t first, const Columns& values) {
    for (uint32_t column = 0; column < kColumnCount; ++column)
      store_value(side.stored[column] + first, values.columns[column]);
  }

  // Each coefficient becomes cosine x itself + sine x its partner. The cosine is lazy, so it goes into the factor.
  static Update update_terms(const Terms& terms, Columns partners, const Gates& gates) {
    const Reals new_factors = terms.factors * gates.cosines;
    Update update{terms.stored, {}, {}};
    if constexpr (kColumnCount > 1) {
      // The tangent first gains the probe times the derivative of the rotation at angle 0, on both sides.
      update.stored.columns[kTangentColumn] += gates.probes * partners.columns[kCoefficientColumn] / terms.factors;
      partners.columns[kTangentColumn] -= gates.probes * terms.coefficients.columns[kCoefficientColumn];
    }
    for (uint32_t column = 0; column < kColumnCount; ++column) {
      update.stored.columns[column] += gates.sines * partners.columns[column] / new_factors;
    }
    update.coefficients = update.stored.multiply_columns(new_factors);
    update.skipped_norms = (terms.stored.get_norms() - terms.coefficients.get_norms()) -
                           (update.stored.get_norms() - update.coefficients.get_norms());
    return update;
  }

  // Returns the terms' adjoints times their partners' coefficients, negated where `signs` has its sign bit.
  static Words get_derivatives(const Terms& terms, const Terms& partners, Words signs) {
    if constexpr (kColumnCount == 1) {
      return Words{};
    } else {
      const Reals products =
          terms.coefficients.columns[kAdjointColumn] * partners.coefficients.columns[kCoefficientColumn];
      return convert_to_fixed_point(Reals(Words(products) ^ (signs & (uint64_t{1} << 63))));
    }
  }

  // Returns the smallest magnitude with the same level.
  static Reals get_level_bounds(Reals magnitudes) { return Reals(Words(magnitudes) >> kLevelShift << kLevelShift); }

  // Levels below `threshold` need no update: no later round of the window selects them, and the fold sets all levels.
  static Mask raises_level(const Columns& old_values, const Columns& new_values, Reals threshold) {
    const Reals bounds = get_level_bounds(new_values.get_magnitudes());
    return (bounds >= threshold) & (bounds > old_values.get_magnitudes());
  }
};

}  // namespace paulimesh::PAULIMESH_TARGET
