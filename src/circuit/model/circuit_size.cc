#include "circuit/model/circuit_size.h"

namespace paulimesh {
namespace {

template <typename Element>
uint64_t count_allocated_bytes(const std::vector<Element>& vector) {
  constexpr uint64_t kAllocatorOverheadBytes = 24;
  return vector.capacity() == 0 ? 0 : vector.capacity() * sizeof(Element) + kAllocatorOverheadBytes;
}

}  // namespace

uint64_t count_gate_bytes(const UnitaryGate& gate) {
  uint64_t byte_count = count_allocated_bytes(gate.rotations);
  for (const Rotation& rotation : gate.rotations) {
    byte_count += count_allocated_bytes(rotation.generator) + count_allocated_bytes(rotation.parameter_terms);
  }
  return byte_count;
}

uint64_t count_layer_bytes(const std::vector<Gate>& layer) {
  uint64_t byte_count = 2 * sizeof(std::vector<Gate>) + count_allocated_bytes(layer);
  for (const Gate& gate : layer) {
    if (const auto* unitary = std::get_if<UnitaryGate>(&gate)) byte_count += count_gate_bytes(*unitary);
    if (const auto* channel = std::get_if<PauliChannel>(&gate)) {
      byte_count += count_allocated_bytes(channel->errors);
      for (const PauliChannel::Error& error : channel->errors) byte_count += count_allocated_bytes(error.pauli);
    }
  }
  return byte_count;
}

}  // namespace paulimesh
