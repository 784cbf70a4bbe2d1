#include "compiler/passes/scheduler.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <span>
#include <utility>

namespace paulimesh {
namespace {

// These limits keep the time per gate constant. They determine the gate order, so they belong to kArithmeticVersion.
constexpr uint32_t kRetainedSlotCount = 1024;  // No instruction moves further back from the last slot.
constexpr uint32_t kMaxScannedSlotCount = 64;  // Nor further from the last slot that overlaps it.
constexpr uint32_t kMaxDelayedSlotCount = 8;   // Nor forward from its earliest slot.

// The strings of one slot as a transposed bit matrix, which tests a string against a group of 64 others per word. A
// group stores only the tiles of 64 qubits that it acts on, so local strings cost the same in any register.
class StringMatrix {
 public:
  explicit StringMatrix(uint32_t qubit_count) : tiles_((qubit_count + 63) / 64) {}

  [[nodiscard]] bool has_anticommuting_string(const BlockString& string) const {
    // Merges the tile lists of the string's blocks, from the last group to the first.
    std::array<size_t, kMaxQubitCount / 64> unread_counts;
    for (const BlockString::Block& block : string.blocks) unread_counts[block.index] = tiles_[block.index].size();
    for (size_t end_group = (string_count_ + 63) / 64; end_group > 0;) {
      const size_t group = std::exchange(end_group, 0) - 1;
      uint64_t anticommuting = 0;
      for (const BlockString::Block& block : string.blocks) {
        const std::vector<Tile>& tiles = tiles_[block.index];
        size_t& count = unread_counts[block.index];
        if (count > 0 && tiles[count - 1].group == group) {
          const Tile& tile = tiles[--count];
          anticommuting ^= add_rows(tile.z_rows, block.x) ^ add_rows(tile.x_rows, block.z);
        }
        if (count > 0) end_group = std::max(end_group, tiles[count - 1].group + 1);
      }
      if (anticommuting != 0) return true;
    }
    return false;
  }

  void add_string(const BlockString& string) {
    const uint64_t bit = uint64_t{1} << (string_count_ % 64);
    for (const BlockString::Block& block : string.blocks) {
      std::vector<Tile>& tiles = tiles_[block.index];
      if (tiles.empty() || tiles.back().group != string_count_ / 64) tiles.emplace_back().group = string_count_ / 64;
      for (uint64_t bits = block.x; bits != 0; bits &= bits - 1) tiles.back().x_rows[std::countr_zero(bits)] |= bit;
      for (uint64_t bits = block.z; bits != 0; bits &= bits - 1) tiles.back().z_rows[std::countr_zero(bits)] |= bit;
    }
    ++string_count_;
  }

  void remove_strings() {
    for (std::vector<Tile>& tiles : tiles_) tiles.clear();
    string_count_ = 0;
  }

 private:
  using Rows = std::array<uint64_t, 64>;  // For each qubit, the strings of the group that have the component.
  struct Tile {
    size_t group = 0;
    Rows x_rows{};
    Rows z_rows{};
  };

  static uint64_t add_rows(const Rows& rows, uint64_t qubits) {
    uint64_t sum = 0;
    for (; qubits != 0; qubits &= qubits - 1) sum ^= rows[std::countr_zero(qubits)];
    return sum;
  }

  std::vector<std::vector<Tile>> tiles_;  // By BlockString::Block::index, in ascending order of groups.
  size_t string_count_ = 0;
};

class SlotTable {
 public:
  explicit SlotTable(uint32_t qubit_count)
      : qubit_count_(qubit_count), last_slot_of_component_(2 * size_t{qubit_count}) {}

  // Returns a slot after which every scheduled string commutes with `string`.
  uint32_t find_last_conflict(const BlockString& string) {
    uint32_t slot = 0;
    string.visit_components([&](uint32_t component) { slot = std::max(slot, last_slot_of_component_[component ^ 1]); });
    const uint32_t first_slot = std::max(slot - std::min(slot, kMaxScannedSlotCount),
                                         last_slot_ - std::min(last_slot_, kRetainedSlotCount - 1));
    while (slot > first_slot && !matrices_[slot % kRetainedSlotCount].has_anticommuting_string(string)) --slot;
    return std::max(slot, first_slot);
  }

