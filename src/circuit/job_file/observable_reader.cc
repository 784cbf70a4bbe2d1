#include "circuit/job_file/observable_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <unordered_set>

#include "circuit/job_file/correlation_reader.h"
#include "circuit/job_file/correlator_reader.h"
#include "circuit/job_file/operator_reader.h"
#include "circuit/job_file/pauli_reader.h"
#include "circuit/job_file/point_quantity_reader.h"
#include "circuit/job_file/quantity_reader.h"
#include "circuit/model/input_limits.h"
#include "circuit/model/pauli_sum.h"
#include "circuit/model/text.h"
#include "circuit/states/prepared_state.h"

namespace paulimesh {
namespace {

// Bounds the time of reading a job.
constexpr double kMaxInitialValueOperationCount = 5e7;

// The engine scales the other terms to a norm near 1, and the identity term must stay finite under that scale.
void check_identity_ratio(const JsonField& field, const PauliSum& sum) {
  double identity_magnitude = 0;
  double max_magnitude = 0;
  for (const ObservableTerm& term : sum) {
    double& magnitude = term.pauli.empty() ? identity_magnitude : max_magnitude;
    magnitude = std::max(magnitude, std::abs(term.coefficient));
  }
  if (max_magnitude > 0 && identity_magnitude > kMaxIdentityRatio * max_magnitude) {
    field.throw_error(fmt::format("the identity's coefficient {} exceeds {} times the largest other one, {}",
                                  identity_magnitude, kMaxIdentityRatio, max_magnitude));
  }
}

PauliSum read_pauli_terms(const JsonField& field, uint32_t qubit_count) {
  PauliSum sum;
  sum.reserve(field.check_array(1, kMaxObservableTermCount));
  field.visit_elements([&](const JsonField& term) {
    term.check_object({"pauli", "coefficient"});
    SparsePauli pauli = read_pauli(term.get_member("pauli"), qubit_count);
    const double coefficient = term.get_member("coefficient").get_number();
    sum.push_back({std::move(pauli), coefficient});
  });
  return sum;
}

PauliSum read_terms(const JsonField& field, uint32_t qubit_count, const std::optional<Model>& model) {
  std::optional<PauliSum> fermionic_sum = read_fermionic_observable(field, qubit_count, model);
  PauliSum sum = merge_terms(fermionic_sum ? std::move(*fermionic_sum) : read_pauli_terms(field, qubit_count));
  check_identity_ratio(field, sum);
  return sum;
}

Observable read_model_quantity(const JsonField& field, CorrelatorContext& context,
                               std::optional<uint32_t> map_site = std::nullopt) {
  const std::optional<Model>& model = context.get_model();
  if (!model) {
    const JsonField quantity = field.get_member("quantity");
    quantity.throw_error(fmt::format("{} requires a job with a \"model\"", quantity.format_value()));
  }
  if (requires_factors(field)) return read_correlations(field, context);
  if (has_point_dependence(field, *model)) return read_point_quantity(field, context, map_site);
  Observable observable = read_quantity(field, *model, map_site);
  observable.terms = merge_terms(std::move(observable.terms));
  return factorize_correlation(std::move(observable), field, map_site, context);
}

Observable read_named_observable(const JsonField& field, CorrelatorContext& context, std::optional<uint32_t> map_site) {
  Observable observable;
  const std::string_view kind = field.select_key({"terms", "quantity", "correlator"});
  if (kind == "terms") {
    field.check_object({"name", "terms"});
    observable.terms = read_terms(field.get_member("terms"), context.get_job().qubit_count, context.get_model());
  } else {
    observable =
        kind == "quantity" ? read_model_quantity(field, context, map_site) : read_two_time_correlator(field, context);
    if (!field.find_member("name")) return observable;
  }
  const JsonField name = field.get_member("name");
  observable.name = name.get_name();
  if (observable.name.empty()) name.throw_unexpected("a name that is not empty");
  if (map_site) observable.name += fmt::format("(site={})", *map_site);
  return observable;
}

bool is_quantity_map(const JsonField& field, const std::optional<Model>& model) {
  return model && field.is_object() && field.find_member("quantity") && is_site_map(field);
}

// Whether `field` gives points that have their own names, even as the job's only `observable`.
bool has_named_points(const JsonField& field, const std::optional<Model>& model) {
  return is_quantity_map(field, model) || (field.is_object() && field.find_member("correlator"));
}

// `state` is one of "01+-rl".
double get_expectation(Pauli pauli, char state) {
  const std::string_view eigenstates = pauli == Pauli::kZ ? "01" : pauli == Pauli::kX ? "+-" : "rl";
  return state == eigenstates[0] ? 1 : state == eigenstates[1] ? -1 : 0;
}

double compute_initial_value(const Observable& observable, const std::string& state) {
  double value = 0;
  for (const ObservableTerm& term : observable.terms) {
    double product = term.coefficient;
    for (const PauliFactor& factor : term.pauli) product *= get_expectation(factor.pauli, state[factor.qubit]);
    value += product;
  }
  return value;
}

double compute_initial_value(const Observable& observable, const PreparedState& state, uint32_t qubit_count) {
  double value = 0;
  for (const ObservableTerm& term : observable.terms) {
    value += term.coefficient * state.get_expectation(PauliString(qubit_count, term.pauli));
  }
  return value;
}

ObservableSummary summarize_terms(const PauliSum& terms) {
  return {get_identity_coefficient(terms), compute_traceless_norm(terms)};
}

}  // namespace

void summarize_observables(Job& job, bool computes_initial_values) {
  double operation_count = 0;
  for (Observable& observable : job.observables) {
    observable.summary = summarize_terms(observable.terms);
    for (const ObservableTerm& term : observable.terms)
      operation_count += static_cast<double>((term.pauli.size() + 1) * job.initial_states.size());
    if (!observable.point_terms) continue;
    for (const PauliSum& terms : *observable.point_terms) observable.summary.points.push_back(summarize_terms(terms));
    computes_initial_values = false;  // The result has one row of them for all points of an observable.
  }
  if (!computes_initial_values || operation_count > kMaxInitialValueOperationCount) return;
  for (Observable& observable : job.observables) {
    for (size_t index = 0; index < job.initial_states.size(); ++index) {
      if (observable.correlator) {
        observable.summary.initial_values.push_back(observable.correlator->outputs[0].initial_values[index].real());
        continue;
      }
      observable.summary.initial_values.push_back(
          job.prepared_states.empty()
              ? compute_initial_value(observable, job.initial_states[index])
              : compute_initial_value(observable, *job.prepared_states[index], job.qubit_count));
    }
  }
}

std::vector<Observable> read_observables(CorrelatorContext& context) {
  const JsonField& root = context.get_root();
  const std::optional<Model>& model = context.get_model();
  std::vector<Observable> observables;
  const std::string_view key = root.select_key({"observable", "observables"});
  const JsonField member = root.get_member(key);
  if (key == "observable" && !has_named_points(member, model)) {
    const JsonField& field = member;
    const bool is_quantity = field.is_object() && field.find_member("quantity");
    if (const auto name = is_quantity ? field.find_member("name") : std::nullopt) {
      name->throw_error("a name requires the list \"observables\", got " + name->format_value());
    }
    observables.push_back(is_quantity ? read_model_quantity(field, context)
                                      : Observable{"", read_terms(field, context.get_job().qubit_count, model)});
    observables.back().name.clear();
    return observables;
  }
  std::unordered_set<std::string> names;
  uint64_t term_count = 0;
  uint64_t factor_count = 0;
  const auto add_observable = [&](const JsonField& field, std::optional<uint32_t> map_site) {
    Observable& observable = observables.emplace_back(read_named_observable(field, context, map_site));
    observable.map_site = map_site;
    if (names.size() + count_outputs(observable) > kMaxObservableCount) {
      field.throw_error(fmt::format("the site maps give more than the limit of {} observables", kMaxObservableCount));
    }
    for (size_t output = 0; output < count_outputs(observable); ++output) {
      const std::string name = format_output_name(observable, output);
      if (!names.insert(name).second) field.throw_error(fmt::format("the name {} is repeated", quote_text(name)));
    }
    for (size_t point = 0; point < (observable.point_terms ? observable.point_terms->size() : 1); ++point) {
      term_count += observable.get_terms(point).size();
      for (const ObservableTerm& term : observable.get_terms(point)) factor_count += term.pauli.size();
    }
    if (term_count > kMaxObservableTermCount || factor_count > kMaxObservableFactorCount) {
      field.throw_error(fmt::format("the observables have {} terms with {} Pauli factors; the limits are {} and {}",
                                    term_count, factor_count, kMaxObservableTermCount, kMaxObservableFactorCount));
    }
  };
  const auto add_entry = [&](const JsonField& field) {
    if (!is_quantity_map(field, model) || requires_factors(field)) return add_observable(field, std::nullopt);
    for (uint32_t site = 0; site < model->lattice.get_site_count(); ++site) add_observable(field, site);
  };
  if (key == "observable") {
    add_entry(member);
  } else {
    member.check_array(1, kMaxObservableCount);
    member.visit_elements(add_entry);
  }
  return observables;
}

}  // namespace paulimesh
