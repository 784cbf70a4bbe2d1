#include "accuracy/correction/reference_evolution.h"

#include <algorithm>
#include <cmath>

namespace paulimesh::correction {
namespace {

// Smaller entries are below the rounding error of the tables, and their products would be slow subnormal numbers.
constexpr double kMinTableValue = 0x1p-27;
constexpr size_t kMinRangeSize = 4096;

double compute_field(const MeanFieldRotation& rotation, const ReferenceState& state) {
  double field = rotation.sign;
  for (const uint32_t entry : rotation.field_entries) field *= state[entry];
  return std::clamp(field, -1.0, 1.0);
}

// All fields are read before any rotation, so that a symmetric round keeps a state symmetric.
void apply_half_round(const ReferenceModel& model, const Stage& stage, ReferenceState& state) {
  std::vector<std::pair<uint32_t, double>> angles;
  for (const StageGate& gate : stage.gates) {
    for (const MeanFieldRotation& rotation : gate.rotations) {
      angles.emplace_back(rotation.entry, gate.angle / 2 * compute_field(rotation, state));
    }
  }
  for (const auto& [entry, angle] : angles) {
    if (angle == 0) continue;
    const GateConstants constants = compute_gate_constants(angle);
    model.rotate_state(entry, constants.cosine, constants.sine, state);
  }
}

void apply_noise(const Stage& stage, ReferenceState& state) {
  const ReferenceState previous = state;
  for (size_t entry = 0; entry < state.size(); ++entry) state[entry] *= stage.entry_factors[entry];
  for (const EntryBranch& branch : stage.entry_branches) {
    state[branch.target] += branch.amplitude * previous[branch.source];
  }
}

void apply_exact_stages(const ReferenceModel& model, const StepCircuit& circuit, ReferenceState& state,
                        const std::atomic<bool>* cancelled) {
  for (size_t index = circuit.stages.size(); index-- > circuit.expanded_stage_count;) {
    check_cancellation(cancelled);
    for (const StageGate& gate : circuit.stages[index].gates) {
      model.rotate_state(gate.rotations.front().entry, gate.constants.cosine, gate.constants.sine, state);
    }
  }
}

// Applies the part of an expanded stage that follows its branch table.
void finish_stage(const ReferenceModel& model, const Stage& stage, ReferenceState& state) {
  if (stage.channels.empty()) {
    apply_half_round(model, stage, state);
  } else {
    apply_noise(stage, state);
  }
}

Table make_table(std::span<const ReferenceState> lane_states, ThreadPool& pool) {
  Table table(lane_states.front().size(), lane_states.size());
  pool.run_ranges(lane_states.front().size(), kMinRangeSize, [&](size_t begin, size_t end, uint32_t) {
    for (size_t entry = begin; entry < end; ++entry) {
      for (size_t lane = 0; lane < lane_states.size(); ++lane) {
        const double value = lane_states[lane][entry];
        table.get_lanes(entry)[lane] = std::abs(value) < kMinTableValue ? 0 : static_cast<float>(value);
      }
    }
  });
  return table;
}

Table make_gate_decays(std::span<const ReferenceState> lane_states, const Stage& stage) {
  Table decays(stage.gates.size(), lane_states.size());
  for (size_t index = 0; index < stage.gates.size(); ++index) {
    const StageGate& gate = stage.gates[index];
    for (size_t lane = 0; lane < lane_states.size(); ++lane) {
      // A string that anticommutes with a generator does so with about half of its rotations.
      double squared_field = 0;
      for (const MeanFieldRotation& rotation : gate.rotations) {
        const double field = compute_field(rotation, lane_states[lane]);
        squared_field += field * field / (gate.is_exact() ? 1 : 2);
      }
      decays.get_lanes(index)[lane] = static_cast<float>((1 - gate.constants.cosine) * (1 - squared_field));
    }
  }
  return decays;
}

}  // namespace

void apply_circuit(const ReferenceModel& model, const StepCircuit& circuit, ReferenceState& state,
                   const std::atomic<bool>* cancelled) {
  apply_exact_stages(model, circuit, state, cancelled);
  for (size_t index = circuit.expanded_stage_count; index-- > 0;) {
    check_cancellation(cancelled);
    apply_half_round(model, circuit.stages[index], state);
    finish_stage(model, circuit.stages[index], state);
  }
}

StepTables record_tables(const ReferenceModel& model, const StepCircuit& circuit, std::span<ReferenceState> lane_states,
                         ThreadPool& pool) {
  const auto evolve_lanes = [&](const auto& evolve_state, const auto& operations, auto... arguments) {
    pool.run_tasks(lane_states.size(),
                   [&](size_t lane, uint32_t) { evolve_state(model, operations, lane_states[lane], arguments...); });
  };
  StepTables tables;
  tables.end_table = make_table(lane_states, pool);
  if (circuit.expanded_stage_count < circuit.stages.size()) {
    evolve_lanes(apply_exact_stages, circuit, pool.get_cancellation_flag());
    tables.expanded_table = make_table(lane_states, pool);
  }
  tables.stages.resize(circuit.expanded_stage_count);
  for (size_t index = tables.stages.size(); index-- > 0;) {
    const Stage& stage = circuit.stages[index];
    evolve_lanes(apply_half_round, stage);
    if (stage.has_branches()) tables.stages[index].branch_table = make_table(lane_states, pool);
    tables.stages[index].gate_decays = make_gate_decays(lane_states, stage);
    if (index > 0) evolve_lanes(finish_stage, stage);
  }
  return tables;
}

}  // namespace paulimesh::correction
