#include "circuit/states/sampled_state.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <numeric>
#include <utility>

#include "circuit/states/gaussian_orbit_evaluator.h"
#include "circuit/states/majorana_operators.h"
#include "circuit/states/parity_hash.h"
#include "circuit/states/pivoted_pfaffian.h"

namespace paulimesh {
namespace {

// One value for each sample of a batch.
using SampleLanes = std::array<float, kSampleBatchSize>;

// Above this many operators, an elimination for each sample is faster than the expansion.
constexpr size_t kMaxExpandedOperatorCount = 14;

// The expansion of a Pfaffian along its first row, which computes each minor once. Minor 0 is 1, and the last one is
// the result.
class PfaffianExpansion {
 public:
  struct Product {
    uint16_t entry = 0;  // row x size + column.
    uint16_t minor = 0;
  };

  explicit PfaffianExpansion(size_t size) : size_(size) {
    std::map<uint32_t, uint16_t> indices = {{0, 0}};
    add_minor((uint32_t{1} << size) - 1, indices);
  }

  // Each minor from 1 on is the sum of its products, with alternating signs.
  [[nodiscard]] std::span<const std::vector<Product>> get_minors() const { return minors_; }

 private:
  uint16_t add_minor(uint32_t rows, std::map<uint32_t, uint16_t>& indices) {
    if (const auto known = indices.find(rows); known != indices.end()) return known->second;
    std::vector<Product> products;
    const uint32_t columns = rows & (rows - 1);
    for (uint32_t bits = columns; bits != 0; bits &= bits - 1) {
      const int column = std::countr_zero(bits);
      products.push_back({static_cast<uint16_t>(std::countr_zero(rows) * size_ + column),
                          add_minor(columns ^ (uint32_t{1} << column), indices)});
    }
    minors_.push_back(std::move(products));
    return indices[rows] = static_cast<uint16_t>(minors_.size());
  }

  size_t size_;
  std::vector<std::vector<Product>> minors_;
};

const PfaffianExpansion& get_pfaffian_expansion(size_t size) {
  static const std::vector<PfaffianExpansion> expansions = [] {
    std::vector<PfaffianExpansion> list;
    for (size_t count = 0; count <= kMaxExpandedOperatorCount; count += 2) list.emplace_back(count);
    return list;
  }();
  return expansions[size / 2];
}

// In a sample, the covariance of an even and an odd Majorana operator is real, and that of two even or two odd ones is
// imaginary. With the factor exp(i pi / 4) on each even operator and its inverse on each odd one, all are real.
class SampledState : public PreparedState, public MajoranaMoments {
 public:
  // With `exchanges_spins`, each sample also counts with its spins exchanged. That cancels its local moments, which
  // are the largest part of its variance.
  SampledState(size_t site_count, size_t sample_count, bool exchanges_spins)
      : site_count_(site_count),
        image_count_(exchanges_spins ? 2 : 1),
        batch_count_(sample_count / kSampleBatchSize),
        covariances_(2 * site_count * site_count * batch_count_),
        signs_(batch_count_) {
    for (size_t index = 0; index < 4 * site_count; ++index) {
      spin_masks_.push_back(get_parity_mask(index / (2 * site_count)));
      mode_masks_.push_back(get_parity_mask(index / 2));
    }
  }

  void add_sample(int sign, std::array<std::span<const double>, 2> green_functions) {
    const size_t batch = sample_count_ / kSampleBatchSize;
    const size_t lane = sample_count_++ % kSampleBatchSize;
    signs_[batch][lane] = static_cast<float>(sign);
    sign_sum_ += sign;
    for (size_t entry = 0; entry < 2 * site_count_ * site_count_; ++entry) {
      const std::span<const double> matrix = green_functions[entry / (site_count_ * site_count_)];
      const size_t row = entry / site_count_ % site_count_;
      const size_t column = entry % site_count_;
      const double forward = matrix[row * site_count_ + column];
      const double backward = matrix[column * site_count_ + row];
      const double covariance = row > column ? backward - forward : forward + backward - (row == column ? 1 : 0);
      covariances_[entry * batch_count_ + batch][lane] = static_cast<float>(covariance);
    }
  }

