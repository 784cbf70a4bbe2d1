#include "circuit/states/gaussian_state.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/portable_math.h"
#include "circuit/states/parity_hash.h"
#include "circuit/states/state_rotations.h"

namespace paulimesh {
namespace {

// Smaller covariances are rounding residues.
constexpr double kMinMagnitude = 1e-15;

// Stores the indices of the Majorana operators (make_majorana_operator) whose product in ascending order is i^phase
// times `string`, and returns the phase.
//
// The factor of the product on a qubit is X^a Y^b Z^p, where a and b are its own two operators, and p is the parity of
// those on higher qubits.
int list_majorana_operators(const PauliString& string, std::vector<uint32_t>& indices) {
  indices.clear();
  int phase = -string.phase;
  uint64_t higher_parity = 0;
  for (size_t word = string.x.size(); word-- > 0;) {
    uint64_t parities = string.x[word];
    for (int shift = 1; shift < 64; shift *= 2) parities ^= parities >> shift;
    parities ^= higher_parity;
    higher_parity = 0 - (parities & 1);
    parities ^= string.x[word];
    const uint64_t second = string.z[word] ^ parities;
    const uint64_t first = string.x[word] ^ second;
    phase += std::popcount(first & second) + std::popcount(~first & second & parities) -
             std::popcount(first & ~second & parities);
    for (uint64_t bits = first | second; bits != 0;) {
      const int bit = 63 - std::countl_zero(bits);
      bits ^= uint64_t{1} << bit;
      const auto index = static_cast<uint32_t>(2 * (64 * word + bit));
      if ((second >> bit & 1) != 0) indices.push_back(index + 1);
      if ((first >> bit & 1) != 0) indices.push_back(index);
    }
  }
  std::ranges::reverse(indices);
  return phase & 3;
}

// Eliminates two rows at a time, with pivoting. `matrix` is antisymmetric, stored by rows, and overwritten.
double compute_pfaffian(std::vector<double>& matrix, size_t size) {
  double pfaffian = 1;
  for (size_t first = 0; first < size; first += 2) {
    double* const first_row = &matrix[first * size];
    double* const second_row = first_row + size;
    size_t pivot = first + 1;
    for (size_t column = pivot + 1; column < size; ++column) {
      if (std::abs(first_row[column]) > std::abs(first_row[pivot])) pivot = column;
    }
    if (first_row[pivot] == 0) return 0;
    if (pivot != first + 1) {
      std::swap_ranges(second_row + first, second_row + size, &matrix[pivot * size + first]);
      for (size_t row = first; row < size; ++row) std::swap(matrix[row * size + first + 1], matrix[row * size + pivot]);
      pfaffian = -pfaffian;
    }
    pfaffian *= first_row[first + 1];
    const double inverse = 1 / first_row[first + 1];
    for (size_t row = first + 2; row < size; ++row) {
      const double first_factor = second_row[row] * inverse;
      const double second_factor = first_row[row] * inverse;
      for (size_t column = first + 2; column < size; ++column) {
        matrix[row * size + column] += first_factor * first_row[column] - second_factor * second_row[column];
      }
    }
  }
  return pfaffian;
}

// By Wick's theorem, a product of 2m Majorana operators has the expectation value i^m times the Pfaffian of their
// covariances <-i first second>.
class GaussianState : public PreparedState {
 public:
  GaussianState(const StateRecipe& recipe, uint32_t qubit_count)
      : size_(2 * size_t{qubit_count}), covariances_(size_ * size_) {
    for (size_t row = 0; row < qubit_count; ++row) {
      if (recipe.correlations.empty()) {
        set_covariance(2 * row, 2 * row + 1, recipe.bloch_vectors[row][2]);
        continue;
      }
      for (size_t column = 0; column < qubit_count; ++column) {
        const std::complex<double> correlation = recipe.correlations[row][column];
        set_covariance(2 * row, 2 * column + 1, (row == column ? 1 : 0) - 2 * correlation.real());
        if (row >= column) continue;
        for (const size_t offset : {0, 1})
          set_covariance(2 * row + offset, 2 * column + offset, 2 * correlation.imag());
      }
    }
  }

