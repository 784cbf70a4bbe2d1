#include "circuit/job_file/correlation_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "circuit/job_file/lattice_reader.h"
#include "circuit/job_file/quantity_arguments.h"
#include "circuit/job_file/quantity_reader.h"
#include "circuit/model/input_limits.h"

namespace paulimesh {
namespace {

bool is_correlation_quantity(const JsonField& field) {
  return field.is_object() && field.find_member("quantity") && read_quantity_keyword(field).ends_with("_correlation");
}

bool has_single_cutoff(const CorrelatorContext& context) {
  if (!context.has_nested_member("truncation", "cutoff")) return false;
  const JsonField truncation = context.get_root().get_member("truncation");
  const JsonField cutoffs = truncation.get_member("cutoff");
  return !cutoffs.is_array() || cutoffs.check_array(0, SIZE_MAX) == 1;
}

// With several cutoffs, the corrected product has bars 6 to 30 times as narrow as those of six factors. A stored result
// of an earlier arithmetic has the product too.
bool is_factorized_dot_product(const JsonField& field, const CorrelatorContext& context) {
  return context.get_options().arithmetic_version >= 9 && read_quantity_keyword(field) == "spin_dot_product" &&
         has_single_cutoff(context);
}

bool has_stabilizer_states(CorrelatorContext& context) {
  const auto& states = context.get_product_states();
  return states && std::ranges::all_of(*states, &ProductState::is_stabilizer_state);
}

// Returns the states in which a plain correlation is evaluated from its factors, or null. The bars of factors are
// calibrated only for products of Pauli eigenstates. In maximally mixed states, no means can cause a false correlation.
std::shared_ptr<const std::vector<ProductState>> select_factor_states(CorrelatorContext& context) {
  if (has_stabilizer_states(context)) return context.get_product_states();
  if (context.get_options().arithmetic_version < 10 || !has_single_cutoff(context)) return nullptr;
  auto states = context.get_prepared_product_states();
  return states && !std::ranges::all_of(*states, &ProductState::is_maximally_mixed) ? states : nullptr;
}

std::vector<uint32_t> read_correlated_sites(const JsonField& field, const Lattice& lattice) {
  if (!is_all_sites(field)) return {read_site(field, lattice)};
  std::vector<uint32_t> sites(lattice.get_site_count());
  std::iota(sites.begin(), sites.end(), 0);
  return sites;
}

class CorrelationReader {
 public:
  CorrelationReader(const JsonField& field, CorrelatorContext& context)
      : field_(field), context_(context), model_(*context.get_model()), arguments_(field) {
    correlator_.kind = CorrelatorKind::kEqualTime;
    correlator_.quantity = read_quantity_keyword(field);
    check_correlation_members(field);
    axes_ = {arguments_.read_axis()};
    if (correlator_.quantity == "spin_dot_product") axes_ = {Pauli::kX, Pauli::kY, Pauli::kZ};
    correlator_.component_count = static_cast<uint32_t>(axes_.size());
    correlator_.is_connected = arguments_.read_connected();
  }

  // Returns what the job lacks for the factors of `site_count` sites, apart from its states, or nothing.
  std::optional<std::string> find_requirement(size_t site_count) {
    const auto checkpoint = context_.get_root().find_member("checkpoint");
    const auto keep_operator = checkpoint ? checkpoint->find_member("keep_operator") : std::nullopt;
    if (context_.get_options().exports_operator || (keep_operator && keep_operator->get_boolean()))
      return "a job whose operator is neither exported nor kept, since it propagates no product";
    if (model_.get_qubit_count() + site_count * axes_.size() > kMaxQubitCount)
      return fmt::format("at most {} qubits, with one more for each of its {} sites", kMaxQubitCount, site_count);
    return std::nullopt;
  }

  // `factor_sites` has all of `sources` and `probes`, in ascending order.
  Observable build_observable(std::span<const uint32_t> sources, std::span<const uint32_t> probes,
                              std::span<const uint32_t> factor_sites,
                              std::shared_ptr<const std::vector<ProductState>> states) {
    correlator_.product_states = std::move(states);
    correlator_.probe_count = probes.size();
    PauliSum tagged_terms;
    for (const uint32_t site : factor_sites) {
      for (const Pauli axis : axes_) add_factor(site, axis, tagged_terms);
    }
    const auto get_factor = [&](uint32_t site) {
      return correlator_.component_count *
             static_cast<uint32_t>(std::ranges::lower_bound(factor_sites, site) - factor_sites.begin());
    };
    const bool is_map = probes.size() > 1;
    for (const uint32_t source : sources) {
      for (const uint32_t probe : probes) {
        add_output({.name_suffix = is_map ? format_name_suffix(source, probe, sources.size() > 1) : "",
                    .source_sites = {source},
                    .probe_sites = {probe},
                    .first_factor = get_factor(source),
                    .second_factor = get_factor(probe)});
      }
    }
    if (correlator_.is_connected && probes.size() == model_.lattice.get_site_count()) add_sum_rules();
    return {
        .name = correlator_.quantity + (is_map ? "" : arguments_.format_name("", format_pair(sources[0], probes[0]))),
        .terms = merge_terms(std::move(tagged_terms)),
        .correlator = std::make_shared<const Correlator>(std::move(correlator_))};
  }

 private:
  static std::string format_pair(uint32_t source, uint32_t probe) {
    return fmt::format("sites=[{}, {}]", source, probe);
  }

  [[nodiscard]] bool is_spin() const { return correlator_.quantity != "charge_correlation"; }

