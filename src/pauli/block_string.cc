#include "pauli/block_string.h"

#include "pauli/hashing.h"

namespace paulimesh {

BlockString::BlockString(const SparsePauli& factors) {
  for (const PauliFactor& factor : factors) {
    if (factor.pauli != Pauli::kZ) append_component(2 * factor.qubit);
    if (factor.pauli != Pauli::kX) append_component(2 * factor.qubit + 1);
    if (factor.pauli == Pauli::kY) add_phase(1);
  }
}

BlockString::BlockString(const PauliString& dense) : phase(dense.phase) {
  for (uint32_t word = 0; word < dense.x.size(); ++word) {
    if ((dense.x[word] | dense.z[word]) == 0) continue;
    blocks.push_back({dense.x[word], dense.z[word], word});
    add_phase(std::popcount(dense.x[word] & dense.z[word]));
  }
}

void BlockString::reset_to_identity(uint32_t exponent) {
  blocks.clear();
  phase = exponent & 3;
}

void BlockString::append_component(uint32_t component) {
  if (blocks.empty() || blocks.back().index != component / 128) blocks.push_back({0, 0, component / 128});
  (component % 2 == 0 ? blocks.back().x : blocks.back().z) |= uint64_t{1} << (component / 2 % 64);
}

BlockString& BlockString::multiply_blocks(const BlockString& right) {
  uint64_t exchanged = 0;  // The X components of `right` that move past a Z component.
  auto position = blocks.begin();
  for (const Block& block : right.blocks) {
    while (position != blocks.end() && position->index < block.index) ++position;
    if (position == blocks.end() || position->index != block.index) {
      position = blocks.insert(position, block);
      continue;
    }
    exchanged ^= position->z & block.x;
    position->x ^= block.x;
    position->z ^= block.z;
    if ((position->x | position->z) == 0) position = blocks.erase(position);
  }
  add_phase(right.phase + 2 * __builtin_parityll(exchanged));
  return *this;
}

bool BlockString::anticommutes_with(const BlockString& other) const {
  uint64_t parity = 0;
  auto position = blocks.begin();
  for (const Block& block : other.blocks) {
    while (position != blocks.end() && position->index < block.index) ++position;
    if (position == blocks.end()) break;
    if (position->index == block.index) parity ^= (position->x & block.z) ^ (position->z & block.x);
  }
  return __builtin_parityll(parity) != 0;
}

size_t BlockString::count_components() const {
  size_t count = 0;
  for (const Block& block : blocks) count += std::popcount(block.x) + std::popcount(block.z);
  return count;
}

uint64_t BlockString::compute_hash() const {
  uint64_t hash = 0;
  for (const Block& block : blocks) hash = mix_hash(mix_hash(mix_hash(hash, block.index), block.x), block.z);
  return hash;
}

PauliString BlockString::convert_to_dense(uint32_t qubit_count) const {
  PauliString dense(qubit_count);
  uint32_t exponent = phase;
  for (const Block& block : blocks) {
    dense.x[block.index] = block.x;
    dense.z[block.index] = block.z;
    exponent += 3 * std::popcount(block.x & block.z);  // X Z = -i Y
  }
  dense.phase = static_cast<uint8_t>(exponent & 3);
  return dense;
}

}  // namespace paulimesh
