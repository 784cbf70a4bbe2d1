#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

#include "engine/layers/group_table.h"
#include "engine/layers/slot_index.h"

namespace paulimesh::layers {

// From this magnitude on, a stored decay is too coarse. Such a term applies all its branches, so it has none to tally.
inline constexpr uint32_t kMinLargeMagnitude = 1 << 16;

// One worker's terms, and the tables that all passes over them share.
struct LayerContext : matrix::MatrixContext {
  // `layer_plan` must outlive the context.
  LayerContext(const matrix::MatrixContext& matrix_context, const LayerPlan& layer_plan, uint64_t max_slot_count);

  [[nodiscard]] uint32_t get_mode_count() const { return hasher.get_orbits().get_mode_count(); }
  [[nodiscard]] std::unique_ptr<SlotStore> create_store() const;
  // Whether the permutation of the modes between their images under the two elements is its own inverse.
  [[nodiscard]] bool differ_by_involution(ElementIndex left, ElementIndex right) const {
    return (involution_masks[left] >> right & 1) != 0;
  }

  const LayerPlan& plan;
  const uint64_t index_ceiling;
  const std::vector<matrix::Layer> period_layers;
  const DecayTable period_decay;
  const std::vector<uint32_t> involution_masks;  // By element, with a bit for each other element.
  std::deque<GroupTable> groups;
  std::unique_ptr<SlotStore> store;  // It has one flag for each stage.
  SlotIndex index;
  std::optional<matrix::TermMap> map;  // Absent on a single worker, and until the terms follow a map.
};

// Adds two structures that consist of uint64_t members.
template <typename Totals>
Totals& add_fields(Totals& sum, const Totals& addend) {
  using Fields = std::array<uint64_t, sizeof(Totals) / sizeof(uint64_t)>;
  auto fields = std::bit_cast<Fields>(sum);
  std::ranges::transform(fields, std::bit_cast<Fields>(addend), fields.begin(), std::plus());
  return sum = std::bit_cast<Totals>(fields);
}

// Copies `elements`, and keeps little spare memory.
template <typename T>
void assign_elements(Buffer<T>& buffer, std::span<const std::type_identity_t<T>> elements) {
  buffer.clear();
  if (buffer.get_byte_count() > 2 * elements.size_bytes() + 1024) buffer.release_memory();
  if (elements.empty()) return;
  buffer.set_end(std::ranges::copy(elements, buffer.reserve_tight_tail(elements.size() + elements.size() / 64)).out);
}

// One application of a group's matrix.
struct Stage {
  uint32_t group_index = 0;
  uint32_t index_in_group = 0;
  uint32_t flag = 0;  // Marks the slots that are listed as its sources, or that have no branch in it.
};

// What a worker counts within the stages of a period. All fields are summed modulo 2^64.
struct StageTotals {
  uint64_t entry_count = 0;
  uint64_t built_entry_count = 0;
  uint64_t path_count = 0;
  uint64_t ghost_count = 0;
  uint64_t remote_ghost_count = 0;
  uint64_t new_ghost_count = 0;
  uint64_t applied_norm = 0;  // The squares of the applied branches of all but the large terms, over the full operator.
  uint64_t addend_sum = 0;
  // The senders add each operand, hub and reply times its component's hash, and the receivers subtract that.
  uint64_t message_balance = 0;

  StageTotals& operator+=(const StageTotals& other) { return add_fields(*this, other); }
};

inline uint64_t weigh_message_value(int64_t value, uint32_t component_hash) {
  return static_cast<uint64_t>(value) * (2 * uint64_t{component_hash} + 1);
}

}  // namespace paulimesh::layers
