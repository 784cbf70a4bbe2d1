#include "circuit/job_file/correlator_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "circuit/job_file/lattice_reader.h"
#include "circuit/job_file/quantity_arguments.h"
#include "circuit/model/jordan_wigner.h"

namespace paulimesh {
namespace {

// One site, or the two of a directed bond.
using CorrelatorSites = std::vector<uint32_t>;

// Each bond points along its first nonzero coordinate, so that the currents of a periodic row have one direction.
std::vector<CorrelatorSites> list_directed_bonds(const Model& model) {
  std::map<std::pair<uint32_t, uint32_t>, CorrelatorSites> bonds;
  for (const Bond& bond : model.hopping_bonds) {
    if (bond.weight == 0) continue;
    const bool is_reversed = bond.displacement < Position{};
    const std::pair sites =
        is_reversed ? std::pair(bond.second_site, bond.first_site) : std::pair(bond.first_site, bond.second_site);
    bonds.try_emplace(std::minmax(sites.first, sites.second), CorrelatorSites{sites.first, sites.second});
  }
  std::vector<CorrelatorSites> sorted_bonds;
  sorted_bonds.reserve(bonds.size());
  for (auto& entry : bonds) sorted_bonds.push_back(std::move(entry.second));
  std::ranges::sort(sorted_bonds);
  return sorted_bonds;
}

std::string format_correlator_sites(const CorrelatorSites& sites) {
  return sites.size() == 1 ? std::to_string(sites[0]) : fmt::format("[{}]", fmt::join(sites, ", "));
}

class TwoTimeCorrelatorReader {
 public:
  TwoTimeCorrelatorReader(const JsonField& field, CorrelatorContext& context)
      : field_(field),
        keyword_field_(field.get_member("correlator")),
        context_(context),
        model_(*context.get_model()),
        arguments_(field),
        quantity_(keyword_field_.get_keyword({"spin", "density", "current", "green", "otoc"})) {}

  Observable read_observable() {
    read_arguments();
    source_sites_ = read_sites(field_.get_member("source"));
    const std::vector<CorrelatorSites> probes = read_probes();
    context_.check_support(keyword_field_, probes.size());
    correlator_.quantity = quantity_;
    correlator_.probe_count = probes.size();
    correlator_.product_states = context_.get_product_states();
    if (quantity_ == "otoc") check_otoc_states();
    source_ = make_operator(source_sites_);
    correlator_.source_norm = compute_traceless_norm(source_);
    for (const CorrelatorSites& probe : probes) add_output(probe);
    if (probes.size() == model_.lattice.get_site_count()) add_sum_rules();
    return {.name = fmt::format("{}_correlator", quantity_),
            .terms = std::move(source_),
            .cutoff_scale = quantity_ == "current" ? model_.get_energy_unit() : 1,
            .correlator = std::make_shared<const Correlator>(std::move(correlator_))};
  }

 private:
  void read_arguments() {
    if (!model_.has_spin() && (quantity_ == "current" || quantity_ == "green" || field_.find_member("spin")))
      field_.throw_error(fmt::format("{} requires a model of fermions with spin", field_.format_value()));
    if (quantity_ == "spin") {
      field_.check_object({"correlator", "name", "source", "probes", "axis", "connected"});
    } else if (quantity_ == "green") {
      field_.check_object({"correlator", "name", "source", "probes", "spin", "kind"});
    } else if (quantity_ == "otoc") {
      field_.check_object({"correlator", "name", "source", "probes", "spin"});
      correlator_.kind = CorrelatorKind::kOutOfTimeOrder;
    } else {
      field_.check_object({"correlator", "name", "source", "probes", "spin", "connected"});
    }
    axis_ = arguments_.read_axis();
    spins_ = arguments_.read_spins();
    correlator_.is_connected = arguments_.read_connected();
    if (const auto kind = field_.find_member("kind")) {
      green_kind_ = kind->get_keyword({"greater", "lesser", "anticommutator"});
      arguments_.append_argument(fmt::format("kind={}", green_kind_));
    }
    if (quantity_ == "current" && model_.has_parameters())
      keyword_field_.throw_error(
          R"("current" requires a model whose coefficients have no parameters or time dependence)");
    // The source is then c + c+, whose other part has no value.
    if (quantity_ == "green" && (!context_.conserves_density() || context_.get_root().find_member("prepare"))) {
      keyword_field_.throw_error(
          R"("green" requires a job without "prepare", and a Hubbard model or constant terms that conserve the )"
          "particle number");
    }
  }

