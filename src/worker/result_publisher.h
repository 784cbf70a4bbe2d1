#pragma once

#include <chrono>

#include "base/buffer.h"
#include "worker/attempt_state.h"
#include "worker/worker_context.h"

namespace paulimesh {

// Passes a run's result to the leader: a short one in the attempt's report, and a long one as a file that the report
// names, so that heartbeats stay small.
class ResultPublisher {
 public:
  ResultPublisher(WorkerContext& context, AttemptState& state) : context_(context), state_(state) {}

  // A long result is published before each save, and else at intervals that keep its cost low. It is skipped if the
  // disk rejects it.
  void publish_partial_result(const RunResult& result, bool precedes_save);
  // Throws std::system_error.
  void publish_final_result(const RunResult& result, const std::string& operator_digest);

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kMinInterval{5};

  void publish_result(RunResult result, bool is_final);

  WorkerContext& context_;
  AttemptState& state_;
  Clock::time_point next_time_ = Clock::now() + kMinInterval;
};

}  // namespace paulimesh
