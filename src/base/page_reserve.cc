#include "base/page_reserve.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <tuple>

#include "base/resident_memory.h"

namespace paulimesh {
namespace {

// The reserve leaves this much of the expected size unfilled, so that small changes of the heap move no pages.
constexpr uint64_t kUnfilledBytes = 32 << 20;
// The time in which the process touches the pages that were freed for it.
constexpr std::chrono::milliseconds kFillDelay{100};
constexpr int kMaxNiceIncrement = 19;

// An allocation can call the static methods, so none may happen under `mutex`.
struct CurrentPageReserve {
  std::mutex mutex;  // Guards changes of `instance`, and the members of all instances.
  std::atomic<PageReserve*> instance = nullptr;
};

CurrentPageReserve& get_current_page_reserve() {
  static CurrentPageReserve current;
  return current;
}

}  // namespace

PageReserve::PageReserve(uint64_t capacity_bytes, uint32_t thread_count)
    : stack_capacity_bytes_(capacity_bytes / thread_count / kHugePageBytes * kHugePageBytes) {
  while (stacks_.size() < thread_count) stacks_.push_back({MappedRegion(stack_capacity_bytes_, 0)});
  for (PageStack& stack : stacks_)
    threads_.emplace_back([this, &stack](const std::stop_token& stop_token) { fill_stack(stack, stop_token); });
  CurrentPageReserve& current = get_current_page_reserve();
  const std::scoped_lock lock(current.mutex);
  if (current.instance == nullptr) current.instance = this;
}

PageReserve::~PageReserve() {
  const std::scoped_lock lock(get_current_page_reserve().mutex);
  close_reserve();
}

void PageReserve::set_expected_growth(uint64_t byte_count) {
  const std::scoped_lock lock(get_current_page_reserve().mutex);
  const uint64_t resident_bytes = read_resident_bytes();
  const uint64_t reserved_bytes = sum_stack_bytes();
  expected_resident_bytes_ = resident_bytes - std::min(resident_bytes, reserved_bytes) + byte_count;
  if (reserved_bytes > byte_count) release_bytes(reserved_bytes - byte_count);
}

uint64_t PageReserve::get_reserved_bytes() const {
  const std::scoped_lock lock(get_current_page_reserve().mutex);
  return sum_stack_bytes();
}

void PageReserve::release_for_allocation(uint64_t resident_bytes, uint64_t byte_count) {
  CurrentPageReserve& current = get_current_page_reserve();
  if (current.instance == nullptr) return;
  const std::scoped_lock lock(current.mutex);
  PageReserve* const reserve = current.instance;
  if (reserve == nullptr || resident_bytes + byte_count + kUnfilledBytes <= reserve->expected_resident_bytes_) return;
  reserve->next_fill_time_ = std::chrono::steady_clock::now() + kFillDelay;
  if (resident_bytes + byte_count <= reserve->expected_resident_bytes_ || reserve->sum_stack_bytes() == 0) return;
  // Another thread may have released pages since the caller read `resident_bytes`.
  const uint64_t required_bytes = read_resident_bytes() + byte_count;
  reserve->release_bytes(required_bytes - std::min(required_bytes, reserve->expected_resident_bytes_));
}

void PageReserve::close_current() {
  CurrentPageReserve& current = get_current_page_reserve();
  const std::scoped_lock lock(current.mutex);
  if (PageReserve* const reserve = current.instance) reserve->close_reserve();
}

void PageReserve::close_reserve() {
  release_bytes(sum_stack_bytes());
  CurrentPageReserve& current = get_current_page_reserve();
  if (current.instance == this) current.instance = nullptr;
}

uint64_t PageReserve::sum_stack_bytes() const {
  uint64_t byte_count = 0;
  for (const PageStack& stack : stacks_) byte_count += stack.resident_bytes;
  return byte_count;
}

void PageReserve::release_bytes(uint64_t byte_count) {
  uint64_t remaining_bytes = (byte_count + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  for (PageStack& stack : stacks_) {
    const uint64_t freed_bytes = std::min(remaining_bytes, stack.resident_bytes);
    if (freed_bytes == 0) continue;
    remaining_bytes -= freed_bytes;
    stack.resident_bytes -= freed_bytes;
    madvise(stack.region.get_address() + stack.resident_bytes, freed_bytes, MADV_DONTNEED);
  }
}

void PageReserve::fill_stack(PageStack& stack, const std::stop_token& stop_token) {
  std::ignore = nice(kMaxNiceIncrement);  // On Linux this applies to the calling thread.
  CurrentPageReserve& current = get_current_page_reserve();
  while (!stop_token.stop_requested()) {
    // A thread with this priority may be descheduled for long, so it makes no system call under the mutex.
    const uint64_t resident_bytes = read_resident_bytes();
    const uint64_t limit_bytes = get_resident_limit_bytes();
    std::unique_lock lock(current.mutex);
    const uint64_t offset = stack.resident_bytes;
    const uint64_t max_bytes = std::min(expected_resident_bytes_, limit_bytes != 0 ? limit_bytes : UINT64_MAX);
    if (current.instance != this || offset == stack_capacity_bytes_ || resident_bytes + kUnfilledBytes >= max_bytes ||
        std::chrono::steady_clock::now() < next_fill_time_) {
      stopped_.wait_for(lock, stop_token, kFillDelay, [] { return false; });
      continue;
    }
    lock.unlock();
    stack.region.populate_range(offset, kHugePageBytes);
    lock.lock();
    const bool is_on_top = current.instance == this && stack.resident_bytes == offset;
    if (is_on_top) stack.resident_bytes += kHugePageBytes;
    lock.unlock();
    if (!is_on_top) madvise(stack.region.get_address() + offset, kHugePageBytes, MADV_DONTNEED);
  }
}

}  // namespace paulimesh
