#pragma once

#include <future>
#include <string>

#include "engine/propagation.h"
#include "protocol/messages.h"
#include "worker/attempt_state.h"
#include "worker/worker_context.h"

namespace paulimesh {

// Writes one member's parts of the checkpoints of an attempt, and puts each in the report once it is synced.
class CheckpointWriter {
 public:
  enum class FailurePolicy : uint8_t {
    kAbandon,  // Report a part without a file, so that the leader abandons the checkpoint.
    kRetry,    // Report only a message; the caller repeats the save.
  };

  CheckpointWriter(WorkerContext& context, AttemptState& state) : context_(context), state_(state) {}

  // Returns once `propagation` may advance again. Syncing continues in the background.
  void start_save(Propagation& propagation, const AttemptPlan& plan, uint32_t rank, FailurePolicy policy);
  [[nodiscard]] bool is_saving() const;
  // Returns whether the last save, if any, succeeded.
  bool wait_for_save();

 private:
  void publish_part(const SavedPart& part);
  void publish_failure(SavedPart part, const std::string& reason, FailurePolicy policy);

  WorkerContext& context_;
  AttemptState& state_;
  bool has_failed_ = false;
  std::future<void> background_sync_;
};

}  // namespace paulimesh
