#include "circuit/states/gaussian_state.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/portable_math.h"
#include "circuit/states/gaussian_orbit_evaluator.h"
#include "circuit/states/majorana_operators.h"
#include "circuit/states/parity_hash.h"
#include "circuit/states/pivoted_pfaffian.h"
#include "circuit/states/shell_quadrature.h"
#include "circuit/states/small_pfaffians.h"
#include "circuit/states/state_rotations.h"

namespace paulimesh {
namespace {

// Smaller covariances are rounding residues.
constexpr double kMinMagnitude = 1e-15;

// The covariances <-i first second> of the Majorana operators with first < second.
class CovarianceMatrix {
 public:
  explicit CovarianceMatrix(size_t size) : size_(size), entries_(size * (size + 1) / 2) {}

  double& get_entry(size_t row, size_t column) { return entries_[get_row_offset(row) + column]; }
  [[nodiscard]] double get_entry(size_t row, size_t column) const { return entries_[get_row_offset(row) + column]; }

  // Accepts both orders of the operators.
  [[nodiscard]] double get_covariance(size_t first, size_t second) const {
    return get_entry(std::min(first, second), std::max(first, second)) * (first < second ? 1 : -1);
  }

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
class GaussianState : public PreparedState, public MajoranaMoments {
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
    // The initial values in the results of earlier releases have the rounding errors of the elimination.
    return evaluate_majorana_product(string, [&](std::span<const uint32_t> indices) {
      return multiply_blocks(indices, [&](std::span<const uint32_t> block_indices, const Block& block) {
        return compute_mean_pfaffian(block_indices, block.shells);
      });
    });
  }

  [[nodiscard]] std::unique_ptr<const OrbitEvaluator> make_orbit_evaluator(const Basis& basis,
                                                                           const SymmetryGroup& group) const override {
    return make_gaussian_orbit_evaluator(*this, size_, basis, group);
  }

  [[nodiscard]] double compute_moment(std::span<const uint32_t> indices) const override {
    return multiply_blocks(indices, [&](std::span<const uint32_t> block_indices, const Block& block) {
      return compute_block_moment(block_indices, block);
    });
  }
  [[nodiscard]] size_t get_matrix_count() const override { return matrices_.size(); }
  void copy_row(size_t matrix_index, uint32_t row, std::span<double> entries) const override {
    for (size_t column = 0; column < size_; ++column)
      entries[column] = matrices_[matrix_index].get_covariance(row, column);
  }

  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
    return compute_operator_parities(string, parity_masks_);
  }
  [[nodiscard]] uint64_t get_dominant_parities(const PauliString& string) const override {
    return compute_operator_parities(string, dominant_masks_);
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
    // Only an even and an odd operator have a covariance, as with real orbitals. A Pfaffian is then a determinant.
    bool is_bipartite = true;
  };

  // Returns the product of the moments of the blocks. `compute_factor` gets those with at least four operators.
  template <typename Function>
  [[nodiscard]] double multiply_blocks(std::span<const uint32_t> indices, const Function& compute_factor) const {
    double moment = 1;
    while (!indices.empty()) {
      const Block& block = blocks_[block_of_operator_[indices.front()]];
      size_t count = 0;
      for (const uint32_t index : indices) count += index < block.end_index ? 1 : 0;
      if (count % 2 != 0) return 0;
      moment *=
          count == 2 ? matrices_[0].get_entry(indices[0], indices[1]) : compute_factor(indices.first(count), block);
      indices = indices.subspan(count);
    }
    return moment;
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
    std::vector<bool> has_partner_of_equal_parity(size_);
    for (size_t index = 0; index < matrices_.size(); ++index) {
      for (size_t row = 0; row < size_; ++row) {
        for (size_t column = row + 1; column < size_; ++column) {
          if (matrices_[index].get_entry(row, column) == 0) continue;
          if ((row ^ column) % 2 == 0) has_partner_of_equal_parity[row] = true;
          first_rows[index] = std::min(first_rows[index], row);
          size_t& last_partner = last_partners[index == 0 ? row : first_rows[index]];
          last_partner = std::max(last_partner, column);
        }
      }
    }
    for (size_t row = 0; row < size_; ++row) {
      if (blocks_.empty() || blocks_.back().end_index == row) blocks_.push_back({row + 1});
      blocks_.back().end_index = std::max(blocks_.back().end_index, last_partners[row] + 1);
      blocks_.back().is_bipartite &= !has_partner_of_equal_parity[row];
      block_of_operator_.push_back(blocks_.size() - 1);
      for (size_t shell = 0; shell < quadratures_.size(); ++shell) {
        if (first_rows[1 + shell] == row) blocks_.back().shells.push_back(shell);
      }
    }
  }

