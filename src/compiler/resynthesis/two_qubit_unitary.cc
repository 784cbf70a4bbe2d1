#include "compiler/resynthesis/two_qubit_unitary.h"

#include <algorithm>
#include <cmath>

#include "compiler/angle.h"

namespace paulimesh {
namespace {

constexpr uint32_t kMaxJacobiSweepCount = 16;
constexpr double kJacobiTolerance = 1e-15;
constexpr double kMaxDecompositionError = 1e-12;

using Columns = std::array<Quaternion, 4>;

Columns make_identity_columns() {
  return {Quaternion::make_unit(0), Quaternion::make_unit(1), Quaternion::make_unit(2), Quaternion::make_unit(3)};
}

// Returns the cosine and sine of half the polar angle of (x, y), which is not the origin.
std::array<double, 2> bisect_angle(double x, double y) {
  const double radius = std::sqrt(x * x + y * y);
  const double cosine = x >= 0 ? radius + x : std::abs(y);
  const double sine = x >= 0 ? y : std::copysign(radius - x, y);
  const double norm = std::sqrt(cosine * cosine + sine * sine);
  return {cosine / norm, sine / norm};
}

// A matrix U P, where the real rotation P is chosen so that (U P)^T (U P) is diagonal.
struct RotatedMatrix {
  Columns real;
  Columns imaginary;
  Columns rotation = make_identity_columns();

  // Returns the real and imaginary part of an entry of (U P)^T (U P).
  [[nodiscard]] std::array<double, 2> compute_entry(size_t row, size_t column) const {
    return {real[row].compute_dot_product(real[column]) - imaginary[row].compute_dot_product(imaginary[column]),
            real[row].compute_dot_product(imaginary[column]) + imaginary[row].compute_dot_product(real[column])};
  }

  // A Jacobi rotation for both parts, which commute. Returns false if the entry is already 0.
  bool eliminate_entry(size_t row, size_t column) {
    const auto entry = compute_entry(row, column);
    if (std::abs(entry[0]) + std::abs(entry[1]) <= kJacobiTolerance) return false;
    const auto row_diagonal = compute_entry(row, row);
    const auto column_diagonal = compute_entry(column, column);
    double x = 0;  // The polar angle of (x, y) is four times that of the best rotation.
    double y = 0;
    for (size_t part = 0; part < 2; ++part) {
      const double difference = (row_diagonal[part] - column_diagonal[part]) / 2;
      x += difference * difference - entry[part] * entry[part];
      y += 2 * difference * entry[part];
    }
    if (x == 0 && y == 0) return false;
    const auto [double_cosine, double_sine] = bisect_angle(x, y);
    const auto [cosine, sine] = bisect_angle(double_cosine, double_sine);
    for (Columns* columns : {&real, &imaginary, &rotation}) {
      const Quaternion first = (*columns)[row];
      (*columns)[row] = cosine * first + sine * (*columns)[column];
      (*columns)[column] = cosine * (*columns)[column] + -sine * first;
    }
    return true;
  }

