#include "circuit/job_file/state_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "circuit/job_file/fermi_sea_reader.h"
#include "circuit/job_file/lattice_reader.h"
#include "circuit/job_file/thermal_state_reader.h"
#include "circuit/model/graph_sublattices.h"
#include "circuit/model/jordan_wigner.h"
#include "circuit/model/text.h"
#include "circuit/states/slater_determinant.h"

namespace paulimesh {
namespace {

std::string_view get_spin_name(Spin spin) { return spin == Spin::kUp ? "up" : "down"; }

InitialState make_initial_state(std::string symbols) {
  if (symbols.find('m') == std::string::npos) return {std::move(symbols)};
  return {"", StateRecipe{list_bloch_vectors(symbols)}};
}

bool has_spin_pairs(const JsonField& field) { return field.find_member("singlets") || field.find_member("triplets"); }

class StateReader {
 public:
  // The sites of a job without a model are its qubits.
  StateReader(const JsonField& root, uint32_t qubit_count, const Model* model, const ParseOptions& options)
      : options_(options),
        qubit_count_(qubit_count),
        model_(model),
        lattice_(model != nullptr ? model->lattice : Lattice{.column_count = qubit_count}) {
    if (has_spin()) fermi_sea_reader_.emplace(root, *model, options);
  }

  [[nodiscard]] InitialState make_neel_state(const JsonField& field) const {
    const bool has_coordinates = lattice_.kind != LatticeKind::kGraph || options_.precedes_version_5();
    const auto graph_sublattices = has_coordinates ? std::nullopt : find_graph_sublattices(*model_);
    if (!has_coordinates && !graph_sublattices) {
      field.throw_error(R"("neel", which is also the default of "occupations", is undefined, since the bonds form )"
                        "neither a bipartite graph nor a chain in the order of the sites; list the state explicitly");
    }
    std::string symbols(qubit_count_, '0');
    for (uint32_t site = 0; site < lattice_.get_site_count(); ++site) {
      const uint32_t sublattice = has_coordinates ? lattice_.get_sublattice(site) : (*graph_sublattices)[site];
      if (has_spin()) symbols[model_->get_qubit(site, kSpins[sublattice])] = '1';
      if (!has_spin() && sublattice == 1) symbols[site] = '1';
    }
    return {symbols};
  }

  InitialState read_qubit_state(const JsonField& field) {
    if (!field.is_object()) {
      if (model_ != nullptr && normalize_keyword(field.get_string()) == "neel") return make_neel_state(field);
      return make_initial_state(read_symbols(field));
    }
    if (has_spin_pairs(field)) {
      field.check_object({"singlets", "triplets", "others"});
      const auto others = field.find_member("others");
      return read_spin_pairs(field, others ? read_symbols(*others) : std::string(qubit_count_, '0'));
    }
    const std::string_view kind = field.select_key({"bloch", "singlets", "triplets", "orbitals"});
    field.check_object({kind});
    const JsonField member = field.get_member(kind);
    if (kind == "bloch") return {"", StateRecipe{read_bloch_vectors(member)}};
    reserve_correlations(member);
    return {"", StateRecipe{.correlations = read_orbitals(member, qubit_count_)}};
  }

  InitialState read_occupations(const JsonField& field) {
    if (!field.is_object()) {
      std::ignore = field.get_keyword({"neel"});
      return make_neel_state(field);
    }
    if (has_spin_pairs(field)) {
      field.check_object({"singlets", "triplets", "up", "down"});
      return read_spin_pairs(field, read_occupied_sites(field, false));
    }
    for (const std::string_view kind : {"neel", "densities", "orbitals", "fermi_sea"}) {
      const auto member = field.find_member(kind);
      if (!member) continue;
      field.check_object({kind});
      if (kind == "neel") return read_doped_neel_state(*member);
      return {"", kind == "densities" ? read_densities(*member) : read_gaussian_state(*member, kind)};
    }
    field.check_object({"up", "down", "neel", "singlets", "triplets", "densities", "orbitals", "fermi_sea", "thermal"});
    return {read_occupied_sites(field, true)};
  }

 private:
  [[nodiscard]] bool has_spin() const { return model_ != nullptr && model_->has_spin(); }

