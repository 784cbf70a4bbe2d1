#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>

#include "base/memory_budget.h"

namespace paulimesh {

inline constexpr size_t kCacheLineBytes = 64;

// Holds bytes of a MemoryBudget until it is destroyed.
class Reservation {
 public:
  explicit Reservation(MemoryBudget& budget) : budget_(&budget) {}
  Reservation(Reservation&& other) noexcept : budget_(other.budget_), bytes_(std::exchange(other.bytes_, 0)) {}
  Reservation& operator=(Reservation&& other) noexcept {
    std::swap(budget_, other.budget_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Reservation() {
    if (bytes_ != 0) budget_->release_bytes(bytes_);
  }

  // Throws LimitExceeded, and then keeps the present size.
  void set_bytes(uint64_t byte_count) {
    if (byte_count > bytes_) budget_->reserve_bytes(byte_count - bytes_);
    if (byte_count < bytes_) budget_->release_bytes(bytes_ - byte_count);
    bytes_ = byte_count;
  }
  [[nodiscard]] uint64_t get_bytes() const { return bytes_; }

 private:
  MemoryBudget* budget_;
  uint64_t bytes_ = 0;
};

// A growable, cache-line-aligned array that is charged to a MemoryBudget and never initializes its elements.
// Kernels may read and write up to kPaddingBytes past the last reserved element.
template <typename T>
class Buffer {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  static constexpr size_t kPaddingBytes = 2 * kCacheLineBytes;

  explicit Buffer(MemoryBudget& budget) : reservation_(budget) {}

  [[nodiscard]] T* data() const { return elements_.get(); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] T* begin() const { return data(); }
  [[nodiscard]] T* end() const { return data() + size_; }
  T& operator[](size_t index) const { return data()[index]; }
  [[nodiscard]] size_t get_byte_count() const { return reservation_.get_bytes(); }
  void clear() { size_ = 0; }
  void release_memory() {
    elements_.reset();
    size_ = capacity_ = 0;
    reservation_.set_bytes(0);
  }
  void push_back(const T& element) {
    *reserve_tail(1) = element;
    ++size_;
  }

  // Makes room for `count` elements after the last one and returns their address. set_end then commits them.
  T* reserve_tail(size_t count) {
    if (size_ + count > capacity_ || !elements_) grow_capacity(size_ + count);
    return end();
  }
  // Like reserve_tail, but it leaves little room for growth.
  T* reserve_tight_tail(size_t count) {
    if (size_ + count > capacity_) [[unlikely]]
      set_capacity(round_capacity(size_ + count + size_ / 8 + 16));
    return end();
  }
  void set_end(const T* new_end) { size_ = new_end - data(); }

  // Replaces the contents, and leaves no room for growth.
  void assign_zeros(size_t count) {
    release_memory();
    set_capacity(count);
    set_end(std::fill_n(data(), count, T{}));
  }

  // Keeps the first `count` elements, and returns memory if they fill little of it.
  void truncate_elements(size_t count) {
    size_ = count;
    if (count + count / 2 + 16 < capacity_) set_capacity(round_capacity(count + count / 8 + 1));
  }

  // Discards the contents and returns an array of `count` elements.
  T* reset_size(size_t count) {
    size_ = 0;
    reserve_tail(count);
    size_ = count;
    return data();
  }

 private:
  // An aligned allocation of the C library splits off small chunks, which keep freed neighbors from merging. So the
  // elements are aligned within a plain one.
  // NOLINTBEGIN(cppcoreguidelines-no-malloc)
  struct Deleter {
    void operator()(T* /*elements*/) const { std::free(allocation); }
    void* allocation;
  };
  static std::unique_ptr<T, Deleter> allocate_elements(size_t byte_count) {
    size_t allocated_bytes = byte_count + kCacheLineBytes - alignof(std::max_align_t);
    void* const allocation = std::malloc(allocated_bytes);
    if (allocation == nullptr) throw std::bad_alloc();
    void* elements = allocation;
    return {static_cast<T*>(std::align(kCacheLineBytes, byte_count, elements, allocated_bytes)), {allocation}};
  }
  // NOLINTEND(cppcoreguidelines-no-malloc)

  // Rounds up to three significant bits, so that the allocator can reuse one buffer's memory for another.
  static size_t round_capacity(size_t count) { return ((count - 1) | (std::bit_floor(count) - 1) / 4) + 1; }

  __attribute__((noinline)) void grow_capacity(size_t required_count) {
    set_capacity(required_count + std::max<size_t>(required_count / 2, 16));
  }

  void set_capacity(size_t capacity) {
    const size_t byte_count = capacity * sizeof(T) + kPaddingBytes;
    reservation_.set_bytes(reservation_.get_bytes() + byte_count);
    std::unique_ptr<T, Deleter> grown = allocate_elements(byte_count);
    if (size_ != 0) std::memcpy(grown.get(), data(), size_ * sizeof(T));
    elements_ = std::move(grown);
    capacity_ = capacity;
    reservation_.set_bytes(byte_count);
  }

  Reservation reservation_;
  std::unique_ptr<T, Deleter> elements_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace paulimesh