  [[nodiscard]] CorrelatorSites read_sites(const JsonField& field) const {
    if (quantity_ != "current") return {read_site(field, model_.lattice)};
    const auto [first, second] = field.get_pair();
    CorrelatorSites sites = {read_site(first, model_.lattice), read_site(second, model_.lattice)};
    if (compute_traceless_norm(make_operator(sites)) == 0)
      field.throw_unexpected("two sites that a hopping term joins");
    return sites;
  }

  [[nodiscard]] std::vector<CorrelatorSites> read_probes() const {
    const JsonField field = field_.get_member("probes");
    std::vector<CorrelatorSites> probes;
    if (field.is_string()) {
      std::ignore = field.get_keyword({"all"});
      if (quantity_ == "current") return list_directed_bonds(model_);
      for (uint32_t site = 0; site < model_.lattice.get_site_count(); ++site) probes.push_back({site});
      return probes;
    }
    std::set<CorrelatorSites> known_probes;
    field.check_array(1, kMaxObservableCount);
    field.visit_elements([&](const JsonField& element) {
      if (!known_probes.insert(probes.emplace_back(read_sites(element))).second)
        element.throw_error(fmt::format("probe {} is repeated", element.format_value()));
    });
    return probes;
  }

  void check_otoc_states() const {
    const auto is_supported = [](const ProductState& state) {
      return state.is_maximally_mixed() || (state.is_diagonal() && state.is_stabilizer_state());
    };
    if (!correlator_.product_states || !std::ranges::all_of(*correlator_.product_states, is_supported))
      keyword_field_.throw_error(R"("otoc" requires initial states that are basis states or maximally mixed)");
  }

  [[nodiscard]] uint32_t get_qubit(const CorrelatorSites& sites) const { return model_.get_qubit(sites[0], spins_[0]); }

  [[nodiscard]] SparsePauli make_majorana_string(const CorrelatorSites& sites, uint32_t index) const {
    return make_majorana_operator(model_.get_qubit_count(), 2 * get_qubit(sites) + index).list_factors();
  }

  // For "green" it is c + c+.
  [[nodiscard]] PauliSum make_operator(const CorrelatorSites& sites) const {
    if (quantity_ == "spin") return merge_terms(model_.make_spin(sites[0], axis_));
    if (quantity_ == "density") return merge_terms(model_.make_density(sites[0], spins_));
    if (quantity_ == "current") return merge_terms(model_.make_current(sites[0], sites[1], spins_));
    return {{quantity_ == "green" ? make_majorana_string(sites, 0) : SparsePauli{{get_qubit(sites), Pauli::kZ}}, 1}};
  }

  uint32_t add_probe_string(const SparsePauli& string) {
    const auto [entry, is_new] = string_indices_.try_emplace(string, static_cast<uint32_t>(string_indices_.size()));
    if (is_new) correlator_.probe_strings.push_back(string);
    return entry->second;
  }

  std::vector<ProbeTerm> make_probe_terms(const CorrelatorSites& probe) {
    std::vector<ProbeTerm> terms;
    if (quantity_ != "green") {
      for (const ObservableTerm& term : make_operator(probe))
        terms.push_back({add_probe_string(term.pauli), term.coefficient});
      return terms;
    }
    for (const uint32_t index : {0U, 1U}) {
      const std::complex<double> coefficient = index == 0 ? std::complex(0.5, 0.0) : std::complex(0.0, -0.5);  // In c+.
      terms.push_back({add_probe_string(make_majorana_string(probe, index)), green_kind_ == "lesser" ? 0 : coefficient,
                       green_kind_ == "greater" ? 0 : coefficient});
    }
    return terms;
  }

