#include "base/mapped_region.h"

#include <sys/mman.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <new>
#include <utility>

#include "base/address_space.h"
#include "base/page_pool.h"

namespace paulimesh {
namespace {

constexpr size_t kPageBytes = 4096;
// Dense regions above this size are rare and seldom have equal sizes, so their address space is not kept.
constexpr size_t kMaxReusedDenseBytes = size_t{64} << 20;
// In place of the huge page offset of a region whose `mapping_` is a PagePool. No region has that many bytes.
constexpr size_t kPooledMarker = SIZE_MAX - 1;

// mmap, munmap and MADV_POPULATE_WRITE take the process's mmap_lock, behind which the runs of a worker would queue.
// So address space is reused, and pages come and go by faults and MADV_DONTNEED, which lock only their own mapping.
struct UnusedMappings {
  std::mutex mutex;
  std::multimap<std::pair<size_t, size_t>, void*> mappings;  // By size and huge page offset.
};

UnusedMappings& get_unused_mappings() {
  static UnusedMappings unused;
  return unused;
}

void* take_unused_mapping(size_t mapped_bytes, size_t huge_page_offset) {
  UnusedMappings& unused = get_unused_mappings();
  const std::scoped_lock lock(unused.mutex);
  const auto node = unused.mappings.extract({mapped_bytes, huge_page_offset});
  return node ? node.mapped() : nullptr;
}

// An atomic write that keeps the value, so other threads may be using the byte. Compilers turn std::atomic's
// fetch_or(0) into a load, which would map the shared zero page.
void touch_byte(std::byte& byte) { asm volatile("lock orb $0, %0" : "+m"(byte) : : "cc"); }

// Under an address space limit, a small region is not worth the padding that a huge page needs.
size_t get_alignment(size_t byte_count) {
  constexpr size_t kMinAlignedBytes = 16 * kHugePageBytes;
  return byte_count < kMinAlignedBytes && get_address_space_limit() ? 16 * kPageBytes : kHugePageBytes;
}

// One unit for the alignment, and one for the part after the last whole one.
size_t get_mapped_bytes(size_t byte_count) {
  const size_t alignment = get_alignment(byte_count);
  return (byte_count / alignment + 2) * alignment;
}

}  // namespace

MappedRegion::MappedRegion(size_t byte_count, size_t huge_page_offset)
    : byte_count_(byte_count), huge_page_offset_(huge_page_offset) {
  if (PagePool* const pool = PagePool::get_current(); pool != nullptr && huge_page_offset == 0) {
    address_ = pool->allocate_bytes(byte_count);
    if (address_ != nullptr) {
      mapping_ = pool;
      huge_page_offset_ = kPooledMarker;
      return;
    }
  }
  if (!restore_address_space_reserve()) throw std::bad_alloc();
  size_t mapped_bytes = get_mapped_bytes(byte_count);
  mapping_ = take_unused_mapping(mapped_bytes, huge_page_offset);
  const bool is_new = mapping_ == nullptr;
  if (is_new)
    mapping_ = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping_ == MAP_FAILED) throw std::bad_alloc();
  void* aligned = mapping_;
  address_ = static_cast<std::byte*>(std::align(get_alignment(byte_count), byte_count, aligned, mapped_bytes));
  if (!is_new) return;
  // The hints of this class only affect speed, so their errors are ignored.
  madvise(mapping_, get_mapped_bytes(byte_count), MADV_NOHUGEPAGE);
  const size_t huge_page_end = byte_count / kHugePageBytes * kHugePageBytes;
  if (huge_page_offset < huge_page_end)
    madvise(address_ + huge_page_offset, huge_page_end - huge_page_offset, MADV_HUGEPAGE);
}

MappedRegion::MappedRegion(MappedRegion&& other) noexcept { *this = std::move(other); }

MappedRegion& MappedRegion::operator=(MappedRegion&& other) noexcept {
  std::swap(mapping_, other.mapping_);
  std::swap(address_, other.address_);
  std::swap(byte_count_, other.byte_count_);
  std::swap(huge_page_offset_, other.huge_page_offset_);
  return *this;
}

MappedRegion::~MappedRegion() {
  if (mapping_ == nullptr) return;
  if (huge_page_offset_ == kPooledMarker) {
    static_cast<PagePool*>(mapping_)->free_bytes(address_, byte_count_);
    return;
  }
  const size_t mapped_bytes = get_mapped_bytes(byte_count_);
  // Kernels may have written padding past `byte_count_`.
  const bool is_zero = madvise(address_, mapped_bytes - get_alignment(byte_count_), MADV_DONTNEED) == 0;
  if (!is_zero || get_address_space_limit() || (huge_page_offset_ == 0 && byte_count_ > kMaxReusedDenseBytes)) {
    munmap(mapping_, mapped_bytes);
    return;
  }
  UnusedMappings& unused = get_unused_mappings();
  const std::scoped_lock lock(unused.mutex);
  unused.mappings.emplace(std::pair(mapped_bytes, huge_page_offset_), mapping_);
}

void MappedRegion::populate_range(size_t offset, size_t byte_count) const {
  const size_t end = std::min(offset + byte_count, byte_count_);
  for (size_t page = offset; page < end; page += kPageBytes) touch_byte(address_[page]);
}

void MappedRegion::discard_tail(size_t offset) const {
  if (offset < byte_count_) madvise(address_ + offset, byte_count_ - offset, MADV_DONTNEED);
}

}  // namespace paulimesh
