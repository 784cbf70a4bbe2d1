#include "circuit/job_file/correlator_context.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "circuit/states/state_preparation.h"

namespace paulimesh {
namespace {

constexpr double kMaxSharpChargeVariance = 1e-9;

bool is_hubbard_model(const Model& model) { return !model.potentials.empty(); }

}  // namespace

bool CorrelatorContext::has_nested_member(std::string_view key, std::string_view member_key) const {
  const auto object = root_.find_member(key);
  return object && object->find_member(member_key);
}

std::optional<std::string> CorrelatorContext::find_conflict() const {
  if (const auto gradient = root_.find_member("gradient"); gradient && gradient->get_boolean()) return "\"gradient\"";
  if (has_nested_member("truncation", "max_terms"))
    return R"(truncation.max_terms; give truncation.cutoff or "accuracy")";
  if (root_.find_member("prepare") && !job_.time_step)
    return R"(a "prepare" that becomes part of the circuit, or that is combined with output_steps or time dependence)";
  return std::nullopt;
}

void CorrelatorContext::check_support(const JsonField& feature, size_t output_count) const {
  const std::string value = feature.format_value();
  if (const auto conflict = find_conflict()) feature.throw_error(fmt::format("{} conflicts with {}", value, *conflict));
  if (get_state_count() > kMaxCorrelatorStateCount) {
    feature.throw_error(
        fmt::format("{} allows at most {} initial states, got {}", value, kMaxCorrelatorStateCount, get_state_count()));
  }
  if (output_count > kMaxObservableCount) {
    feature.throw_error(
        fmt::format("{} gives {} observables; the limit is {}", value, output_count, kMaxObservableCount));
  }
}

const std::shared_ptr<const std::vector<ProductState>>& CorrelatorContext::get_product_states() {
  if (!product_states_ && has_product_states_) product_states_ = get_prepared_product_states();
  return product_states_;
}

std::shared_ptr<const std::vector<ProductState>> CorrelatorContext::get_prepared_product_states() {
  if (prepared_product_states_ || !has_prepared_product_states_) return prepared_product_states_;
  std::vector<ProductState> states(get_state_count());
  for (size_t index = 0; index < states.size(); ++index) {
    std::vector<BlochVector>& vectors = states[index].bloch_vectors = list_bloch_vectors(job_.initial_states[index]);
    for (uint32_t qubit = 0; !job_.prepared_states.empty() && qubit < job_.qubit_count; ++qubit) {
      std::ranges::transform(std::array{Pauli::kX, Pauli::kY, Pauli::kZ}, vectors[qubit].begin(), [&](Pauli pauli) {
        return job_.prepared_states[index]->get_expectation(PauliString(job_.qubit_count, {{qubit, pauli}}));
      });
    }
  }
  return prepared_product_states_ = std::make_shared<const std::vector<ProductState>>(std::move(states));
}

std::complex<double> CorrelatorContext::compute_trace(size_t state_index, const SparsePauli& left,
                                                      const SparsePauli& right) {
  PauliString product(job_.qubit_count, left);
  product *= PauliString(job_.qubit_count, right);
  const uint8_t phase = std::exchange(product.phase, 0);
  double value = (phase & 2) != 0 ? -1 : 1;
  if (const auto& states = get_product_states()) {
    for (const auto& [qubit, pauli] : product.list_factors())
      value *= (*states)[state_index].bloch_vectors[qubit][get_axis_index(pauli)];
  } else {
    value *= job_.prepared_states.at(state_index)->get_expectation(product);
  }
  return (phase & 1) != 0 ? std::complex(0.0, value) : std::complex(value, 0.0);
}

std::complex<double> CorrelatorContext::compute_trace(size_t state_index, const PauliSum& left,
                                                      const SparsePauli& right) {
  std::complex<double> trace;
  for (const ObservableTerm& term : left) trace += term.coefficient * compute_trace(state_index, term.pauli, right);
  return trace;
}

bool CorrelatorContext::are_neighbors(uint32_t first_site, uint32_t second_site) {
  if (!neighbor_pairs_) {
    auto& pairs = neighbor_pairs_.emplace();
    for (const Matching& matching : model_->lattice.list_nearest_matchings()) {
      for (const Bond& bond : matching) pairs.emplace(bond.first_site, bond.second_site);
    }
    for (const SiteCoupling& coupling : model_->term_couplings)
      pairs.emplace(coupling.first_site, coupling.second_site);
  }
  return neighbor_pairs_->contains(std::minmax(first_site, second_site));
}

bool CorrelatorContext::conserves_density() const {
  return is_hubbard_model(*model_) || (model_->is_constant && conserves_particle_number(model_->hamiltonian));
}

bool CorrelatorContext::conserves_spin() const {
  return model_->has_spin() ? is_hubbard_model(*model_) : conserves_density();
}

std::optional<double> CorrelatorContext::find_eigenvalue(size_t state_index, const PauliSum& charge) {
  const double mean = compute_trace(state_index, charge).real();
  bool is_sharp = true;
  if (get_product_states()) {
    is_sharp = std::ranges::all_of(charge, [&](const ObservableTerm& term) {
      return std::abs(compute_trace(state_index, term.pauli).real()) == 1;
    });
  } else {
    const auto term_count = static_cast<double>(charge.size());
    if (term_count * term_count * static_cast<double>(get_state_count()) > kMaxChargeVarianceTermCount)
      return std::nullopt;
    double moment = 0;
    for (const ObservableTerm& term : charge)
      moment += term.coefficient * compute_trace(state_index, charge, term.pauli).real();
    is_sharp = moment - mean * mean < kMaxSharpChargeVariance * (1 + moment);
  }
  return is_sharp ? std::optional(mean) : std::nullopt;
}

bool CorrelatorContext::is_stationary(size_t state_index) {
  if (!get_product_states() || !(*product_states_)[state_index].is_diagonal()) return false;
  const std::vector<BlochVector>& vectors = (*product_states_)[state_index].bloch_vectors;
  const size_t species_size = is_hubbard_model(*model_) ? model_->lattice.get_site_count() : vectors.size();
  for (size_t qubit = 0; qubit < vectors.size(); ++qubit) {
    if (vectors[qubit] != vectors[qubit - qubit % species_size]) return false;
  }
  return true;
}

double compute_traceless_norm(const PauliSum& sum) {
  double norm = 0;
  for (const ObservableTerm& term : sum) norm += term.pauli.empty() ? 0 : std::abs(term.coefficient);
  return norm;
}

double get_identity_coefficient(const PauliSum& sum) {
  double coefficient = 0;
  for (const ObservableTerm& term : sum) coefficient += term.pauli.empty() ? term.coefficient : 0;
  return coefficient;
}

}  // namespace paulimesh
