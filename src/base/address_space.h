#pragma once

#include <cstdint>
#include <optional>

namespace paulimesh {

// Returns the most bytes that this process may map, written or not: the limit of `ulimit -v` or `ulimit -d`, or the
// machine's memory if the kernel does not overcommit. It is read once.
std::optional<uint64_t> get_address_space_limit();

// Limits the allocator to `arena_count` arenas, or to fewer if they would take much of the address space limit. Call it
// before starting threads.
void limit_allocator_arenas(uint32_t arena_count);

// Under an address space limit, maps up to 16 MiB that no run may take, so that the small allocations of a daemon's
// service threads succeed after a run has exhausted the rest. The three functions allocate nothing.
void create_address_space_reserve();
// Unmaps a part of the reserve. Returns false if none is left.
bool release_address_space_reserve();
// Maps the released parts again, and returns whether the reserve is complete.
bool restore_address_space_reserve();

// Whether the address space limit leaves no room for the stack of another thread.
bool lacks_stack_address_space();

}  // namespace paulimesh
