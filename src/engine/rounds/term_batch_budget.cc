#include "engine/rounds/term_batch_budget.h"

#include <malloc.h>

#include <algorithm>

namespace paulimesh {
namespace {

// Term batches and messages get between these fractions of the operator's size. Beyond kPreferredTermBatchBytes, larger
// exchange batches gain little time. They get at most a third of the free memory, and the rest stays for the new terms.
constexpr uint64_t kSmallOperatorDivisor = 10;
constexpr uint64_t kLargeOperatorDivisor = 24;
constexpr uint64_t kPreferredTermBatchBytes = 128 << 20;
constexpr uint64_t kMinTermBatchBytes = 12 << 20;
// Each exchange batch has its own exchanges, and their cost grows with the peers. See journal/scaling.md.
constexpr uint64_t kMinTermBatchBytesPerPeer = 4 << 20;
// The memory that a candidate takes in a crossing term batch depends on the circuit, so each exchange batch measures
// it.
constexpr double kMinCandidateBytes = 200;
constexpr double kCandidateBytesMargin = 1.25;
constexpr double kCandidateBytesDecay = 0.995;

}  // namespace

uint64_t TermBatchBudget::get_allowance() const {
  const uint64_t term_batch_bytes = budget_.get_used_bytes();
  const uint64_t operator_bytes = parent_.get_used_bytes() - term_batch_bytes;
  const uint64_t min_bytes =
      std::clamp((worker_count_ - 1) * kMinTermBatchBytesPerPeer, kMinTermBatchBytes, kPreferredTermBatchBytes);
  const uint64_t proportional_bytes = std::clamp(kPreferredTermBatchBytes, operator_bytes / kLargeOperatorDivisor,
                                                 operator_bytes / kSmallOperatorDivisor);
  return std::min(std::max(proportional_bytes, min_bytes), parent_.get_free_bytes() / 3 + term_batch_bytes / 3);
}

uint64_t TermBatchBudget::get_candidate_limit() const {
  return static_cast<uint64_t>(static_cast<double>(get_allowance()) / candidate_bytes_);
}

uint64_t TermBatchBudget::get_exchange_batch_size() const {
  return get_candidate_limit() / kConcurrentExchangeBatchCount + 1;
}

uint64_t TermBatchBudget::get_safe_exchange_batch_count() const {
  return std::max<uint64_t>(parent_.get_free_bytes() / (get_allowance() + 1), 1) * kConcurrentExchangeBatchCount;
}

bool TermBatchBudget::record_exchange_batch(uint64_t candidate_count, uint64_t byte_count, bool has_new_term_batches) {
  const bool is_too_large = byte_count > get_allowance() / kConcurrentExchangeBatchCount;
  const double measured_bytes = static_cast<double>(byte_count) / static_cast<double>(candidate_count + 1);
  candidate_bytes_ = has_new_term_batches && is_too_large
                         ? std::clamp(measured_bytes * kCandidateBytesMargin, candidate_bytes_, 2 * candidate_bytes_)
                         : std::max(kMinCandidateBytes, candidate_bytes_ * kCandidateBytesDecay);
  return is_too_large;
}

void TermBatchBudget::trim_heap() const {
  if (parent_.get_free_bytes() < parent_.get_used_bytes()) malloc_trim(0);
}

}  // namespace paulimesh
