#include "circuit/states/auxiliary_fields.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>
#include <ranges>
#include <utility>

#include "circuit/model/portable_math.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/thermal-states.md has their calibration.
constexpr double kMaxPropagatorExponent = 26;
constexpr double kMaxWrappedExponent = 10;  // Between two recomputations of the Green's functions.
// Times the root of a chain's sample count. The bias then stays below the statistical error of one site.
constexpr double kScaledDiscretizationError = 0.03;
constexpr double kSampleRoundingError = 1e-6;
// The largest product of the inverse temperature and |U|, with an allowance for rounding. Above it, transverse
// correlations come from fields that are too rare to sample, and the spread of the chains does not show that error
// (journal/bug-1124-gibbs-transverse-correlation.md).
constexpr double kMaxScaledInteraction = 4 + 1e-9;
constexpr size_t kWarmupSweepCount = 16;
// A small lattice takes several sweeps for each sample, since evaluating a sample then costs more than drawing it.
constexpr double kCheapChainOperationCount = 5e7;
constexpr double kMaxSweepsPerSample = 4;

struct EnergyScales {
  double hopping_norm = 0;          // The largest 2-norm of the hoppings of a site.
  double one_body_bound = 0;        // On the magnitude of an orbital's energy.
  double interaction = 0;           // The largest magnitude.
  double potential_difference = 0;  // The largest across a bond.
};

EnergyScales compute_energy_scales(const GibbsHamiltonian& hamiltonian) {
  EnergyScales scales;
  std::vector<double> sums(hamiltonian.get_site_count());
  std::vector<double> square_sums(sums.size());
  for (const auto& [first_site, second_site, amplitude] : hamiltonian.hoppings) {
    for (const uint32_t site : {first_site, second_site}) {
      sums[site] += std::abs(amplitude);
      square_sums[site] += amplitude * amplitude;
    }
    for (const std::vector<double>& potentials : hamiltonian.potentials) {
      scales.potential_difference =
          std::max(scales.potential_difference, std::abs(potentials[first_site] - potentials[second_site]));
    }
  }
  scales.hopping_norm = std::sqrt(std::ranges::max(square_sums));
  for (size_t site = 0; site < sums.size(); ++site) {
    scales.interaction = std::max(scales.interaction, std::abs(hamiltonian.interactions[site]));
    for (const std::vector<double>& potentials : hamiltonian.potentials)
      scales.one_body_bound = std::max(scales.one_body_bound, sums[site] + std::abs(potentials[site]));
  }
  return scales;
}

// mantissa x 2^exponent, since a determinant can exceed the range of a double.
struct ScaledWeight {
  double mantissa = 1;
  int exponent = 0;

  void multiply_by(double factor) {
    int shift = 0;
    mantissa = std::frexp(mantissa * factor, &shift);
    exponent += shift;
  }
};

void add_scaled_row(const double* __restrict source, double factor, size_t size, double* __restrict target) {
  for (size_t column = 0; column < size; ++column) target[column] += factor * source[column];
}

// Gauss-Jordan elimination with partial pivoting. Multiplies `weight` by the determinant of the original matrix.
void invert_square_matrix(std::vector<double>& matrix, size_t size, ScaledWeight& weight) {
  std::vector<size_t> pivots(size);
  for (size_t step = 0; step < size; ++step) {
    size_t& pivot = pivots[step] = step;
    for (size_t row = step + 1; row < size; ++row) {
      if (std::abs(matrix[row * size + step]) > std::abs(matrix[pivot * size + step])) pivot = row;
    }
    double* const pivot_row = &matrix[step * size];
    if (pivot != step) std::swap_ranges(pivot_row, pivot_row + size, &matrix[pivot * size]);
    weight.multiply_by(pivot == step ? pivot_row[step] : -pivot_row[step]);
    const double inverse = 1 / std::exchange(pivot_row[step], 1);
    for (size_t column = 0; column < size; ++column) pivot_row[column] *= inverse;
    for (size_t row = 0; row < size; ++row) {
      if (row != step)
        add_scaled_row(pivot_row, -std::exchange(matrix[row * size + step], 0), size, &matrix[row * size]);
    }
  }
  for (size_t step = size; step-- > 0;) {
    for (size_t row = 0; row < size; ++row) std::swap(matrix[row * size + step], matrix[row * size + pivots[step]]);
  }
}

