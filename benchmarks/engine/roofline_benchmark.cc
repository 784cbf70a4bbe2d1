// Measures the limits of this machine that bound the engine, with all processors busy.
#include <fmt/format.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>

#include "base/mapped_region.h"
#include "base/thread_pool.h"

namespace paulimesh {
namespace {

constexpr size_t kByteCount = size_t{2} << 30;  // The size of the `hubbard` operator.
constexpr size_t kWordCount = kByteCount / sizeof(uint64_t);
constexpr size_t kAccessCount = size_t{1} << 24;  // For each thread.
constexpr size_t kBatchSize = 64;
constexpr uint64_t kMultiplyCount = uint64_t{1} << 28;
constexpr double kMultiplyCycles = 3;

double time_tasks(ThreadPool& pool, const std::function<void(size_t index)>& task) {
  const auto start_time = std::chrono::steady_clock::now();
  pool.run_tasks(pool.get_thread_count(), [&](size_t index, uint32_t) { task(index); });
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

// Accesses random words in prefetched batches, as the engine's lookups do.
void access_randomly(uint64_t* words, uint64_t seed, bool writes) {
  std::array<volatile uint64_t*, kBatchSize> addresses{};
  for (size_t batch = 0; batch < kAccessCount / kBatchSize; ++batch) {
    for (volatile uint64_t*& address : addresses) {
      seed = seed * 6364136223846793005 + 1442695040888963407;
      uint64_t* word = words + (seed >> 32) % kWordCount;
      __builtin_prefetch(word);
      address = word;
    }
    for (volatile uint64_t* address : addresses) {
      const uint64_t value = *address;
      if (writes) *address = value + 1;
    }
  }
}

void print_limits() {
  ThreadPool pool;
  pool.set_thread_count(std::thread::hardware_concurrency());
  const size_t thread_count = pool.get_thread_count();
  const MappedRegion region(kByteCount, 0);
  auto* words = reinterpret_cast<uint64_t*>(region.get_address());
  const size_t part_bytes = kByteCount / thread_count / kHugePageBytes * kHugePageBytes;
  const auto total_gigabytes = static_cast<double>(part_bytes * thread_count) / 1e9;

  const double clock_seconds = time_tasks(pool, [](size_t index) {
    for (uint64_t count = 0; count < kMultiplyCount; ++count) asm volatile("imul %0, %0" : "+r"(index));
  });
  fmt::print("threads: {}\nclock: {:.2f} GHz\n", thread_count, kMultiplyCycles * kMultiplyCount / clock_seconds / 1e9);
  fmt::print("first touch: {:.1f} GB/s\n", total_gigabytes / time_tasks(pool, [&](size_t index) {
                                             region.populate_range(index * part_bytes, part_bytes);
                                           }));
  region.populate_range(0, kByteCount);
  constexpr int kPassCount = 8;
  const double stream_seconds = time_tasks(pool, [&](size_t index) {
    uint64_t* part = words + index * part_bytes / sizeof(uint64_t);
    const size_t word_count = part_bytes / sizeof(uint64_t);
    for (int pass = 0; pass < kPassCount; ++pass) {
      for (size_t word = 0; word < word_count; ++word) ++part[word];
      asm volatile("" : : : "memory");
    }
  });
  fmt::print("streaming update in place: {:.1f} GB/s\n", kPassCount * total_gigabytes / stream_seconds);
  for (const bool writes : {false, true}) {
    const double seconds = time_tasks(pool, [&](size_t index) { access_randomly(words, index, writes); });
    fmt::print("random {}: {:.1f} ns for each thread\n", writes ? "update" : "read", seconds / kAccessCount * 1e9);
  }
}

}  // namespace
}  // namespace paulimesh

int main() { paulimesh::print_limits(); }
