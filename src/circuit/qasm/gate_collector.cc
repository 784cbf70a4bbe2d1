#include "circuit/qasm/gate_collector.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "circuit/model/circuit_size.h"
#include "circuit/model/input_limits.h"
#include "circuit/qasm/angle_reduction.h"
#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {
namespace {

// Weight limits and sweeps apply between gates. A small definition is a decomposition, which they must not interrupt.
// A large one, such as a whole Trotter step, is a subcircuit, in which they must bound the operator's growth.
constexpr uint64_t kMaxRotationsPerGate = 256;

// The list of gates has spare capacity, and is copied once.
constexpr uint64_t kListBytesPerGate = 2 * sizeof(UnitaryGate) + sizeof(Gate);

}  // namespace

GateCollector::GateCollector(uint64_t max_stored_bytes, uint64_t rotation_count, AngleChecker* angle_checker,
                             ScaleSumBounds* scale_sums)
    : max_stored_bytes_(max_stored_bytes),
      angle_checker_(angle_checker),
      scale_sums_(scale_sums),
      outputs_{{{}, rotation_count}} {}

void GateCollector::check_rotations(uint64_t count) const {
  if (outputs_.size() > 1) return check_modified_rotation_count(static_cast<double>(block_rotation_count_ + count));
  if (get_rotation_count() + count > kMaxOperationCount) {
    throw QasmError(fmt::format("the circuit exceeds the limit of {} rotations", kMaxOperationCount));
  }
}

void GateCollector::append_gate(UnitaryGate gate, uint64_t rotation_count) {
  check_rotations(rotation_count);
  Output& output = outputs_.back();
  output.rotation_count += rotation_count;
  const bool is_in_block = outputs_.size() > 1;
  if (is_in_block) block_rotation_count_ += rotation_count;
  if (gate.rotations.empty()) return;
  if (!is_in_block && angle_checker_ != nullptr) {
    resolve_angle_reductions(gate);
    if (const auto message = angle_checker_->find_error(gate)) throw QasmError(*message);
    if (scale_sums_ != nullptr) scale_sums_->add_gate(gate);
  }
  if (!is_in_block) byte_count_ += kListBytesPerGate + count_gate_bytes(gate);
  if (is_in_block || has_all_gates()) {
    output.block.gates.push_back(std::move(gate));
  } else {
    output.block.gates = std::vector<UnitaryGate>();
  }
}

void GateCollector::append_block(const GateBlock& block) {
  check_rotations(block.count_rotations() * block.repeat_count);
  for (uint64_t repetition = 0; repetition < block.repeat_count; ++repetition) {
    for (const UnitaryGate& gate : block.gates) append_gate(gate, gate.rotations.size());
  }
  if (LinearExpression* phase = find_block_phase()) {
    *phase = *phase + block.phase * static_cast<double>(block.repeat_count);
  }
}

void GateCollector::group_gates(const Mark& mark) {
  Output& output = outputs_.back();
  std::vector<UnitaryGate>& gates = output.block.gates;
  const uint64_t rotation_count = output.rotation_count - mark.rotation_count;
  if (rotation_count > kMaxRotationsPerGate || gates.size() <= mark.gate_index + 1) return;
  std::vector<Rotation>& rotations = gates[mark.gate_index].rotations;
  rotations.reserve(rotation_count);
  for (size_t index = mark.gate_index + 1; index < gates.size(); ++index) {
    std::ranges::move(gates[index].rotations, std::back_inserter(rotations));
  }
  gates.resize(mark.gate_index + 1);
}

void GateCollector::begin_block() { outputs_.emplace_back(); }

GateBlock GateCollector::end_block() {
  Output output = std::move(outputs_.back());
  outputs_.pop_back();
  block_rotation_count_ -= output.rotation_count;
  return std::move(output.block);
}

}  // namespace paulimesh::qasm
