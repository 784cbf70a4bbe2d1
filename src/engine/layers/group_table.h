#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "engine/layers/decay_table.h"
#include "engine/layers/layer_plan.h"
#include "engine/layers/slot_store.h"
#include "engine/matrix/branch_table.h"
#include "engine/matrix/placement/term_map.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::layers {

// In which order a component takes the layers of its group. A symmetry that exchanges the layers reverses the order, so
// a component that it maps to itself takes both at once.
enum class LayerOrder : uint8_t { kForward, kReversed, kMerged };

// The strings that a group's gates connect, with all their images. Different components may have equal hashes.
struct Component {
  uint32_t hash = 0;
  LayerOrder order = LayerOrder::kForward;
};

struct LayerRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// A group has one stage for each layer. Returns the layers that a component takes in the stage `stage_index`.
inline LayerRange get_stage_layers(LayerOrder order, uint32_t stage_index) {
  if (order == LayerOrder::kMerged) return {0, stage_index == 0 ? 2U : 0U};
  const uint32_t layer = order == LayerOrder::kForward ? stage_index : 1 - stage_index;
  return {layer, layer + 1};
}

// The branch code of GroupTable, plus the number of branch codes times the partner's orbit code.
using EntryCode = uint16_t;
static_assert(2 * kMaxAngleClassCount * OrbitSizes::kMaxCodeCount <= 1 << 16);

// The gates of a LayerGroup, and its thresholds in the unit of the values.
class GroupTable {
 public:
  // A branch code is twice the angle class, plus 1 for a negative sign.
  struct Branch {
    double tangent = 0;
    int64_t min_magnitude = 0;  // The least rounded magnitude of a term that applies the branch.
  };
  struct EntryFactors {
    float tangent = 0;
    float partner_tangent = 0;  // Over the size of the partner's orbit.
    uint32_t min_magnitude = 0;
    uint32_t min_partner_magnitude = 0;  // The same before the rounding.
  };
  // The highest 16 bits of the first hashes of a string's images under 8 elements.
  struct HashPrefixes {
    static constexpr uint32_t kLaneCount = 8;
    int16_t lanes __attribute__((vector_size(2 * kLaneCount)));
  };
  struct LayerTable {
    matrix::BranchTable branches;
    GateMasks masks;
    DecayTable decay;
    std::vector<uint16_t> branch_codes;  // By gate.
    std::vector<matrix::Label> labels;   // By gate, under the present map.
    // [gate][chunk of elements]. The highest bit is inverted for signed comparisons. Unused lanes have the maximum.
    std::vector<HashPrefixes> hash_prefixes;
    // The generators of `branches` in few cache lines. The offsets are by gate, and for the end.
    ModeList generator_modes;
    std::vector<uint32_t> generator_offsets;

    [[nodiscard]] std::span<const Mode> get_generator(uint32_t gate) const {
      return {generator_modes.data() + generator_offsets[gate], generator_modes.data() + generator_offsets[gate + 1]};
    }
  };

  // `plan` must outlive the table. `max_mode_attenuation` is that of the period.
  GroupTable(const matrix::MatrixContext& context, const LayerPlan& plan, const LayerGroup& group,
             int64_t max_mode_attenuation);

  void assign_labels(const matrix::TermMap& map);

