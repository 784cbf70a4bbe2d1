#include "engine/matrix/placement/label_candidates.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/arithmetic.h"
#include "partition/parity_candidates.h"

namespace paulimesh::matrix {
namespace {

// Limits on the searches for regions: their number, and that times the modes of all generators.
constexpr size_t kMaxRegionAttemptCount = 64;
constexpr size_t kMaxRegionWork = 1 << 18;
constexpr size_t kSingleModeCount = 48;
constexpr size_t kGateRegionCount = 24;

// Returns the indices of the `count` largest positive `weights`.
template <typename Weight>
std::vector<uint32_t> list_heaviest_indices(const std::vector<Weight>& weights, size_t count) {
  std::vector<uint32_t> indices(weights.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::erase_if(indices, [&](uint32_t index) { return weights[index] == 0; });
  std::ranges::stable_sort(indices, std::greater(), [&](uint32_t index) { return weights[index]; });
  indices.resize(std::min(indices.size(), count));
  return indices;
}

// Sets the fields that list_patterns and list_regions read.
TrafficModel make_gate_model(const OrbitMap& orbits, const BranchTable& branches) {
  TrafficModel model;
  model.algebra = orbits.get_algebra();
  model.first_images.resize(orbits.get_mode_count());
  std::iota(model.first_images.begin(), model.first_images.end(), 0);
  model.gates_of_mode.resize(orbits.get_mode_count());
  for (const BranchTable::Gate& gate : branches.get_gates()) {
    for (const Mode mode : gate.generator) model.gates_of_mode[mode].push_back(model.gates.size());
    model.gates.push_back(
        {.generator = {gate.generator.begin(), gate.generator.end()}, .max_angle = std::abs(gate.angle)});
  }
  return model;
}

class CandidateCollector {
 public:
  explicit CandidateCollector(const OrbitHasher& hasher) : hasher_(hasher), hashes_(hasher.get_hash_count()) {}

  // Adds the span of all images of `modes`, unless it is too large or known.
  void add_closure(const ModeList& modes) {
    hasher_.hash_images(modes, hashes_.data());
    const std::span image_hashes = std::span(hashes_).subspan(hasher_.get_order());
    ParitySpan span;
    std::vector<ElementIndex> elements;
    for (size_t element = 0; element < image_hashes.size(); ++element) {
      if (span.contains_hash(image_hashes[element])) continue;
      if (span.size() == kMaxLabelBitCount) return;
      span.add_hash(image_hashes[element]);
      elements.push_back(static_cast<ElementIndex>(element));
    }
    if (elements.empty() || !digests_.insert(span.compute_digest()).second) return;
    LabelCandidate& candidate = candidates_.emplace_back();
    for (const ElementIndex element : elements) {
      candidate.push_back({modes, image_hashes[element]});
      for (Mode& mode : candidate.back().modes) mode = hasher_.get_orbits().get_signed_images(element)[mode] / 2;
    }
  }

  std::vector<LabelCandidate> take_candidates() { return std::move(candidates_); }

 private:
  const OrbitHasher& hasher_;
  std::vector<uint64_t> hashes_;
  std::set<uint64_t> digests_;
  std::vector<LabelCandidate> candidates_;
};

}  // namespace

uint64_t ParitySpan::reduce_hash(uint64_t hash) const {
  for (size_t index = 0; index < size_; ++index) hash = std::min(hash, hash ^ rows_[index]);
  return hash;
}

void ParitySpan::add_hash(uint64_t hash) {
  hash = reduce_hash(hash);
  for (size_t index = 0; index < size_; ++index) rows_[index] = std::min(rows_[index], rows_[index] ^ hash);
  rows_[size_++] = hash;
}

uint64_t ParitySpan::compute_digest() const {
  uint64_t digest = 0;
  for (size_t index = 0; index < size_; ++index) digest += mix_bits(rows_[index]);
  return digest;
}

std::vector<LabelCandidate> list_label_candidates(const MatrixContext& context, const BranchTable& branches,
                                                  const PlacementSample& sample) {
  const OrbitMap& orbits = context.hasher.get_orbits();
  std::vector<double> occupations(orbits.get_mode_count());
  for (const std::span<const Mode> modes : sample.get_terms()) {
    for (const Mode mode : modes) ++occupations[mode];
  }
  const TrafficModel model = make_gate_model(orbits, branches);
  size_t search_work = orbits.get_mode_count();
  for (const TrafficModel::Gate& gate : model.gates) search_work += gate.generator.size();
  const size_t attempt_count = std::clamp<size_t>(kMaxRegionWork / search_work, 4, kMaxRegionAttemptCount);
  std::mt19937_64 random(occupations.size());
  std::set<BitSet> regions = list_regions(model, occupations, attempt_count, random);
  // The smallest regions are the supports of gates, and qubits.
  const auto add_region = [&](std::span<const Mode> modes) {
    BitSet region(occupations.size());
    for (const Mode mode : modes) {
      if (region.test_bit(mode)) continue;
      region.flip_bit(mode);
      if (model.algebra == Algebra::kPauli) region.flip_bit(mode ^ 1);
    }
    regions.insert(std::move(region));
  };
  for (const uint32_t gate : list_heaviest_indices(sample.get_gate_shares(), kGateRegionCount))
    add_region(model.gates[gate].generator);
  CandidateCollector collector(context.hasher);
  for (const uint32_t index : list_heaviest_indices(occupations, kSingleModeCount)) {
    const ModeList modes = {static_cast<Mode>(index)};
    collector.add_closure(modes);
    add_region(modes);
  }
  ModeList modes;
  const auto add_parity = [&](const BitSet& parity) {
    modes.clear();
    parity.visit_bits([&](size_t mode) { modes.push_back(static_cast<Mode>(mode)); });
    collector.add_closure(modes);
  };
  for (const BitSet& pattern : list_patterns(model, occupations)) {
    add_parity(pattern);
    for (BitSet region : regions) add_parity(region &= pattern);
  }
  return collector.take_candidates();
}

}  // namespace paulimesh::matrix