  [[nodiscard]] std::string read_symbols(const JsonField& field) const {
    std::string symbols = normalize_keyword(field.get_string());
    if (const size_t index = symbols.find_first_not_of("01+-rlm"); index != std::string::npos) {
      field.throw_error(fmt::format("character {} of {} is {}; expected one of 0 1 + - r l m", index,
                                    field.format_value(), quote_text(symbols.substr(index, 1))));
    }
    if (symbols.size() != qubit_count_) {
      field.throw_error(fmt::format("{} has {} characters; expected {}, one for each qubit", field.format_value(),
                                    symbols.size(), qubit_count_));
    }
    return symbols;
  }

  [[nodiscard]] std::vector<BlochVector> read_bloch_vectors(const JsonField& field) const {
    constexpr double kRoundingTolerance = 1e-12;
    field.check_array(qubit_count_, qubit_count_);
    std::vector<BlochVector> vectors;
    field.visit_elements([&](const JsonField& element) {
      element.check_array(3, 3);
      BlochVector& vector = vectors.emplace_back();
      size_t axis = 0;
      element.visit_elements([&](const JsonField& component) { vector[axis++] = component.get_number(); });
      const auto [x, y, z] = vector;
      const double squared_length = x * x + y * y + z * z;
      if (squared_length <= 1 + kRoundingTolerance) return;
      const double length = std::sqrt(squared_length);
      if (length > 1 + kInputRoundingTolerance) element.throw_unexpected("a vector of length at most 1");
      for (double& component : vector) component /= length;
    });
    return vectors;
  }

  [[nodiscard]] std::string read_occupied_sites(const JsonField& field, bool is_required) const {
    std::string symbols(qubit_count_, '0');
    for (const Spin spin : kSpins) {
      if (!is_required && !field.find_member(get_spin_name(spin))) continue;
      field.get_member(get_spin_name(spin)).visit_elements([&](const JsonField& site) {
        char& occupation = symbols[model_->get_qubit(read_site(site, lattice_), spin)];
        if (occupation == '1') site.throw_error(fmt::format("site {} is repeated", site.format_value()));
        occupation = '1';
      });
    }
    return symbols;
  }

  // A stripe is an empty column, across which the Neel order changes its sign.
  void add_stripes(const JsonField& field, std::string& symbols) const {
    if (lattice_.kind == LatticeKind::kGraph) field.throw_error(R"(requires a lattice with a "size")");
    std::vector<bool> is_stripe(lattice_.column_count);
    field.visit_elements([&](const JsonField& element) {
      const auto column = element.get_integer<uint32_t>(0, lattice_.column_count - 1);
      if (is_stripe[column]) element.throw_error(fmt::format("column {} is repeated", column));
      is_stripe[column] = true;
    });
    bool is_reversed = false;
    for (uint32_t site = 0; site < lattice_.get_site_count(); ++site) {
      const uint32_t column = site % lattice_.column_count;
      is_reversed = (is_reversed && column != 0) != is_stripe[column];
      char& up = symbols[model_->get_qubit(site, Spin::kUp)];
      char& down = symbols[model_->get_qubit(site, Spin::kDown)];
      if (is_reversed) std::swap(up, down);
      if (is_stripe[column]) up = down = '0';
    }
  }

  [[nodiscard]] InitialState read_doped_neel_state(const JsonField& field) const {
    field.check_object({"holes", "doublons", "stripes"});
    std::string symbols = make_neel_state(field).symbols;
    if (const auto stripes = field.find_member("stripes")) add_stripes(*stripes, symbols);
    for (const auto& [key, occupation] : {std::pair{"holes", '0'}, {"doublons", '1'}}) {
      const auto sites = field.find_member(key);
      if (!sites) continue;
      sites->visit_elements([&, symbol = occupation](const JsonField& element) {
        const uint32_t site = read_site(element, lattice_);
        char& up = symbols[model_->get_qubit(site, Spin::kUp)];
        char& down = symbols[model_->get_qubit(site, Spin::kDown)];
        if (up == down) element.throw_error(fmt::format("site {} is repeated", element.format_value()));
        up = down = symbol;
      });
    }
    return {symbols};
  }

