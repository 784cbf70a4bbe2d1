#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "engine/layers/ghost_list.h"
#include "engine/layers/partner_locator.h"
#include "engine/layers/product_batch.h"

namespace paulimesh::layers {

// Finds or creates the slots of partners in batches, so that their cache misses overlap. For one thread. No other
// thread may resolve strings of the same component meanwhile.
class SlotResolver {
 public:
  SlotResolver(const LayerContext& context, uint32_t thread_index, Entries& entries)
      : context_(context), thread_index_(thread_index), entries_(entries), products_(context.hasher.get_orbits()) {}

  void discard_requests() { products_.compute_keys(); }

  // Writes the slot of `partner` to the entry `position`, at the latest in resolve_requests. Inverts the lowest bit of
  // that entry's code if the coefficient of i G P is the negative of the representative's. Throws like
  // resolve_requests.
  void request_slot(const Partner& partner, std::span<const Mode> generator, std::span<const Mode> parent,
                    size_t position) {
    // The product is Hermitian. So the factor i and the phases of the three strings give -1 unless G and P have none.
    requests_[products_.size()] = {static_cast<uint32_t>(position), static_cast<uint8_t>(partner.orbit_code),
                                   ((generator.size() | parent.size()) & 2) != 0};
    products_.append_product(partner.element, generator, parent);
    if (products_.size() == kBatchSize) resolve_requests();
  }

  // Throws LimitExceeded or BlockLimitReached.
  __attribute__((noinline)) void resolve_requests() {
    matrix::run_vectorized(context_.instruction_set, [&] { resolve_batch(); });
  }

 private:
  static constexpr size_t kBatchSize = ProductBatch::kCapacity;

  struct Request {
    uint32_t position;
    uint8_t orbit_code;
    bool has_negative_phase;
  };

  // Each step has a loop of its own, so that its cache misses overlap and its branches are predictable.
  void resolve_batch() {
    SlotStore& store = *context_.store;
    const SlotIndex& index = context_.index;
    const size_t count = products_.size();
    products_.compute_keys();
    std::array<uint64_t, kBatchSize> hashes;
    for (size_t request = 0; request < count; ++request) {
      const KeyView key = products_.get_key(request);
      hashes[request] = SlotIndex::hash_bytes(key.bytes, store.get_packer().count_bytes(key.length));
    }
    for (size_t request = 0; request < count; ++request) index.prefetch_bucket(hashes[request]);
    for (size_t request = 0; request < count; ++request) {
      entries_.codes[requests_[request].position] ^=
          products_.is_negative(request) != requests_[request].has_negative_phase ? 1 : 0;
    }

    // The processor drops some prefetches of a long series, and the next loop would wait for each of those lines.
    for (size_t request = 0; request < count; ++request) index.prefetch_insertion(hashes[request]);
    std::array<Slot, kBatchSize> slots;
    RequestList matched;
    RequestList overflowed;
    RequestList unresolved;
    for (size_t request = 0; request < count; ++request) {
      const SlotIndex::Probe probe = index.probe_bucket(hashes[request]);
      slots[request] = probe.slot;
      matched.append_if(request, probe.has_match);
      overflowed.append_if(request, !probe.has_match & probe.has_overflow);
      unresolved.append_if(request, !probe.has_match & !probe.has_overflow);
    }
    for (const size_t request : matched.get_requests()) prefetch_line(&store.get_block(slots[request]));
    for (const size_t request : overflowed.get_requests()) {
      const std::optional<Slot> slot = index.find_slot(hashes[request], [](Slot) { return true; });
      slots[request] = slot.value_or(0);
      matched.append_if(request, slot.has_value());
      unresolved.append_if(request, !slot.has_value());
    }
    for (const size_t request : matched.get_requests()) prefetch_key(store, store.get_key(slots[request]));
    for (const size_t request : matched.get_requests())
      unresolved.append_if(request, !store.has_key(slots[request], products_.get_key(request)));
    // An earlier request of the batch may create the same term.
    for (const size_t request : unresolved.get_requests()) {
      const KeyView key = products_.get_key(request);
      std::optional<Slot> slot =
          index.find_slot(hashes[request], [&](Slot candidate) { return store.has_key(candidate, key); });
      if (!slot) {
        slot = store.append_term(thread_index_, key, requests_[request].orbit_code, 0);
        index.insert_slot(hashes[request], *slot);
      }
      slots[request] = *slot;
    }
    for (size_t request = 0; request < count; ++request) entries_.slots[requests_[request].position] = slots[request];
  }

  // Indices into `requests_`.
  class RequestList {
   public:
    void append_if(size_t request, bool condition) {
      requests_[size_] = request;
      size_ += condition ? 1 : 0;
    }
    [[nodiscard]] std::span<const uint16_t> get_requests() const { return {requests_.data(), size_}; }

   private:
    std::array<uint16_t, kBatchSize + 1> requests_;
    size_t size_ = 0;
  };

  const LayerContext& context_;
  uint32_t thread_index_;
  Entries& entries_;
  ProductBatch products_;
  std::array<Request, kBatchSize> requests_{};
};

}  // namespace paulimesh::layers