  void add_factor(uint32_t site, Pauli axis, PauliSum& tagged_terms) {
    const PauliSum& factor =
        factors_.emplace_back(merge_terms(is_spin() ? model_.make_spin(site, axis) : model_.make_density(site)));
    const uint32_t tag_qubit = model_.get_qubit_count() + correlator_.get_tag_count();
    for (const ObservableTerm& term : factor) {
      if (!term.pauli.empty()) tagged_terms.emplace_back(term).pauli.push_back({tag_qubit, Pauli::kZ});
    }
    const double identity_coefficient = get_identity_coefficient(factor);
    correlator_.factor_identity_coefficients.push_back(identity_coefficient);
    correlator_.source_norm = compute_traceless_norm(factor);
    correlator_.probe_norm =
        2 * correlator_.component_count *
        (correlator_.source_norm + (correlator_.is_connected ? 0 : std::abs(identity_coefficient)));
  }

  [[nodiscard]] std::string format_name_suffix(uint32_t source, uint32_t probe, bool is_all_pairs) const {
    const std::string sites = format_pair(source, probe);
    if (!field_.find_member("name")) return arguments_.format_name("", sites);
    return is_all_pairs ? fmt::format("({})", sites) : fmt::format("(site={})", probe);
  }

  double compute_initial_value(size_t state, const PauliSum& first, const PauliSum& second) {
    double value = 0;
    for (const ObservableTerm& term : second)
      value += term.coefficient * context_.compute_trace(state, first, term.pauli).real();
    if (correlator_.is_connected)
      value -= context_.compute_trace(state, first).real() * context_.compute_trace(state, second).real();
    return value;
  }

  void add_output(CorrelatorOutput output) {
    output.initial_values.resize(context_.get_state_count());
    for (size_t state = 0; state < output.initial_values.size(); ++state) {
      for (uint32_t component = 0; component < correlator_.component_count; ++component) {
        output.initial_values[state] += compute_initial_value(state, factors_[output.first_factor + component],
                                                              factors_[output.second_factor + component]);
      }
    }
    correlator_.outputs.push_back(std::move(output));
  }

  void add_sum_rules() {
    if (axes_.front() != Pauli::kZ || !(is_spin() ? context_.conserves_spin() : context_.conserves_density())) return;
    for (const ProductState& state : *correlator_.product_states)
      correlator_.sum_rules.push_back(state.is_diagonal() ? std::optional(SumRule()) : std::nullopt);
  }

  const JsonField& field_;
  CorrelatorContext& context_;
  const Model& model_;
  QuantityArguments arguments_;
  std::vector<Pauli> axes_;  // One for each component.
  std::vector<PauliSum> factors_;
  Correlator correlator_;
};

}  // namespace

bool requires_factors(const JsonField& field) {
  if (!is_correlation_quantity(field)) return false;
  const JsonField sites = field.get_member("sites");
  return QuantityArguments(field).read_connected() || is_all_sites(sites.get_pair().first);
}

Observable read_correlations(const JsonField& field, CorrelatorContext& context) {
  CorrelationReader reader(field, context);
  const JsonField sites = field.get_member("sites");
  const auto [first, second] = sites.get_pair();
  if (is_all_sites(first) && !is_all_sites(second)) second.throw_unexpected(R"("all", since the first site is "all")");
  const Lattice& lattice = context.get_model()->lattice;
  const std::vector<uint32_t> sources = read_correlated_sites(first, lattice);
  const std::vector<uint32_t> probes = read_correlated_sites(second, lattice);
  std::vector<uint32_t> factor_sites;
  std::ranges::set_union(sources, probes, std::back_inserter(factor_sites));

  const JsonField feature = is_all_sites(first) ? sites : field.get_member("connected");
  context.check_support(feature, sources.size() * probes.size());
  const std::optional<std::string> requirement =
      has_stabilizer_states(context)
          ? reader.find_requirement(factor_sites.size())
          : R"(initial states that are basis states or products of 0 1 + - r l, without "prepare")";
  if (requirement) feature.throw_error(fmt::format("{} requires {}", feature.format_value(), *requirement));
  return reader.build_observable(sources, probes, factor_sites, context.get_product_states());
}

Observable factorize_correlation(Observable product, const JsonField& field, std::optional<uint32_t> map_site,
                                 CorrelatorContext& context) {
  // With `accuracy`, the values of a product are corrected, and term budgets trust more steps than factors do.
  if (context.get_options().arithmetic_version < 8 ||
      !(is_correlation_quantity(field) || is_factorized_dot_product(field, context)) ||
      context.get_root().find_member("accuracy") || context.find_conflict() ||
      context.has_nested_member("resources", "partition_capacity") ||
      context.get_state_count() > kMaxCorrelatorStateCount)
    return product;
  const JsonField sites = field.get_member("sites");
  const auto [first, second] = sites.get_pair();
  const Lattice& lattice = context.get_model()->lattice;
  const uint32_t source = read_site(first, lattice);
  const uint32_t probe = map_site ? *map_site : read_site(second, lattice);
  // The product of two neighbors is a local operator, and has fewer terms. A map has one evaluation for all its sites.
  if (source == probe || (!map_site && context.are_neighbors(source, probe))) return product;
  CorrelationReader reader(field, context);
  auto states = select_factor_states(context);
  if (!states || reader.find_requirement(2)) return product;
  return reader.build_observable({&source, 1}, {&probe, 1},
                                 std::array{std::min(source, probe), std::max(source, probe)}, std::move(states));
}

}  // namespace paulimesh