  [[nodiscard]] double get_mean_sign() const { return sign_sum_ / static_cast<double>(sample_count_); }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    return evaluate_majorana_product(string,
                                     [&](std::span<const uint32_t> indices) { return compute_moment(indices); });
  }

  [[nodiscard]] double compute_moment(std::span<const uint32_t> indices) const override {
    const auto up_count = static_cast<size_t>(std::ranges::lower_bound(indices, 2 * site_count_) - indices.begin());
    size_t odd_count = 0;
    for (const uint32_t index : indices) odd_count += index % 2;
    // The phase is i^(odd_count - size / 2), and the Hermitian part has no imaginary moments.
    const size_t quarter_turns = (odd_count + 3 * (indices.size() / 2)) % 4;
    if (up_count % 2 != 0 || quarter_turns % 2 != 0) return 0;
    thread_local std::vector<SampleLanes> products;
    std::array<double, kSampleBatchSize> sums{};
    for (size_t image = 0; image < image_count_; ++image) {
      products = signs_;
      multiply_by_pfaffians(indices.first(up_count), 0, image, products);
      multiply_by_pfaffians(indices.subspan(up_count), 2 * site_count_, 1 - image, products);
      for (const SampleLanes& lanes : products) {
        for (size_t lane = 0; lane < kSampleBatchSize; ++lane) sums[lane] += lanes[lane];
      }
    }
    const double mean =
        std::accumulate(sums.begin(), sums.end(), 0.0) / (sign_sum_ * static_cast<double>(image_count_));
    return quarter_turns == 0 ? mean : -mean;
  }

  [[nodiscard]] std::unique_ptr<const OrbitEvaluator> make_orbit_evaluator(const Basis& basis,
                                                                           const SymmetryGroup& group) const override {
    return make_gaussian_orbit_evaluator(*this, 4 * site_count_, basis, group);
  }
  // Each sample conserves both particle numbers. A matrix with these distinct entries has no other symmetry.
  [[nodiscard]] size_t get_matrix_count() const override { return 1; }
  void copy_row(size_t /*matrix_index*/, uint32_t row, std::span<double> entries) const override {
    for (size_t column = 0; column < entries.size(); ++column) {
      const auto [first, second] = std::minmax<size_t>({row / 2, column / 2});
      const bool is_coupled = spin_masks_[row] == spin_masks_[column] && (row ^ column) % 2 != 0;
      entries[column] =
          is_coupled ? static_cast<double>(1 + first + second * entries.size()) * (row % 2 == 0 ? 1 : -1) : 0;
    }
  }

  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
    return compute_operator_parities(string, spin_masks_);
  }
  // An interaction gives products of Z large values, even if their factors have none.
  [[nodiscard]] uint64_t get_dominant_parities(const PauliString& string) const override {
    return compute_operator_parities(string, mode_masks_);
  }
  [[nodiscard]] bool has_small_values() const override { return true; }
  [[nodiscard]] bool is_sampled() const override { return true; }
  [[nodiscard]] uint64_t get_byte_count() const override { return sample_count_ * count_sample_bytes(site_count_); }

 private:
  // The covariance of two operators of one spin, in all batches, is `sign` times `lanes`.
  struct Entry {
    const SampleLanes* lanes;
    float sign;
  };

  [[nodiscard]] Entry get_entry(size_t spin, size_t first_index, size_t second_index) const {
    const auto [row, column] = (first_index ^ second_index) % 2 != 0 ? std::pair(first_index / 2, second_index / 2)
                                                                     : std::pair(second_index / 2, first_index / 2);
    const size_t entry = (spin * site_count_ + row) * site_count_ + column;
    return {&covariances_[entry * batch_count_], first_index % 2 == 0 ? 1.0F : -1.0F};
  }

