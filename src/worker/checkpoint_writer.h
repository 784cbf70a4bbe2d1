#pragma once

#include <future>
#include <optional>
#include <string>
#include <system_error>

#include "engine/propagation.h"
#include "protocol/messages.h"
#include "worker/attempt_state.h"
#include "worker/worker_context.h"

namespace paulimesh {

// Writes one member's parts of the checkpoints of an attempt, and puts each in the report once it is synced.
class CheckpointWriter {
 public:
  CheckpointWriter(WorkerContext& context, AttemptState& state) : context_(context), state_(state) {}

  // Returns once `propagation` may advance again. Syncing continues in the background. Only rank 0 saves a series
  // state; see SavedPart.
  void start_save(Propagation& propagation, const AttemptPlan& plan, uint32_t rank, bool is_series_state = false);
  [[nodiscard]] bool is_saving() const;
  // Returns whether the last save, if any, succeeded.
  bool wait_for_save();
  // If the last save has failed, reports its part without a file, so that the leader abandons the checkpoint and
  // ignores further saves of its step. Until then the failure is only a message, and the save may be repeated.
  void abandon_failed_save();

 private:
  void publish_part(const SavedPart& part);
  void publish_disk_failure(const SavedPart& part, const std::system_error& error);
  void publish_failure(SavedPart part, const std::string& cause);

  WorkerContext& context_;
  AttemptState& state_;
  std::optional<SavedPart> failed_part_;  // Of the last save.
  double min_bytes_per_term_ = 0;         // From the last save, if it has filled the disk.
  bool is_abandoned_ = false;
  std::future<void> background_sync_;
};

}  // namespace paulimesh
