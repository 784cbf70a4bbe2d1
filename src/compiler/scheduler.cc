#include "compiler/scheduler.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

namespace paulimesh {
namespace {

// These limits keep the time per gate constant. They determine the gate order, so they belong to kArithmeticVersion.
constexpr uint32_t kRetainedSlotCount = 1024;  // No instruction moves further back from the last slot.
constexpr uint32_t kMaxScannedSlotCount = 64;  // Nor further from the last slot that overlaps it.

// The strings of one slot as a transposed bit matrix, which tests a string against 64 others per word.
class StringMatrix {
 public:
  [[nodiscard]] bool has_anticommuting_string(std::span<const uint32_t> components) const {
    for (size_t block = (string_count_ + 63) / 64; block-- > 0;) {
      uint64_t anticommuting = 0;
      for (const uint32_t component : components) anticommuting ^= blocks_[block][component ^ 1];
      if (anticommuting != 0) return true;
    }
    return false;
  }

  void add_string(std::span<const uint32_t> components, size_t component_count) {
    if (string_count_ / 64 == blocks_.size()) blocks_.emplace_back(component_count);
    std::vector<uint64_t>& block = blocks_[string_count_ / 64];
    for (const uint32_t component : components) {
      if (block[component] == 0) nonzero_words_.push_back(&block[component]);
      block[component] |= uint64_t{1} << (string_count_ % 64);
    }
    ++string_count_;
  }

  void remove_strings() {
    for (uint64_t* word : nonzero_words_) *word = 0;
    nonzero_words_.clear();
    string_count_ = 0;
  }

 private:
  std::vector<std::vector<uint64_t>> blocks_;  // [string / 64][component]
  std::vector<uint64_t*> nonzero_words_;
  size_t string_count_ = 0;
};

class SlotTable {
 public:
  explicit SlotTable(uint32_t qubit_count) : last_slot_of_component_(2 * size_t{qubit_count}) {}

  // Returns a slot after which every scheduled string commutes with `string`.
  uint32_t find_last_conflict(const BlockString& string) {
    list_components(string);
    uint32_t slot = 0;
    for (const uint32_t component : components_) slot = std::max(slot, last_slot_of_component_[component ^ 1]);
    const uint32_t first_slot = std::max(slot - std::min(slot, kMaxScannedSlotCount),
                                         last_slot_ - std::min(last_slot_, kRetainedSlotCount - 1));
    while (slot > first_slot && !matrices_[slot % kRetainedSlotCount].has_anticommuting_string(components_)) --slot;
    return std::max(slot, first_slot);
  }

  void add_string(const BlockString& string, uint32_t slot) {
    matrices_.resize(std::max<size_t>(matrices_.size(), std::min(slot + 1, kRetainedSlotCount)));
    while (last_slot_ < slot) matrices_[++last_slot_ % kRetainedSlotCount].remove_strings();
    list_components(string);
    matrices_[slot % kRetainedSlotCount].add_string(components_, last_slot_of_component_.size());
    for (const uint32_t component : components_) {
      last_slot_of_component_[component] = std::max(last_slot_of_component_[component], slot);
    }
  }

 private:
  void list_components(const BlockString& string) {
    if (&string == listed_string_) return;
    listed_string_ = &string;
    components_.clear();
    string.visit_components([&](uint32_t component) { components_.push_back(component); });
  }

  std::vector<StringMatrix> matrices_;  // A ring buffer, indexed by slot.
  std::vector<uint32_t> last_slot_of_component_;
  uint32_t last_slot_ = 0;
  std::vector<uint32_t> components_;  // Of listed_string_.
  const BlockString* listed_string_ = nullptr;
};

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
    const uint32_t slot = is_noise ? conflict + conflict % 2 : conflict + 1 + conflict % 2;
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

}  // namespace paulimesh
