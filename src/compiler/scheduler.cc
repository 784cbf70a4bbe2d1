#include "compiler/scheduler.h"

#include <algorithm>
#include <span>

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
  explicit SlotTable(const Segment& segment)
      : segment_(segment),
        last_slot_of_component_(2 * size_t{segment.frame.get_qubit_count()}),
        last_slot_of_generator_(segment.generators.size(), UINT32_MAX) {}

  // Returns a slot after which every scheduled string commutes with the generator.
  uint32_t find_last_conflict(uint32_t generator) {
    list_components(generator);
    uint32_t slot = 0;
    for (const uint32_t component : components_) slot = std::max(slot, last_slot_of_component_[component ^ 1]);
    const uint32_t first_slot = std::max(slot - std::min(slot, kMaxScannedSlotCount),
                                         last_slot_ - std::min(last_slot_, kRetainedSlotCount - 1));
    while (slot > first_slot && !matrices_[slot % kRetainedSlotCount].has_anticommuting_string(components_)) --slot;
    return std::max(slot, first_slot);
  }

  void add_generator(uint32_t generator, uint32_t slot) {
    if (last_slot_of_generator_[generator] == slot) return;
    last_slot_of_generator_[generator] = slot;
    matrices_.resize(std::max<size_t>(matrices_.size(), std::min(slot + 1, kRetainedSlotCount)));
    while (last_slot_ < slot) matrices_[++last_slot_ % kRetainedSlotCount].remove_strings();
    list_components(generator);
    matrices_[slot % kRetainedSlotCount].add_string(components_, last_slot_of_component_.size());
    for (const uint32_t component : components_) {
      last_slot_of_component_[component] = std::max(last_slot_of_component_[component], slot);
    }
  }

 private:
  void list_components(uint32_t generator) {
    if (generator == listed_generator_) return;
    listed_generator_ = generator;
    components_.clear();
    segment_.generators[generator].visit_components([&](uint32_t component) { components_.push_back(component); });
  }

  const Segment& segment_;
  std::vector<StringMatrix> matrices_;  // A ring buffer, indexed by slot.
  std::vector<uint32_t> last_slot_of_component_;
  std::vector<uint32_t> last_slot_of_generator_;
  uint32_t last_slot_ = 0;
  std::vector<uint32_t> components_;  // Of listed_generator_.
  uint32_t listed_generator_ = UINT32_MAX;
};

}  // namespace

std::vector<ScheduledGroup> schedule_instructions(const Segment& segment, bool keep_gates_whole) {
  const std::span instructions = segment.instructions;
  SlotTable table(segment);
  std::vector<ScheduledGroup> groups;
  for (uint32_t first = 0; first < instructions.size();) {
    const bool is_noise = instructions[first].rotation == nullptr;
    uint32_t end = first + 1;
    while ((is_noise || keep_gates_whole) && end < instructions.size() &&
           instructions[end].gate_index == instructions[first].gate_index) {
      ++end;
    }
    const std::span group = instructions.subspan(first, end - first);
    uint32_t conflict = 0;
    for (const Instruction& instruction : group) {
      conflict = std::max(conflict, table.find_last_conflict(instruction.generator));
    }
    // The channels of a slot apply in gate order, so a channel may share the slot of its conflict.
    const uint32_t slot = is_noise ? conflict + conflict % 2 : conflict + 1 + conflict % 2;
    for (const Instruction& instruction : group) table.add_generator(instruction.generator, slot);
    groups.push_back({first, end - first, slot});
    first = end;
  }
  return groups;
}

}  // namespace paulimesh