  // Lists the pairs of sites, with "columnar" for columns 0 and 1, 2 and 3, and so on, in each row.
  [[nodiscard]] std::vector<std::pair<uint32_t, uint32_t>> read_site_pairs(const JsonField& field) const {
    std::vector<std::pair<uint32_t, uint32_t>> pairs;
    if (field.is_string()) {
      std::ignore = field.get_keyword({"columnar"});
      if (lattice_.column_count % 2 != 0) {
        field.throw_error(
            fmt::format("\"columnar\" requires an even number of columns, got {}", lattice_.column_count));
      }
      for (uint32_t site = 0; site < lattice_.get_site_count(); site += 2) pairs.emplace_back(site, site + 1);
      return pairs;
    }
    field.check_array(0, lattice_.get_site_count() / 2);
    field.visit_elements([&](const JsonField& element) {
      const auto [first, second] = element.get_pair();
      pairs.emplace_back(read_site(first, lattice_), read_site(second, lattice_));
    });
    return pairs;
  }

  [[nodiscard]] InitialState read_spin_pairs(const JsonField& field, std::string symbols) const {
    StateRecipe recipe;
    std::vector<bool> is_paired(lattice_.get_site_count());
    for (const auto& [key, sign] : {std::pair{"singlets", 1}, {"triplets", -1}}) {
      if (const auto pairs = field.find_member(key))
        add_spin_pairs(*pairs, sign * std::numbers::pi / 2, is_paired, symbols, recipe);
    }
    recipe.bloch_vectors = list_bloch_vectors(symbols);
    return {"", std::move(recipe)};
  }

  // A singlet is a rotation of (up, down) by the `angle` pi/2, about a string that maps it to -i (down, up). The
  // triplet with Sz = 0 has the opposite angle.
  void add_spin_pairs(const JsonField& field, double angle, std::vector<bool>& is_paired, std::string& symbols,
                      StateRecipe& recipe) const {
    for (const auto& [first, second] : read_site_pairs(field)) {
      for (const uint32_t site : {first, second}) {
        const bool is_occupied =
            has_spin() && (symbols[site] == '1' || symbols[model_->get_qubit(site, Spin::kDown)] == '1');
        if (is_paired[site] || is_occupied) field.throw_error(fmt::format("site {} is repeated", site));
        is_paired[site] = true;
      }
      PauliString generator(qubit_count_);
      if (has_spin()) {
        const uint32_t first_down = model_->get_qubit(first, Spin::kDown);
        const uint32_t second_down = model_->get_qubit(second, Spin::kDown);
        symbols[first] = symbols[second_down] = '1';
        for (const uint32_t index : {2 * first_down, 2 * first, 2 * second, 2 * second_down + 1}) {
          generator *= make_majorana_operator(qubit_count_, index);
        }
      } else {
        symbols[first] = '0';
        symbols[second] = '1';
        generator.set_pauli(first, Pauli::kX);
        generator.set_pauli(second, Pauli::kY);
      }
      recipe.rotations.push_back({generator.list_factors(), generator.phase == 0 ? angle : -angle, {}});
    }
  }

  [[nodiscard]] StateRecipe read_densities(const JsonField& field) const {
    field.check_object({"up", "down"});
    const uint32_t site_count = lattice_.get_site_count();
    StateRecipe recipe;
    for (const Spin spin : kSpins) {
      const JsonField densities = field.get_member(get_spin_name(spin));
      const auto append_modes = [&](const JsonField& density, size_t count) {
        recipe.bloch_vectors.insert(recipe.bloch_vectors.end(), count, {0, 0, 1 - 2 * density.get_probability()});
      };
      if (densities.is_array()) {
        densities.check_array(site_count, site_count);
        densities.visit_elements([&](const JsonField& density) { append_modes(density, 1); });
      } else {
        append_modes(densities, site_count);
      }
    }
    return recipe;
  }

  // The matrices of all states count against the limit, which also bounds the time to compute them.
  void reserve_correlations(const JsonField& field) {
    correlation_count_ += uint64_t{qubit_count_} * qubit_count_;
    if (correlation_count_ > uint64_t{kMaxGaussianModeCount} * kMaxGaussianModeCount) {
      field.throw_error(
          fmt::format("the Slater determinants of {} modes exceed the limit of {}^2 matrix elements in total",
                      qubit_count_, kMaxGaussianModeCount));
    }
  }

