#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/matrix/orbit_hasher.h"

namespace paulimesh::matrix {

// A linear hash of a string: the XOR of the labels of its modes. It is wider than that of a PartitionMap, because the
// group acts on it, and an orbit of labels is the smallest unit that an owner can get.
using Label = uint32_t;
inline constexpr size_t kMaxLabelBitCount = 20;

inline Label compute_label(std::span<const Label> mode_labels, std::span<const Mode> modes) {
  Label label = 0;
  for (const Mode mode : modes) label ^= mode_labels[mode];
  return label;
}

// What the planner measured when it last searched for labels. It searches again when these have changed.
struct SearchRecord {
  float effective_gate_count = 0;  // The inverse sum of the gates' squared shares of the branches.
  float crossing_share = 0;
  bool operator==(const SearchRecord&) const = default;
};

// Maps orbits to cells by a linear label and a hash of the fingerprint, and cells to workers.
class TermMap {
 public:
  // The 2^hash_bit_count consecutive cells among which the fingerprint chooses.
  struct CellRange {
    uint32_t first_cell : 27 = 0;
    uint32_t hash_bit_count : 5 = 0;
    bool operator==(const CellRange&) const = default;
  };

  // The map by fingerprint alone that follows `shares`, of which some may be 0.
  TermMap(uint32_t mode_count, std::span<const double> shares);
  // `label_ranges` has an entry for each XOR of `mode_labels`, which is equal for the labels of one orbit's strings.
  TermMap(std::vector<Label> mode_labels, std::vector<CellRange> label_ranges, std::vector<uint16_t> cell_owners);

  // The label of a product is the XOR of those of its factors.
  [[nodiscard]] Label get_label(std::span<const Mode> modes) const { return compute_label(mode_labels_, modes); }
  // `label` may be that of any string of the orbit.
  [[nodiscard]] uint32_t get_owner(Label label, const Fingerprint& representative_fingerprint) const {
    // The product's high bits are unrelated to those by which a worker indexes its own terms.
    const uint64_t hash = (representative_fingerprint.second * 0xd6e8feb86659fd93) >> 32;
    const CellRange range = label_ranges_[label];
    return cell_owners_[range.first_cell + (hash << range.hash_bit_count >> 32)];
  }
  // If false, get_owner ignores the fingerprint.
  [[nodiscard]] bool needs_fingerprint(Label label) const { return label_ranges_[label].hash_bit_count != 0; }

  [[nodiscard]] const std::vector<Label>& get_mode_labels() const { return mode_labels_; }
  [[nodiscard]] const std::vector<CellRange>& get_label_ranges() const { return label_ranges_; }
  [[nodiscard]] const std::vector<uint16_t>& get_cell_owners() const { return cell_owners_; }
  [[nodiscard]] const SearchRecord& get_search_record() const { return search_record_; }
  void set_search_record(const SearchRecord& record) { search_record_ = record; }
  bool operator==(const TermMap&) const = default;

 private:
  std::vector<Label> mode_labels_;
  std::vector<CellRange> label_ranges_;
  std::vector<uint16_t> cell_owners_;
  SearchRecord search_record_;
};

}  // namespace paulimesh::matrix
