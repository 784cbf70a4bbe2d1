#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <span>
#include <vector>

#include "engine/matrix/term_list.h"

// A priority is the logarithm of a term's present or expected magnitude, less a penalty for its length.
// Everything here belongs to kArithmeticVersion.
namespace paulimesh::matrix {

inline constexpr int kBinsPerOctave = 64;
inline constexpr int kBinCount = 64 * kBinsPerOctave;
// The priority of a value of one unit without a penalty. Priority 0 is not used.
inline constexpr int kUnitPriority = 30 * kBinsPerOctave;

// Approximates kBinsPerOctave x log2(`magnitude`), linearly between powers of two.
inline int compute_logarithm(float magnitude) {
  return static_cast<int>(std::bit_cast<uint32_t>(magnitude) >> 17) - 127 * kBinsPerOctave;
}

// Returns the least magnitude with this result of compute_logarithm.
inline float invert_logarithm(int logarithm) {
  return std::bit_cast<float>(static_cast<uint32_t>(logarithm + 127 * kBinsPerOctave) << 17);
}

// A site is a qubit, or a set of Majorana operators that one interaction joins, or a single Majorana operator.
struct ModeSite {
  Mode first_mode = 0;  // Of the site.
  uint8_t bit = 1;      // Distinct among the modes of the site.
  uint8_t mode_count = 1;
  int penalty = 0;  // Of the site, in bins.
};

struct SelectionRule {
  uint64_t max_term_count = 0;
  // The largest terms are sources. A quarter of the unused budget is added to this share of the budget.
  double source_fraction = 0.3;
  uint64_t min_source_count = 1024;
  // By mode. A string's penalty is the sum over the sites in which it has a mode. A symmetry must map each site to one
  // with an equal penalty.
  std::vector<ModeSite> mode_sites;
  int max_penalty = 8 * kBinsPerOctave;  // Below kUnitPriority.
  uint32_t max_length = UINT32_MAX;      // Of a new string, in modes.
  // A branch is expected to reach this share of the gate's angle, times the magnitude of its source.
  double growth_factor = 0.625;
  // No string is added whose expected magnitude is below this, in units. It is far below 1, since many paths add up.
  float min_magnitude = 0x1p-10F;
  // A term with a value competes with this much more than its own priority.
  int retention_bonus = 111;
  // Lower scores are near the rounding of the values, so they fill a selection only up to `max_unresolved_count` terms.
  int min_resolved_score = kUnitPriority - kBinsPerOctave;
  uint64_t max_unresolved_count = 1 << 21;
  // From this budget on, operands are rounded to a quarter to a half of the threshold. Smaller ones need few workers.
  uint64_t min_rounding_term_count = 1 << 22;

  // Returns how many terms a selection may have if the least of them has this `score`.
  [[nodiscard]] uint64_t get_term_limit(int score) const {
    return score >= min_resolved_score ? max_term_count : std::min(max_term_count, max_unresolved_count);
  }
};

// A branch has at most half the priority of its source.
inline constexpr int kMinPriorityDecay = kBinsPerOctave;

// Returns an upper bound on the penalty of a string less that of its branch under `generator`.
int bound_penalty_decrease(const SelectionRule& rule, Algebra algebra, std::span<const Mode> generator);

// What a generator does to one site.
struct SiteChange {
  Mode first_mode = 0;
  uint16_t bits = 0;
  int penalty = 0;
};

// A change without a penalty makes their number even, so that gates on one and on two sites take the same jumps.
std::vector<SiteChange> list_site_changes(const SelectionRule& rule, std::span<const Mode> generator);

// Computes the penalties of a string and its branches, for one thread.
class PenaltyMeter {
 public:
  explicit PenaltyMeter(const SelectionRule& rule) : rule_(rule), site_masks_(rule.mode_sites.size()) {}

  // No source may be set.
  [[nodiscard]] int compute_penalty(std::span<const Mode> modes) {
    const int penalty = toggle_modes(modes);
    clear_sites(modes);
    return std::min(penalty, rule_.max_penalty);
  }

  // `modes` must stay valid until clear_source.
  void set_source(std::span<const Mode> modes) {
    source_ = modes;
    source_penalty_ = toggle_modes(modes);
  }
  void clear_source() { clear_sites(source_); }
  [[nodiscard]] int get_source_penalty() const { return std::min(source_penalty_, rule_.max_penalty); }

  [[nodiscard]] size_t compute_branch_length(std::span<const Mode> generator) const {
    size_t length = source_.size() + generator.size();
    for (const Mode mode : generator) {
      const ModeSite& site = rule_.mode_sites[mode];
      length -= (site_masks_[site.first_mode] & site.bit) != 0 ? 2 : 0;
    }
    return length;
  }

  // `changes` is a result of list_site_changes.
  [[nodiscard]] int compute_branch_penalty(std::span<const SiteChange> changes) const {
    int penalty = source_penalty_;
    for (size_t first = 0; first < changes.size(); first += 2) {
      for (const SiteChange& change : changes.subspan(first).first<2>()) {
        const uint16_t mask = site_masks_[change.first_mode];
        penalty += ((mask == 0 ? 1 : 0) - (mask == change.bits ? 1 : 0)) * change.penalty;
      }
    }
    return std::min(penalty, rule_.max_penalty);
  }

 private:
  void clear_sites(std::span<const Mode> modes) {
    for (const Mode mode : modes) site_masks_[rule_.mode_sites[mode].first_mode] = 0;
  }

  // Multiplies the string of site_masks_ by `modes`, and returns the change of its penalty.
  int toggle_modes(std::span<const Mode> modes) {
    int change = 0;
    for (const Mode mode : modes) {
      const ModeSite site = rule_.mode_sites[mode];
      uint16_t& mask = site_masks_[site.first_mode];
      change += ((mask == 0 ? 1 : 0) - (mask == site.bit ? 1 : 0)) * site.penalty;
      mask ^= site.bit;
    }
    return change;
  }

  const SelectionRule& rule_;
  std::vector<uint16_t> site_masks_;  // By ModeSite::first_mode: the bits of the source's modes.
  std::span<const Mode> source_;
  int source_penalty_ = 0;
};

}  // namespace paulimesh::matrix
