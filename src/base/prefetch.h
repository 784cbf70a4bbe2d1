#pragma once

namespace paulimesh {

// The compiler deletes calls of a function that only has __builtin_prefetch, but not of one with volatile assembly.
__attribute__((always_inline)) inline void prefetch_address(const void* address) {
  asm volatile("prefetcht0 (%0)" : : "r"(address));
}

// Prefetches `get_address(element)` for each element.
//
// A prefetch that misses the TLB stays in the reorder buffer until its page walk ends. So walks overlap only in a loop
// of few instructions, and prefetches between other work take several times as long; see journal/orbit-rounds.md.
template <typename Range, typename AddressGetter>
__attribute__((always_inline)) inline void prefetch_each(const Range& elements, const AddressGetter& get_address) {
#pragma GCC unroll 4
  for (const auto& element : elements) prefetch_address(get_address(element));
}

}  // namespace paulimesh
