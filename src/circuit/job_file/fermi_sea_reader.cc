#include "circuit/job_file/fermi_sea_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace paulimesh {
namespace {

// Relative to the hopping. At a lower temperature, the rounding errors of the energies would split a degenerate level.
constexpr double kMinRelativeTemperature = 1e-6;
constexpr std::array<std::string_view, 2> kHoppingKeys = {"hopping", "next_hopping"};

double read_temperature(const JsonField& field) {
  const auto temperature = field.find_member("temperature");
  return temperature ? temperature->get_number(0) : 0;
}

// Returns the coefficients of c+_row c_column in the first step of a Hubbard model.
ComplexMatrix make_one_body_hamiltonian(const Model& model, Spin spin, bool has_potentials) {
  const uint32_t site_count = model.lattice.get_site_count();
  ComplexMatrix hamiltonian(site_count, std::vector<std::complex<double>>(site_count));
  for (const Bond& bond : model.hopping_bonds) {
    const auto [cosine, sine] = resolve_phase(bond.phase);
    hamiltonian[bond.second_site][bond.first_site] -= bond.weight * std::complex(cosine, sine);
    hamiltonian[bond.first_site][bond.second_site] -= bond.weight * std::complex(cosine, -sine);
  }
  for (uint32_t site = 0; has_potentials && site < site_count; ++site)
    hamiltonian[site][site] = model.potentials[model.get_qubit(site, spin)];
  return hamiltonian;
}

bool has_uniform_potentials(const Model& model) {
  for (const Spin spin : kSpins) {
    const ComplexMatrix hamiltonian = make_one_body_hamiltonian(model, spin, true);
    for (size_t site = 1; site < hamiltonian.size(); ++site) {
      if (hamiltonian[site][site] != hamiltonian[0][0]) return false;
    }
  }
  return true;
}

}  // namespace

bool FermiSeaReader::includes_potentials(const JsonField& field) const {
  const auto potentials = field.find_member("potentials");
  if (potentials ? !potentials->get_boolean() : options_.is_older_job()) return false;
  if (!model_.has_constant_potentials) {
    field.throw_error(
        "the model's potentials have parameters, and all points share one initial state; use one job for each value, "
        "or add \"potentials\": false for the ground state of the hopping terms alone");
  }
  return true;
}

std::optional<Model> FermiSeaReader::read_state_model(const JsonField& field, bool depends_on_hopping_magnitude) {
  const bool has_own_hopping = field.find_member("hopping") || field.find_member("next_hopping");
  if (model_.has_constant_hopping && !has_own_hopping) return std::nullopt;
  const JsonField model_field = root_.get_member("model");
  // If only the sign of a hopping with parameters matters, the state has the default of 1.
  const auto model_hopping = model_field.find_member("hopping");
  const bool uses_default_hopping = !has_own_hopping && !depends_on_hopping_magnitude && model_hopping &&
                                    !model_hopping->is_array() && !model_field.find_member("next_hopping");
  Model model = model_reader_.read_state_model(field, kHoppingKeys, uses_default_hopping ? "hopping" : "").model;
  if (!model.has_constant_hopping) {
    field.throw_error(
        "the hopping has parameters, and all points share one initial state; give the state's own \"hopping\" and "
        "\"next_hopping\" here, as numbers");
  }
  return model;
}

std::array<FermiSea, 2> FermiSeaReader::read_fermi_seas(const JsonField& field) {
  field.check_object({"up", "down", "potentials", "temperature", "chemical_potential", "hopping", "next_hopping"});
  if (model_.potentials.empty()) field.throw_error("a Fermi sea requires a model of the type \"hubbard\"");
  const bool has_potentials = includes_potentials(field);
  const double temperature = read_temperature(field);
  const std::optional<Model> state_model =
      read_state_model(field, temperature > 0 || (has_potentials && !has_uniform_potentials(model_)));
  const Model& model = state_model ? *state_model : model_;
  double min_temperature = 0;
  for (const Bond& bond : model.hopping_bonds)
    min_temperature = std::max(min_temperature, kMinRelativeTemperature * std::abs(bond.weight));
  if (temperature > 0 && temperature < min_temperature)
    field.get_member("temperature").throw_unexpected(fmt::format("0, or at least {:g}", min_temperature));
  const auto chemical_potential = field.find_member("chemical_potential");
  if (chemical_potential && temperature == 0)
    chemical_potential->throw_error(
        R"(requires a "temperature" above 0; a ground state has the numbers "up" and "down")");

  const uint32_t site_count = model.lattice.get_site_count();
  std::array<FermiSea, 2> seas;
  for (const Spin spin : kSpins) {
    ComplexMatrix hamiltonian = make_one_body_hamiltonian(model, spin, has_potentials);
    const std::string_view key = spin == Spin::kUp ? "up" : "down";
    FermiSea& sea = seas[static_cast<size_t>(spin)];
    if (chemical_potential) {
      std::ignore = field.select_key({"chemical_potential", key});
      sea.correlations =
          solver_.compute_grand_canonical_state(std::move(hamiltonian), temperature, chemical_potential->get_number());
    } else if (temperature > 0) {
      sea.correlations = solver_.compute_thermal_state(std::move(hamiltonian), temperature,
                                                       field.get_member(key).get_number(0, site_count));
    } else {
      sea = solver_.compute_fermi_sea(std::move(hamiltonian), field.get_member(key).get_integer<size_t>(0, site_count));
    }
  }
  return seas;
}

}  // namespace paulimesh