  static ComplexMatrix read_orbitals(const JsonField& field, size_t mode_count) {
    field.check_array(0, mode_count);
    ComplexMatrix orbitals;
    field.visit_elements([&](const JsonField& element) {
      element.check_array(mode_count, mode_count);
      auto& orbital = orbitals.emplace_back();
      element.visit_elements([&](const JsonField& amplitude) {
        if (!amplitude.is_array()) return orbital.push_back(amplitude.get_number());
        const auto [real, imaginary] = amplitude.get_pair();
        orbital.emplace_back(real.get_number(), imaginary.get_number());
      });
    });
    std::optional<ComplexMatrix> correlations = compute_slater_correlations(std::move(orbitals), mode_count);
    if (!correlations) field.throw_error("the orbitals are linearly dependent");
    return std::move(*correlations);
  }

  [[nodiscard]] std::array<FermiSea, 2> read_spin_orbitals(const JsonField& field) const {
    field.check_object({"up", "down"});
    return {FermiSea{read_orbitals(field.get_member("up"), lattice_.get_site_count()), std::nullopt},
            FermiSea{read_orbitals(field.get_member("down"), lattice_.get_site_count()), std::nullopt}};
  }

  StateRecipe read_gaussian_state(const JsonField& field, std::string_view kind) {
    reserve_correlations(field);
    const uint32_t site_count = lattice_.get_site_count();
    StateRecipe recipe{.correlations = ComplexMatrix(qubit_count_, std::vector<std::complex<double>>(qubit_count_))};
    std::array seas = kind == "orbitals" ? read_spin_orbitals(field) : fermi_sea_reader_->read_fermi_seas(field);
    for (const Spin spin : kSpins) {
      auto& [block, open_shell] = seas[static_cast<size_t>(spin)];
      const uint32_t offset = model_->get_qubit(0, spin);
      // Earlier results have independent occupations of the degenerate orbitals.
      if (open_shell && !options_.precedes_version_5())
        recipe.open_shells.emplace_back(std::move(*open_shell)).first_mode = offset;
      for (uint32_t row = 0; row < site_count; ++row)
        std::ranges::copy(block[row], recipe.correlations[offset + row].begin() + offset);
    }
    return recipe;
  }

  ParseOptions options_;
  uint32_t qubit_count_;
  const Model* model_;
  Lattice lattice_;
  uint64_t correlation_count_ = 0;
  std::optional<FermiSeaReader> fermi_sea_reader_;  // For a model with spin.
};

uint64_t count_recipe_bytes(const StateRecipe& recipe) {
  uint64_t byte_count = recipe.bloch_vectors.size() * sizeof(BlochVector);
  for (const Rotation& rotation : recipe.rotations)
    byte_count += sizeof(Rotation) + rotation.generator.size() * sizeof(PauliFactor);
  return byte_count;
}

}  // namespace

std::vector<InitialState> read_initial_states(const JsonField& root, uint32_t qubit_count, const Model* model,
                                              const ParseOptions& options) {
  StateReader reader(root, qubit_count, model, options);
  std::vector<InitialState> states;
  uint64_t byte_count = 0;
  const auto append_state = [&](const JsonField& field, InitialState state) {
    if (state.recipe) byte_count += count_recipe_bytes(*state.recipe);
    if (byte_count > kMaxPreparedStateBytes) {
      field.throw_error(fmt::format("the prepared states exceed the limit of {} bytes", kMaxPreparedStateBytes));
    }
    states.push_back(std::move(state));
  };
  const auto model_field = root.find_member("model");
  const auto occupations = model_field ? model_field->find_member("occupations") : std::nullopt;
  if (model != nullptr && model->has_spin()) {
    std::ignore = root.select_key({"model", "initial_states"});
    if (const auto prepare = root.find_member("prepare"); prepare && !occupations && !options.is_older_job()) {
      prepare->throw_error(
          R"(requires "model.occupations", the state on which it acts: {"up": [], "down": []} for the vacuum, )"
          R"(which ffsim's preparation gates expect, or "neel")");
    }
    if (!occupations) return {reader.make_neel_state(*model_field)};
    if (auto chains = read_thermal_states(root, *occupations, options)) return std::move(*chains);
    occupations->visit_value_or_elements(
        kMaxInitialStateCount, [&](const JsonField& field) { append_state(field, reader.read_occupations(field)); });
    return states;
  }
  if (occupations)
    occupations->throw_error(R"(requires "sites" in place of "qubits"; give "initial_states" beside the model)");
  const JsonField list = root.get_member("initial_states");
  states.reserve(list.check_array(1, kMaxInitialStateCount));
  list.visit_elements([&](const JsonField& field) { append_state(field, reader.read_qubit_state(field)); });
  return states;
}

}  // namespace paulimesh
