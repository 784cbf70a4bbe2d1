#include "engine/rounds/exchange_batch_planner.h"

#include <algorithm>
#include <numeric>

namespace paulimesh {
namespace {

// Larger than a local term batch, because each term batch adds a section to every message.
constexpr uint64_t kCrossingTermBatchSize = 4096;
// The load of a term batch is its size in these parts of an exchange batch.
constexpr uint64_t kExchangeBatchLoad = 1 << 20;
// Exchange batch sizes follow the measured memory after this many exchange batches for each runner.
constexpr uint64_t kMaxExchangeBatchesPerRunner = 8;

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

uint64_t take_last_word(std::vector<uint64_t>& words) {
  const uint64_t word = words.back();
  words.pop_back();
  return word;
}

}  // namespace

ExchangeBatchPlanner::ExchangeBatchPlanner(WorkerGroup& workers, const TermBatchBudget& term_batch_budget,
                                           const CrossingHistogram& histogram, uint32_t thread_count)
    : workers_(workers), term_batch_budget_(term_batch_budget) {
  const uint64_t candidate_count = std::accumulate(histogram.counts.begin(), histogram.counts.end(), uint64_t{0});
  const uint64_t exchange_batch_size = term_batch_budget.get_exchange_batch_size();
  const uint64_t term_batch_size =
      choose_term_batch_size(std::min(candidate_count, exchange_batch_size), kCrossingTermBatchSize, thread_count);
  std::vector<uint64_t> demands(histogram.counts.begin(), histogram.counts.end());
  for (uint64_t& count : demands) count = divide_rounding_up(count, term_batch_size);
  demands.push_back(histogram.max_crossing_count);
  demands.push_back(divide_rounding_up(candidate_count, exchange_batch_size));
  workers.maximize_words(demands);
  exchange_batch_count_ = take_last_word(demands);
  const auto max_crossing_count = static_cast<uint32_t>(take_last_word(demands));

  constexpr uint64_t kMaxDemand = CandidateList::kMaxTermBatchCount - kCrossingBinCount;
  const uint64_t divisor = std::accumulate(demands.begin(), demands.end(), uint64_t{0}) / kMaxDemand + 1;
  // The exchange batches with the most exchanges start first, so that shorter ones can fill their waits.
  for (uint32_t bin = kCrossingBinCount; bin-- > 0;) {
    layout_[bin] = {static_cast<uint32_t>(crossing_counts_.size()),
                    static_cast<uint32_t>(divide_rounding_up(demands[bin], divisor))};
    crossing_counts_.insert(crossing_counts_.end(), layout_[bin].term_batch_count,
                            bin == kCrossingBinCount - 1 ? max_crossing_count : bin);
  }
}

std::optional<std::vector<ExchangeBatch>> ExchangeBatchPlanner::plan_exchange_batches(
    std::span<const uint64_t> term_batch_sizes, bool requests_split) {
  std::vector<ExchangeBatch> exchange_batches;
  if (exchange_batch_count_ <= kConcurrentExchangeBatchCount) {
    while (!is_finished()) {
      exchange_batches.push_back(take_exchange_batch(
          term_batch_sizes, divide_rounding_up(term_batch_sizes.size() - next_term_batch_, exchange_batch_count_--)));
    }
    return exchange_batches;
  }

  const uint64_t exchange_batch_size = term_batch_budget_.get_exchange_batch_size();
  const uint64_t max_exchange_batch_count = kMaxExchangeBatchesPerRunner * kConcurrentExchangeBatchCount;
  std::vector<uint64_t> loads;
  for (const uint64_t size : term_batch_sizes.subspan(next_term_batch_))
    loads.push_back(size * kExchangeBatchLoad / exchange_batch_size);
  // The maximum of this difference gives the smallest safe count of any worker.
  loads.push_back(max_exchange_batch_count -
                  std::min(term_batch_budget_.get_safe_exchange_batch_count(), max_exchange_batch_count));
  loads.push_back(requests_split && next_term_batch_ == 0 ? 1 : 0);
  workers_.maximize_words(loads);
  if (take_last_word(loads) != 0) return std::nullopt;
  const uint64_t exchange_batch_count = max_exchange_batch_count - take_last_word(loads);
  for (size_t first = 0, end = 0; first < loads.size() && exchange_batches.size() < exchange_batch_count; first = end) {
    uint64_t load = loads[end++];
    while (end < loads.size() && (load += loads[end]) <= kExchangeBatchLoad) ++end;
    exchange_batches.push_back(take_exchange_batch(term_batch_sizes, end - first));
  }
  return exchange_batches;
}

ExchangeBatch ExchangeBatchPlanner::take_exchange_batch(std::span<const uint64_t> term_batch_sizes,
                                                        size_t term_batch_count) {
  const std::span<const uint64_t> sizes = term_batch_sizes.subspan(next_term_batch_, term_batch_count);
  const ExchangeBatch exchange_batch{next_term_batch_,
                                     std::span(crossing_counts_).subspan(next_term_batch_, term_batch_count),
                                     std::accumulate(sizes.begin(), sizes.end(), uint64_t{0})};
  next_term_batch_ += static_cast<uint32_t>(term_batch_count);
  return exchange_batch;
}

}  // namespace paulimesh