  void diagonalize_square() {
    bool has_changed = true;
    for (uint32_t sweep = 0; sweep < kMaxJacobiSweepCount && has_changed; ++sweep) {
      has_changed = false;
      for (size_t column = 1; column < 4; ++column) {
        for (size_t row = 0; row < column; ++row) has_changed |= eliminate_entry(row, column);
      }
    }
  }
};

// Returns p and q such that the rotation with these columns maps x to p x q*.
std::array<Quaternion, 2> factor_rotation(const Columns& columns) {
  Quaternion best{{}};
  for (const Quaternion& probe : make_identity_columns()) {
    Quaternion sum{{}};  // 4 p Re(q* probe)
    for (uint32_t index = 0; index < 4; ++index) {
      sum = sum + columns[index] * probe * Quaternion::make_unit(index).get_conjugate();
    }
    if (sum.compute_dot_product(sum) > best.compute_dot_product(best)) best = sum;
  }
  const Quaternion first = best.get_normalized();
  return {first, (columns[0].get_conjugate() * first).get_normalized()};
}

// Moves half turns, which are Pauli operators, from the angles to `form.after`.
void remove_half_turns(CanonicalForm& form) {
  for (Axis axis = 0; axis < 3; ++axis) {
    while (std::abs(form.angles[axis]) > kQuarterTurn) {
      form.angles[axis] -= std::copysign(2 * kQuarterTurn, form.angles[axis]);
      for (Quaternion& gate : form.after) gate = gate * Quaternion::make_unit(1 + axis);
    }
  }
}

void normalize_angles(CanonicalForm& form) {
  remove_half_turns(form);
  const auto is_quarter_turn = [](double angle) { return std::abs(angle) >= kQuarterTurn - kSynthesisTolerance; };
  if (std::ranges::count_if(form.angles, is_quarter_turn) >= 2) {
    form.swaps_qubits = true;  // A swap is a quarter turn about each of XX, YY and ZZ.
    for (double& angle : form.angles) angle -= kQuarterTurn;
    remove_half_turns(form);
  }
  // A Pauli operator on one qubit negates the other two angles.
  for (Axis axis = 0; axis < 3; ++axis) {
    double& next = form.angles[(axis + 1) % 3];
    double& last = form.angles[(axis + 2) % 3];
    if (std::signbit(next) != std::signbit(last) || std::signbit(next) == std::signbit(form.angles[axis])) continue;
    next = -next;
    last = -last;
    form.before[0] = Quaternion::make_unit(1 + axis) * form.before[0];
    Quaternion& after = form.after[form.swaps_qubits ? 1 : 0];
    after = after * Quaternion::make_unit(1 + axis);
  }
}

}  // namespace

TwoQubitUnitary::TwoQubitUnitary() : real_columns_(make_identity_columns()) { imaginary_columns_.fill({{}}); }

void TwoQubitUnitary::append_local_gates(const Quaternion& first, const Quaternion& second) {
  for (Columns* columns : {&real_columns_, &imaginary_columns_}) {
    for (Quaternion& column : *columns) column = first * column * second.get_conjugate();
  }
}

void TwoQubitUnitary::append_interaction(Axis first, Axis second, double angle) {
  const auto [cosine, sine, unused_y, unused_z] = Quaternion::make_rotation(0, angle).components;
  const Quaternion left = sine * Quaternion::make_unit(1 + first);
  const Quaternion right = Quaternion::make_unit(1 + second);
  for (size_t index = 0; index < 4; ++index) {
    const Quaternion real = real_columns_[index];
    real_columns_[index] = cosine * real + left * imaginary_columns_[index] * right;
    imaginary_columns_[index] = cosine * imaginary_columns_[index] + -1.0 * left * real * right;
  }
}

// U = O D P^T with real rotations O and P and a diagonal D, so U^T U = P D^2 P^T.
std::optional<CanonicalForm> TwoQubitUnitary::compute_canonical_form() const {
  RotatedMatrix matrix{real_columns_, imaginary_columns_};
  matrix.diagonalize_square();
  std::array<double, 4> phases{};  // Of D. Their sum is 0, so that O has determinant 1.
  for (size_t index = 1; index < 4; ++index) {
    const auto [x, y] = matrix.compute_entry(index, index);
    phases[index] = compute_polar_angle(y, x) / 2;
    phases[0] -= phases[index];
  }
  Columns outer_rotation;
  for (size_t index = 0; index < 4; ++index) {
    const auto [cosine, sine, unused_y, unused_z] = Quaternion::make_rotation(0, 2 * phases[index]).components;
    outer_rotation[index] = cosine * matrix.real[index] + sine * matrix.imaginary[index];
    const Quaternion error = cosine * matrix.imaginary[index] + -sine * matrix.real[index];
    if (!(std::sqrt(error.compute_dot_product(error)) <= kMaxDecompositionError)) return std::nullopt;
  }
  CanonicalForm form{factor_rotation(matrix.rotation), {}, false, factor_rotation(outer_rotation)};
  for (Quaternion& gate : form.before) gate = gate.get_conjugate();
  // The product of the two Pauli operators of an axis is -1 on the columns 0 and 1 + axis, and 1 on the others.
  for (Axis axis = 0; axis < 3; ++axis) form.angles[axis] = phases[0] + phases[1 + axis];
  normalize_angles(form);
  return form;
}

}  // namespace paulimesh
