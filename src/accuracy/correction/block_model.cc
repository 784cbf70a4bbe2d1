#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

#include "accuracy/correction/reference_model.h"
#include "base/cancellation.h"
#include "circuit/states/state_rotations.h"

namespace paulimesh::correction {
namespace {

// A block of n qubits has 4^n entries.
constexpr size_t kLargeBlockSize = 6;
constexpr size_t kLargeBlockCount = 4;
constexpr size_t kSmallBlockSize = 4;

// Here a qubit is a pair of anticommuting modes, whatever strings they stand for.
using Qubits = std::vector<uint32_t>;
// For each qubit, the total angle of the gates that it shares with each other qubit.
using Couplings = std::vector<std::map<uint32_t, double>>;

class BlockModel final : public ReferenceModel {
 public:
  BlockModel(std::span<const Qubits> blocks, uint32_t mode_count) {
    model_modes.resize(mode_count);
    for (const Qubits& block : blocks) {
      first_modes_.push_back(static_cast<Mode>(layouts.size()));
      for (uint32_t bit = 0; bit < 2 * block.size(); ++bit) {
        program_modes.push_back(static_cast<Mode>(2 * block[bit / 2] + bit % 2));
        model_modes[program_modes.back()] = static_cast<Mode>(layouts.size());
        layouts.push_back({static_cast<uint32_t>(first_modes_.size() - 1), entry_count - 1, 1U << bit});
      }
      entry_count += (1U << 2 * block.size()) - 1;
      first_entries_.push_back(entry_count);
    }
  }

  [[nodiscard]] std::optional<uint32_t> find_entry(std::span<const Mode> modes) const override {
    if (modes.empty()) return kIdentityEntry;
    const std::vector<uint32_t> entries = split_string(modes);
    return entries.size() == 1 ? std::optional(entries.front()) : std::nullopt;
  }

  void get_entry_modes(uint32_t entry, ModeList& modes) const override {
    modes.clear();
    if (entry == kIdentityEntry) return;
    const size_t block = find_block(entry);
    for (uint32_t bits = entry - get_offset(block); bits != 0; bits &= bits - 1) {
      modes.push_back(static_cast<Mode>(first_modes_[block] + std::countr_zero(bits)));
    }
  }

  // A generator on more than kMaxFactorCount blocks has no mean field.
  [[nodiscard]] std::vector<MeanFieldRotation> decompose_gate(std::span<const Mode> generator) const override {
    constexpr size_t kMaxFactorCount = 8;
    const std::vector<uint32_t> entries = split_string(generator);
    std::vector<MeanFieldRotation> rotations;
    if (entries.size() > kMaxFactorCount) return rotations;
    for (const uint32_t entry : entries) {
      rotations.push_back({entry, 1, entries});
      std::erase(rotations.back().field_entries, entry);
    }
    return rotations;
  }

  void rotate_state(uint32_t entry, double cosine, double sine, ReferenceState& state) const override {
    const size_t block = find_block(entry);
    const uint32_t offset = get_offset(block);
    rotate_pauli_table(entry - offset, cosine, sine, std::span(state).first(first_entries_[block + 1]).subspan(offset));
  }

 private:
  [[nodiscard]] uint32_t get_offset(size_t block) const { return first_entries_[block] - 1; }
  [[nodiscard]] size_t find_block(uint32_t entry) const {
    return std::ranges::upper_bound(first_entries_, entry) - first_entries_.begin() - 1;
  }
  // Returns the entries whose product is the string.
  [[nodiscard]] std::vector<uint32_t> split_string(std::span<const Mode> modes) const {
    std::vector<uint32_t> entries;
    for (size_t index = 0; index < modes.size(); ++index) {
      const ModeLayout& layout = layouts[modes[index]];
      if (index == 0 || layout.group != layouts[modes[index - 1]].group) entries.push_back(layout.offset);
      entries.back() += layout.bit;
    }
    return entries;
  }

  ModeList first_modes_;                       // By block.
  std::vector<uint32_t> first_entries_ = {1};  // By block, followed by the entry count.
};

Couplings collect_couplings(std::span<const CompiledGate* const> gates, uint32_t qubit_count,
                            const std::atomic<bool>* cancelled) {
  Couplings couplings(qubit_count);
  Qubits qubits;
  for (const CompiledGate* gate : gates) {
    check_cancellation(cancelled);
    qubits.clear();
    for (const Mode mode : gate->generator) {
      if (qubits.empty() || qubits.back() != mode / 2U) qubits.push_back(mode / 2);
    }
    if (qubits.size() > kLargeBlockSize) continue;
    for (const uint32_t qubit : qubits) {
      for (const uint32_t other : qubits) couplings[qubit][other] += std::abs(gate->angle);
    }
  }
  return couplings;
}

// Returns all qubits in breadth-first order from `seed`, and then from each qubit that is not yet reached.
Qubits order_by_distance(const Couplings& couplings, uint32_t seed) {
  Qubits order;
  std::vector<bool> is_reached(couplings.size());
  const auto reach_qubit = [&](uint32_t qubit) {
    if (!is_reached[qubit]) order.push_back(qubit);
    is_reached[qubit] = true;
  };
  reach_qubit(seed);
  for (uint32_t position = 0, next_seed = 0; position < couplings.size(); ++position) {
    while (position == order.size()) reach_qubit(next_seed++);
    for (const auto& [neighbor, angle] : couplings[order[position]]) reach_qubit(neighbor);
  }
  return order;
}

// Grows each block by the free qubit that is coupled to it most strongly, and among those by the nearest to `seed`.
std::vector<Qubits> choose_blocks(const Couplings& couplings, uint32_t seed) {
  const Qubits order = order_by_distance(couplings, seed);
  std::vector<uint32_t> ranks(order.size());
  for (uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  std::vector<bool> is_assigned(order.size());
  std::vector<Qubits> blocks;
  for (const uint32_t first : order) {
    if (is_assigned[first]) continue;
    const size_t max_size = blocks.size() < kLargeBlockCount ? kLargeBlockSize : kSmallBlockSize;
    Qubits& block = blocks.emplace_back();
    std::map<uint32_t, double> angles_by_rank = {{ranks[first], 0}};
    while (block.size() < max_size && !angles_by_rank.empty()) {
      const auto strongest = std::ranges::max_element(angles_by_rank, {}, [](const auto& pair) { return pair.second; });
      const uint32_t qubit = order[strongest->first];
      angles_by_rank.erase(strongest);
      block.push_back(qubit);
      is_assigned[qubit] = true;
      for (const auto& [neighbor, angle] : couplings[qubit]) {
        if (!is_assigned[neighbor]) angles_by_rank[ranks[neighbor]] += angle;
      }
    }
  }
  return blocks;
}

}  // namespace

std::unique_ptr<ReferenceModel> make_block_model(std::span<const CompiledGate* const> gates, uint32_t mode_count,
                                                 Mode seed_mode, const std::atomic<bool>* cancelled) {
  return std::make_unique<BlockModel>(choose_blocks(collect_couplings(gates, mode_count / 2, cancelled), seed_mode / 2),
                                      mode_count);
}

}  // namespace paulimesh::correction
