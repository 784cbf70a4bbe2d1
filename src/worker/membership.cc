#include "worker/membership.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"
#include "engine/peers/worker_group.h"
#include "logging/log.h"
#include "net/checksum.h"
#include "storage/restore_plan.h"

namespace paulimesh {
namespace {

// Larger groups get a proportionally longer link timeout, since all their members connect at the same time.
constexpr size_t kMembersPerLinkTimeout = 128;
// With the default timeout, a dead link is then reported after 24 s.
constexpr size_t kMaxLinkTimeoutFactor = 3;

// The members' clocks differ, so the message has the age of the save.
SaveSchedule::LastSave broadcast_last_save(WorkerGroup group, const SaveSchedule::LastSave& last_save) {
  using Clock = SaveSchedule::Clock;
  std::string message;
  append_value(message, last_save.layer);
  append_value(message, (Clock::now() - last_save.time).count());
  message = group.broadcast_value(std::move(message));
  ByteReader reader(message);
  return {reader.read_value<uint64_t>(), Clock::now() - Clock::duration(reader.read_value<Clock::rep>())};
}

}  // namespace

std::chrono::milliseconds scale_link_timeout(std::chrono::milliseconds timeout, size_t member_count) {
  return timeout * std::min(1 + member_count / kMembersPerLinkTimeout, kMaxLinkTimeoutFactor);
}

uint32_t find_rank(const AttemptPlan& plan, const std::string& name) {
  const auto found = std::ranges::find(plan.members, name, [](const Member& member) { return member.worker.name; });
  if (found == plan.members.end()) throw Interrupted(fmt::format("{} is no member of epoch {}", name, plan.epoch));
  return static_cast<uint32_t>(found - plan.members.begin());
}

std::vector<double> Membership::list_shares() const {
  std::vector<double> shares;
  shares.reserve(plan_.members.size());
  for (const Member& member : plan_.members) shares.push_back(member.share);
  return shares;
}

void Membership::move_terms(Propagation& propagation, const std::vector<double>& shares) {
  const auto start_time = std::chrono::steady_clock::now();
  propagation.join_workers(communicator_.get(), shares);
  move_seconds_ = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void Membership::flush_messages() {
  if (communicator_) communicator_->flush_messages();
}

std::unique_ptr<SocketCommunicator> Membership::connect_members(AttemptPlan plan, uint32_t phase) {
  flush_messages();
  plan_ = std::move(plan);
  rank_ = find_rank(plan_, context_.settings.name);
  std::unique_ptr<SocketCommunicator> communicator;
  if (plan_.members.size() > 1) {
    std::vector<PeerAddress> peers;
    peers.reserve(plan_.members.size());
    for (const Member& member : plan_.members) peers.push_back({member.worker.name, member.worker.address});
    const StreamId stream{compute_checksum(plan_.job_id), plan_.epoch, plan_.run_index, phase};
    const std::chrono::milliseconds timeout = scale_link_timeout(context_.settings.link_timeout, peers.size());
    communicator = std::make_unique<SocketCommunicator>(context_.router, stream, std::move(peers), rank_, context_.tls,
                                                        WaitOptions{timeout, &state_.get_cancellation_flag()});
  }
  return std::exchange(communicator_, std::move(communicator));
}

void Membership::start_attempt(Propagation& propagation, const AttemptPlan& plan) {
  if (plan.epoch != plan.attempt_id) {
    throw Interrupted(fmt::format("{} has no state of attempt {}", context_.settings.name, plan.attempt_id));
  }
  connect_members(plan, 0);
  if (plan.series_state && restore_series_state(propagation, *plan.series_state)) return;
  if (plan.checkpoint) {
    import_checkpoint(propagation, *plan.checkpoint);
  } else {
    propagation.load_observable(rank_);
  }
  if (!saved_digest_ && (plan.checkpoint || communicator_)) move_terms(propagation, list_shares());
  if (plan.checkpoint) log_event("restore_finished", {{"job", plan.job_id}, {"epoch", plan.epoch}});
}

FileFetcher Membership::make_fetcher() const {
  return {.tls = context_.tls,
          .wait = {context_.settings.link_timeout, &state_.get_cancellation_flag()},
          .local_store = &context_.store,
          .health = &context_.health,
          .report_wait = [&](const std::string& message) {
            state_.update_report([&](AttemptReport& report) { report.message = message; });
          }};
}

bool Membership::restore_series_state(Propagation& propagation, const FileLocation& location) {
  std::string state;
  try {
    if (rank_ == 0) state = make_fetcher().read_content(location);
  } catch (const FileUnavailable& error) {
    log_warning("series_state_unavailable", {{"job", plan_.job_id}, {"message", error.what()}});
  }
  state = WorkerGroup(communicator_.get()).broadcast_value(std::move(state));
  if (state.empty()) return false;
  propagation.restore_state(state);
  if (!propagation.is_finished()) move_terms(propagation, list_shares());
  log_event("series_state_restored", {{"job", plan_.job_id}, {"step", propagation.get_progress().step_index}});
  return true;
}

void Membership::import_checkpoint(Propagation& propagation, const CheckpointSource& checkpoint) {
  log_event("restore_started", {{"job", plan_.job_id}, {"epoch", plan_.epoch}, {"step", checkpoint.step_index}});
  const FileFetcher fetcher = make_fetcher();
  std::string state = rank_ == 0 ? fetcher.read_content(checkpoint.state_file) : "";
  propagation.restore_state(WorkerGroup(communicator_.get()).broadcast_value(std::move(state)));
  if (const uint64_t step_index = propagation.get_progress().step_index; step_index != checkpoint.step_index) {
    throw AccountingError(fmt::format("file {} is of step {}, expected step {}", checkpoint.state_file.file.name,
                                      step_index, checkpoint.step_index));
  }
  const std::vector<FileLocation>& files = checkpoint.term_files;
  const bool is_refused_operator = plan_.refusal && plan_.stop_step_index == checkpoint.step_index;
  read_slice_chunks(
      fetcher,
      checkpoint.own_slices ? *checkpoint.own_slices : locate_slices(files, plan_restore(files, plan_.members)[rank_]),
      [&](const ChunkReader& read_chunk) {
        is_refused_operator ? hash_checkpoint(propagation, read_chunk) : propagation.import_terms(read_chunk);
      });
  log_event("restore_imported", {{"job", plan_.job_id}, {"epoch", plan_.epoch}});
}

void Membership::hash_checkpoint(Propagation& propagation, const ChunkReader& read_chunk) {
  const std::array<uint64_t, 2> local_hash = propagation.hash_terms(read_chunk);
  std::vector<uint64_t> total(local_hash.begin(), local_hash.end());
  WorkerGroup(communicator_.get()).sum_words(total);
  saved_digest_ = propagation.compute_digest({total[0], total[1]});
}

bool Membership::resize_attempt(Propagation& propagation, const AttemptPlan& plan,
                                const SaveSchedule::LastSave& last_save) {
  auto previous_communicator = connect_members(plan, 0);
  const std::string state =
      WorkerGroup(communicator_.get()).broadcast_value(rank_ == 0 ? propagation.save_state() : "");
  const SaveSchedule::LastSave first_member_save = broadcast_last_save(WorkerGroup(communicator_.get()), last_save);
  if (plan.members[rank_].is_joining) {
    propagation.restore_state(state);
    inherited_save_ = first_member_save;
  }
  move_terms(propagation, list_shares());
  if (plan.members[rank_].share == 0) return false;

  AttemptPlan remaining = plan;
  if (std::erase_if(remaining.members, [](const Member& member) { return member.share == 0; }) > 0) {
    previous_communicator = connect_members(std::move(remaining), 1);
    move_terms(propagation, list_shares());
  }
  return true;
}

}  // namespace paulimesh