  [[nodiscard]] double compute_block_moment(std::span<const uint32_t> indices, const Block& block) const {
    const size_t size = indices.size();
    if (block.is_bipartite) {
      size_t odd_count = 0;
      for (const uint32_t index : indices) odd_count += index % 2;
      if (2 * odd_count != size) return 0;
    }
    if (block.shells.size() > 1) return compute_mean_pfaffian(indices, block.shells);
    if (size == 4)
      return block.is_bipartite ? expand_bipartite_moment<2>(indices, block) : expand_moment<4>(indices, block);
    if (size == 6)
      return block.is_bipartite ? expand_bipartite_moment<3>(indices, block) : expand_moment<6>(indices, block);
    if (size == 8 && block.is_bipartite) return expand_bipartite_moment<4>(indices, block);
    return compute_mean_pfaffian(indices, block.shells);
  }

  template <size_t kSize>
  [[nodiscard]] double expand_moment(std::span<const uint32_t> indices, const Block& block) const {
    const auto gather_entries = [&](const CovarianceMatrix& matrix) {
      std::array<double, kSize*(kSize - 1) / 2> entries;
      for (size_t row = 0, count = 0; row < kSize; ++row) {
        for (size_t column = row + 1; column < kSize; ++column)
          entries[count++] = matrix.get_entry(indices[row], indices[column]);
      }
      return entries;
    };
    return average_polynomial(block, kSize / 2, gather_entries,
                              [](const auto& entries) { return expand_pfaffian<kSize>(entries); });
  }

  // `indices` has kPairCount even and as many odd operators.
  template <size_t kPairCount>
  [[nodiscard]] double expand_bipartite_moment(std::span<const uint32_t> indices, const Block& block) const {
    std::array<uint32_t, 2 * kPairCount> sorted{};  // The even operators, and then the odd ones.
    // The determinant is the Pfaffian of the operators in alternating order.
    size_t exchange_count = kPairCount * (kPairCount - 1) / 2;
    for (size_t position = 0, odd_count = 0; position < 2 * kPairCount; ++position) {
      const size_t is_odd = indices[position] % 2;
      sorted[is_odd * (kPairCount + odd_count) + (1 - is_odd) * (position - odd_count)] = indices[position];
      exchange_count += (1 - is_odd) * odd_count;
      odd_count += is_odd;
    }
    const auto gather_entries = [&](const CovarianceMatrix& matrix) {
      std::array<double, kPairCount * kPairCount> entries;
      for (size_t entry = 0; entry < entries.size(); ++entry)
        entries[entry] = matrix.get_covariance(sorted[entry / kPairCount], sorted[kPairCount + entry % kPairCount]);
      return entries;
    };
    const auto expand_entries = [](const auto& entries) { return expand_determinant<kPairCount>(entries); };
    return (1 - 2 * static_cast<int>(exchange_count % 2)) *
           average_polynomial(block, kPairCount, gather_entries, expand_entries);
  }

  // Returns the mean of a polynomial of `degree` in some covariances, over the fillings of the block's only shell.
  template <typename Gatherer, typename Polynomial>
  [[nodiscard]] double average_polynomial(const Block& block, size_t degree, const Gatherer& gather_entries,
                                          const Polynomial& evaluate_polynomial) const {
    const auto entries = gather_entries(matrices_[0]);
    if (block.shells.empty()) return evaluate_polynomial(entries);
    const auto derivatives = gather_entries(matrices_[1 + block.shells.front()]);
    const std::span nodes = quadratures_[block.shells.front()].get_nodes(degree);
    std::array<std::complex<double>, std::tuple_size_v<decltype(entries)>> node_entries;
    double sum = 0;
    for (const ShellQuadrature::Node& node : nodes.first(nodes.size() / 2)) {
      for (size_t entry = 0; entry < entries.size(); ++entry)
        node_entries[entry] = entries[entry] + node.occupation_offset * derivatives[entry];
      sum += (node.weight * evaluate_polynomial(node_entries)).real();
    }
    return 2 * sum;
  }

  [[nodiscard]] double compute_mean_pfaffian(std::span<const uint32_t> indices, std::span<const size_t> shells) const {
    thread_local std::vector<double> submatrices;  // The mean, and then each shell.
    thread_local std::vector<std::complex<double>> node_matrix;
    const size_t size = indices.size();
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
  std::vector<uint32_t> block_of_operator_;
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
