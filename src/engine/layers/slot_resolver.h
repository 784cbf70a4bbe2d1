#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/layers/partner_locator.h"
#include "engine/orbits/string_mapper.h"

namespace paulimesh::layers {

// Finds or creates the slots of partners in batches, so that their cache misses overlap. For one thread. No other
// thread may resolve strings of the same component meanwhile.
class SlotResolver {
 public:
  SlotResolver(const LayerContext& context, uint32_t thread_index, Buffer<Slot>& slots)
      : context_(context), thread_index_(thread_index), slots_(slots), mapper_(context.hasher.get_orbits()) {}

  void discard_requests() {
    requests_.clear();
    parent_modes_.clear();
    parent_begin_ = 0;
  }

  // The following requests are products of this string. It may resolve the earlier ones.
  void select_parent(std::span<const Mode> modes) {
    if (requests_.size() >= kBatchSize) resolve_requests();
    parent_begin_ = parent_modes_.size();
    parent_modes_.insert(parent_modes_.end(), modes.begin(), modes.end());
  }

  // Appends an element to the slots, which resolve_requests fills.
  void request_slot(const Partner& partner, const matrix::BranchTable::Gate& gate) {
    requests_.push_back({partner.location.fingerprint, &gate, static_cast<uint32_t>(slots_.size()), parent_begin_,
                         static_cast<uint32_t>(parent_modes_.size()), partner.location.element, partner.orbit_code});
    slots_.push_back(0);
  }

  // Throws LimitExceeded or BlockLimitReached.
  void resolve_requests() {
    SlotStore& store = *context_.store;
    candidates_.clear();
    // In loops of their own, the page walks of the prefetches overlap.
    for (const Request& request : requests_) context_.index.prefetch_bucket(request.fingerprint);
    for (const Request& request : requests_) {
      const std::optional<Slot> slot = context_.index.find_slot(request.fingerprint, [](Slot) { return true; });
      if (!slot) continue;
      prefetch_line(&store.get_block(*slot));
      candidates_.push_back(*slot);
    }
    for (const Slot slot : candidates_) prefetch_key(store, store.get_key(slot));
    for (const Request& request : requests_) {
      std::optional<Slot> slot = context_.index.find_slot(request.fingerprint, [&](Slot candidate) {
        const Fingerprint fingerprint = context_.index.hash_key(store.get_key(candidate));
        return fingerprint.first == request.fingerprint.first && fingerprint.second == request.fingerprint.second;
      });
      if (!slot) {
        const std::span<const Mode> parent(&parent_modes_[request.parent_begin],
                                           request.parent_end - request.parent_begin);
        const SignedString image = mapper_.map_product(request.element, request.gate->generator, parent);
        slot = store.append_term(thread_index_, image.modes, request.orbit_code, 0);
        context_.index.insert_slot(request.fingerprint, *slot);
      }
      slots_[request.position] = *slot;
    }
    discard_requests();
  }

 private:
  static constexpr size_t kBatchSize = 128;

  struct Request {
    Fingerprint fingerprint;
    const matrix::BranchTable::Gate* gate;
    uint32_t position;
    uint32_t parent_begin;
    uint32_t parent_end;
    ElementIndex element;
    uint8_t orbit_code;
  };

  const LayerContext& context_;
  uint32_t thread_index_;
  Buffer<Slot>& slots_;
  StringMapper mapper_;
  std::vector<Request> requests_;
  std::vector<Slot> candidates_;
  std::vector<Mode> parent_modes_;
  uint32_t parent_begin_ = 0;
};

}  // namespace paulimesh::layers
