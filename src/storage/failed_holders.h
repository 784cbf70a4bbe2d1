#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "protocol/messages.h"

namespace paulimesh {

// The workers whose last transfer has failed, so that a reader of many ranges waits for each only once. Thread-safe.
class FailedHolders {
 public:
  void record_outcome(const std::string& worker_name, bool has_failed) {
    const std::scoped_lock lock(mutex_);
    failure_numbers_[worker_name] = has_failed ? ++failure_count_ : 0;
  }

  // Moves those workers to the end, with the latest failure last.
  std::vector<WorkerAddress> sort_holders(std::vector<WorkerAddress> holders) {
    const std::scoped_lock lock(mutex_);
    for (const WorkerAddress& holder : holders) failure_numbers_.try_emplace(holder.name);
    std::ranges::stable_sort(holders, {},
                             [&](const WorkerAddress& holder) { return failure_numbers_.at(holder.name); });
    return holders;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, uint64_t> failure_numbers_;  // 0 after a success.
  uint64_t failure_count_ = 0;
};

}  // namespace paulimesh