// A slice's propagator is P D P^T. D is diagonal, and P is the product of the bonds' propagators for half a slice.
class MarkovChain {
 public:
  MarkovChain(const GibbsHamiltonian& hamiltonian, const SamplingPlan& plan, uint64_t seed)
      : plan_(plan), size_(hamiltonian.get_site_count()), generator_(seed), fields_(plan.slice_count * size_) {
    const double duration = plan.inverse_temperature / static_cast<double>(plan.slice_count);
    for (const auto& [first_site, second_site, amplitude] : hamiltonian.hoppings) {
      const double growth = portable_math::compute_exp(duration * amplitude / 2);
      bonds_.push_back({first_site, second_site, (growth + 1 / growth) / 2, (growth - 1 / growth) / 2});
    }
    for (size_t site = 0; site < size_; ++site) {
      // A repulsion couples the field to the spin, and an attraction to the charge.
      const bool is_attractive = hamiltonian.interactions[site] < 0;
      const double mean_factor = portable_math::compute_exp(duration * std::abs(hamiltonian.interactions[site]) / 2);
      const double factor = mean_factor + std::sqrt(mean_factor * mean_factor - 1);
      SiteFactors& factors = sites_.emplace_back();
      for (size_t spin = 0; spin < 2; ++spin) {
        const double decay = portable_math::compute_exp(-duration * hamiltonian.potentials[spin][site]);
        const double spin_factor = spin == 0 || is_attractive ? factor : 1 / factor;
        factors.diagonals[spin] = {decay * spin_factor, decay / spin_factor};
      }
      if (is_attractive) factors.weights = {1 / factor, factor};
    }
    for (uint8_t& field : fields_) field = generator_() >> 63;
    weight_ = compute_green_functions(0, green_functions_);
  }

  void run_sweeps(size_t count) {
    for (size_t sweep = 0; sweep < count; ++sweep) {
      for (size_t slice = 0; slice < plan_.slice_count; ++slice) {
        update_slice(slice);
        if (slice + 1 == plan_.slice_count || (slice + 1) % plan_.recomputation_interval == 0)
          weight_ = compute_green_functions(slice + 1, green_functions_);
      }
    }
  }

  void report_sample(const SampleVisitor& visit_sample) const {
    visit_sample(weight_.mantissa < 0 ? -1 : 1, {green_functions_[0], green_functions_[1]});
  }

 private:
  using SpinMatrices = std::array<std::vector<double>, 2>;

  struct BondFactors {
    size_t first_site = 0;
    size_t second_site = 0;
    double cosh = 1;
    double sinh = 0;
  };

  // The last index is the value of the field.
  struct SiteFactors {
    std::array<std::array<double, 2>, 2> diagonals{};  // By spin.
    std::array<double, 2> weights = {1, 1};
  };

  [[nodiscard]] double get_diagonal(size_t spin, size_t slice, size_t site) const {
    return sites_[site].diagonals[spin][fields_[slice * size_ + site]];
  }

  // Applies the bonds' propagators, or with `sign` -1 their inverses, to the rows.
  void mix_rows(const auto& bonds, double sign, std::vector<double>& matrix) const {
    for (const BondFactors& bond : bonds) {
      double* __restrict const first = &matrix[bond.first_site * size_];
      double* __restrict const second = &matrix[bond.second_site * size_];
      const double cosh = bond.cosh;
      const double sinh = sign * bond.sinh;
      for (size_t column = 0; column < size_; ++column) {
        const double value = first[column];
        first[column] = cosh * value + sinh * second[column];
        second[column] = sinh * value + cosh * second[column];
      }
    }
  }