  // `indices` count from `first_index`, and are evaluated in the matrices of `spin`.
  void multiply_by_pfaffians(std::span<const uint32_t> indices, size_t first_index, size_t spin,
                             std::span<SampleLanes> products) const {
    const size_t size = indices.size();
    if (size == 0) return;
    thread_local std::vector<Entry> entries;
    entries.resize(std::max(entries.size(), size * size));
    for (size_t row = 0; row < size; ++row) {
      for (size_t column = row + 1; column < size; ++column)
        entries[row * size + column] = get_entry(spin, indices[row] - first_index, indices[column] - first_index);
    }
    if (size > kMaxExpandedOperatorCount) return eliminate_pfaffians(entries, size, products);
    expand_pfaffians(entries, get_pfaffian_expansion(size), products);
  }

  static void expand_pfaffians(std::span<const Entry> entries, const PfaffianExpansion& expansion,
                               std::span<SampleLanes> products) {
    thread_local std::vector<SampleLanes> storage;
    storage.resize(std::max(storage.size(), expansion.get_minors().size() + 1));
    const std::span<SampleLanes> minors = storage;
    for (size_t batch = 0; batch < products.size(); ++batch) {
      // Each term of the expansion has minor 0 as a factor exactly once.
      minors[0] = products[batch];
      size_t minor_index = 0;
      for (const std::vector<PfaffianExpansion::Product>& terms : expansion.get_minors()) {
        SampleLanes sum{};
        float sign = 1;
        for (const auto [entry_index, factor_index] : terms) {
          const Entry entry = entries[entry_index];
          const float scale = entry.sign * std::exchange(sign, -sign);
          for (size_t lane = 0; lane < kSampleBatchSize; ++lane)
            sum[lane] += scale * entry.lanes[batch][lane] * minors[factor_index][lane];
        }
        minors[++minor_index] = sum;
      }
      products[batch] = minors[minor_index];
    }
  }

  static void eliminate_pfaffians(std::span<const Entry> entries, size_t size, std::span<SampleLanes> products) {
    std::vector<double> matrix(size * size);
    for (size_t sample = 0; sample < products.size() * kSampleBatchSize; ++sample) {
      const size_t batch = sample / kSampleBatchSize;
      const size_t lane = sample % kSampleBatchSize;
      for (size_t row = 0; row < size; ++row) {
        for (size_t index = row * size + row + 1; index < (row + 1) * size; ++index)
          matrix[index] = entries[index].sign * entries[index].lanes[batch][lane];
      }
      products[batch][lane] *= static_cast<float>(compute_pfaffian(matrix.data(), size));
    }
  }

  size_t site_count_;
  size_t image_count_;
  size_t batch_count_;
  // [(mode x site_count_ + site) x batch_count_ + batch]. The upper triangle of a spin has the covariances of an even
  // and an odd operator, and the lower one those of two even operators.
  std::vector<SampleLanes> covariances_;
  std::vector<SampleLanes> signs_;
  size_t sample_count_ = 0;
  double sign_sum_ = 0;
  std::vector<uint64_t> spin_masks_;  // These two are by operator.
  std::vector<uint64_t> mode_masks_;
};

}  // namespace

SampledChain sample_gibbs_state(const GibbsHamiltonian& hamiltonian, const SamplingPlan& plan, uint64_t seed) {
  // Without a repulsion, equal potentials give both spins the same matrices.
  const bool exchanges_spins =
      hamiltonian.potentials[0] == hamiltonian.potentials[1] && std::ranges::max(hamiltonian.interactions) > 0;
  const auto state = std::make_shared<SampledState>(hamiltonian.get_site_count(), plan.sample_count, exchanges_spins);
  run_markov_chain(hamiltonian, plan, seed, [&](int sign, std::array<std::span<const double>, 2> green_functions) {
    state->add_sample(sign, green_functions);
  });
  return {state->get_mean_sign() > 0 ? state : nullptr, state->get_mean_sign()};
}

}  // namespace paulimesh
