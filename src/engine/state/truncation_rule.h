#pragma once

#include <cstdint>
#include <limits>

#include "circuit/model/job.h"

// The rule of docs/accuracy.md. Every pass over the operator decides through these functions, since the bits of a
// result would depend on the placement of the terms if two passes disagreed.
//
// A magnitude is that of ColumnLayout::get_magnitude. A strength is the factor between a term and its branch: the
// absolute sine of a rotation, or the rate of a damping. Magnitudes and cutoffs are those of the scaled operator.
namespace paulimesh {

// The cutoff of a scaling pass that is no sweep: it retains every term.
inline constexpr double kNoCutoff = -1;

// A sum that cancels to a fraction kMaxResidueRatio of an addend, and to kMaxResidue, is the rounding error of zero.
inline constexpr double kMaxResidueRatio = 0x1p-16;
inline constexpr double kMaxResidue = 0x1p-46;

// A smaller operator sends too few bytes to gain from AddendRounding. This belongs to kArithmeticVersion.
inline constexpr uint64_t kMinRoundedTermCount = 1 << 21;

// A macro, because the kernels define the rule for their vectors under their own instruction set. There, find_greater
// and therefore each test returns one bit for each element.
// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a type.
#define PAULIMESH_DEFINE_TRUNCATION_RULE(Real)                                                                         \
  /* Whether the branch of a term is applied. A pair is rotated if either of its terms passes. */                      \
  inline auto passes_branch_test(Real magnitude, Real strength, const Truncation& truncation) {                        \
    return find_greater(magnitude * strength, Real{} + truncation.branch_cutoff);                                      \
  }                                                                                                                    \
  /* Whether an applied branch creates its string, if that is absent. */                                               \
  inline auto creates_term(Real branch_magnitude, const Truncation& truncation) {                                      \
    return find_greater(branch_magnitude, Real{} + truncation.cutoff);                                                 \
  }                                                                                                                    \
  /* Whether a sweep keeps a stored term. */                                                                           \
  inline auto retains_term(Real magnitude, double cutoff) { return find_greater(magnitude, Real{} + cutoff); }         \
  /* Whether a sum is replaced by zero, if clears_residues holds. The arguments are absolute values. */                \
  inline auto is_rounding_residue(Real sum, Real addend) {                                                             \
    return uint64_t{find_greater(Real{} + kMaxResidue, sum)} & uint64_t{find_greater(addend * kMaxResidueRatio, sum)}; \
  }
// NOLINTEND(bugprone-macro-parentheses)

inline bool find_greater(double left, double right) { return left > right; }
PAULIMESH_DEFINE_TRUNCATION_RULE(double)

// A larger cutoff removes the residues by itself.
inline bool clears_residues(const Truncation& truncation) { return truncation.cutoff < kMaxResidue; }

// How a forward pass keeps a tangent that cancels by chance above the cutoff.
enum class TangentRaise : uint8_t { kNone, kAdditive, kReversible };

// No magnitude up to the result passes the branch test with `strength`.
inline double get_selection_threshold(const Truncation& truncation, double strength) {
  return strength > 0 ? truncation.branch_cutoff / strength * (1 - 0x1p-50) : std::numeric_limits<double>::infinity();
}

}  // namespace paulimesh
