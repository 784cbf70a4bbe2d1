#include "compiler/resynthesis/frame_alignment.h"

#include <algorithm>
#include <cmath>

#include "compiler/angle.h"
#include "compiler/resynthesis/two_qubit_unitary.h"

namespace paulimesh {
namespace {

// Appends the rotation about `axis`, by at most pi/2, after which `sequence` maps `vector` to one without `component`.
void eliminate_component(const Vector3& vector, Axis axis, Axis component, RotationSequence& sequence) {
  const Vector3 image = sequence.product.rotate_vector(vector);
  const double removed = image[component];
  const double kept = image[3 - axis - component];
  // The angle of a vector along `axis` is arbitrary.
  if (std::abs(removed) + std::abs(kept) <= kSynthesisTolerance) return;
  const double angle = compute_polar_angle(kept < 0 ? -removed : removed, std::abs(kept));
  sequence.append_rotation(axis, component == (axis + 1) % 3 ? angle : -angle);
}

std::vector<RotationSequence> list_alignments_to_axis(const Vector3& vector, Axis target) {
  std::vector<RotationSequence> sequences;
  for (const Axis second : {(target + 1) % 3, (target + 2) % 3}) {
    const Axis other = 3 - target - second;
    for (const Axis first : {other, target}) {
      RotationSequence& sequence = sequences.emplace_back();
      eliminate_component(vector, first, second, sequence);
      eliminate_component(vector, second, other, sequence);
    }
  }
  return sequences;
}

std::vector<RotationSequence> list_cliffords() {
  std::vector<RotationSequence> cliffords(1);
  for (size_t index = 0; cliffords.size() < 24; ++index) {
    for (Axis axis = 0; axis < 3; ++axis) {
      for (const double turn_count : {1, 2, -1}) {
        RotationSequence candidate = cliffords[index];
        candidate.append_rotation(axis, turn_count * kQuarterTurn);
        const bool is_new = std::ranges::none_of(cliffords, [&](const RotationSequence& clifford) {
          return std::abs(clifford.product.compute_dot_product(candidate.product)) > 0.9;
        });
        if (is_new) cliffords.push_back(candidate);
      }
    }
  }
  return cliffords;
}

}  // namespace

void RotationSequence::append_rotation(Axis axis, double angle) {
  rotations.push_back({axis, angle});
  product = Quaternion::make_rotation(axis, angle) * product;
}

std::vector<RotationSequence> list_axis_alignments(const Vector3& vector) {
  return list_alignments_to_axis(vector, find_nearest_axis(vector));
}

std::vector<RotationSequence> list_frame_alignments(const Quaternion& gate) {
  const Quaternion remainder = find_nearest_clifford(gate).product.get_conjugate() * gate;
  std::vector<RotationSequence> sequences;
  for (Axis last = 0; last < 3; ++last) {
    const Axis next = (last + 1) % 3;
    for (RotationSequence& sequence : list_alignments_to_axis(remainder.compute_preimage(last), last)) {
      eliminate_component(remainder.compute_preimage(next), last, 3 - last - next, sequence);
      sequences.push_back(sequence);
    }
  }
  return sequences;
}

const RotationSequence& find_nearest_clifford(const Quaternion& gate) {
  static const std::vector<RotationSequence> kCliffords = list_cliffords();
  return *std::ranges::max_element(kCliffords, {}, [&](const RotationSequence& clifford) {
    return std::abs(clifford.product.compute_dot_product(gate));
  });
}

Axis find_nearest_axis(const Vector3& vector) {
  return std::ranges::max_element(vector, {}, [](double component) { return std::abs(component); }) - vector.begin();
}

}  // namespace paulimesh