  void transpose_matrix(std::vector<double>& matrix) const {
    for (size_t row = 0; row < size_; ++row) {
      for (size_t column = 0; column < row; ++column)
        std::swap(matrix[row * size_ + column], matrix[column * size_ + row]);
    }
  }

  // Replaces G by B G B^-1 for each bond's propagator B.
  void wrap_in_bonds(const auto& bonds, std::vector<double>& matrix) const {
    for (const double sign : {1.0, -1.0}) {
      mix_rows(bonds, sign, matrix);
      transpose_matrix(matrix);
    }
  }

  // Sets `matrices` to the inverse of 1 plus the cyclic product that applies `first_slice` first, and returns the
  // weight of the fields.
  ScaledWeight compute_green_functions(size_t first_slice, SpinMatrices& matrices) const {
    ScaledWeight weight;
    for (size_t spin = 0; spin < 2; ++spin) {
      std::vector<double>& matrix = matrices[spin];
      matrix.assign(size_ * size_, 0);
      for (size_t site = 0; site < size_; ++site) matrix[site * size_ + site] = 1;
      for (size_t count = 0; count < plan_.slice_count; ++count) {
        mix_rows(bonds_, 1, matrix);
        for (size_t row = 0; row < size_; ++row) {
          const double diagonal = get_diagonal(spin, (first_slice + count) % plan_.slice_count, row);
          for (double& entry : std::span(matrix).subspan(row * size_, size_)) entry *= diagonal;
        }
        mix_rows(std::views::reverse(bonds_), 1, matrix);
      }
      for (size_t site = 0; site < size_; ++site) matrix[site * size_ + site] += 1;
      invert_square_matrix(matrix, size_, weight);
    }
    return weight;
  }

  // The heat-bath rule, for the ratio of the proposed weight to the current one.
  bool accepts_proposal(double ratio) {
    const double uniform = static_cast<double>(generator_() >> 11) * 0x1p-53;
    return uniform < (1 - uniform) * std::abs(ratio);
  }

  // Moves the Green's functions through `slice`, and meanwhile proposes to flip each of its fields.
  void update_slice(size_t slice) {
    for (size_t spin = 0; spin < 2; ++spin) {
      std::vector<double>& matrix = green_functions_[spin];
      wrap_in_bonds(bonds_, matrix);
      for (size_t site = 0; site < size_; ++site) row_buffer_[site] = 1 / get_diagonal(spin, slice, site);
      for (size_t row = 0; row < size_; ++row) {
        const double diagonal = get_diagonal(spin, slice, row);
        for (size_t column = 0; column < size_; ++column)
          matrix[row * size_ + column] *= diagonal * row_buffer_[column];
      }
    }
    for (size_t site = 0; site < size_; ++site) update_field(site, fields_[slice * size_ + site]);
    for (std::vector<double>& matrix : green_functions_) wrap_in_bonds(std::views::reverse(bonds_), matrix);
  }

  void update_field(size_t site, uint8_t& field) {
    const SiteFactors& factors = sites_[site];
    std::array<double, 2> changes{};
    std::array<double, 2> ratios{};
    for (size_t spin = 0; spin < 2; ++spin) {
      changes[spin] = factors.diagonals[spin][field ^ 1] / factors.diagonals[spin][field] - 1;
      ratios[spin] = 1 + changes[spin] * (1 - green_functions_[spin][site * size_ + site]);
    }
    if (!accepts_proposal(ratios[0] * ratios[1] * factors.weights[field ^ 1] / factors.weights[field])) return;
    field ^= 1;
    // The Sherman-Morrison formula.
    for (size_t spin = 0; spin < 2; ++spin) {
      std::vector<double>& matrix = green_functions_[spin];
      std::copy_n(&matrix[site * size_], size_, row_buffer_.begin());
      row_buffer_[site] -= 1;
      const double scale = changes[spin] / ratios[spin];
      for (size_t row = 0; row < size_; ++row)
        add_scaled_row(row_buffer_.data(), scale * matrix[row * size_ + site], size_, &matrix[row * size_]);
    }
  }

