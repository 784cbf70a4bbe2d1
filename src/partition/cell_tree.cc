#include "partition/cell_tree.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

namespace paulimesh {

CellTree::CellTree(const LabeledModel& labels, const WorkerModel& workers,
                   std::span<const uint16_t> current_owner_of_label, double bit_cost)
    : bit_cost_(bit_cost),
      index_of_label_(kLabelCount),
      totals_(1),
      crossing_gates_(labels.model, workers),
      gates_of_bit_(kLabelBitCount, BitSet(labels.gate_labels.size())),
      labels_(kLabelCount) {
  for (size_t index = 0; index < labels.model.periods.size(); ++index) {
    const TrafficModel::Period& period = labels.model.periods[index];
    const auto time_fraction = static_cast<float>(period.time_fraction);
    for (size_t term = 0; term < period.terms.size(); ++term) {
      LabelTotals& totals = get_totals(labels.term_labels[index][term]);
      totals.loads[index] += period.terms[term].work;
      totals.loads.at(kMaxPeriodCount + index) += period.terms[term].size;
      totals.weight += time_fraction * (period.terms[term].work + period.terms[term].size) / 2;
    }
    for (const auto& [term, gate, fraction] : period.branches) {
      const Label source = labels.term_labels[index][term];
      const Label partner = source ^ labels.gate_labels[gate];
      if (partner == source) continue;
      get_totals(partner).edges.push_back({source, time_fraction * fraction});
      LabelTotals& totals = get_totals(source);
      totals.edges.push_back({partner, time_fraction * fraction});
      for (uint32_t bits = labels.gate_labels[gate]; bits != 0; bits &= bits - 1)
        totals.bit_traffic[std::countr_zero(bits)] += time_fraction * fraction;
    }
  }
  for (int bit = 0; bit < kLabelBitCount; ++bit) {
    for (size_t gate = 0; gate < labels.gate_labels.size(); ++gate) {
      if ((labels.gate_labels[gate] >> bit & 1) != 0) gates_of_bit_[bit].flip_bit(gate);
    }
  }
  add_tested_bits(find_tested_bits(current_owner_of_label));

  const auto get_owner = [&](Label label) {
    return current_owner_of_label.empty() ? Cell::kNoOwner : current_owner_of_label[label];
  };
  std::iota(labels_.begin(), labels_.end(), 0);
  if (!current_owner_of_label.empty()) std::ranges::stable_sort(labels_, {}, get_owner);
  for (auto begin = labels_.begin(); begin != labels_.end();) {
    const uint16_t owner = get_owner(*begin);
    const auto end = std::ranges::upper_bound(begin, labels_.end(), owner, {}, get_owner);
    cells_.push_back(make_cell({std::exchange(begin, end), end}, owner, owner));
  }
}

CellTree::LabelTotals& CellTree::get_totals(Label label) {
  if (index_of_label_[label] != 0) return totals_[index_of_label_[label]];
  index_of_label_[label] = totals_.size();
  return totals_.emplace_back();
}

Cell CellTree::make_cell(std::span<Label> labels, uint16_t owner, uint16_t current_owner) const {
  Cell cell{labels, owner, current_owner};
  for (const Label label : labels) {
    if (index_of_label_[label] == 0) continue;
    const LabelTotals& totals = totals_[index_of_label_[label]];
    std::ranges::transform(cell.loads, totals.loads, cell.loads.begin(), std::plus());
    cell.weight += totals.weight;
  }
  return cell;
}

Label CellTree::choose_bit(const Cell& cell) {
  std::array<std::array<float, 2>, kLabelBitCount> side_weights{};
  std::array<float, kLabelBitCount> traffic{};
  for (const Label label : cell.labels) {
    if (index_of_label_[label] == 0) continue;
    const LabelTotals& totals = totals_[index_of_label_[label]];
    for (int bit = 0; bit < kLabelBitCount; ++bit) {
      side_weights[bit][label >> bit & 1] += totals.weight;
      traffic[bit] += totals.bit_traffic[bit];
    }
  }
  std::array<double, kLabelBitCount> scores{};
  for (int bit = 0; bit < kLabelBitCount; ++bit) {
    if (std::ranges::min(side_weights[bit]) == 0) continue;
    double entropy = 0;
    for (const double weight : side_weights[bit]) entropy += weight * std::log(cell.weight / weight);
    scores[bit] = entropy / (traffic[bit] + cell.weight * (bit_cost_ + first_use_costs_[bit]));
  }
  const size_t best_bit = std::ranges::max_element(scores) - scores.begin();
  if (scores[best_bit] <= 0) return 0;
  const auto mask = static_cast<Label>(1U << best_bit);
  if (first_use_costs_[best_bit] > 0) add_tested_bits(mask);
  return mask;
}

void CellTree::add_tested_bits(Label bits) {
  for (; bits != 0; bits &= bits - 1) crossing_gates_.add_gates(gates_of_bit_[std::countr_zero(bits)]);
  std::ranges::transform(gates_of_bit_, first_use_costs_.begin(),
                         [&](const BitSet& gates) { return crossing_gates_.compute_added_cost(gates); });
}

void CellTree::split_cells(double max_weight) {
  std::vector<Cell> pending_cells = std::exchange(cells_, {});
  std::ranges::reverse(pending_cells);
  while (!pending_cells.empty()) {
    Cell cell = std::move(pending_cells.back());
    pending_cells.pop_back();
    const Label mask = cell.weight > max_weight ? choose_bit(cell) : 0;
    if (mask == 0) {
      cells_.push_back(std::move(cell));
      continue;
    }
    // As in a Gray code, the first part agrees with the preceding cell, so consecutive cells tend to be neighbors.
    const Label previous_label = cells_.empty() ? 0 : cells_.back().labels.back();
    const std::span<Label> second_part =
        std::ranges::partition(cell.labels, [&](Label label) { return ((label ^ previous_label) & mask) == 0; });
    for (const std::span<Label> part : {second_part, cell.labels.first(cell.labels.size() - second_part.size())})
      pending_cells.push_back(make_cell(part, cell.owner, cell.current_owner));
  }
  connect_cells();
}

void CellTree::connect_cells() {
  std::vector<uint16_t> cell_of_label(kLabelCount);
  for (size_t index = 0; index < cells_.size(); ++index) {
    for (const Label label : cells_[index].labels) cell_of_label[label] = static_cast<uint16_t>(index);
  }
  std::vector<float> traffic_of_cell(cells_.size());
  for (size_t index = 0; index < cells_.size(); ++index) {
    Cell& cell = cells_[index];
    cell.edges.clear();
    for (const Label label : cell.labels) {
      for (const LabelEdge& edge : totals_[index_of_label_[label]].edges) {
        const uint32_t neighbor = cell_of_label[edge.label];
        if (neighbor == index) continue;
        if (traffic_of_cell[neighbor] == 0) cell.edges.push_back({neighbor});
        traffic_of_cell[neighbor] += edge.traffic;
      }
    }
    cell.traffic = 0;
    for (Cell::Edge& edge : cell.edges) cell.traffic += edge.traffic = std::exchange(traffic_of_cell[edge.cell], 0);
  }
}

std::vector<uint16_t> CellTree::list_label_owners() const {
  std::vector<uint16_t> owners(kLabelCount);
  for (const Cell& cell : cells_) {
    for (const Label label : cell.labels) owners[label] = cell.owner;
  }
  return owners;
}

}  // namespace paulimesh
