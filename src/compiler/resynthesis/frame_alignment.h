#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "compiler/resynthesis/quaternion.h"

namespace paulimesh {

struct AxisRotation {
  Axis axis = 0;
  double angle = 0;
};

// Single-qubit rotations in circuit order.
struct RotationSequence {
  boost::container::static_vector<AxisRotation, 3> rotations;
  Quaternion product;

  void append_rotation(Axis axis, double angle);
};

// Returns each pair of rotations that turns `vector` to the nearest coordinate axis or its negative.
std::vector<RotationSequence> list_axis_alignments(const Vector3& vector);

// Returns each set of Euler rotations E such that `gate` is E followed by its nearest Clifford gate.
std::vector<RotationSequence> list_frame_alignments(const Quaternion& gate);

// Returns the Clifford gate nearest to `gate`, as rotations by multiples of pi/2.
const RotationSequence& find_nearest_clifford(const Quaternion& gate);

Axis find_nearest_axis(const Vector3& vector);

}  // namespace paulimesh