  // Applies exp(-i angle G / 2) for G = -i first second, to the covariances above the diagonal.
  void rotate_operators(uint32_t first, uint32_t second, double angle) {
    rotate_covariances(0, size_, first, second, portable_math::compute_cos(angle), -portable_math::compute_sin(angle),
                       [&](size_t row, size_t column) -> double& { return covariances_[row * size_ + column]; });
  }

  // Completes the covariances after the last rotation.
  void finish_rotations() {
    for (size_t row = 0; row < size_; ++row) {
      for (size_t column = row + 1; column < size_; ++column) {
        const double covariance = covariances_[row * size_ + column];
        set_covariance(row, column, std::abs(covariance) < kMinMagnitude ? 0 : covariance);
      }
    }
  }

  // A string with a nonzero value has an even number of operators in each connected component of the covariances.
  void find_components() {
    parity_masks_.assign(size_, 0);
    uint64_t component_count = 0;
    for (size_t start = 0; start < size_; ++start) {
      if (parity_masks_[start] != 0) continue;
      parity_masks_[start] = get_parity_mask(component_count++);
      for (std::vector<size_t> pending = {start}; !pending.empty();) {
        const size_t row = pending.back();
        pending.pop_back();
        for (size_t column = 0; column < size_; ++column) {
          if (parity_masks_[column] != 0 || covariances_[row * size_ + column] == 0) continue;
          parity_masks_[column] = parity_masks_[start];
          pending.push_back(column);
        }
      }
    }
  }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    thread_local std::vector<uint32_t> indices;
    thread_local std::vector<double> matrix;
    const int phase = list_majorana_operators(string, indices);
    const size_t count = indices.size();
    if (count % 2 != 0) return 0;
    matrix.resize(count * count);
    for (size_t row = 0; row < count; ++row) {
      const double* const covariances = &covariances_[indices[row] * size_];
      for (size_t column = 0; column < count; ++column) matrix[row * count + column] = covariances[indices[column]];
    }
    const double pfaffian = compute_pfaffian(matrix, count);
    return ((count / 2 + 4 - static_cast<size_t>(phase)) & 2) == 0 ? pfaffian : -pfaffian;
  }

  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
    std::vector<uint32_t> indices;
    list_majorana_operators(string, indices);
    uint64_t parities = 0;
    for (const uint32_t index : indices) parities ^= parity_masks_[index];
    return parities;
  }

  [[nodiscard]] uint64_t get_byte_count() const override { return (size_ + 1) * size_ * sizeof(double); }

 private:
  void set_covariance(size_t row, size_t column, double value) {
    covariances_[row * size_ + column] = value;
    covariances_[column * size_ + row] = -value;
  }

  size_t size_;
  std::vector<double> covariances_;
  std::vector<uint64_t> parity_masks_;
};

}  // namespace

std::shared_ptr<const PreparedState> make_gaussian_state(const StateRecipe& recipe, std::span<const Rotation> rotations,
                                                         uint32_t qubit_count, double& operation_count) {
  operation_count += 8.0 * qubit_count * (qubit_count + static_cast<double>(rotations.size()));
  const auto is_along_z = [](const BlochVector& vector) { return vector[0] == 0 && vector[1] == 0; };
  if (qubit_count > kMaxGaussianModeCount || operation_count > kMaxPreparationOperationCount ||
      !std::ranges::all_of(recipe.bloch_vectors, is_along_z)) {
    return nullptr;
  }
  auto state = std::make_shared<GaussianState>(recipe, qubit_count);
  std::vector<uint32_t> indices;
  for (const Rotation& rotation : rotations) {
    const int phase = list_majorana_operators(PauliString(qubit_count, rotation.generator), indices);
    if (indices.size() != 2) return nullptr;
    state->rotate_operators(indices[0], indices[1], phase == 1 ? rotation.constant : -rotation.constant);
  }
  state->finish_rotations();
  state->find_components();
  return state;
}

}  // namespace paulimesh
