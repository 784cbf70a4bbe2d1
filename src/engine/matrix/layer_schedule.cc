#include "engine/matrix/layer_schedule.h"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "pauli/mode_products.h"

namespace paulimesh::matrix {
namespace {

// These constants belong to kArithmeticVersion. Rotations are those of compute_rotation.
constexpr double kWindowRotation = 0.57;
constexpr double kMaxPeriodRotation = 0.8;
constexpr double kMaxSegmentRotation = 0.3;
constexpr double kMaxRepeatCount = 1024;
// Each structure has entries of its own, so this bounds a window's memory.
constexpr size_t kMaxStructureCount = 32;
constexpr size_t kMaxPeriodStepCount = 64;

std::vector<Layer> list_layers(std::span<const Segment> segments) {
  std::vector<Layer> layers;
  for (const Segment& segment : segments) layers.insert(layers.end(), segment.layers.begin(), segment.layers.end());
  return layers;
}

bool have_equal_operations(const GrowthStep& left, const GrowthStep& right) {
  return left.operations == right.operations || *left.operations == *right.operations;
}

}  // namespace

std::vector<Layer> sum_layers(std::span<const Layer> layers, double factor) {
  std::vector<Layer> totals;
  for (const Layer& layer : layers) {
    auto total = std::ranges::find(totals, layer.structure, &Layer::structure);
    if (total == totals.end())
      total = totals.insert(total, {layer.structure, std::vector<double>(layer.angles.size())});
    for (size_t index = 0; index < layer.angles.size(); ++index)
      total->angles[index] += factor * std::abs(layer.angles[index]);
  }
  return totals;
}

double compute_rotation(const Basis& basis, std::span<const Layer> layers) {
  std::vector<double> squares(basis.modes.size());
  for (const Layer& total : sum_layers(layers)) {
    for (const LayerStructure::Gate& gate : total.structure->gates) {
      const double angle = total.get_angle(gate);
      visit_anticommuting_modes(gate.generator, basis.algebra, squares.size(),
                                [&](size_t mode) { squares[mode] += angle * angle; });
    }
  }
  return std::sqrt(std::ranges::max(squares));
}

LayerSchedule::LayerSchedule(const Program& program) : program_(program) { find_period(); }

Layer LayerSchedule::make_layer(std::span<const Operation> rounds) {
  std::vector<const CompiledGate*> gates;
  for (const Operation& round : rounds) {
    for (const CompiledGate& gate : std::get<Round>(round).gates) gates.push_back(&gate);
  }
  std::ranges::stable_sort(gates, {}, &CompiledGate::generator);
  Layer layer;
  LayerStructure structure;
  std::map<double, uint32_t> classes_by_magnitude;
  for (const CompiledGate* gate : gates) {
    const auto [entry, is_new] = classes_by_magnitude.emplace(std::abs(gate->angle), layer.angles.size());
    if (is_new) layer.angles.push_back(gate->angle);
    structure.gates.push_back({gate->generator, entry->second, gate->angle != layer.angles[entry->second]});
  }
  std::weak_ptr<const LayerStructure>& known_structure = structures_[structure];
  layer.structure = known_structure.lock();
  if (!layer.structure) known_structure = layer.structure = std::make_shared<LayerStructure>(std::move(structure));
  return layer;
}

std::vector<LayerSchedule::Item> LayerSchedule::split_step(const GrowthStep& step) {
  const Basis& basis = *program_.initial_basis;
  const std::span<const Operation> operations = *step.operations;
  std::vector<Item> items(1);
  size_t first_round = 0;
  for (size_t index = 0; index < operations.size(); ++index) {
    if (const auto* change = std::get_if<BasisChange>(&operations[index])) {
      items.emplace_back().basis_change = change;
      first_round = index + 1;
      continue;
    }
    if (std::get<Round>(operations[index]).continues_group) continue;
    Layer layer = make_layer(operations.subspan(first_round, index + 1 - first_round));
    first_round = index + 1;
    const double part_count = std::ceil(compute_rotation(basis, {&layer, 1}) / kMaxSegmentRotation);
    for (double& angle : layer.angles) angle /= std::max(part_count, 1.0);
    for (int part = 0; part < part_count; ++part) {
      std::vector<Layer>& layers = items.back().segment.layers;
      layers.push_back(layer);
      if (layers.size() == 1 ||
          (layers.size() <= kMaxStructureCount && compute_rotation(basis, layers) <= kMaxSegmentRotation))
        continue;
      layers.pop_back();
      items.emplace_back().segment.layers = {layer};
    }
  }
  items.back().segment.ends_step = true;
  items.back().ends_repetition = step.ends_repetition;
  return items;
}

void LayerSchedule::find_period() {
  const std::span<const GrowthStep> repetition = get_first_repetition(program_);
  const auto is_period = [&](size_t step_count) {
    if (repetition.size() % step_count != 0 || *repetition[step_count - 1].basis != *program_.initial_basis)
      return false;
    for (size_t index = step_count; index < program_.steps.size(); ++index) {
      if (!have_equal_operations(program_.steps[index], program_.steps[index - step_count])) return false;
    }
    return true;
  };
  const size_t max_step_count = std::min(repetition.size(), kMaxPeriodStepCount);
  size_t step_count = 1;
  while (step_count <= max_step_count && !is_period(step_count)) ++step_count;
  if (step_count > max_step_count) return;

  Window window;
  for (const GrowthStep& step : repetition.first(step_count)) {
    if (has_basis_change(step)) return;
    for (Item& item : split_step(step)) window.segments.push_back(std::move(item.segment));
  }
  Period period{list_layers(window.segments), step_count};
  period.rotation = compute_rotation(*program_.initial_basis, period.layers);
  if (period.rotation == 0 || period.rotation > kMaxPeriodRotation ||
      sum_layers(period.layers).size() > kMaxStructureCount)
    return;
  // A first step without a rotation has no layer to center on.
  period.is_palindromic = period.layers.front() == period.layers.back() || window.segments.front().layers.empty();
  window.repeat_count = std::clamp(std::floor(kWindowRotation / period.rotation + 0.5), 1.0, kMaxRepeatCount);
  complete_window(window);
  period_ = std::move(period);
  periodic_window_ = std::move(window);
}

void LayerSchedule::complete_window(Window& window) const {
  window.totals = sum_layers(list_layers(window.segments), window.repeat_count);
  double rotation_sum = 0;
  for (Segment& segment : window.segments) {
    segment.absorption_share = compute_rotation(*program_.initial_basis, segment.layers);
    rotation_sum += segment.absorption_share * window.repeat_count;
  }
  if (rotation_sum == 0) return;
  // The golden rule needs a long window. Within a short one, the loss is quadratic in the angles.
  const double total_share =
      std::min(1.0, 2 * compute_rotation(*program_.initial_basis, window.totals) / kWindowRotation);
  for (Segment& segment : window.segments) segment.absorption_share *= total_share / rotation_sum;
}

Window LayerSchedule::take_next_window() {
  if (period_) return periodic_window_;
  std::erase_if(structures_, [](const auto& entry) { return entry.second.expired(); });
  Window window;
  std::vector<Layer> totals;
  for (bool is_complete = false; !is_complete; pending_items_.pop_front()) {
    if (pending_items_.empty())
      std::ranges::move(split_step(program_.steps.at(next_step_++)), std::back_inserter(pending_items_));
    Item& item = pending_items_.front();
    totals.insert(totals.end(), item.segment.layers.begin(), item.segment.layers.end());
    totals = sum_layers(totals);
    if (window.segments.empty()) {
      window.basis_change = item.basis_change;
    } else if (item.basis_change != nullptr || totals.size() > kMaxStructureCount ||
               compute_rotation(*program_.initial_basis, totals) > kWindowRotation + kMaxSegmentRotation / 4) {
      break;
    }
    window.segments.push_back(std::move(item.segment));
    // Whether another repetition follows must not matter.
    is_complete = item.ends_repetition;
  }
  complete_window(window);
  return window;
}

}  // namespace paulimesh::matrix
