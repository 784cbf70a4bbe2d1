#include "circuit/states/gaussian_state.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <complex>
#include <limits>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/portable_math.h"
#include "circuit/states/parity_hash.h"
#include "circuit/states/shell_quadrature.h"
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

// `masks` has the parities of each Majorana operator.
uint64_t compute_parities(const PauliString& string, std::span<const uint64_t> masks) {
  std::vector<uint32_t> indices;
  list_majorana_operators(string, indices);
  uint64_t parities = 0;
  for (const uint32_t index : indices) parities ^= masks[index];
  return parities;
}

// These avoid the C library, whose results for complex numbers depend on the machine.
double get_pivot_size(double value) { return std::abs(value); }
double get_pivot_size(std::complex<double> value) { return value.real() * value.real() + value.imag() * value.imag(); }
double invert_pivot(double value) { return 1 / value; }
std::complex<double> invert_pivot(std::complex<double> value) { return std::conj(value) * (1 / get_pivot_size(value)); }

// Eliminates two rows at a time, with pivoting. `matrix` is antisymmetric and stored by rows. Only the entries above
// its diagonal are read, and they are overwritten.
template <typename Scalar>
Scalar compute_pfaffian(Scalar* matrix, size_t size) {
  Scalar pfaffian = 1;
  for (size_t first = 0; first < size; first += 2) {
    Scalar* const first_row = &matrix[first * size];
    Scalar* const second_row = first_row + size;
    const size_t second = first + 1;
    size_t pivot = second;
    double pivot_size = get_pivot_size(first_row[second]);
    for (size_t column = second + 1; column < size; ++column) {
      const double column_size = get_pivot_size(first_row[column]);
      if (column_size > pivot_size) pivot = column;
      pivot_size = std::max(pivot_size, column_size);
    }
    if (pivot_size < std::numeric_limits<double>::min()) return 0;
    if (pivot != second) {
      std::swap(first_row[second], first_row[pivot]);
      for (size_t row = second + 1; row < pivot; ++row)
        second_row[row] = -std::exchange(matrix[row * size + pivot], -second_row[row]);
      second_row[pivot] = -second_row[pivot];
      std::swap_ranges(second_row + pivot + 1, second_row + size, &matrix[pivot * size + pivot + 1]);
      pfaffian = -pfaffian;
    }
    pfaffian *= first_row[second];
    const Scalar inverse = invert_pivot(first_row[second]);
    for (size_t row = second + 1; row + 1 < size; ++row) {
      const Scalar first_factor = second_row[row] * inverse;
      const Scalar second_factor = first_row[row] * inverse;
      for (size_t column = row + 1; column < size; ++column) {
        matrix[row * size + column] += first_factor * first_row[column] - second_factor * second_row[column];
      }
    }
  }
  return pfaffian;
}

// The covariances <-i first second> of the Majorana operators with first < second.
class CovarianceMatrix {
 public:
  explicit CovarianceMatrix(size_t size) : size_(size), entries_(size * (size + 1) / 2) {}

  double& get_entry(size_t row, size_t column) { return entries_[get_row_offset(row) + column]; }
  [[nodiscard]] double get_entry(size_t row, size_t column) const { return entries_[get_row_offset(row) + column]; }

  // Adds the covariances that are linear in <c+_row c_column>, for the modes from `first_mode` on.
  void add_correlations(const ComplexMatrix& correlations, size_t first_mode) {
    for (size_t row = 0; row < correlations.size(); ++row) {
      const size_t first = 2 * (first_mode + row);
      get_entry(first, first + 1) -= 2 * correlations[row][row].real();
      for (size_t column = row + 1; column < correlations.size(); ++column) {
        const size_t second = 2 * (first_mode + column);
        get_entry(first, second + 1) -= 2 * correlations[row][column].real();
        get_entry(first + 1, second) += 2 * correlations[column][row].real();
        for (const size_t offset : {0, 1})
          get_entry(first + offset, second + offset) += 2 * correlations[row][column].imag();
      }
    }
  }

  // Applies exp(-i angle G / 2) for G = -i first second.
  void rotate_operators(uint32_t first, uint32_t second, double angle) {
    rotate_covariances(0, size_, first, second, portable_math::compute_cos(angle), -portable_math::compute_sin(angle),
                       [&](size_t row, size_t column) -> double& { return get_entry(row, column); });
  }

