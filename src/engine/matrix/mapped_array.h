#pragma once

#include <cstddef>
#include <span>
#include <type_traits>

#include "base/buffer.h"
#include "base/mapped_region.h"

namespace paulimesh::matrix {

// A zero-filled array of fixed size that is charged to a MemoryBudget. It has huge pages, for random access.
template <typename T>
class MappedArray {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  explicit MappedArray(MemoryBudget& budget, size_t count = 0) : reservation_(budget) { assign_zeros(count); }

  // Releases the present memory first. Throws LimitExceeded.
  void assign_zeros(size_t count) {
    region_ = {};
    size_ = 0;
    reservation_.set_bytes(count * sizeof(T));
    if (count != 0) region_ = MappedRegion(count * sizeof(T), 0);
    size_ = count;
  }

  [[nodiscard]] T* data() const { return reinterpret_cast<T*>(region_.get_address()); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] T* begin() const { return data(); }
  [[nodiscard]] T* end() const { return data() + size_; }
  T& operator[](size_t index) const { return data()[index]; }

 private:
  Reservation reservation_;
  MappedRegion region_;
  size_t size_ = 0;
};

}  // namespace paulimesh::matrix
