#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "pauli/basis.h"
#include "pauli/symmetry_group.h"

namespace paulimesh {

// A linear hash of a string: the XOR of the labels of its modes.
using Label = uint16_t;
inline constexpr int kLabelBitCount = 16;
inline constexpr uint32_t kLabelCount = 1 << kLabelBitCount;
inline constexpr uint32_t kDefaultPartitionCount = 2048;

// A bijection that is not linear, so labels that a conserved parity confines to a subspace still spread evenly.
inline uint32_t mix_label(uint32_t label) {
  for (const uint32_t multiplier : {0x9e37U, 0x6b2dU, 0xc4a5U}) label = (label ^ label >> 7) * multiplier % kLabelCount;
  return label ^ label >> 8;
}

// Maps strings to labels, labels to partitions and partitions to workers.
struct PartitionMap {
  std::vector<Label> mode_labels;
  std::vector<uint16_t> partition_of_label;  // kLabelCount entries.
  std::vector<uint16_t> owner_of_partition;  // The rank of each partition's worker.

  [[nodiscard]] Label get_label(std::span<const Mode> modes) const {
    Label label = 0;
    for (const Mode mode : modes) label ^= mode_labels[mode];
    return label;
  }
  [[nodiscard]] uint32_t get_owner(Label label) const { return owner_of_partition[partition_of_label[label]]; }
  // Whether all strings of an orbit have the same label.
  [[nodiscard]] bool has_symmetric_labels(const SymmetryGroup& group) const {
    return std::ranges::all_of(group.elements, [&](const ModePermutation& element) {
      return std::ranges::equal(element.images, mode_labels, {}, [&](Mode image) { return mode_labels[image]; });
    });
  }
  bool operator==(const PartitionMap&) const = default;
};

}  // namespace paulimesh
