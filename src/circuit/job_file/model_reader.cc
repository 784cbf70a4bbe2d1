#include "circuit/job_file/model_reader.h"

#include <fmt/format.h>

namespace paulimesh {
namespace {

bool read_is_periodic(const JsonField& field) { return field.get_keyword({"open", "periodic"}) == "periodic"; }

Lattice read_lattice(const JsonField& model) {
  constexpr uint32_t kMaxSiteCount = kMaxQubitCount / 2;
  const JsonField size = model.get_member("size");
  const auto [rows, columns] = size.get_pair();
  Lattice lattice{.row_count = rows.get_integer<uint32_t>(1, kMaxSiteCount),
                  .column_count = columns.get_integer<uint32_t>(1, kMaxSiteCount)};
  if (lattice.get_site_count() > kMaxSiteCount) size.throw_unexpected(fmt::format("at most {} sites", kMaxSiteCount));
  if (const auto boundary = model.find_member("boundary")) {
    const auto [row_boundary, column_boundary] =
        boundary->is_array() ? boundary->get_pair() : std::pair(*boundary, *boundary);
    lattice.wraps_row_index = read_is_periodic(row_boundary);
    lattice.wraps_column_index = read_is_periodic(column_boundary);
  }
  return lattice;
}

// Every gate of the model receives a copy of its coefficient's terms, so their number is limited.
LinearExpression read_coefficient(const JsonField& field, ParameterTable& parameters) {
  LinearExpression coefficient = parameters.read_expression(field);
  if (coefficient.terms.size() > kMaxParametersPerModelCoefficient) {
    field.throw_error(fmt::format("{} parameters exceed the limit of {} in a model coefficient",
                                  coefficient.terms.size(), kMaxParametersPerModelCoefficient));
  }
  return coefficient;
}

void append_hopping_terms(std::vector<Matching> matchings, const LinearExpression& amplitude, HubbardModel& model) {
  if (amplitude.is_zero()) return;
  for (Matching& bonds : matchings) model.hopping_terms.push_back({std::move(bonds), amplitude});
}

std::string read_occupations(const JsonField& field, const HubbardModel& model) {
  const Lattice& lattice = model.lattice;
  if (!field.is_object()) {
    std::ignore = field.get_keyword({"neel"});
    return model.make_neel_state();
  }
  field.check_object({"up", "down"});
  std::string state(size_t{2} * lattice.get_site_count(), '0');
  for (const Spin spin : kSpins) {
    field.get_member(spin == Spin::kUp ? "up" : "down").visit_elements([&](const JsonField& site) {
      char& occupation = state[model.get_qubit(read_site(site, lattice), spin)];
      if (occupation == '1') site.throw_error(fmt::format("site {} is repeated", site.format_value()));
      occupation = '1';
    });
  }
  return state;
}

}  // namespace

HubbardModel read_model(const JsonField& field, ParameterTable& parameters, Job& job) {
  field.check_object({"type", "size", "boundary", "hopping", "next_hopping", "interaction", "potentials", "time_step",
                      "steps", "order", "occupations"});
  std::ignore = field.get_member("type").get_keyword({"hubbard"});
  HubbardModel model;
  model.lattice = read_lattice(field);
  const uint32_t site_count = model.lattice.get_site_count();

  const auto hopping = field.find_member("hopping");
  append_hopping_terms(model.lattice.list_nearest_matchings(), hopping ? read_coefficient(*hopping, parameters) : 1,
                       model);
  if (const auto next_hopping = field.find_member("next_hopping")) {
    append_hopping_terms(model.lattice.list_next_nearest_matchings(), read_coefficient(*next_hopping, parameters),
                         model);
  }
  model.interaction = read_coefficient(field.get_member("interaction"), parameters);
  if (const auto potentials = field.find_member("potentials")) {
    potentials->check_array(site_count, site_count);
    potentials->visit_elements([&](const JsonField& element) { model.potentials.push_back(element.get_number()); });
  }
  model.potentials.resize(site_count);

  const auto order = field.find_member("order");
  job.qubit_count = 2 * site_count;
  job.circuit.repeat = field.get_member("steps").get_integer<uint64_t>(1, kMaxRepeat);
  job.time_step = field.get_member("time_step").get_number();
  job.circuit.layers = model.make_trotter_step(*job.time_step, order ? order->get_integer<uint32_t>(1, 2) : 1);
  if (const auto occupations = field.find_member("occupations")) {
    occupations->visit_value_or_elements(kMaxInitialStateCount, [&](const JsonField& element) {
      job.initial_states.push_back(read_occupations(element, model));
    });
  } else {
    job.initial_states.push_back(model.make_neel_state());
  }
  return model;
}

uint32_t read_site(const JsonField& field, const Lattice& lattice) {
  if (!field.is_array()) return field.get_integer<uint32_t>(0, lattice.get_site_count() - 1);
  const auto [row, column] = field.get_pair();
  const uint32_t row_offset = row.get_integer<uint32_t>(0, lattice.row_count - 1) * lattice.column_count;
  return row_offset + column.get_integer<uint32_t>(0, lattice.column_count - 1);
}

}  // namespace paulimesh
