#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

#include "base/prefetch.h"

namespace paulimesh::matrix {

// The next two are like prefetch_address and prefetch_each. The L2 cache can have more misses pending than the L1
// cache.
__attribute__((always_inline)) inline void prefetch_into_l2(const void* address) {
  asm volatile("prefetcht1 (%0)" : : "r"(address));
}

template <typename Range, typename AddressGetter>
__attribute__((always_inline)) inline void prefetch_each_into_l2(const Range& elements,
                                                                 const AddressGetter& get_address) {
#pragma GCC unroll 4
  for (const auto& element : elements) prefetch_into_l2(get_address(element));
}

// Calls `visit_element(element)` for each element in order. `prefetch_batch(batch)` gets each span of kBatchSize
// elements before the previous span is visited, so the cache misses overlap with that work.
template <size_t kBatchSize, typename Element, typename BatchPrefetcher, typename ElementVisitor>
void visit_prefetched(std::span<Element> elements, const BatchPrefetcher& prefetch_batch,
                      const ElementVisitor& visit_element) {
  for (std::span<Element> batch; !batch.empty() || !elements.empty(); elements = elements.subspan(batch.size())) {
    const std::span<Element> next_batch = elements.first(std::min(kBatchSize, elements.size()));
    prefetch_batch(next_batch);
    for (Element& element : batch) visit_element(element);
    batch = next_batch;
  }
}

}  // namespace paulimesh::matrix
