#include "compiler/resynthesis/phase_balancing.h"

#include <algorithm>
#include <cmath>

#include "compiler/angle.h"
#include "compiler/resynthesis/phase_segments.h"
#include "compiler/resynthesis/rotation_recovery.h"

namespace paulimesh {
namespace {

double get_residual(double angle) { return reduce_angle(angle).residual; }

// sign x the phase of `block` + offset.
struct LinearPhase {
  uint32_t block = 0;
  double sign = 1;
  double offset = 0;
};

// Returns the value that at least a quarter of `values` have, if there are several such.
std::optional<double> find_frequent_value(std::vector<double> values) {
  std::ranges::sort(values);
  std::optional<double> best;
  size_t best_count = std::max<size_t>(1, (values.size() - 1) / 4);
  for (size_t first = 0, end = 0; first < values.size(); first = end) {
    while (end < values.size() && values[end] - values[first] <= kSynthesisTolerance) ++end;
    if (end - first <= best_count) continue;
    best = values[(first + end) / 2];
    best_count = end - first;
  }
  return best;
}

// Joins the blocks between two layers of fields into clusters, inside which no segment has a rotation. All angles
// count modulo pi/2.
class PhaseSolver {
 public:
  explicit PhaseSolver(const PhaseGraph& graph)
      : graph_(graph), parents_(1), generations_(graph.incoming_segments.size()), root_phases_(generations_.size()) {
    for (uint32_t block = 1; block < generations_.size(); ++block) join_predecessors(block);
    select_root_phases();
  }

  // Returns the angle of `segment` with the selected phases.
  double compute_angle(const PhaseSegment& segment) {
    const auto evaluate_terminal = [&](const PhaseTerminal& terminal) {
      const LinearPhase phase = find_root(terminal);
      return phase.sign * root_phases_[phase.block] + phase.offset;
    };
    return segment.angle + evaluate_terminal(segment.start) - evaluate_terminal(segment.end);
  }

 private:
  // Returns the terminal's sign times its phase, in terms of the first block of its cluster.
  LinearPhase find_root(const PhaseTerminal& terminal) {
    LinearPhase phase{terminal.block, terminal.sign, 0};
    const auto substitute_parent = [&](LinearPhase& child) {
      const LinearPhase parent = parents_[child.block];
      child = {parent.block, child.sign * parent.sign, child.offset + child.sign * parent.offset};
    };
    while (parents_[phase.block].block != phase.block) {
      substitute_parent(parents_[phase.block]);  // Halves the path.
      substitute_parent(phase);
    }
    return phase;
  }

  // Returns the phase of the block at the end of `segment` with which the segment has no rotation.
  LinearPhase find_cancelling_phase(const PhaseSegment& segment) {
    const LinearPhase start = find_root(segment.start);
    return {start.block, segment.end.sign * start.sign, segment.end.sign * (start.offset + segment.angle)};
  }

  // A block whose two segments cannot both lose their rotations follows a layer of fields, and starts a generation.
  void join_predecessors(uint32_t block) {
    const PhaseSegment& first_segment = graph_.segments[graph_.incoming_segments[block][0]];
    const PhaseSegment& second_segment = graph_.segments[graph_.incoming_segments[block][1]];
    const uint32_t first_generation = generations_[first_segment.start.block];
    const uint32_t second_generation = generations_[second_segment.start.block];
    LinearPhase first = find_cancelling_phase(first_segment);
    LinearPhase second = find_cancelling_phase(second_segment);
    generations_[block] = std::max(first_generation, second_generation);
    parents_.push_back(first_generation >= second_generation ? first : second);
    if (first_generation != second_generation) return;
    if (first.block != second.block) {
      if (first.block > second.block) std::swap(first, second);
      parents_[second.block] = {first.block, second.sign * first.sign, second.sign * (first.offset - second.offset)};
    } else if (std::abs(get_residual(first.offset - second.offset)) > kSynthesisTolerance ||
               (first.block != 0 && first.sign != second.sign)) {
      parents_[block] = {block, 1, 0};
      ++generations_[block];
    }
  }

  // A cluster's phase cancels many of its outer segments if it can, and otherwise the mean of the incoming ones.
  void select_root_phases() {
    std::vector<std::vector<const PhaseSegment*>> outer_segments(parents_.size());  // By the later of their clusters.
    for (const PhaseSegment& segment : graph_.segments) {
      const uint32_t start_root = find_root(segment.start).block;
      const uint32_t end_root = find_root(segment.end).block;
      if (start_root != end_root && !segment.is_final)
        outer_segments[std::max(start_root, end_root)].push_back(&segment);
    }
    for (uint32_t root = 1; root < parents_.size(); ++root) {
      std::vector<double> cancelling_phases;
      std::vector<double> incoming_phases;
      for (const PhaseSegment* segment : outer_segments[root]) {
        const LinearPhase end = find_root(segment->end);
        const double sign = end.block == root ? end.sign : -find_root(segment->start).sign;
        cancelling_phases.push_back(get_residual(sign * compute_angle(*segment)));
        if (end.block == root) incoming_phases.push_back(cancelling_phases.back());
      }
      if (incoming_phases.empty()) continue;
      double sum = 0;
      for (const double phase : incoming_phases) sum += get_residual(phase - incoming_phases.front());
      root_phases_[root] = find_frequent_value(std::move(cancelling_phases))
                               .value_or(incoming_phases.front() + sum / static_cast<double>(incoming_phases.size()));
    }
  }

  const PhaseGraph& graph_;
  std::vector<LinearPhase> parents_;  // A union-find forest, in which a parent precedes its children.
  std::vector<uint32_t> generations_;
  std::vector<double> root_phases_;
};

}  // namespace

std::optional<std::vector<Rotation>> balance_phases(std::span<const Rotation> rotations, uint32_t qubit_count) {
  const PhaseGraph graph = build_phase_graph(rotations, qubit_count);
  if (std::ranges::all_of(graph.segments, [](const PhaseSegment& segment) { return segment.rotations.empty(); })) {
    return std::nullopt;
  }
  PhaseSolver solver(graph);
  std::vector<bool> is_replaced(rotations.size());
  for (const PhaseSegment& segment : graph.segments) {
    for (const size_t position : segment.rotations) is_replaced[position] = true;
  }
  std::vector<Rotation> balanced;
  auto segment = graph.segments.begin();
  for (size_t position = 0; position <= rotations.size(); ++position) {
    for (; segment != graph.segments.end() && segment->end_position == position; ++segment) {
      append_split_rotation({segment->axis}, solver.compute_angle(*segment), balanced);
    }
    if (position < rotations.size() && !is_replaced[position]) balanced.push_back(rotations[position]);
  }
  return balanced;
}

}  // namespace paulimesh