  void clear_rounding_residues() {
    for (double& entry : entries_) entry = std::abs(entry) < kMinMagnitude ? 0 : entry;
  }

  // Stores the entries of the ascending `indices` in the layout of compute_pfaffian.
  void copy_submatrix(std::span<const uint32_t> indices, double* output) const {
    for (size_t row = 0; row < indices.size(); ++row, output += indices.size()) {
      const double* const entries = &entries_[get_row_offset(indices[row])];
      for (size_t column = row + 1; column < indices.size(); ++column) output[column] = entries[indices[column]];
    }
  }

 private:
  [[nodiscard]] size_t get_row_offset(size_t row) const { return row * (2 * size_ - row - 1) / 2; }

  size_t size_;
  std::vector<double> entries_;
};

// By Wick's theorem, a product of 2m Majorana operators has the expectation value i^m times the Pfaffian of their
// covariances. With open shells, that is averaged over their fillings.
class GaussianState : public PreparedState {
 public:
  GaussianState(const StateRecipe& recipe, uint32_t qubit_count)
      : size_(2 * size_t{qubit_count}), matrices_(1 + recipe.open_shells.size(), CovarianceMatrix(size_)) {
    for (size_t mode = 0; mode < qubit_count; ++mode)
      matrices_[0].get_entry(2 * mode, 2 * mode + 1) = recipe.correlations.empty() ? recipe.bloch_vectors[mode][2] : 1;
    matrices_[0].add_correlations(recipe.correlations, 0);
    for (const OpenShell& shell : recipe.open_shells) {
      quadratures_.emplace_back(shell.orbital_count, shell.particle_count);
      matrices_[quadratures_.size()].add_correlations(shell.correlations, shell.first_mode);
    }
  }

  void rotate_operators(uint32_t first, uint32_t second, double angle) {
    for (CovarianceMatrix& matrix : matrices_) matrix.rotate_operators(first, second, angle);
  }