  // `slot` is the last slot.
  [[nodiscard]] bool has_conflict_in_slot(const BlockString& string, uint32_t slot) const {
    bool overlaps = false;
    string.visit_components([&](uint32_t component) { overlaps |= last_slot_of_component_[component ^ 1] == slot; });
    return overlaps && matrices_[slot % kRetainedSlotCount].has_anticommuting_string(string);
  }

  [[nodiscard]] uint32_t get_last_slot() const { return last_slot_; }

  void add_string(const BlockString& string, uint32_t slot) {
    while (matrices_.size() < std::min(slot + 1, kRetainedSlotCount)) matrices_.emplace_back(qubit_count_);
    while (last_slot_ < slot) matrices_[++last_slot_ % kRetainedSlotCount].remove_strings();
    matrices_[slot % kRetainedSlotCount].add_string(string);
    string.visit_components([&](uint32_t component) {
      last_slot_of_component_[component] = std::max(last_slot_of_component_[component], slot);
    });
  }

 private:
  uint32_t qubit_count_;
  std::vector<StringMatrix> matrices_;  // A ring buffer, indexed by slot.
  std::vector<uint32_t> last_slot_of_component_;
  uint32_t last_slot_ = 0;
};

uint32_t find_round_after(uint32_t slot) { return slot + 1 + slot % 2; }

// Returns the distance from the first qubit of `string` to its last, which tells the directions of a lattice apart.
uint32_t measure_extent(const BlockString& string) {
  const BlockString::Block& first = string.blocks.front();
  const BlockString::Block& last = string.blocks.back();
  return 64 * (last.index - first.index) + std::bit_width(last.x | last.z) - 1 - std::countr_zero(first.x | first.z);
}

// Returns the length of the longest run of commuting rotations from `first` on, and adds them to a new slot.
template <typename Iterator>
size_t count_commuting_instructions(const Segment& segment, Iterator first, Iterator end, SlotTable& table) {
  const uint32_t slot = table.get_last_slot() + 1;
  Iterator next = first;
  for (; next != end && next->rotation != nullptr && !table.has_conflict_in_slot(segment.get_string(*next), slot);
       ++next) {
    table.add_string(segment.get_string(*next), slot);
  }
  return next - first;
}

// Returns how likely a layer of the user's circuit starts at instruction `index`. Without given layers, that is where a
// loop over the lattice starts again.
uint32_t rate_layer_start(const Segment& segment, std::span<const uint8_t> starts_layer, size_t index) {
  const Instruction& previous = segment.instructions[index - 1];
  const Instruction& next = segment.instructions[index];
  for (size_t gate = previous.gate_index + 1; gate <= next.gate_index; ++gate) {
    if (starts_layer[gate] != 0) return UINT32_MAX;
  }
  const auto [low, high] =
      std::minmax(previous.rotation->generator.front().qubit, next.rotation->generator.front().qubit);
  return high - low;
}

}  // namespace

std::vector<ScheduledGroup> schedule_instructions(const Segment& segment, bool keep_gates_whole) {
  const std::span instructions = segment.instructions;
  SlotTable table(segment.frame.get_qubit_count());
  // Of each generator and each noise string, so that a slot holds a repeated string once.
  std::array last_slots = {std::vector(segment.generators.size(), UINT32_MAX),
                           std::vector(segment.noise_strings.size(), UINT32_MAX)};
  std::vector<ScheduledGroup> groups;
  for (uint32_t first = 0; first < instructions.size();) {
    const bool is_noise = instructions[first].rotation == nullptr;
    // Consecutive channels share a slot, because each slot with noise costs a pass over the operator.
    const auto joins_first = [&](const Instruction& instruction) {
      if (is_noise) return instruction.rotation == nullptr;
      return keep_gates_whole && instruction.gate_index == instructions[first].gate_index;
    };
    uint32_t end = first + 1;
    while (end < instructions.size() && joins_first(instructions[end])) ++end;
    const std::span group = instructions.subspan(first, end - first);
    uint32_t conflict = 0;
    for (const Instruction& instruction : group) {
      conflict = std::max(conflict, table.find_last_conflict(segment.get_string(instruction)));
    }
    // The channels of a slot apply in gate order, so a channel may share the slot of its conflict.
    const uint32_t slot = is_noise ? conflict + conflict % 2 : find_round_after(conflict);
    for (const Instruction& instruction : group) {
      uint32_t& last_slot = last_slots[is_noise ? 1 : 0][instruction.generator];
      if (std::exchange(last_slot, slot) != slot) table.add_string(segment.get_string(instruction), slot);
    }
    for (groups.push_back({first, 0, slot}); first < end; ++first) {
      const bool starts_gate =
          instructions[first].gate_index != instructions[groups.back().first_instruction].gate_index;
      if (starts_gate) groups.push_back({first, 0, slot});
      ++groups.back().instruction_count;
    }
  }
  return groups;
}

bool prefer_consecutive_rounds(const Segment& segment, std::span<const uint8_t> starts_layer,
                               std::span<ScheduledGroup> groups) {
  if (std::ranges::is_sorted(groups, {}, &ScheduledGroup::slot)) return true;
  const std::span instructions = segment.instructions;
  const uint32_t round_count = std::ranges::max(groups, {}, &ScheduledGroup::slot).get_round();
  std::vector<bool> has_noise(round_count + 1);
  for (const ScheduledGroup& group : groups) {
    if (group.is_noise()) has_noise[group.get_round()] = true;
    if (!group.is_noise() && group.instruction_count > 1) return false;
  }
  auto spare_noise_slot_count = std::ranges::count(has_noise, true);
  const auto is_noise = [&](size_t index) { return instructions[index].rotation == nullptr; };
  SlotTable table(segment.frame.get_qubit_count());
  std::vector<size_t> earliest_ends;  // Of each round, from the last to the first.
  for (size_t end = instructions.size(); end > 0;) {
    if (is_noise(end - 1)) {
      if (spare_noise_slot_count-- == 0) return false;
      while (end > 0 && is_noise(end - 1)) --end;
      continue;
    }
    if (earliest_ends.size() == round_count) return false;
    earliest_ends.push_back(end);
    end -= count_commuting_instructions(segment, instructions.rend() - end, instructions.rend(), table);
  }
  auto group = groups.begin();
  for (uint32_t slot = 0; group != groups.end(); slot += 2, earliest_ends.pop_back()) {
    for (; group != groups.end() && group->is_noise(); ++group) group->slot = slot;
    if (group == groups.end()) break;
    const size_t first = group->first_instruction;
    size_t end = first + count_commuting_instructions(segment, instructions.begin() + first, instructions.end(), table);
    for (size_t candidate = end; end < instructions.size() && !is_noise(end) && candidate-- > earliest_ends.back();) {
      if (rate_layer_start(segment, starts_layer, candidate) > rate_layer_start(segment, starts_layer, end))
        end = candidate;
    }
    for (size_t index = first; index < end; ++index) group++->slot = slot + 1;
  }
  return true;
}

void prefer_uniform_rounds(const Segment& segment, std::span<ScheduledGroup> groups) {
  const uint32_t last_slot = std::ranges::max(groups, {}, &ScheduledGroup::slot).slot;
  const auto get_string = [&](size_t index) -> auto& { return segment.get_string(segment.instructions[index]); };
  std::vector<uint32_t> extents;
  extents.reserve(segment.generators.size());
  for (const BlockString& generator : segment.generators) extents.push_back(measure_extent(generator));
  const auto make_key = [&](size_t index, uint32_t slot) {
    return uint64_t{slot} << 32 | extents[segment.instructions[index].generator];
  };

  std::vector<uint32_t> latest_slots(groups.size());
  boost::unordered_flat_set<uint64_t> fixed_keys;
  SlotTable reverse_table(segment.frame.get_qubit_count());
  for (size_t index = groups.size(); index-- > 0;) {
    const uint32_t reverse_slot = find_round_after(reverse_table.find_last_conflict(get_string(index)));
    if (reverse_slot > last_slot) return;  // The limits of the scan apply differently in the two directions.
    reverse_table.add_string(get_string(index), reverse_slot);
    latest_slots[index] = last_slot + 1 - reverse_slot;
    if (latest_slots[index] == groups[index].slot) fixed_keys.insert(make_key(index, groups[index].slot));
  }
  SlotTable table(segment.frame.get_qubit_count());
  for (size_t index = 0; index < groups.size(); ++index) {
    uint32_t slot = find_round_after(table.find_last_conflict(get_string(index)));
    const uint32_t latest_slot = std::min(latest_slots[index], slot + kMaxDelayedSlotCount);
    for (uint32_t candidate = slot; candidate <= latest_slot; candidate += 2) {
      if (!fixed_keys.contains(make_key(index, candidate))) continue;
      slot = candidate;
      break;
    }
    table.add_string(get_string(index), slot);
    groups[index].slot = slot;
  }
}

}  // namespace paulimesh
