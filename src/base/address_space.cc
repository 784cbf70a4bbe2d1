#include "base/address_space.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace paulimesh {
namespace {

std::optional<uint64_t> read_address_space_limit() {
  constexpr int kStrictOvercommitMode = 2;
  uint64_t byte_count = RLIM_INFINITY;
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0) byte_count = std::min<uint64_t>(byte_count, limit.rlim_cur);
  }
  int overcommit_mode = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> overcommit_mode;
  if (overcommit_mode == kStrictOvercommitMode) {
    byte_count = std::min<uint64_t>(byte_count, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  }
  return byte_count == RLIM_INFINITY ? std::nullopt : std::optional(byte_count);
}

}  // namespace

std::optional<uint64_t> get_address_space_limit() {
  static const std::optional<uint64_t> kLimit = read_address_space_limit();
  return kLimit;
}

void limit_allocator_arenas(uint32_t arena_count) {
  constexpr uint64_t kLimitBytesPerArena = uint64_t{1} << 30;  // An arena maps at least 64 MiB.
  const uint64_t affordable_count = 1 + get_address_space_limit().value_or(UINT64_MAX) / kLimitBytesPerArena;
  mallopt(M_ARENA_MAX, static_cast<int>(std::min<uint64_t>(arena_count, affordable_count)));
}

}  // namespace paulimesh
