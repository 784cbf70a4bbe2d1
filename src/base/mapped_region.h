#pragma once

#include <cstddef>

namespace paulimesh {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Zero-filled address space that takes memory only where it is written.
class MappedRegion {
 public:
  MappedRegion() = default;
  // Bytes from `huge_page_offset` on use huge pages, so that a small prefix stays cheap. Throws std::bad_alloc.
  MappedRegion(size_t byte_count, size_t huge_page_offset);
  MappedRegion(MappedRegion&& other) noexcept;
  MappedRegion& operator=(MappedRegion&& other) noexcept;
  ~MappedRegion();

  [[nodiscard]] std::byte* get_address() const { return address_; }
  // Takes the page faults of a page-aligned range now, without changing its contents.
  void populate_range(size_t offset, size_t byte_count) const;
  // Returns the memory from the page-aligned `offset` on to the system. It then reads as zeros.
  void discard_tail(size_t offset) const;

 private:
  void* mapping_ = nullptr;
  std::byte* address_ = nullptr;  // `mapping_` rounded up to a huge page.
  size_t byte_count_ = 0;
  size_t huge_page_offset_ = 0;
};

}  // namespace paulimesh