  [[nodiscard]] const std::deque<LayerTable>& get_layers() const { return layers_; }
  [[nodiscard]] const Branch* get_branches() const { return branches_.data(); }
  [[nodiscard]] size_t get_branch_count() const { return branches_.size(); }
  // [chunk of elements][mode]. Unused lanes have 0.
  [[nodiscard]] const HashPrefixes* get_mode_prefixes() const { return mode_prefixes_.data(); }
  [[nodiscard]] const EntryFactors* get_entry_factors() const { return entry_factors_.data(); }
  [[nodiscard]] double get_max_tangent() const { return branches_[branches_.size() - 2].tangent; }
  // A source sends its value as a multiple of this power of two.
  [[nodiscard]] int32_t get_operand_unit() const { return rounding_.get_divisor(); }
  [[nodiscard]] matrix::Value round_value(matrix::Value value) const {
    return rounding_.round_value(value) * get_operand_unit();
  }
  // A source applies its strongest branch, and a hub also paths of several gates. These are unrounded magnitudes.
  [[nodiscard]] int32_t get_min_source_magnitude() const { return min_source_magnitude_; }
  [[nodiscard]] int32_t get_min_hub_magnitude() const { return min_hub_magnitude_; }
  // A value that passes through 0 is soon a source again, and listing that costs as much as ten periods of its entries.
  [[nodiscard]] bool stays_listed(matrix::Value value, matrix::Value previous_value) const {
    constexpr int64_t kLookaheadPeriodCount = 5;
    const int64_t later_value = value + kLookaheadPeriodCount * (int64_t{value} - previous_value);
    return std::max<int64_t>(std::abs(value), std::abs(later_value)) >= min_source_magnitude_;
  }
  [[nodiscard]] double get_min_path_amplitude() const { return min_path_amplitude_; }
  // A branch up to this amplitude has no path that a hub applies, so it enters its partner's midpoint value instead.
  [[nodiscard]] float get_max_midpoint_amplitude() const {
    return static_cast<float>(min_path_amplitude_ / get_max_tangent());
  }
  // Above this amplitude, a path includes the cosines that its two strings have deferred.
  [[nodiscard]] double get_min_exact_amplitude() const { return min_exact_amplitude_; }

  [[nodiscard]] Component find_component(std::span<const Mode> modes) const {
    std::array<uint32_t, 2> least_hashes = {UINT32_MAX, UINT32_MAX};
    for (size_t chunk = 0; chunk < chunk_count_; ++chunk) {
      const HashChunk* const mode_hashes = &image_hashes_[chunk * group_.component_hashes.size()];
      HashChunk hashes{};
      if (group_.adds_hashes) {
        for (const Mode mode : modes) hashes.lanes += mode_hashes[mode].lanes;
      } else {
        for (const Mode mode : modes) hashes.lanes ^= mode_hashes[mode].lanes;
      }
      uint32_t& least_hash = least_hashes[chunk < preserving_chunk_count_ ? 0 : 1];
      for (size_t lane = 0; lane < kChunkSize; ++lane) least_hash = std::min(least_hash, hashes.lanes[lane]);
    }
    const auto hash = static_cast<uint32_t>(mix_bits(std::min(least_hashes[0], least_hashes[1])));
    if (preserving_chunk_count_ == chunk_count_ || least_hashes[0] < least_hashes[1]) return {hash};
    return {hash, least_hashes[0] == least_hashes[1] ? LayerOrder::kMerged : LayerOrder::kReversed};
  }

 private:
  static constexpr size_t kChunkSize = 4;
  struct HashChunk {
    uint32_t lanes __attribute__((vector_size(4 * kChunkSize)));
  };

  void append_image_hashes(const OrbitMap& orbits, bool exchanges_layers);

  const LayerGroup& group_;
  std::deque<LayerTable> layers_;
  std::vector<Branch> branches_;             // By branch code, with ascending magnitudes.
  std::vector<EntryFactors> entry_factors_;  // By EntryCode.
  matrix::OperandRounding rounding_;
  int32_t min_source_magnitude_ = 0;
  int32_t min_hub_magnitude_ = 0;
  double min_path_amplitude_ = 0;
  double min_exact_amplitude_ = 0;
  std::vector<HashChunk> image_hashes_;  // [chunk of elements][mode]
  std::vector<HashPrefixes> mode_prefixes_;
  size_t chunk_count_ = 0;
  size_t preserving_chunk_count_ = 0;  // The first chunks have the elements that preserve each layer.
};

}  // namespace paulimesh::layers
