#include "circuit/job_file/quantity_reader.h"

#include <fmt/format.h>

#include "circuit/job_file/model_reader.h"
#include "circuit/job_file/quantity_arguments.h"
#include "circuit/model/correlator.h"
#include "circuit/model/graph_sublattices.h"

namespace paulimesh {
namespace {

class QuantityReader {
 public:
  QuantityReader(const JsonField& field, const Model& model, std::optional<uint32_t> map_site)
      : field_(&field), model_(&model), map_site_(map_site), arguments_(field) {}

  Observable read_observable() {
    const std::string_view quantity = read_quantity_keyword(*field_);
    PauliSum terms = read_terms(quantity);
    return {arguments_.format_name(quantity, site_argument_), std::move(terms), cutoff_scale_};
  }

 private:
  PauliSum read_terms(std::string_view quantity) {
    if (!model_->has_spin() && (quantity == "double_occupancy" || quantity == "hole_density" ||
                                quantity.ends_with("current") || field_->find_member("spin"))) {
      field_->throw_error(fmt::format("{} requires a model of fermions with spin", field_->format_value()));
    }
    if (quantity == "density") {
      field_->check_object({"quantity", "name", "site", "spin"});
      const auto spins = arguments_.read_spins();
      return read_site_operator([&](uint32_t site) { return model_->make_density(site, spins); });
    }
    if (quantity == "double_occupancy") {
      field_->check_object({"quantity", "name", "site"});
      return read_site_operator([&](uint32_t site) { return model_->make_double_occupancy(site); });
    }
    if (quantity == "hole_density") {
      field_->check_object({"quantity", "name", "site"});
      return read_site_operator([&](uint32_t site) { return model_->make_hole_density(site); });
    }
    if (quantity == "staggered_magnetization") return read_staggered_magnetization();
    if (quantity == "spin_dot_product") {
      field_->check_object({"quantity", "name", "sites"});
      const auto [first, second] = read_site_pair();
      return model_->make_spin_dot_product(first, second);
    }
    if (quantity == "spin") {
      field_->check_object({"quantity", "name", "site", "axis"});
      const Pauli axis = arguments_.read_axis();
      return read_site_operator([&](uint32_t site) { return model_->make_spin(site, axis); });
    }
    if (quantity == "spin_correlation") {
      check_correlation_members(*field_);
      const Pauli axis = arguments_.read_axis();
      const auto [first, second] = read_site_pair();
      return multiply_commuting(model_->make_spin(first, axis), model_->make_spin(second, axis));
    }
    if (quantity == "charge_correlation") {
      check_correlation_members(*field_);
      const auto [first, second] = read_site_pair();
      return multiply_commuting(model_->make_density(first), model_->make_density(second));
    }
    cutoff_scale_ = model_->get_energy_unit();
    if (quantity == "current") return read_current();
    if (quantity == "total_current") return read_total_current();
    field_->check_object({"quantity", "name"});
    return model_->make_energy();
  }

  // The signs are those of the spins in the state "neel".
  PauliSum read_staggered_magnetization() {
    field_->check_object({"quantity", "name", "site", "axis"});
    const Pauli axis = arguments_.read_axis();
    const bool is_graph = model_->lattice.kind == LatticeKind::kGraph;
    const auto graph_sublattices = is_graph ? find_graph_sublattices(*model_) : std::nullopt;
    if (is_graph && !graph_sublattices) {
      field_->get_member("quantity")
          .throw_error(R"("staggered_magnetization" requires bonds that form a bipartite graph or a chain)");
    }
    return read_site_operator([&](uint32_t site) {
      const uint32_t sublattice = graph_sublattices ? (*graph_sublattices)[site] : model_->lattice.get_sublattice(site);
      PauliSum spin;
      add_scaled(model_->make_spin(site, axis), sublattice == 0 ? 1 : -1, spin);
      return spin;
    });
  }

  PauliSum read_total_current() {
    field_->check_object({"quantity", "name", "axis", "spin"});
    const JsonField axis_field = field_->get_member("axis");
    const size_t axis = get_axis_index(arguments_.read_axis());
    PauliSum current = model_->make_total_current(axis, arguments_.read_spins());
    if (current.empty()) axis_field.throw_unexpected(R"(an axis along which a model with a "size" has hopping)");
    return current;
  }

  PauliSum read_current() {
    field_->check_object({"quantity", "name", "sites", "spin"});
    const auto spins = arguments_.read_spins();
    const auto [source, target] = read_site_pair();
    PauliSum current = model_->make_current(source, target, spins);
    if (current.empty()) field_->get_member("sites").throw_unexpected("two sites that a hopping term joins");
    return current;
  }

  // Returns make_operator(site) for the member "site", or its mean over all sites.
  template <typename OperatorFactory>
  PauliSum read_site_operator(const OperatorFactory& make_operator) {
    if (const auto member = field_->find_member("site")) {
      const uint32_t site = map_site_ ? *map_site_ : read_site(*member, model_->lattice);
      site_argument_ = fmt::format("site={}", site);
      return make_operator(site);
    }
    const uint32_t site_count = model_->lattice.get_site_count();
    cutoff_scale_ = 1.0 / site_count;
    PauliSum mean;
    for (uint32_t site = 0; site < site_count; ++site) add_scaled(make_operator(site), 1.0 / site_count, mean);
    return mean;
  }

  std::pair<uint32_t, uint32_t> read_site_pair() {
    const JsonField member = field_->get_member("sites");
    const auto [first, second] = member.get_pair();
    const std::pair sites{read_site(first, model_->lattice),
                          map_site_ ? *map_site_ : read_site(second, model_->lattice)};
    site_argument_ = fmt::format("sites=[{}, {}]", sites.first, sites.second);
    return sites;
  }

  const JsonField* field_;
  const Model* model_;
  std::optional<uint32_t> map_site_;  // The site that "all" stands for.
  QuantityArguments arguments_;
  std::string site_argument_;
  double cutoff_scale_ = 1;
};

}  // namespace

bool is_all_sites(const JsonField& field) { return field.is_string() && field.get_keyword({"all"}) == "all"; }

std::string_view read_quantity_keyword(const JsonField& field) {
  return field.get_member("quantity")
      .get_keyword({"density", "double_occupancy", "hole_density", "spin", "staggered_magnetization",
                    "spin_correlation", "spin_dot_product", "charge_correlation", "current", "total_current",
                    "energy"});
}

void check_correlation_members(const JsonField& field) {
  if (read_quantity_keyword(field) == "spin_correlation") {
    field.check_object({"quantity", "name", "sites", "axis", "connected"});
  } else {
    field.check_object({"quantity", "name", "sites", "connected"});
  }
}

bool is_site_map(const JsonField& field) {
  if (const auto site = field.find_member("site")) return is_all_sites(*site);
  const auto sites = field.find_member("sites");
  return sites && is_all_sites(sites->get_pair().second);
}

Observable read_quantity(const JsonField& field, const Model& model, std::optional<uint32_t> map_site) {
  return QuantityReader(field, model, map_site).read_observable();
}

}  // namespace paulimesh
