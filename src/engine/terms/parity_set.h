#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "pauli/basis.h"

namespace paulimesh {

// Parities of sets of modes, laid out for evaluation on a transposed block, which has one row of bits for each mode.
// Row mode + 1 belongs to a mode, and row 0 is zero. Parities come in groups of kGroupSize, padded with empty sets.
class ParitySet {
 public:
  static constexpr size_t kGroupSize = 8;
  static constexpr uint32_t kRowWordCount = 8;

  ParitySet() = default;
  explicit ParitySet(std::span<const ModeList> mode_sets) {
    for (size_t first = 0; first < mode_sets.size(); first += kGroupSize) {
      const auto group = mode_sets.subspan(first, std::min(kGroupSize, mode_sets.size() - first));
      size_t length = 1;
      for (const ModeList& modes : group) length = std::max(length, modes.size());
      const size_t begin = row_offsets_.size();
      row_offsets_.resize(begin + length * kGroupSize);
      for (size_t member = 0; member < group.size(); ++member) {
        for (size_t position = 0; position < group[member].size(); ++position) {
          row_offsets_[begin + position * kGroupSize + member] = (group[member][position] + 1) * kRowWordCount;
        }
      }
      group_offsets_.push_back(static_cast<uint32_t>(row_offsets_.size()));
    }
  }

  [[nodiscard]] size_t get_group_count() const { return group_offsets_.size() - 1; }
  // The word offsets of the first row of each member, then of the second row of each, and so on. It is not empty.
  [[nodiscard]] std::span<const uint32_t> get_group(size_t group) const {
    return {row_offsets_.data() + group_offsets_[group], row_offsets_.data() + group_offsets_[group + 1]};
  }
  [[nodiscard]] size_t get_byte_count() const {
    return (row_offsets_.size() + group_offsets_.size()) * sizeof(uint32_t);
  }

 private:
  std::vector<uint32_t> row_offsets_;
  std::vector<uint32_t> group_offsets_ = {0};
};

}  // namespace paulimesh
