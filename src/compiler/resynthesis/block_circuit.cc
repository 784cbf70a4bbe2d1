#include "compiler/resynthesis/block_circuit.h"

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "compiler/interruption.h"
#include "pauli/hashing.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxCachedFormCount = 16384;

// A two-qubit rotation with the single-qubit gates before it.
struct Interaction {
  std::array<Quaternion, 2> before;
  std::array<Axis, 2> axes{};
  double angle = 0;
  bool operator==(const Interaction&) const = default;
};

struct InteractionListHash {
  size_t operator()(const std::vector<Interaction>& interactions) const {
    uint64_t hash = 0;
    for (const auto& [before, axes, angle] : interactions) {
      uint64_t word = std::bit_cast<uint64_t>(angle + 0.0) + 3 * axes[0] + axes[1];
      for (const Quaternion& gate : before) {
        // Adding 0 gives -0 the bits of 0, which it equals.
        for (const double component : gate.components)
          word = std::rotl(word, 7) + std::bit_cast<uint64_t>(component + 0.0);
      }
      hash = mix_hash(hash, word);
    }
    return hash;
  }
};

class BlockCollector {
 public:
  explicit BlockCollector(uint32_t qubit_count)
      : circuit_{{}, std::vector<Quaternion>(qubit_count), {}}, open_blocks_(qubit_count), interactions_(qubit_count) {}

  void add_rotation(const Rotation& rotation) {
    const SparsePauli& generator = rotation.generator;
    if (generator.empty()) return;
    if (generator.size() > 2 || !rotation.parameter_terms.empty()) return add_opaque_rotation(rotation);
    const uint32_t first = generator.front().qubit;
    const Axis first_axis = convert_to_axis(generator.front().pauli);
    if (generator.size() == 1) {
      Quaternion& gate = circuit_.final_gates[first];
      gate = Quaternion::make_rotation(first_axis, rotation.constant) * gate;
      return;
    }
    const uint32_t second = generator.back().qubit;
    if (!open_blocks_[first] || open_blocks_[first] != open_blocks_[second]) {
      close_block(first);
      close_block(second);
      open_blocks_[first] = open_blocks_[second] = circuit_.blocks.size();
      circuit_.blocks.emplace_back(TwoQubitBlock{{first, second}, 0});
    }
    interactions_[first].push_back({{take_final_gate(first), take_final_gate(second)},
                                    {first_axis, convert_to_axis(generator.back().pauli)},
                                    rotation.constant});
  }

  std::optional<BlockCircuit> finish_circuit() {
    for (uint32_t qubit = 0; qubit < open_blocks_.size(); ++qubit) close_block(qubit);
    if (has_failed_) return std::nullopt;
    return std::move(circuit_);
  }

 private:
  Quaternion take_final_gate(uint32_t qubit) { return std::exchange(circuit_.final_gates[qubit], {}); }

  void add_opaque_rotation(const Rotation& rotation) {
    OpaqueRotation opaque{&rotation, {}};
    for (const PauliFactor& factor : rotation.generator) {
      close_block(factor.qubit);
      opaque.before.push_back(take_final_gate(factor.qubit).get_normalized());
    }
    circuit_.blocks.emplace_back(std::move(opaque));
  }

  void close_block(uint32_t qubit) {
    if (!open_blocks_[qubit]) return;
    auto& block = std::get<TwoQubitBlock>(circuit_.blocks[*open_blocks_[qubit]]);
    for (const uint32_t block_qubit : block.qubits) open_blocks_[block_qubit].reset();
    block.form = intern_form(interactions_[block.qubits[0]]);
    interactions_[block.qubits[0]].clear();
  }

  // A Trotter circuit has few distinct blocks.
  uint32_t intern_form(const std::vector<Interaction>& interactions) {
    if (const auto entry = cached_forms_.find(interactions); entry != cached_forms_.end()) return entry->second;
    TwoQubitUnitary unitary;
    for (const auto& [before, axes, angle] : interactions) {
      unitary.append_local_gates(before[0].get_normalized(), before[1].get_normalized());
      unitary.append_interaction(axes[0], axes[1], angle);
    }
    const std::optional<CanonicalForm> form = unitary.compute_canonical_form();
    has_failed_ |= !form;
    if (cached_forms_.size() < kMaxCachedFormCount) cached_forms_.emplace(interactions, circuit_.forms.size());
    circuit_.forms.push_back(form.value_or(CanonicalForm{}));
    return circuit_.forms.size() - 1;
  }

  BlockCircuit circuit_;
  std::vector<std::optional<size_t>> open_blocks_;      // For each qubit, the block that may still grow.
  std::vector<std::vector<Interaction>> interactions_;  // Of the open blocks, by their first qubit.
  boost::unordered_flat_map<std::vector<Interaction>, uint32_t, InteractionListHash> cached_forms_;
  bool has_failed_ = false;
};

}  // namespace

Axis convert_to_axis(Pauli pauli) { return pauli == Pauli::kX ? 0 : pauli == Pauli::kY ? 1 : 2; }

Pauli convert_to_pauli(Axis axis) { return std::array{Pauli::kX, Pauli::kY, Pauli::kZ}[axis]; }

std::optional<BlockCircuit> collect_blocks(std::span<const Gate> gates, uint32_t qubit_count) {
  BlockCollector collector(qubit_count);
  for (const Gate& gate : gates) {
    check_compiler_interruption();
    for (const Rotation& rotation : std::get<UnitaryGate>(gate).rotations) collector.add_rotation(rotation);
  }
  return collector.finish_circuit();
}

}  // namespace paulimesh
