#include "circuit/job_file/lattice_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

namespace paulimesh {
namespace {

LatticeKind read_kind(const JsonField& model, size_t dimension_count) {
  const auto field = model.find_member("lattice");
  if (!field) return dimension_count == 3 ? LatticeKind::kCubic : LatticeKind::kSquare;
  const std::string_view name = field->get_keyword({"square", "triangular", "honeycomb", "kagome", "cubic"});
  if (name == "square") return LatticeKind::kSquare;
  if (name == "triangular") return LatticeKind::kTriangular;
  if (name == "kagome") return LatticeKind::kKagome;
  return name == "honeycomb" ? LatticeKind::kHoneycomb : LatticeKind::kCubic;
}

void read_boundary(const JsonField& field, size_t dimension_count, Lattice& lattice) {
  const std::array wraps = {&lattice.wraps_layer_index, &lattice.wraps_row_index, &lattice.wraps_column_index};
  const auto is_periodic = [](const JsonField& keyword) {
    return keyword.get_keyword({"open", "periodic"}) == "periodic";
  };
  if (field.is_array()) {
    size_t axis = wraps.size() - field.check_array(dimension_count, dimension_count);
    field.visit_elements([&](const JsonField& keyword) { *wraps[axis++] = is_periodic(keyword); });
  } else {
    for (bool* wraps_index : wraps) *wraps_index = is_periodic(field);
  }
  if (lattice.kind == LatticeKind::kHoneycomb && ((lattice.wraps_row_index && lattice.row_count % 2 != 0) ||
                                                  (lattice.wraps_column_index && lattice.column_count % 2 != 0))) {
    field.throw_error(fmt::format("a periodic extent of a honeycomb lattice must be even, got the size [{}, {}]",
                                  lattice.row_count, lattice.column_count));
  }
}

Bond read_bond(const JsonField& field, uint32_t site_count) {
  field.check_array(2, 4);
  std::array<double, 4> numbers = {0, 0, 1, 0};
  size_t index = 0;
  field.visit_elements([&](const JsonField& element) {
    numbers[index] = index < 2    ? element.get_integer<uint32_t>(0, site_count - 1)
                     : index == 2 ? element.get_number()
                                  : element.get_number(-kMaxPhase, kMaxPhase);
    ++index;
  });
  const auto [source, target, weight, phase] = numbers;
  if (source == target) field.throw_unexpected("two different sites");
  return {.first_site = static_cast<uint32_t>(std::min(source, target)),
          .second_site = static_cast<uint32_t>(std::max(source, target)),
          .weight = weight,
          .phase = source < target ? phase : -phase};
}

Lattice read_graph(const JsonField& model, uint32_t max_site_count) {
  for (const auto* key : {"lattice", "boundary"}) std::ignore = model.select_key({"bonds", key});
  Lattice lattice{.column_count = model.get_member("sites").get_integer<uint32_t>(1, max_site_count),
                  .kind = LatticeKind::kGraph};
  const JsonField bonds = model.get_member("bonds");
  bonds.check_array(0, kMaxBondCount);
  std::set<std::pair<uint32_t, uint32_t>> joined_sites;
  bonds.visit_elements([&](const JsonField& field) {
    const Bond& bond = lattice.graph_bonds.emplace_back(read_bond(field, lattice.column_count));
    if (!joined_sites.emplace(bond.first_site, bond.second_site).second) {
      field.throw_error(
          fmt::format("sites {} and {} already have a bond; list each pair once", bond.first_site, bond.second_site));
    }
  });
  return lattice;
}

}  // namespace

Lattice read_lattice(const JsonField& model, uint32_t max_site_count) {
  if (model.select_key({"size", "bonds"}) == "bonds") return read_graph(model, max_site_count);
  std::ignore = model.select_key({"size", "sites"});
  const JsonField size = model.get_member("size");
  Lattice lattice{.kind = read_kind(model, size.check_array(2, 3))};
  const size_t dimension_count = lattice.kind == LatticeKind::kCubic ? 3 : 2;
  const std::array extents = {&lattice.layer_count, &lattice.row_count, &lattice.column_count};
  size_t axis = extents.size() - size.check_array(dimension_count, dimension_count);
  uint64_t site_count = 1;
  size.visit_elements([&](const JsonField& extent) {
    *extents[axis] = extent.get_integer<uint32_t>(1, max_site_count);
    site_count *= *extents[axis++];
  });
  if (site_count > max_site_count) size.throw_unexpected(fmt::format("at most {} sites", max_site_count));
  if (lattice.kind == LatticeKind::kKagome && lattice.column_count % kKagomeCellSize != 0) {
    size.throw_error(fmt::format("a kagome lattice has {} columns for each unit cell, got {} columns", kKagomeCellSize,
                                 lattice.column_count));
  }
  if (const auto boundary = model.find_member("boundary")) read_boundary(*boundary, dimension_count, lattice);
  return lattice;
}

uint32_t read_site(const JsonField& field, const Lattice& lattice) {
  if (!field.is_array()) return field.get_integer<uint32_t>(0, lattice.get_site_count() - 1);
  const size_t dimension_count = lattice.kind == LatticeKind::kCubic ? 3 : 2;
  const std::array extents = {lattice.layer_count, lattice.row_count, lattice.column_count};
  size_t axis = extents.size() - field.check_array(dimension_count, dimension_count);
  uint32_t site = 0;
  field.visit_elements([&](const JsonField& coordinate) {
    site = site * extents[axis] + coordinate.get_integer<uint32_t>(0, extents[axis] - 1);
    ++axis;
  });
  return site;
}

}  // namespace paulimesh
