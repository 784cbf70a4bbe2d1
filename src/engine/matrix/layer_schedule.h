#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh::matrix {

// The generators of a layer. Gates of one class have the same angle, up to `is_negated`.
struct LayerStructure {
  struct Gate {
    ModeList generator;
    uint32_t angle_class = 0;
    bool is_negated = false;
    auto operator<=>(const Gate&) const = default;
  };
  std::vector<Gate> gates;
  auto operator<=>(const LayerStructure&) const = default;
};

// Maps the coefficients c to exp(A) c, where A sends a string P to the sum of angle x i G P over the gates whose
// generator G anticommutes with P. A commutes with Program::symmetry. The gates need not commute with each other.
struct Layer {
  std::shared_ptr<const LayerStructure> structure;
  std::vector<double> angles;  // By class.

  bool operator==(const Layer&) const = default;
  [[nodiscard]] double get_angle(const LayerStructure::Gate& gate) const {
    return gate.is_negated ? -angles[gate.angle_class] : angles[gate.angle_class];
  }
};

// Consecutive layers of one growth step, with half of their absorption before them and half after them.
struct Segment {
  std::vector<Layer> layers;    // In the order of application to the operator.
  double absorption_share = 0;  // Of the window's absorption.
  bool ends_step = false;
};

// The layers between two selections.
struct Window {
  const BasisChange* basis_change = nullptr;  // If set, it precedes the selection.
  std::vector<Segment> segments;
  uint32_t repeat_count = 1;  // Of `segments`. The program may end earlier.
  // One for each distinct structure, with the sums of the absolute angles over the window.
  std::vector<Layer> totals;
};

// The growth steps that a program repeats.
struct Period {
  std::vector<Layer> layers;  // In the order of application to the operator, which is the reverse of circuit order.
  size_t step_count = 0;
  double rotation = 0;  // See compute_rotation.
  // The first layer equals the last, as in a second-order step. The period is then symmetric about its ends, and
  // otherwise it is taken to be symmetric about the middle of its first layer.
  bool is_palindromic = false;
};

// Returns one layer for each distinct structure, with `factor` times the sums of the absolute angles.
std::vector<Layer> sum_layers(std::span<const Layer> layers, double factor = 1);

// Returns the largest 2-norm, over the modes, of the summed angles of the gates that anticommute with the mode.
// It is the unit of time of the method: 0.07 for a Hubbard step of 0.025 at U = 4.
double compute_rotation(const Basis& basis, std::span<const Layer> layers);

// Divides a program without noise into windows. No window depends on the number of repetitions.
class LayerSchedule {
 public:
  // `program` must outlive the schedule.
  explicit LayerSchedule(const Program& program);

  // Set if the program repeats a few steps without a net Clifford gate, and each window is a whole number of them.
  [[nodiscard]] const std::optional<Period>& get_period() const { return period_; }
  // Must not be called after the window that ends the program's last step.
  Window take_next_window();

 private:
  struct Item {
    const BasisChange* basis_change = nullptr;
    Segment segment;
    bool ends_repetition = false;
  };

  Layer make_layer(std::span<const Operation> rounds);
  [[nodiscard]] std::vector<Item> split_step(const GrowthStep& step);
  void find_period();
  void complete_window(Window& window) const;

  const Program& program_;
  std::map<LayerStructure, std::weak_ptr<const LayerStructure>> structures_;
  std::optional<Period> period_;
  Window periodic_window_;
  size_t next_step_ = 0;
  std::deque<Item> pending_items_;
};

}  // namespace paulimesh::matrix
