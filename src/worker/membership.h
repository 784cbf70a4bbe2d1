#pragma once

#include <memory>
#include <vector>

#include "engine/propagation.h"
#include "net/socket_communicator.h"
#include "protocol/messages.h"
#include "worker/attempt_state.h"
#include "worker/save_schedule.h"
#include "worker/slice_import.h"
#include "worker/worker_context.h"

namespace paulimesh {

// Returns the link timeout of a group of `member_count` members.
std::chrono::milliseconds scale_link_timeout(std::chrono::milliseconds timeout, size_t member_count);

// Brings one member's Propagation into an epoch, and holds the communicator of that epoch. The methods that take a
// Propagation are collective.
class Membership {
 public:
  Membership(WorkerContext& context, AttemptState& state) : context_(context), state_(state) {}

  // Starts from the checkpoint of `plan`, or from layer 0. A checkpoint of the refused operator is not loaded, since it
  // may not fit: `propagation` then has only its state, and get_saved_digest has a value.
  void start_attempt(Propagation& propagation, const AttemptPlan& plan);
  // For present and joining members. Returns false for a member that has handed over its terms and left. Only a
  // present member has a `last_save`.
  bool resize_attempt(Propagation& propagation, const AttemptPlan& plan, const SaveSchedule::LastSave& last_save = {});
  void move_terms(Propagation& propagation, const std::vector<double>& shares);
  void flush_messages();

  // Lists only the members with a positive share.
  [[nodiscard]] const AttemptPlan& get_plan() const { return plan_; }
  [[nodiscard]] uint32_t get_rank() const { return rank_; }
  // Null for a single member.
  [[nodiscard]] SocketCommunicator* get_communicator() const { return communicator_.get(); }
  [[nodiscard]] std::vector<double> list_shares() const;
  // The duration of the last move_terms.
  [[nodiscard]] double get_move_seconds() const { return move_seconds_; }
  [[nodiscard]] const std::optional<std::string>& get_saved_digest() const { return saved_digest_; }
  // For a member that has joined: rank 0's last save at that time.
  [[nodiscard]] const std::optional<SaveSchedule::LastSave>& get_inherited_save() const { return inherited_save_; }

 private:
  // Returns the previous communicator, which the Propagation refers to until its next join_workers.
  std::unique_ptr<SocketCommunicator> connect_members(AttemptPlan plan, uint32_t phase);
  [[nodiscard]] FileFetcher make_fetcher() const;
  // Returns false on all members if the file cannot be read.
  bool restore_series_state(Propagation& propagation, const FileLocation& location);
  void import_checkpoint(Propagation& propagation, const CheckpointSource& checkpoint);
  void hash_checkpoint(Propagation& propagation, const ChunkReader& read_chunk);

  WorkerContext& context_;
  AttemptState& state_;
  AttemptPlan plan_;
  uint32_t rank_ = 0;
  double move_seconds_ = 0;
  std::optional<std::string> saved_digest_;
  std::optional<SaveSchedule::LastSave> inherited_save_;
  std::unique_ptr<SocketCommunicator> communicator_;
};

// Throws Interrupted if the worker `name` is no member.
uint32_t find_rank(const AttemptPlan& plan, const std::string& name);

}  // namespace paulimesh
