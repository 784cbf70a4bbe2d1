#include "circuit/job_file/thermal_state_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "circuit/job_file/state_model_reader.h"
#include "circuit/model/portable_math.h"
#include "circuit/states/sampled_state.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxThermalStateCount = 16;
// Of all states of a job. Every process that reads the job spends them, at about 5e9 a second.
constexpr double kMaxSamplingOperationCount = 7e10;
constexpr size_t kMinSampleCount = kThermalChainCount * kSampleBatchSize;
constexpr size_t kMaxDefaultSampleCount = 1024;
constexpr size_t kMaxSampleCount = 1 << 20;
// Below it, the ratios of the chains' sums are too far from normally distributed for their error bars.
constexpr double kMinMeanSign = 0.7;

constexpr std::array<std::string_view, 8> kThermalHamiltonianKeys = {
    "hopping",    "next_hopping", "interaction", "neighbor_interaction",
    "potentials", "zeeman_field", "flux",        "vector_potential"};

void check_thermal_job(const JsonField& root, const JsonField& field) {
  const JsonField model = root.get_member("model");
  if (!model.find_member("interaction")) field.throw_error(R"(requires a model of the type "hubbard")");
  if (model.find_member("disorder"))
    field.throw_error("conflicts with model.disorder, since all seeds share one state");
  if (const auto gradient = root.find_member("gradient"); gradient && gradient->get_boolean())
    field.throw_error(R"(conflicts with "gradient", since derivatives have no sampling errors)");
  if (const auto accuracy = root.find_member("accuracy"); accuracy && accuracy->find_member("max_seconds"))
    field.throw_error("conflicts with accuracy.max_seconds, whose forecast omits the evaluation of samples");
}

GibbsHamiltonian make_gibbs_hamiltonian(const JsonField& field, const ModelDynamics& dynamics) {
  for (const TermLayer& layer : dynamics.make_layers(0)) {
    if (std::ranges::all_of(layer, [](const HamiltonianTerm& term) { return term.coefficient.terms.empty(); }))
      continue;
    field.throw_error(
        "the Hamiltonian has parameters, and all points share one initial state; repeat those fields of the model "
        "here, "
        "as numbers");
  }
  const Model& model = dynamics.model;
  const uint32_t site_count = model.lattice.get_site_count();
  GibbsHamiltonian hamiltonian{.hoppings = {}, .interactions = std::vector<double>(site_count), .potentials = {}};
  for (const Bond& bond : model.hopping_bonds) {
    const auto [cosine, sine] = resolve_phase(bond.phase);
    if (sine * bond.weight != 0)
      field.throw_error(R"(requires real hopping; give "flux": 0 and "vector_potential": [0, 0] here)");
    hamiltonian.hoppings.push_back({bond.first_site, bond.second_site, bond.weight * cosine});
  }
  for (const auto& [pauli, coefficient] : model.hamiltonian) {
    if (pauli.size() != 2 || pauli[0].pauli != Pauli::kZ || coefficient == 0) continue;
    if (pauli[1].qubit != pauli[0].qubit + site_count)
      field.throw_error(R"(requires an on-site interaction alone; give "neighbor_interaction": 0 here)");
    hamiltonian.interactions[pauli[0].qubit] += 4 * coefficient;
  }
  const double chemical_potential = field.get_member("chemical_potential").get_number();
  for (uint32_t mode = 0; mode < 2 * site_count; ++mode) {
    hamiltonian.potentials[mode / site_count].push_back(
        model.potentials[mode] + hamiltonian.interactions[mode % site_count] / 2 - chemical_potential);
  }
  return hamiltonian;
}

double read_inverse_temperature(const JsonField& field) {
  constexpr double kMinValue = 1 / kMaxMagnitude;
  const std::string_view key = field.select_key({"temperature", "beta"});
  const double value = field.get_member(key).get_number(kMinValue);
  return key == "beta" ? value : 1 / value;
}

// One state's share of the job's limits.
class SamplingLimits {
 public:
  SamplingLimits(const GibbsHamiltonian& hamiltonian, size_t state_count)
      : hamiltonian_(hamiltonian),
        max_operation_count_(kMaxSamplingOperationCount / static_cast<double>(state_count)),
        max_sample_count_(kMaxPreparedStateBytes / state_count / count_sample_bytes(hamiltonian.get_site_count())),
        max_inverse_temperature_(compute_max_inverse_temperature(hamiltonian)) {}

  [[nodiscard]] size_t get_max_sample_count() const { return max_sample_count_; }

  [[nodiscard]] bool is_reachable(double inverse_temperature, size_t sample_count) const {
    return sample_count <= max_sample_count_ && inverse_temperature <= max_inverse_temperature_ &&
           plan_sampling(hamiltonian_, inverse_temperature, sample_count / kThermalChainCount).operation_count *
                   kThermalChainCount <=
               max_operation_count_;
  }

  // Returns the lowest reachable temperature with two significant digits, or 0 if there is none.
  [[nodiscard]] double find_min_temperature(size_t sample_count) const {
    // The candidates are 10 to 99 times each power of ten, in ascending order.
    constexpr int kDigitCount = 90;
    constexpr int kMaxExponent = 120;
    const auto get_temperature = [](int index) {
      return (10 + index % kDigitCount) *
             portable_math::compute_pow(10, std::max(index / kDigitCount - kMaxExponent, 0)) /
             portable_math::compute_pow(10, std::max(kMaxExponent - index / kDigitCount, 0));
    };
    const auto indices = std::views::iota(0, 2 * kMaxExponent * kDigitCount);
    const auto first = std::ranges::partition_point(
        indices, [&](int index) { return !is_reachable(1 / get_temperature(index), sample_count); });
    return first == indices.end() ? 0 : get_temperature(*first);
  }

