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

}  // namespace paulimesh
