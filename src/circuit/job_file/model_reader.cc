#include "circuit/job_file/model_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <memory>

#include "circuit/job_file/operator_reader.h"
#include "circuit/model/graph_sublattices.h"
#include "circuit/model/hubbard_model.h"
#include "circuit/model/spin_model.h"
#include "circuit/model/term_layering.h"

namespace paulimesh {
namespace {

using Components = SpinHamiltonian::Components;

// Reads [x, y, z]. `z` may be omitted, and is then 0.
Components read_components(const JsonField& field, CoefficientReader& coefficients, size_t min_count) {
  field.check_array(min_count, 3);
  Components components;
  size_t axis = 0;
  field.visit_elements([&](const JsonField& element) { components[axis++] = coefficients.read_coefficient(element); });
  return components;
}

// Returns the member `key`, which a list of bonds excludes because its sites have no positions.
std::optional<JsonField> find_geometric_member(const JsonField& field, std::string_view key) {
  if (field.find_member("bonds")) std::ignore = field.select_key({"bonds", key});
  return field.find_member(key);
}

void check_phase_coefficient(const JsonField& field, const Coefficient& coefficient) {
  if (coefficient.count_numbers() != coefficient.values.size() || coefficient.get_magnitude() > kMaxPhase) {
    field.throw_unexpected(fmt::format("numbers of magnitude at most {}, without parameters", kMaxPhase));
  }
}

void read_peierls_phases(const JsonField& field, const Lattice& lattice, CoefficientReader& coefficients,
                         HubbardHamiltonian& hamiltonian) {
  if (const auto flux = find_geometric_member(field, "flux")) {
    hamiltonian.flux = coefficients.read_coefficient(*flux);
    check_phase_coefficient(*flux, hamiltonian.flux);
    const uint32_t plaquette_count = lattice.count_torus_plaquettes();
    for (const LinearExpression& value : hamiltonian.flux.values) {
      if (std::abs(std::remainder(value.constant * plaquette_count, 1)) < 1e-9) continue;
      flux->throw_error(fmt::format("the flux through a torus must be an integer; expected a multiple of 1/{}, got {}",
                                    plaquette_count, value.constant));
    }
  }
  if (const auto potential = find_geometric_member(field, "vector_potential")) {
    hamiltonian.vector_potential = read_components(*potential, coefficients, 2);
    for (const Coefficient& component : hamiltonian.vector_potential) check_phase_coefficient(*potential, component);
  }
}

// The Jordan-Wigner string of a bond has a factor for each site between its ends.
void check_string_lengths(const JsonField& field, const Lattice& lattice) {
  uint64_t length = 0;
  for (const Bond& bond : lattice.graph_bonds) length += bond.second_site - bond.first_site;
  if (length > kMaxTotalBondSpan) {
    field.throw_error(fmt::format("the differences of the bonds' site indices sum to {}; the limit is {}", length,
                                  kMaxTotalBondSpan));
  }
}

void read_hoppings(const JsonField& field, const Lattice& lattice, CoefficientReader& coefficients,
                   HubbardHamiltonian& hamiltonian) {
  const auto append_hoppings = [&](std::vector<Matching> matchings, const Coefficient& amplitude) {
    if (amplitude.is_zero()) return;
    for (Matching& bonds : matchings) hamiltonian.hoppings.push_back({std::move(bonds), amplitude});
  };
  if (const auto hopping = field.find_member("hopping"); hopping && hopping->is_array()) {
    if (lattice.kind == LatticeKind::kGraph)
      hopping->throw_unexpected(R"(one value, since "bonds" have factors and no directions)");
    const std::vector<std::vector<Matching>> directions = lattice.list_matchings_by_direction();
    hopping->check_array(directions.size(), directions.size());
    size_t index = 0;
    hopping->visit_elements([&](const JsonField& amplitude) {
      append_hoppings(directions[index++], coefficients.read_coefficient(amplitude));
    });
  } else {
    append_hoppings(lattice.list_nearest_matchings(), coefficients.read_member(field, "hopping", 1));
  }
  if (const auto next_hopping = find_geometric_member(field, "next_hopping")) {
    append_hoppings(lattice.list_next_nearest_matchings(), coefficients.read_coefficient(*next_hopping));
  }
}

// Reads one coefficient for all sites, or a list with one for each.
SiteCoefficients read_site_coefficients(const JsonField& field, uint32_t site_count, CoefficientReader& coefficients) {
  if (field.is_array()) field.check_array(site_count, site_count);
  std::vector<Coefficient> values;
  field.visit_value_or_elements(
      site_count, [&](const JsonField& element) { values.push_back(coefficients.read_coefficient(element)); });
  return {std::move(values)};
}

// Reads a list for both spins, or {"up": list, "down": list}.
std::array<SiteCoefficients, 2> read_potentials(const JsonField& field, uint32_t site_count,
                                                CoefficientReader& coefficients) {
  const auto read_list = [&](const JsonField& list) {
    list.check_array(site_count, site_count);
    return read_site_coefficients(list, site_count, coefficients);
  };
  if (!field.is_object()) {
    const SiteCoefficients potentials = read_list(field);
    return {potentials, potentials};
  }
  field.check_object({"up", "down"});
  return {read_list(field.get_member("up")), read_list(field.get_member("down"))};
}

// Returns the value of the member "disorder" for each site, which is 0 without it.
std::vector<LinearExpression> read_random_values(const JsonField& field, CoefficientReader& coefficients,
                                                 ModelDynamics& dynamics) {
  const uint32_t site_count = dynamics.model.lattice.get_site_count();
  const auto member = field.find_member("disorder");
  if (!member) return std::vector<LinearExpression>(site_count);
  dynamics.disorder = read_disorder(*member, site_count, coefficients.get_parameters());
  coefficients.record_parameters(dynamics.disorder.site_values[0]);
  return dynamics.disorder.site_values;
}

void read_hubbard_model(const JsonField& field, CoefficientReader& coefficients, const ParseOptions& options,
                        ModelDynamics& dynamics) {
  field.check_object({"type",       "lattice",      "size",         "boundary",    "sites",
                      "bonds",      "hopping",      "next_hopping", "interaction", "neighbor_interaction",
                      "potentials", "zeeman_field", "disorder",     "flux",        "vector_potential",
                      "time_step",  "steps",        "output_steps", "order",       "occupations"});
  Model& model = dynamics.model;
  model.lattice = read_lattice(field, kMaxQubitCount / 2);
  model.lattice.has_version_4_bonds = options.precedes_version_5();
  check_string_lengths(field, model.lattice);
  HubbardHamiltonian hamiltonian;
  hamiltonian.evolves_particle_number = options.evolves_particle_number;
  read_hoppings(field, model.lattice, coefficients, hamiltonian);
  const uint32_t site_count = model.lattice.get_site_count();
  hamiltonian.interactions = read_site_coefficients(field.get_member("interaction"), site_count, coefficients);
  hamiltonian.neighbor_interaction = coefficients.read_member(field, "neighbor_interaction", 0);
  if (!hamiltonian.neighbor_interaction.is_zero()) {
    for (const Matching& bonds : model.lattice.list_nearest_matchings())
      hamiltonian.interacting_bonds.insert(hamiltonian.interacting_bonds.end(), bonds.begin(), bonds.end());
  }
  if (const auto potentials = field.find_member("potentials"))
    hamiltonian.potentials = read_potentials(*potentials, site_count, coefficients);
  if (const auto zeeman_field = field.find_member("zeeman_field"))
    hamiltonian.zeeman_fields = read_site_coefficients(*zeeman_field, site_count, coefficients);
  hamiltonian.random_potentials = read_random_values(field, coefficients, dynamics);
  read_peierls_phases(field, model.lattice, coefficients, hamiltonian);
  hamiltonian.complete_model(model);
  const auto shared = std::make_shared<const HubbardHamiltonian>(std::move(hamiltonian));
  const auto sites = std::make_shared<const Model>(Model{model.lattice});
  dynamics.make_layers = [shared, sites](size_t step) { return shared->make_layers(*sites, step); };
  model.make_point_hamiltonian = [shared, sites](const CoefficientPoint& point) {
    return shared->make_energy(*sites, point);
  };
  model.list_point_bonds = [shared](const CoefficientPoint& point) { return shared->list_hopping_bonds(point); };
}

Components read_couplings(const JsonField& field, CoefficientReader& coefficients, bool is_ising) {
  if (!is_ising && field.is_array()) return read_components(field, coefficients, 3);
  const Coefficient coupling = coefficients.read_coefficient(field);
  return is_ising ? Components{{{}, {}, coupling}} : Components{coupling, coupling, coupling};
}

void read_spin_model(const JsonField& field, CoefficientReader& coefficients, bool is_ising,
                     const ParseOptions& options, ModelDynamics& dynamics) {
  field.check_object({"type", "lattice", "size", "boundary", "sites", "bonds", "coupling", "next_coupling", "field",
                      "disorder", "time_step", "steps", "output_steps", "order"});
  const Lattice& lattice = dynamics.model.lattice = read_lattice(field, kMaxQubitCount);
  dynamics.model.lattice.has_version_4_bonds = options.precedes_version_5();
  if (std::ranges::any_of(lattice.graph_bonds, [](const Bond& bond) { return bond.phase != 0; })) {
    field.get_member("bonds").throw_error("only the bonds of a Hubbard model have phases");
  }
  SpinHamiltonian hamiltonian;
  hamiltonian.site_count = lattice.get_site_count();
  hamiltonian.coupling_factor = is_ising ? -1 : 0.25;
  hamiltonian.field_factor = is_ising ? -1 : -0.5;
  const auto append_exchanges = [&](std::vector<Matching> matchings, const Components& couplings) {
    for (Matching& bonds : matchings) hamiltonian.exchanges.push_back({std::move(bonds), couplings});
  };
  const Coefficient one{{1}};
  const auto coupling = field.find_member("coupling");
  const Components couplings = coupling ? read_couplings(*coupling, coefficients, is_ising)
                                        : (is_ising ? Components{{{}, {}, one}} : Components{one, one, one});
  append_exchanges(lattice.list_nearest_matchings(), couplings);
  if (const auto next_coupling = find_geometric_member(field, "next_coupling")) {
    append_exchanges(lattice.list_next_nearest_matchings(), read_couplings(*next_coupling, coefficients, is_ising));
  }
  if (const auto member = field.find_member("field"); member && member->is_array()) {
    hamiltonian.fields = read_components(*member, coefficients, 3);
  } else if (member) {
    hamiltonian.fields[is_ising ? 0 : 2] = coefficients.read_coefficient(*member);
  }
  hamiltonian.random_fields = read_random_values(field, coefficients, dynamics);
  const auto shared = std::make_shared<const SpinHamiltonian>(std::move(hamiltonian));
  dynamics.make_layers = [shared](size_t step) { return shared->make_layers(step); };
  dynamics.model.make_point_hamiltonian = [shared](const CoefficientPoint& point) {
    return sum_layers(shared->make_layers(point.step), point.parameter_values);
  };
  dynamics.model.site_kind = SiteKind::kQubit;
  dynamics.model.hamiltonian = dynamics.model.make_point_hamiltonian({});
  const double unit = std::ranges::max(couplings, {}, &Coefficient::get_magnitude).get_magnitude();
  if (unit != 0) dynamics.model.energy_unit = unit;
}

void read_general_model(const JsonField& field, CoefficientReader& coefficients, ModelDynamics& dynamics) {
  field.check_object(
      {"type", "qubits", "sites", "terms", "time_step", "steps", "output_steps", "order", "occupations"});
  Model& model = dynamics.model;
  const std::string_view size_key = field.select_key({"qubits", "sites"});
  model.site_kind = size_key == "sites" ? SiteKind::kTwoModes : SiteKind::kQubit;
  model.lattice.kind = LatticeKind::kGraph;
  model.lattice.column_count =
      field.get_member(size_key).get_integer<uint32_t>(1, kMaxQubitCount / (model.has_spin() ? 2 : 1));
  std::vector<OperatorTerm> terms = read_operator(field.get_member("terms"), model.get_qubit_count(), model.has_spin(),
                                                  coefficients, ZeroTerms::kKeepBonds);
  model.term_couplings = list_term_couplings(model, terms);
  std::erase_if(terms, [](const OperatorTerm& term) { return term.coefficient.is_zero(); });
  std::vector<SparsePauli> strings;
  double unit = 0;
  for (const OperatorTerm& term : terms) {
    strings.push_back(term.pauli);
    if (!term.pauli.empty()) unit = std::max(unit, term.coefficient.get_magnitude());
  }
  if (unit != 0) model.energy_unit = unit;
  const auto shared = std::make_shared<const std::vector<OperatorTerm>>(std::move(terms));
  model.make_point_hamiltonian = [shared](const CoefficientPoint& point) {
    PauliSum sum;
    for (const auto& [pauli, coefficient] : *shared)
      sum.push_back({pauli, coefficient.get_value(point.step).compute_value(point.parameter_values)});
    return sum;
  };
  model.hamiltonian = model.make_point_hamiltonian({});
  dynamics.make_layers = [shared, index_layers = form_commuting_layers(strings)](size_t step) {
    std::vector<TermLayer> layers;
    for (const std::vector<size_t>& indices : index_layers) {
      TermLayer& layer = layers.emplace_back();
      for (const size_t index : indices)
        layer.push_back({(*shared)[index].pauli, (*shared)[index].coefficient.get_value(step)});
    }
    return layers;
  };
}

}  // namespace

ModelDynamics read_model(const JsonField& field, ParameterTable& parameters, const ParseOptions& options) {
  const std::string_view type = field.get_member("type").get_keyword({"hubbard", "heisenberg", "ising", "hamiltonian"});
  ModelDynamics dynamics;
  // A misspelt "steps" is first reported as an unknown field.
  const auto steps = field.find_member("steps");
  CoefficientReader coefficients(&parameters, steps ? steps->get_integer<uint64_t>(1, kMaxRepeat) : 1);
  if (type == "hubbard") {
    read_hubbard_model(field, coefficients, options, dynamics);
  } else if (type == "hamiltonian") {
    read_general_model(field, coefficients, dynamics);
  } else {
    read_spin_model(field, coefficients, type == "ising", options, dynamics);
  }
  dynamics.step_count = field.get_member("steps").get_integer<uint64_t>(1, kMaxRepeat);
  dynamics.time_step = field.get_member("time_step").get_number();
  if (const auto order = field.find_member("order")) dynamics.order = order->get_integer<uint32_t>(1, 2);
  dynamics.has_time_dependence = coefficients.has_time_dependence();
  if (dynamics.has_time_dependence &&
      dynamics.step_count * (dynamics.model.hamiltonian.size() + dynamics.model.get_qubit_count()) >
          kMaxOperationCount) {
    field.throw_error(fmt::format("{} different steps of {} terms on {} qubits exceed the limit of {} rotations",
                                  dynamics.step_count, dynamics.model.hamiltonian.size(),
                                  dynamics.model.get_qubit_count(), kMaxOperationCount));
  }
  dynamics.model.is_constant = !coefficients.has_time_dependence() && !coefficients.has_parameters();
  dynamics.model.has_parameter_terms = coefficients.has_parameters();
  return dynamics;
}

}  // namespace paulimesh
