#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/matrix/branch_table.h"
#include "engine/matrix/placement/term_map.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::matrix {

// `origins` is as in plan_term_map.
inline bool is_new_term(std::span<const uint32_t> origins, size_t index) {
  return !origins.empty() && origins[index] == kNewTerm;
}

// Returns the relative processor time of a term in a window.
inline uint32_t estimate_term_work(const TermList& terms, std::span<const uint32_t> origins, size_t index) {
  constexpr size_t kLengthOffset = 4;
  return (terms.get_modes(index).size() + kLengthOffset) *
         (1 + (index < terms.source_count ? 3 : 0) + (is_new_term(origins, index) ? 2 : 0));
}

// Returns the owner of a representative.
inline uint32_t find_term_owner(const TermMap& map, const OrbitHasher& hasher, std::span<const Mode> modes) {
  const Label label = map.get_label(modes);
  return map.get_owner(label, map.needs_fingerprint(label) ? hasher.hash_string(modes) : Fingerprint{});
}

// Returns the share of the branches of these `sources` whose partner has another owner, or 0 without branches.
double measure_crossing_share(const MatrixContext& context, const BranchTable& branches, const TermMap& map,
                              std::span<const std::span<const Mode>> sources);

// Terms of all workers, and the branches of the sources among them.
class PlacementSample {
 public:
  // Returns these fractions of the sources and leaves, in a form that can be concatenated. `seed` shifts the choice.
  static std::string encode_terms(const TermList& terms, double source_fraction, double leaf_fraction, uint64_t seed);
  static void encode_term(std::span<const Mode> modes, bool is_source, std::string& output);

  PlacementSample(const BranchTable& branches, std::string_view encoded_terms);
  PlacementSample(const PlacementSample&) = delete;
  PlacementSample& operator=(const PlacementSample&) = delete;
  ~PlacementSample() = default;

  [[nodiscard]] std::span<const std::span<const Mode>> get_terms() const { return terms_; }
  [[nodiscard]] std::span<const std::span<const Mode>> get_sources() const { return sources_; }
  // Each gate's share of the branches.
  [[nodiscard]] const std::vector<float>& get_gate_shares() const { return gate_shares_; }
  [[nodiscard]] double get_branches_per_source() const { return branches_per_source_; }
  // See SearchRecord. It is 0 without branches.
  [[nodiscard]] float compute_effective_gate_count() const;

 private:
  ModeList modes_;
  std::vector<std::span<const Mode>> terms_;
  std::vector<std::span<const Mode>> sources_;
  std::vector<float> gate_shares_;
  double branches_per_source_ = 0;
};

}  // namespace paulimesh::matrix