  [[nodiscard]] std::string format_name_suffix(const CorrelatorSites& probe) const {
    const std::string probe_argument =
        fmt::format("{}={}", probe.size() == 1 ? "site" : "sites", format_correlator_sites(probe));
    if (field_.find_member("name")) return fmt::format("({})", probe_argument);
    return arguments_.format_name("",
                                  fmt::format("{}, source={}", probe_argument, format_correlator_sites(source_sites_)));
  }

  void add_output(const CorrelatorSites& probe) {
    CorrelatorOutput& output =
        correlator_.outputs.emplace_back(CorrelatorOutput{format_name_suffix(probe), source_sites_, probe});
    if (quantity_ == "otoc") {
      output.probe_qubit = get_qubit(probe);
      output.initial_values.assign(context_.get_state_count(), 1);
      correlator_.probe_norm = 4;
      return;
    }
    output.probe_terms = make_probe_terms(probe);
    double norm = 0;
    for (const ProbeTerm& term : output.probe_terms)
      norm += std::sqrt(std::norm(term.right_coefficient)) + std::sqrt(std::norm(term.left_coefficient));
    correlator_.probe_norm = std::max(correlator_.probe_norm, correlator_.is_connected ? 2 * norm : norm);
    for (size_t state = 0; state < context_.get_state_count(); ++state) {
      std::complex<double>& value = output.initial_values.emplace_back();
      for (const ProbeTerm& term : output.probe_terms)
        value +=
            term.compute_value(context_.compute_trace(state, source_, correlator_.probe_strings[term.string_index]));
      if (!correlator_.is_connected) continue;
      output.probe_means.push_back(context_.compute_trace(state, make_operator(probe)).real());
      value -= output.probe_means.back() * context_.compute_trace(state, source_).real();
    }
  }

  void add_sum_rules() {
    const bool is_conserved = quantity_ == "density" && spins_.size() == kSpins.size()
                                  ? context_.conserves_density()
                                  : (quantity_ == "spin" || quantity_ == "density") && context_.conserves_spin();
    if (!is_conserved || axis_ != Pauli::kZ) return;
    PauliSum charge;
    for (const CorrelatorOutput& output : correlator_.outputs) add_scaled(make_operator(output.probe_sites), 1, charge);
    charge = merge_terms(std::move(charge));
    for (size_t state = 0; state < context_.get_state_count(); ++state) {
      std::optional<SumRule>& rule = correlator_.sum_rules.emplace_back();
      if (const std::optional<double> eigenvalue = context_.find_eigenvalue(state, charge)) {
        rule = {.source_factor = correlator_.is_connected ? 0 : *eigenvalue};
      } else if (context_.is_stationary(state)) {
        rule.emplace();
        for (const CorrelatorOutput& output : correlator_.outputs)
          rule->constant += output.initial_values[state].real();
      }
    }
  }

  const JsonField& field_;
  const JsonField keyword_field_;
  CorrelatorContext& context_;
  const Model& model_;
  QuantityArguments arguments_;
  std::string_view quantity_;
  Pauli axis_ = Pauli::kZ;
  std::span<const Spin> spins_;
  std::string_view green_kind_ = "greater";
  CorrelatorSites source_sites_;
  PauliSum source_;
  std::map<SparsePauli, uint32_t> string_indices_;
  Correlator correlator_;
};

}  // namespace

Observable read_two_time_correlator(const JsonField& field, CorrelatorContext& context) {
  if (!context.get_model()) {
    const JsonField keyword = field.get_member("correlator");
    keyword.throw_error(fmt::format("{} requires a job with a \"model\"", keyword.format_value()));
  }
  return TwoTimeCorrelatorReader(field, context).read_observable();
}

}  // namespace paulimesh
