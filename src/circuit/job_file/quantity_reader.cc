#include "circuit/job_file/quantity_reader.h"

#include <fmt/format.h>

#include "circuit/job_file/model_reader.h"

namespace paulimesh {
namespace {

class QuantityReader {
 public:
  QuantityReader(const JsonField& field, const Model& model, std::optional<uint32_t> map_site)
      : field_(&field), model_(&model), map_site_(map_site) {}

  Observable read_observable() {
    const std::string_view quantity = field_->get_member("quantity")
                                          .get_keyword({"density", "double_occupancy", "spin", "spin_correlation",
                                                        "charge_correlation", "current", "energy"});
    PauliSum terms = read_terms(quantity);
    return {arguments_.empty() ? std::string(quantity) : fmt::format("{}({})", quantity, fmt::join(arguments_, ", ")),
            std::move(terms), cutoff_scale_};
  }

 private:
  PauliSum read_terms(std::string_view quantity) {
    if (!model_->has_spin() &&
        (quantity == "double_occupancy" || quantity == "current" || field_->find_member("spin"))) {
      field_->throw_error(fmt::format("{} requires a model of fermions with spin", field_->format_value()));
    }
    if (quantity == "density") {
      field_->check_object({"quantity", "name", "site", "spin"});
      const auto spins = read_spins();
      return read_site_operator([&](uint32_t site) { return model_->make_density(site, spins); });
    }
    if (quantity == "double_occupancy") {
      field_->check_object({"quantity", "name", "site"});
      return read_site_operator([&](uint32_t site) { return model_->make_double_occupancy(site); });
    }
    if (quantity == "spin") {
      field_->check_object({"quantity", "name", "site", "axis"});
      const Pauli axis = read_axis();
      return read_site_operator([&](uint32_t site) { return model_->make_spin(site, axis); });
    }
    if (quantity == "spin_correlation") {
      field_->check_object({"quantity", "name", "sites", "axis"});
      const Pauli axis = read_axis();
      const auto [first, second] = read_site_pair();
      return multiply_commuting(model_->make_spin(first, axis), model_->make_spin(second, axis));
    }
    if (quantity == "charge_correlation") {
      field_->check_object({"quantity", "name", "sites"});
      const auto [first, second] = read_site_pair();
      return multiply_commuting(model_->make_density(first), model_->make_density(second));
    }
    if (model_->has_parameters()) {
      field_->get_member("quantity")
          .throw_error(fmt::format("\"{}\" requires a model whose coefficients have no parameters or time dependence",
                                   quantity));
    }
    cutoff_scale_ = model_->get_energy_unit();
    if (quantity == "current") return read_current();
    field_->check_object({"quantity", "name"});
    return model_->make_energy();
  }

  PauliSum read_current() {
    field_->check_object({"quantity", "name", "sites", "spin"});
    const auto spins = read_spins();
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
      arguments_.insert(arguments_.begin(), fmt::format("site={}", site));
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
    arguments_.insert(arguments_.begin(), fmt::format("sites=[{}, {}]", sites.first, sites.second));
    return sites;
  }

  std::span<const Spin> read_spins() {
    const auto member = field_->find_member("spin");
    if (!member) return kSpins;
    const std::string_view spin = member->get_keyword({"up", "down"});
    arguments_.push_back(fmt::format("spin={}", spin));
    return std::span(kSpins).subspan(spin == "up" ? 0 : 1, 1);
  }

  Pauli read_axis() {
    const auto member = field_->find_member("axis");
    if (!member) return Pauli::kZ;
    const std::string_view axis = member->get_keyword({"x", "y", "z"});
    arguments_.push_back(fmt::format("axis={}", axis));
    if (axis == "z") return Pauli::kZ;
    return axis == "x" ? Pauli::kX : Pauli::kY;
  }

  const JsonField* field_;
  const Model* model_;
  std::optional<uint32_t> map_site_;    // The site that "all" stands for.
  std::vector<std::string> arguments_;  // The members that have been read, for the name.
  double cutoff_scale_ = 1;
};

bool is_all_sites(const JsonField& field) { return field.is_string() && field.get_keyword({"all"}) == "all"; }

}  // namespace

bool is_site_map(const JsonField& field) {
  if (const auto site = field.find_member("site")) return is_all_sites(*site);
  const auto sites = field.find_member("sites");
  return sites && is_all_sites(sites->get_pair().second);
}

Observable read_quantity(const JsonField& field, const Model& model, std::optional<uint32_t> map_site) {
  return QuantityReader(field, model, map_site).read_observable();
}

}  // namespace paulimesh