 private:
  const GibbsHamiltonian& hamiltonian_;
  double max_operation_count_;
  size_t max_sample_count_;
  double max_inverse_temperature_;
};

class ThermalStateReader {
 public:
  ThermalStateReader(const JsonField& root, const ParseOptions& options, size_t state_count)
      : root_(root), model_reader_(root, options), state_count_(state_count) {}

  void append_chains(const JsonField& field, std::vector<InitialState>& states) {
    field.check_object({"temperature", "beta", "chemical_potential", "samples", "seed", "hopping", "next_hopping",
                        "interaction", "neighbor_interaction", "potentials", "zeeman_field", "flux",
                        "vector_potential"});
    check_thermal_job(root_, field);
    const GibbsHamiltonian hamiltonian =
        make_gibbs_hamiltonian(field, model_reader_.read_state_model(field, kThermalHamiltonianKeys));
    const double inverse_temperature = read_inverse_temperature(field);
    const auto summary =
        std::make_shared<ThermalStateSummary>(choose_sample_count(field, hamiltonian, inverse_temperature));
    const SamplingPlan plan =
        plan_sampling(hamiltonian, inverse_temperature, summary->sample_count / kThermalChainCount);
    summary->slice_count = plan.slice_count;
    // All chains can miss fields that are as rare as one sample. Without an interaction, the fields have no effect.
    const bool is_free = std::ranges::all_of(hamiltonian.interactions, [](double value) { return value == 0; });
    summary->systematic_error =
        plan.discretization_error + (is_free ? 0 : 1 / static_cast<double>(summary->sample_count));
    const auto seed_field = field.find_member("seed");
    const uint64_t seed = seed_field ? seed_field->get_integer<uint64_t>(0, UINT32_MAX) : 0;
    double sign_sum = 0;
    bool has_all_chains = true;
    for (size_t chain = 0; chain < kThermalChainCount; ++chain) {
      auto [state, mean_sign] = sample_gibbs_state(hamiltonian, plan, seed * kThermalChainCount + chain);
      sign_sum += mean_sign;
      has_all_chains &= state != nullptr;
      states.push_back({"", StateRecipe{.sampled_state = std::move(state), .thermal_summary = summary}});
    }
    summary->mean_sign = sign_sum / kThermalChainCount;
    if (!has_all_chains || summary->mean_sign < kMinMeanSign) {
      field.throw_error(
          fmt::format("the temperature {:g} is not reached, since the signs of the samples cancel: their mean is "
                      "{:.2f}, and must be "
                      "at least {} and positive in each chain; raise the temperature",
                      summary->temperature, summary->mean_sign, kMinMeanSign));
    }
  }

 private:
  [[nodiscard]] ThermalStateSummary choose_sample_count(const JsonField& field, const GibbsHamiltonian& hamiltonian,
                                                        double inverse_temperature) const {
    const SamplingLimits limits(hamiltonian, state_count_);
    const auto samples = field.find_member("samples");
    const size_t min_count = samples ? samples->get_integer<size_t>(kMinSampleCount, kMaxSampleCount) : kMinSampleCount;
    if (samples && min_count % kMinSampleCount != 0)
      samples->throw_unexpected(fmt::format("a multiple of {}", kMinSampleCount));
    if (min_count > limits.get_max_sample_count()) {
      field.throw_error(fmt::format("{} samples of {} sites for each of {} states exceed the limit of {} bytes",
                                    min_count, hamiltonian.get_site_count(), state_count_, kMaxPreparedStateBytes));
    }
    ThermalStateSummary summary{.temperature = 1 / inverse_temperature,
                                .min_temperature = limits.find_min_temperature(min_count),
                                .sample_count = samples ? min_count : kMaxDefaultSampleCount};
    if (!limits.is_reachable(inverse_temperature, min_count)) {
      if (summary.min_temperature == 0) {
        field.throw_error(fmt::format("{} samples for each of {} states exceed the limit of {:g} operations", min_count,
                                      state_count_, kMaxSamplingOperationCount));
      }
      field.throw_error(fmt::format(
          "the temperature {:g} is not reached; the lowest one within the limits on operations, rounding errors and "
          "sampling errors (a quarter of |interaction|) is {:g}, for this Hamiltonian and {} samples",
          summary.temperature, summary.min_temperature, min_count));
    }
    while (!limits.is_reachable(inverse_temperature, summary.sample_count)) summary.sample_count -= kMinSampleCount;
    return summary;
  }

  const JsonField& root_;
  StateModelReader model_reader_;
  size_t state_count_;
};

}  // namespace

std::optional<std::vector<InitialState>> read_thermal_states(const JsonField& root, const JsonField& occupations,
                                                             const ParseOptions& options) {
  const auto is_thermal = [](const JsonField& field) { return field.is_object() && field.find_member("thermal"); };
  size_t state_count = 0;
  size_t thermal_count = 0;
  occupations.visit_value_or_elements(kMaxInitialStateCount, [&](const JsonField& field) {
    ++state_count;
    thermal_count += is_thermal(field) ? 1 : 0;
  });
  if (thermal_count == 0) return std::nullopt;
  if (thermal_count != state_count || state_count > kMaxThermalStateCount) {
    occupations.throw_error(
        fmt::format(R"("thermal" states need a job without other states, and it may have {})", kMaxThermalStateCount));
  }
  ThermalStateReader reader(root, options, state_count);
  std::vector<InitialState> states;
  occupations.visit_value_or_elements(kMaxInitialStateCount, [&](const JsonField& field) {
    field.check_object({"thermal"});
    reader.append_chains(field.get_member("thermal"), states);
  });
  return states;
}

}  // namespace paulimesh
