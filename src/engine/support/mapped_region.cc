#include "engine/support/mapped_region.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <new>
#include <utility>

namespace paulimesh {

MappedRegion::MappedRegion(size_t byte_count, size_t huge_page_offset) : byte_count_(byte_count) {
  size_t mapped_bytes = byte_count + kHugePageBytes;
  mapping_ = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping_ == MAP_FAILED) throw std::bad_alloc();
  void* aligned = mapping_;
  address_ = static_cast<std::byte*>(std::align(kHugePageBytes, byte_count, aligned, mapped_bytes));
  // The hints of this class only affect speed, so their errors are ignored.
  if (huge_page_offset > 0) madvise(address_, std::min(huge_page_offset, byte_count), MADV_NOHUGEPAGE);
  if (huge_page_offset < byte_count) madvise(address_ + huge_page_offset, byte_count - huge_page_offset, MADV_HUGEPAGE);
}

MappedRegion::MappedRegion(MappedRegion&& other) noexcept { *this = std::move(other); }

MappedRegion& MappedRegion::operator=(MappedRegion&& other) noexcept {
  std::swap(mapping_, other.mapping_);
  std::swap(address_, other.address_);
  std::swap(byte_count_, other.byte_count_);
  return *this;
}

MappedRegion::~MappedRegion() {
  if (mapping_ != nullptr) munmap(mapping_, byte_count_ + kHugePageBytes);
}

void MappedRegion::populate_range(size_t offset, size_t byte_count) const {
  if (offset < byte_count_) madvise(address_ + offset, std::min(byte_count, byte_count_ - offset), MADV_POPULATE_WRITE);
}

void MappedRegion::discard_tail(size_t offset) const {
  if (offset < byte_count_) madvise(address_ + offset, byte_count_ - offset, MADV_DONTNEED);
}

}  // namespace paulimesh