  void finish_rotations() {
    for (CovarianceMatrix& matrix : matrices_) matrix.clear_rounding_residues();
    find_components();
    find_dominant_pairs();
    find_blocks();
  }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    thread_local std::vector<uint32_t> indices;
    const int phase = list_majorana_operators(string, indices);
    if (indices.size() % 2 != 0) return 0;
    double value = 1;
    for (auto begin = indices.begin(); begin != indices.end();) {
      const Block& block = *std::ranges::upper_bound(blocks_, *begin, {}, &Block::end_index);
      const auto end = std::lower_bound(begin, indices.end(), block.end_index);
      if ((end - begin) % 2 != 0) return 0;
      value *= compute_mean_pfaffian({begin, end}, block.shells);
      begin = end;
    }
    return ((indices.size() / 2 + 4 - static_cast<size_t>(phase)) & 2) == 0 ? value : -value;
  }

  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
    return compute_parities(string, parity_masks_);
  }
  [[nodiscard]] uint64_t get_dominant_parities(const PauliString& string) const override {
    return compute_parities(string, dominant_masks_);
  }
  [[nodiscard]] bool has_small_values() const override { return dominant_masks_ != parity_masks_; }

  // At least two matrices count, since this decides how the `prepare` of a stored job is read.
  [[nodiscard]] uint64_t get_byte_count() const override {
    uint64_t byte_count = std::max<size_t>(matrices_.size(), 2) * (size_ + 1) * size_ / 2 * sizeof(double);
    for (const ShellQuadrature& quadrature : quadratures_) byte_count += quadrature.get_byte_count();
    return byte_count;
  }

 private:
  // Consecutive Majorana operators that are independent of all others, such as those of one spin.
  struct Block {
    size_t end_index = 0;
    std::vector<size_t> shells{};
  };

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
          const auto has_covariance = [&](const CovarianceMatrix& matrix) {
            return matrix.get_entry(std::min(row, column), std::max(row, column)) != 0;
          };
          if (parity_masks_[column] != 0 || std::ranges::none_of(matrices_, has_covariance)) continue;
          parity_masks_[column] = parity_masks_[start];
          pending.push_back(column);
        }
      }
    }
  }

  // Each operator shares its mask with at most one other.
  void find_dominant_pairs() {
    dominant_masks_.assign(size_, 0);
    uint64_t mask_count = 0;
    for (size_t row = 0; row < size_; ++row) {
      if (dominant_masks_[row] != 0) continue;
      size_t partner = row;
      double max_magnitude = kMaxSmallValue;
      for (size_t column = row + 1; column < size_; ++column) {
        const double magnitude = std::abs(matrices_[0].get_entry(row, column));
        if (dominant_masks_[column] != 0 || magnitude <= max_magnitude) continue;
        partner = column;
        max_magnitude = magnitude;
      }
      dominant_masks_[row] = dominant_masks_[partner] = get_parity_mask(mask_count++);
    }
  }

  // No covariance crosses the end of a block, and a shell lies within one, since it correlates all its orbitals.
  void find_blocks() {
    std::vector<size_t> last_partners(size_);  // By operator.
    std::vector<size_t> first_rows(matrices_.size(), size_);
    for (size_t index = 0; index < matrices_.size(); ++index) {
      for (size_t row = 0; row < size_; ++row) {
        for (size_t column = row + 1; column < size_; ++column) {
          if (matrices_[index].get_entry(row, column) == 0) continue;
          first_rows[index] = std::min(first_rows[index], row);
          size_t& last_partner = last_partners[index == 0 ? row : first_rows[index]];
          last_partner = std::max(last_partner, column);
        }
      }
    }
    for (size_t row = 0; row < size_; ++row) {
      if (blocks_.empty() || blocks_.back().end_index == row) blocks_.push_back({row + 1});
      blocks_.back().end_index = std::max(blocks_.back().end_index, last_partners[row] + 1);
      for (size_t shell = 0; shell < quadratures_.size(); ++shell) {
        if (first_rows[1 + shell] == row) blocks_.back().shells.push_back(shell);
      }
    }
  }

  [[nodiscard]] double compute_mean_pfaffian(std::span<const uint32_t> indices, std::span<const size_t> shells) const {
    thread_local std::vector<double> submatrices;  // The mean, and then each shell.
    thread_local std::vector<std::complex<double>> node_matrix;
    const size_t size = indices.size();
    if (size == 2) return matrices_[0].get_entry(indices[0], indices[1]);
    submatrices.resize(std::max(submatrices.size(), (1 + shells.size()) * size * size));
    matrices_[0].copy_submatrix(indices, submatrices.data());
    if (shells.empty()) return compute_pfaffian(submatrices.data(), size);
    node_matrix.resize(std::max(node_matrix.size(), size * size));
    size_t node_count = 1;
    for (size_t position = 0; position < shells.size(); ++position) {
      matrices_[1 + shells[position]].copy_submatrix(indices, &submatrices[(1 + position) * size * size]);
      node_count *= quadratures_[shells[position]].get_nodes(size / 2).size();
    }
    // The nodes are the product of the shells' rules. Those of the second half are the conjugates of those of the
    // first.
    double sum = 0;
    for (size_t node_index = 0; node_index < node_count / 2; ++node_index) {
      std::complex<double> weight = 2;
      std::copy_n(submatrices.begin(), size * size, node_matrix.begin());
      for (size_t position = 0, digits = node_index; position < shells.size(); ++position) {
        const auto nodes = quadratures_[shells[position]].get_nodes(size / 2);
        const ShellQuadrature::Node node = nodes[std::exchange(digits, digits / nodes.size()) % nodes.size()];
        weight *= node.weight;
        const double* const shell_matrix = &submatrices[(1 + position) * size * size];
        for (size_t row = 0; row < size; ++row) {
          for (size_t entry = row * size + row + 1; entry < (row + 1) * size; ++entry)
            node_matrix[entry] += node.occupation_offset * shell_matrix[entry];
        }
      }
      sum += (weight * compute_pfaffian(node_matrix.data(), size)).real();
    }
    return sum;
  }

  size_t size_;
  // The mean covariances, and then for each open shell their derivatives by the occupation of its orbitals.
  std::vector<CovarianceMatrix> matrices_;
  std::vector<ShellQuadrature> quadratures_;  // By open shell.
  std::vector<Block> blocks_;
  std::vector<uint64_t> parity_masks_;
  std::vector<uint64_t> dominant_masks_;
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
  return state;
}

}  // namespace paulimesh
