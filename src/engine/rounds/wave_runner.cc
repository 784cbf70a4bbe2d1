#include "engine/rounds/wave_runner.h"

#include <algorithm>

#include "engine/rounds/lane_messages.h"

namespace paulimesh {
namespace {

std::vector<bool> find_nonempty_messages(const std::vector<std::string>& messages) {
  std::vector<bool> is_nonempty(messages.size());
  for (size_t peer = 0; peer < messages.size(); ++peer) is_nonempty[peer] = !messages[peer].empty();
  return is_nonempty;
}

}  // namespace

WaveRunner::WaveRunner(WorkerOperator& state, const CandidateList& candidates, LaneBudget& lane_budget)
    : state_(state),
      candidates_(candidates),
      lane_budget_(lane_budget),
      budget_(UINT64_MAX, &lane_budget.get_budget()),
      message_bytes_(budget_) {}

void WaveRunner::start_wave(const RoundContext& context, const Wave& wave) {
  context_ = &context;
  wave_ = wave;
  crossing_index_ = 0;
  peak_bytes_ = 0;
  has_new_lanes_ = lanes_.empty();
  for (size_t index = 0; index < wave.crossing_counts.size(); ++index) {
    active_lanes_.push_back(index < lanes_.size() ? &lanes_[index] : &lanes_.emplace_back(budget_));
  }
  advance_lanes([&](Lane& lane, size_t index, Workspace&) {
    candidates_.load_lane(wave.first_lane + static_cast<uint32_t>(index), context.gates.begin, lane);
  });
  send_requests();
}

void WaveRunner::advance_wave() {
  std::vector<std::string> messages = state_.workers.finish_exchange(exchange_);
  message_bytes_.set_bytes(0);
  split_sections(messages, active_lanes_, message_bytes_);
  if (!awaits_replies_) return serve_requests();
  ++crossing_index_;
  advance_lanes(
      [&](Lane& lane, size_t, Workspace& workspace) { state_.kernels->apply_replies(*context_, lane, workspace); });
  send_requests();
}

void WaveRunner::advance_lanes(const LaneTask& prepare_lane) {
  std::vector<uint8_t> is_finished(active_lanes_.size());
  for (bool is_first_pass = true;; is_first_pass = false) {
    state_.pool.run_tasks(active_lanes_.size(), [&](size_t index, uint32_t thread_index) {
      Lane& lane = *active_lanes_[index];
      Workspace& workspace = state_.workspaces[thread_index];
      if (is_first_pass) prepare_lane(lane, index, workspace);
      if (is_finished[index] != 0 || !state_.kernels->run_lane(*context_, lane, workspace)) return;
      is_finished[index] = 1;
      if (crossing_index_ < wave_.crossing_counts[index]) {
        state_.kernels->write_requests(*context_, lane, workspace);
      } else if (!lane.blocked.empty()) {
        throw AccountingError("a term has more crossing gates than its lane");
      }
    });
    if (std::find(is_finished.begin(), is_finished.end(), 0) == is_finished.end()) break;
    state_.table->grow_index();
  }
  while (!is_idle() && wave_.crossing_counts[active_lanes_.size() - 1] <= crossing_index_) active_lanes_.pop_back();
}

// A neighbor cannot know whether it gets requests, so it gets a message in any case.
void WaveRunner::send_requests() {
  std::vector<std::string> messages =
      join_sections(active_lanes_, state_.workers.get_size(), state_.pool, message_bytes_);
  peak_bytes_ = std::max(peak_bytes_, budget_.get_used_bytes());
  if (is_idle()) return finish_wave();
  requested_peers_ = find_nonempty_messages(messages);
  const std::vector<bool>& neighbors = context_->routing->neighbors;
  exchange_ = state_.workers.start_exchange(std::move(messages), neighbors, neighbors);
  awaits_replies_ = false;
}

void WaveRunner::serve_requests() {
  state_.pool.run_tasks(active_lanes_.size(), [&](size_t index, uint32_t thread_index) {
    state_.kernels->serve_requests(*context_, crossing_index_, *active_lanes_[index], state_.workspaces[thread_index]);
  });
  std::vector<std::string> messages =
      join_sections(active_lanes_, state_.workers.get_size(), state_.pool, message_bytes_);
  peak_bytes_ = std::max(peak_bytes_, budget_.get_used_bytes());
  const std::vector<bool> requesting_peers = find_nonempty_messages(messages);
  exchange_ = state_.workers.start_exchange(std::move(messages), requesting_peers, requested_peers_);
  awaits_replies_ = true;
}

void WaveRunner::finish_wave() {
  message_bytes_.set_bytes(0);
  if (!lane_budget_.record_wave(wave_.candidate_count, peak_bytes_, has_new_lanes_)) return;
  release_lanes();
  lane_budget_.trim_heap();
}

}  // namespace paulimesh
