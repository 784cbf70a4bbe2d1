#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/matrix/placement/term_map.h"
#include "engine/orbits/orbit_map.h"

namespace paulimesh::matrix {

// The labels of one orbit's strings form a class.
struct LabelClasses {
  // The `labels` of the modes must satisfy is_closed_under_group.
  LabelClasses(const OrbitMap& orbits, std::vector<Label> labels);

  [[nodiscard]] size_t size() const { return first_labels.size(); }
  [[nodiscard]] uint32_t find_class(std::span<const Mode> modes) const {
    return class_of_label[compute_label(mode_labels, modes)];
  }

  std::vector<Label> mode_labels;
  std::vector<uint32_t> class_of_label;
  std::vector<Label> first_labels;     // By class.
  std::vector<uint16_t> label_counts;  // By class.
};

// Returns a lower bound on LabelClasses::size, in a time that does not depend on it.
size_t bound_class_count(const OrbitMap& orbits, std::span<const Label> mode_labels);

// Whether each element of the group maps all strings of one label to strings of one label, and the bits in use are the
// lowest ones and independent.
bool is_closed_under_group(const OrbitMap& orbits, std::span<const Label> mode_labels);

}  // namespace paulimesh::matrix
