#pragma once

#include <array>
#include <complex>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/arithmetic.h"
#include "base/buffer.h"
#include "engine/operator/execution_context.h"

namespace paulimesh {

// Sparse vectors, one for each factor, over the basis states, which are bit masks. Amplitudes are added in fixed point,
// so they do not depend on the threads or workers that contribute to them.
class AmplitudeTable {
 public:
  using FixedAmplitude = std::array<FixedPoint, 2>;  // The real and the imaginary part.
  struct Amplitude {
    uint32_t factor = 0;
    std::complex<double> value;

    // Returns the real part of the product with the conjugate of `other`.
    [[nodiscard]] double multiply_conjugate(const Amplitude& other) const {
      return value.real() * other.value.real() + value.imag() * other.value.imag();
    }
  };
  using MaskVisitor =
      std::function<void(std::span<const uint64_t> mask, std::span<const Amplitude> amplitudes, uint32_t thread_index)>;

  // Masks with equal first `group_word_count` words are visited consecutively by one thread, in lexicographic order.
  AmplitudeTable(ExecutionContext& context, size_t mask_word_count, size_t group_word_count);

  // May be called from all threads of the context's pool.
  void add_amplitude(const uint64_t* mask, uint32_t factor, FixedAmplitude amplitude, uint32_t thread_index);
  // Collective, and follows the last add_amplitude. Calls `visit_mask` in parallel with the nonzero amplitudes of each
  // mask, on exactly one worker. The masks stay valid as long as the table.
  void visit_masks(const MaskVisitor& visit_mask);

 private:
  // A record is the mask's words, the factor, and the two parts of the amplitude.
  struct Shard {
    explicit Shard(MemoryBudget& budget) : records(budget), slots(budget) {}

    std::mutex mutex;
    Buffer<uint64_t> records;
    Buffer<uint32_t> slots;  // A hash index with linear probing. A used slot has its record's index plus 1.
  };
  struct alignas(kCacheLineBytes) PendingRecords {
    Buffer<uint64_t> words;
  };

  [[nodiscard]] uint64_t hash_mask(const uint64_t* mask) const;  // Of its group.
  [[nodiscard]] uint64_t hash_key(const uint64_t* record) const;
  uint32_t& find_slot(Shard& shard, const uint64_t* record, uint64_t key_hash) const;
  // `records` are the pending ones of one thread.
  void merge_records(Shard& shard, std::span<const uint64_t> records) const;
  void flush_pending_records();
  void send_to_owners();
  void visit_shard(Shard& shard, const MaskVisitor& visit_mask, uint32_t thread_index) const;

  ExecutionContext& context_;
  size_t mask_word_count_;
  size_t group_word_count_;
  size_t record_word_count_;
  std::deque<Shard> shards_;
  std::vector<PendingRecords> pending_;  // By thread and then by shard.
};

}  // namespace paulimesh
