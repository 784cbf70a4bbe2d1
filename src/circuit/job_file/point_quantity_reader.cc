#include "circuit/job_file/point_quantity_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "circuit/job_file/quantity_reader.h"
#include "circuit/model/input_limits.h"

namespace paulimesh {
namespace {

CoefficientPoint get_coefficient_point(const Job& job, size_t point_index) {
  const std::vector<uint64_t>& repetitions = job.output_repetitions;
  const uint64_t repetition = repetitions.empty() ? 0 : repetitions[point_index % repetitions.size()];
  return {std::max<uint64_t>(repetition, 1) - 1, job.parameter_points[point_index]};
}

void check_point_quantity(const JsonField& quantity, const CorrelatorContext& context) {
  const Model& model = *context.get_model();
  const auto gradient = context.get_root().find_member("gradient");
  if (gradient && gradient->get_boolean() && model.has_parameter_terms) {
    quantity.throw_error(fmt::format(
        R"({} conflicts with "gradient" if the model has parameters, since the operator itself may depend on them; )"
        R"(give the operator as "terms")",
        quantity.format_value()));
  }
  const size_t point_count = context.get_job().parameter_points.size();
  if (point_count * model.hamiltonian.size() > kMaxObservableTermCount) {
    quantity.throw_error(fmt::format("{} at {} points of a model with {} terms exceeds the limit of {} terms",
                                     quantity.format_value(), point_count, model.hamiltonian.size(),
                                     kMaxObservableTermCount));
  }
}

}  // namespace

bool has_point_dependence(const JsonField& field, const Model& model) {
  const std::string_view quantity = read_quantity_keyword(field);
  return !model.is_constant && (quantity == "energy" || quantity.ends_with("current"));
}

Observable read_point_quantity(const JsonField& field, const CorrelatorContext& context,
                               std::optional<uint32_t> map_site) {
  const Job& job = context.get_job();
  const Model& model = *context.get_model();
  const JsonField quantity = field.get_member("quantity");
  check_point_quantity(quantity, context);
  const bool is_energy = read_quantity_keyword(field) == "energy";
  Model point_model{.lattice = model.lattice, .site_kind = model.site_kind, .energy_unit = model.energy_unit};
  Observable observable;
  std::vector<PauliSum> point_terms;
  uint64_t factor_count = 0;
  for (size_t point_index = 0; point_index < job.parameter_points.size(); ++point_index) {
    const CoefficientPoint point = get_coefficient_point(job, point_index);
    if (is_energy) {
      point_model.hamiltonian = model.make_point_hamiltonian(point);
    } else if (model.list_point_bonds) {
      point_model.hopping_bonds = model.list_point_bonds(point);
    }
    observable = read_quantity(field, point_model, map_site);
    for (const ObservableTerm& term : point_terms.emplace_back(merge_terms(std::move(observable.terms)))) {
      factor_count += term.pauli.size();
      if (std::abs(term.coefficient) <= kMaxMagnitude && factor_count <= kMaxObservableFactorCount) continue;
      quantity.throw_error(
          fmt::format("{} exceeds the limit of {} for a coefficient or of {} Pauli factors, at point {}",
                      quantity.format_value(), kMaxMagnitude, kMaxObservableFactorCount, point_index));
    }
  }
  observable.terms = *std::ranges::max_element(point_terms, {}, compute_traceless_norm);
  observable.point_terms = std::make_shared<const std::vector<PauliSum>>(std::move(point_terms));
  return observable;
}

}  // namespace paulimesh
