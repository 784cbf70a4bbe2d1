#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "partition/map_cost.h"

namespace paulimesh {

// For each period the fraction of its work, and then for each period the fraction of its terms.
using Loads = std::array<float, 2 * kMaxPeriodCount>;

// A set of labels that gets one owner.
struct Cell {
  static constexpr uint16_t kNoOwner = UINT16_MAX;
  struct Edge {
    uint32_t cell = 0;
    float traffic = 0;  // The fraction of all branches that connect the two cells.
  };

  std::span<Label> labels;
  uint16_t owner = kNoOwner;
  uint16_t current_owner = kNoOwner;  // The worker that has all its terms now.
  Loads loads{};
  float weight = 0;  // The mean of the loads over time.
  std::vector<Edge> edges{};
  float traffic = 0;  // Of all edges.
};

// The leaves of a decision tree on the label bits, with the traffic between them.
class CellTree {
 public:
  // The tree has one root for each value in `current_owner_of_label`, or a single root if that is empty.
  // A larger `bit_cost` favors even splits over little traffic.
  CellTree(const LabeledModel& labels, const WorkerModel& workers, std::span<const uint16_t> current_owner_of_label,
           double bit_cost);

  // Splits cells until none exceeds `max_weight` or can be split. The parts keep the owner and are adjacent in the
  // list.
  void split_cells(double max_weight);
  [[nodiscard]] std::span<Cell> get_cells() { return cells_; }
  [[nodiscard]] std::vector<uint16_t> list_label_owners() const;

 private:
  struct LabelEdge {
    Label label = 0;
    float traffic = 0;
  };
  // What the samples contain of one label.
  struct LabelTotals {
    Loads loads{};
    float weight = 0;
    std::array<float, kLabelBitCount> bit_traffic{};  // Of the branches that change each bit.
    std::vector<LabelEdge> edges;
  };

  LabelTotals& get_totals(Label label);
  // Returns the mask of the best bit to test, or 0 if no bit separates sampled terms.
  Label choose_bit(const Cell& cell);
  void add_tested_bits(Label bits);
  [[nodiscard]] Cell make_cell(std::span<Label> labels, uint16_t owner, uint16_t current_owner) const;
  void connect_cells();

  double bit_cost_;
  std::vector<uint32_t> index_of_label_;  // In `totals_`, whose first element is empty.
  std::vector<LabelTotals> totals_;
  CrossingGates crossing_gates_;
  std::vector<BitSet> gates_of_bit_;
  std::array<double, kLabelBitCount> first_use_costs_{};
  std::vector<Label> labels_;  // In the order of the cells.
  std::vector<Cell> cells_;
};

}  // namespace paulimesh