  SamplingPlan plan_;
  size_t size_;
  std::mt19937_64 generator_;
  std::vector<uint8_t> fields_;  // [slice x size_ + site]
  std::vector<BondFactors> bonds_;
  std::vector<SiteFactors> sites_;
  SpinMatrices green_functions_;
  ScaledWeight weight_;  // The product of both determinants at the last recomputation.
  std::vector<double> row_buffer_ = std::vector<double>(size_);
};

}  // namespace

double compute_max_inverse_temperature(const GibbsHamiltonian& hamiltonian) {
  const EnergyScales scales = compute_energy_scales(hamiltonian);
  const double energy = scales.one_body_bound + scales.interaction;
  const double min_temperature = std::max(energy / kMaxPropagatorExponent, scales.interaction / kMaxScaledInteraction);
  return energy == 0 ? std::numeric_limits<double>::max() : 1 / min_temperature;
}

SamplingPlan plan_sampling(const GibbsHamiltonian& hamiltonian, double inverse_temperature, size_t sample_count) {
  const auto [hopping_norm, one_body_bound, interaction, potential_difference] = compute_energy_scales(hamiltonian);
  const auto samples = static_cast<double>(sample_count);
  // The energies are in units of the temperature. The two terms are the leading biases of the double occupancy and of
  // the hopping, which stop growing below a temperature of about the hopping.
  const double hopping = inverse_temperature * hopping_norm;
  const double repulsion = inverse_temperature * interaction;
  const double gap = repulsion + inverse_temperature * potential_difference;
  const double single_slice_error =
      std::min(hopping, 2.5) * std::max(hopping * (repulsion + hopping) / 24, gap * gap / 48);
  const double exponent = inverse_temperature * one_body_bound + repulsion;
  const double slices = std::ceil(
      std::max({1.0, exponent / 2, std::sqrt(single_slice_error * std::sqrt(samples) / kScaledDiscretizationError)}));
  const double slice_exponent = exponent / slices + std::sqrt(repulsion / slices);
  const double interval = std::clamp(std::floor(kMaxWrappedExponent / slice_exponent), 1.0, slices);

  const auto sites = static_cast<double>(hamiltonian.get_site_count());
  constexpr double kRowOverhead = 8;  // A loop over a row costs as much as this many further entries.
  const double row_length = sites + kRowOverhead;
  const double slice_operations = 2 * (12 * static_cast<double>(hamiltonian.hoppings.size()) + 2 * sites) * row_length;
  const double elimination_operations = 4 * sites * sites * row_length;
  const double recomputation_count = std::ceil(slices / interval);
  const double sweep_operations = slices * (2 * slice_operations + elimination_operations / 2) +
                                  recomputation_count * (slices * slice_operations + elimination_operations);
  const double sweeps_per_sample =
      std::clamp(std::floor(kCheapChainOperationCount / (sweep_operations * samples)), 1.0, kMaxSweepsPerSample);
  return {.inverse_temperature = inverse_temperature,
          .sample_count = sample_count,
          .slice_count = static_cast<size_t>(slices),
          .recomputation_interval = static_cast<size_t>(interval),
          .warmup_sweep_count = kWarmupSweepCount,
          .sweeps_per_sample = static_cast<size_t>(sweeps_per_sample),
          .discretization_error = single_slice_error / (slices * slices) + kSampleRoundingError,
          .operation_count = sweep_operations * (kWarmupSweepCount + samples * sweeps_per_sample)};
}

void run_markov_chain(const GibbsHamiltonian& hamiltonian, const SamplingPlan& plan, uint64_t seed,
                      const SampleVisitor& visit_sample) {
  MarkovChain chain(hamiltonian, plan, seed);
  chain.run_sweeps(plan.warmup_sweep_count);
  for (size_t sample = 0; sample < plan.sample_count; ++sample) {
    chain.run_sweeps(plan.sweeps_per_sample);
    chain.report_sample(visit_sample);
  }
}

}  // namespace paulimesh
