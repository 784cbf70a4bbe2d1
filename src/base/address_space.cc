#include "base/address_space.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <mutex>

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

struct AddressSpaceReserve {
  static constexpr size_t kPartCount = 4;
  std::mutex mutex;
  size_t part_bytes = 0;  // 0 without a reserve.
  std::array<void*, kPartCount> parts{};
  std::atomic<size_t> released_count = 0;  // The first parts are the released ones.
};

AddressSpaceReserve& get_address_space_reserve() {
  static AddressSpaceReserve reserve;
  return reserve;
}

// The pages are writable, so that they count for each kind of limit.
void* map_untouched_pages(size_t byte_count) {
  return mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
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

void create_address_space_reserve() {
  constexpr uint64_t kMaxPartMebibytes = 4;
  constexpr uint64_t kLimitBytesPerPartMebibyte = 128 << 20;
  const std::optional<uint64_t> limit_bytes = get_address_space_limit();
  AddressSpaceReserve& reserve = get_address_space_reserve();
  {
    const std::scoped_lock lock(reserve.mutex);
    if (!limit_bytes || reserve.part_bytes != 0) return;
    reserve.part_bytes = std::clamp<uint64_t>(*limit_bytes / kLimitBytesPerPartMebibyte, 1, kMaxPartMebibytes) << 20;
    reserve.released_count = AddressSpaceReserve::kPartCount;
  }
  restore_address_space_reserve();
}

bool release_address_space_reserve() {
  AddressSpaceReserve& reserve = get_address_space_reserve();
  const std::scoped_lock lock(reserve.mutex);
  if (reserve.part_bytes == 0 || reserve.released_count == AddressSpaceReserve::kPartCount) return false;
  munmap(reserve.parts.at(reserve.released_count++), reserve.part_bytes);
  return true;
}

bool restore_address_space_reserve() {
  AddressSpaceReserve& reserve = get_address_space_reserve();
  if (reserve.released_count == 0) return true;
  const std::scoped_lock lock(reserve.mutex);
  while (reserve.released_count > 0) {
    void* const part = map_untouched_pages(reserve.part_bytes);
    if (part == MAP_FAILED) return false;
    reserve.parts.at(--reserve.released_count) = part;
  }
  return true;
}

bool lacks_stack_address_space() {
  if (!get_address_space_limit()) return false;
  pthread_attr_t attributes;
  size_t stack_bytes = 0;
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  pthread_attr_destroy(&attributes);
  // Twice the size covers the guard page, and what other threads have freed since the failed start.
  void* const stacks = map_untouched_pages(2 * stack_bytes);
  if (stacks == MAP_FAILED) return true;
  munmap(stacks, 2 * stack_bytes);
  return false;
}

}  // namespace paulimesh
