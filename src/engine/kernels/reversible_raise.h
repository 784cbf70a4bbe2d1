#pragma once

#include <numbers>

#include "engine/kernels/vectors.h"

// A tangent that cancels by chance is raised (gradient_observer.cc). This is the form that a backward pass can undo.
namespace paulimesh::PAULIMESH_TARGET {

// Equal probes and special angles make tangents simple multiples of each other, which a raise must not cancel.
inline constexpr double kMinKeptFraction = std::numbers::ln2 / std::numbers::e;
inline constexpr double kMaxForwardRaise = 1;  // The bound on the scaled operator's norm.
inline constexpr double kMaxExactFraction = 0x1p-36;

PAULIMESH_INLINE Reals compute_min_sums(Reals addends) {
  const Reals minima = get_absolute(addends) * kMinKeptFraction;
  return minima < kMaxForwardRaise ? minima : Reals{} + kMaxForwardRaise;
}

// Maps the magnitudes of `sums` from (0, 2m) linearly onto (m, 2m), where m is compute_min_sums(addends). A sum that
// cancels up to rounding is unchanged.
PAULIMESH_INLINE Reals raise_sums(Reals sums, Reals addends) {
  const Reals minima = compute_min_sums(addends);
  const Reals magnitudes = get_absolute(sums);
  const Mask is_raised = (magnitudes < 2 * minima) & (magnitudes > get_absolute(addends) * kMaxExactFraction);
  return is_raised ? sums / 2 + (sums < 0 ? -minima : minima) : sums;
}

// Inverts raise_sums.
PAULIMESH_INLINE Reals restore_sums(Reals sums, Reals addends) {
  constexpr double kMinRaisedFraction = 0.99;  // A truncation error can move a raised sum below its minimum.
  const Reals minima = compute_min_sums(addends);
  const Reals magnitudes = get_absolute(sums);
  const Mask is_raised = (magnitudes < 2 * minima) & (magnitudes > minima * kMinRaisedFraction);
  return is_raised ? 2 * (sums - (sums < 0 ? -minima : minima)) : sums;
}

// Returns the tangents of `terms` after a rotation, with the arguments of PairBatch::update_terms. All columns include
// their factors. The sums with the probe's branch and with the sine branch are raised in turn. Each minimum follows
// from a value that the raise does not change: the partner's coefficient, and then its rotated tangent, which is too
// large to be raised itself.
template <ColumnLayout kLayout>
PAULIMESH_INLINE Reals rotate_tangents_reversibly(const ColumnVectors<kLayout>& terms,
                                                  const ColumnVectors<kLayout>& partners, Reals sines, Reals cosines,
                                                  Reals probes, bool is_backward) {
  const Reals coefficients = terms.columns[kCoefficientColumn];
  const Reals partner_coefficients = partners.columns[kCoefficientColumn];
  const Reals tangents = terms.columns[kTangentColumn];
  const Reals partner_tangents = partners.columns[kTangentColumn];
  if (is_backward) {
    const Reals restored = restore_sums(tangents, sines * cosines * partner_tangents);
    const Reals partner_restored = restore_sums(partner_tangents, sines * cosines * tangents);
    const Reals branches = probes * (cosines * partner_coefficients - sines * coefficients);
    return restore_sums(cosines * restored + sines * partner_restored, branches) + branches;
  }
  const Reals probed = raise_sums(tangents + probes * partner_coefficients, probes * partner_coefficients);
  const Reals partner_probed = raise_sums(partner_tangents - probes * coefficients, probes * coefficients);
  const Reals partner_rotated = cosines * partner_probed - sines * probed;
  return raise_sums(cosines * probed + sines * partner_probed, sines * cosines * partner_rotated);
}

}  // namespace paulimesh::PAULIMESH_TARGET
