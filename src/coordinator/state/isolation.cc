#include "coordinator/state/isolation.h"

#include <algorithm>
#include <cmath>

#include "coordinator/state/file_catalog.h"

namespace paulimesh {
namespace {

constexpr double kMinIsolationSeconds = 10;
constexpr uint32_t kMaxIsolationDoublingCount = 4;
constexpr double kIsolationHistorySeconds = 600;
constexpr double kHungDiskIsolationSeconds = 2;
constexpr double kFullDiskIsolationSeconds = 300;
constexpr const char* kUnreachableReason = "unreachable for its peers";
constexpr size_t kMaxFailedCopyCount = 3;
constexpr uint64_t kMinSufficientDiskBytes = 1 << 20;

bool has_sufficient_disk_space(uint64_t free_bytes, uint64_t insufficient_bytes) {
  return free_bytes > 2 * insufficient_bytes + kMinSufficientDiskBytes;
}

// Otherwise a report about the worker may concern a process that has since been restarted or evicted.
bool is_responsive_peer(const ClusterState& state, const std::string& name) {
  const auto peer = state.workers.find(name);
  return peer != state.workers.end() && peer->second.is_up && peer->second.isolated_until <= state.now &&
         peer->second.heartbeat_at >= state.now - state.options.worker_timeout_seconds / 2 &&
         peer->second.registered_at <= state.now - kMinIsolationSeconds;
}

// Returns the workers that most of the members' probes have on the smaller side of a split.
std::vector<std::string> list_minority_workers(const ClusterState& state, const ActiveAttempt& attempt) {
  std::map<std::string, int> votes;
  for (const MemberState& member : attempt.members) {
    if (!member.report || !member.report->link_probe || member.worker->isolated_until > state.now) continue;
    auto [own_side, other_side] = *member.report->link_probe;
    std::erase_if(other_side, [&](const std::string& name) { return !is_responsive_peer(state, name); });
    own_side.push_back(member.worker->get_name());
    if (other_side.empty() || own_side.size() == other_side.size()) continue;
    const int vote = own_side.size() < other_side.size() ? 1 : -1;
    for (const std::string& name : own_side) votes[name] += vote;
    for (const std::string& name : other_side) votes[name] -= vote;
  }
  std::vector<std::string> names;
  for (const auto& [name, vote] : votes) {
    if (vote > 0 && is_responsive_peer(state, name)) names.push_back(name);
  }
  return names;
}

}  // namespace

void isolate_worker(ClusterState& state, WorkerState& worker, std::string reason) {
  if (state.now > worker.isolated_until + kIsolationHistorySeconds) worker.isolation_count = 0;
  const double seconds =
      std::ldexp(kMinIsolationSeconds, std::min(worker.isolation_count++, kMaxIsolationDoublingCount));
  worker.isolated_until = state.now + seconds;
  worker.health = {std::move(reason), std::nullopt};
  add_event(state, "worker_isolated", {{"worker", worker.get_name()}, {"seconds", seconds}});
}

void isolate_unreachable_holder(ClusterState& state, const FileState& file) {
  if (file.holders.size() != 1 || file.holders.front()->isolated_until > state.now) return;
  WorkerState& holder = *file.holders.front();
  // A holder that has died is about to be evicted.
  if (holder.heartbeat_at < state.now - state.options.worker_timeout_seconds / 2) return;
  const size_t target_count = std::ranges::count_if(state.workers, [&](const auto& entry) {
    return is_usable(state, entry.second) && entry.second.get_identity().machine != holder.get_identity().machine;
  });
  if (file.copy_failures.size() >= std::clamp<size_t>(target_count, 2, kMaxFailedCopyCount)) {
    isolate_worker(state, holder, kUnreachableReason);
  }
}

void isolate_unreachable_worker(ClusterState& state, const ActiveAttempt& attempt) {
  const std::vector<std::string> minority_names = list_minority_workers(state, attempt);
  for (const std::string& name : minority_names) isolate_worker(state, state.workers.at(name), kUnreachableReason);
  if (!minority_names.empty()) return;
  // The unreachable worker scores slightly higher than the one that reports it.
  std::map<std::string, double> scores;
  for (const MemberState& member : attempt.members) {
    if (member.worker->isolated_until > state.now) continue;
    for (const std::string& name : member.worker->report.unreachable_peers) {
      if (!is_responsive_peer(state, name)) continue;
      scores[name] += 1.01;
      scores[member.worker->get_name()] += 1;
    }
  }
  if (scores.empty()) return;
  const auto worst = std::ranges::max_element(scores, {}, [](const auto& score) { return score.second; });
  isolate_worker(state, state.workers.at(worst->first), kUnreachableReason);
}

bool lacks_desired_state(const ClusterState& state, const WorkerState& worker) {
  return state.now > worker.links.unacknowledged_since.value_or(state.now) + kDeliveryTimeoutSeconds;
}

void isolate_unresponsive_worker(ClusterState& state, WorkerState& worker) {
  if (is_usable(state, worker) && count_usable_machines(state) > 2)
    isolate_worker(state, worker, "not receiving the leader's messages");
}

bool has_unusually_full_disk(const ClusterState& state, const WorkerState& worker) {
  size_t other_count = 0;
  size_t sufficient_count = 0;
  for (const auto& [name, other] : state.workers) {
    if (&other == &worker || !is_usable(state, other)) continue;
    ++other_count;
    sufficient_count += other.report.disk_error.empty() &&
                        has_sufficient_disk_space(other.report.disk_free_bytes, worker.report.disk_free_bytes);
  }
  return sufficient_count > 0 && 2 * sufficient_count >= other_count;
}

void isolate_full_worker(ClusterState& state, WorkerState& worker) {
  worker.isolated_until = state.now + kFullDiskIsolationSeconds;
  worker.health = {"out of disk space", worker.report.disk_free_bytes};
  add_event(state, "worker_isolated", {{"worker", worker.get_name()}, {"seconds", kFullDiskIsolationSeconds}});
}

void update_disk_isolation(const ClusterState& state, WorkerState& worker) {
  const std::optional<uint64_t> insufficient_bytes = worker.health.insufficient_disk_bytes;
  const auto has_intact_disk = [&](const auto& entry) {
    return is_usable(state, entry.second) && !entry.second.report.is_disk_failed;
  };
  if (worker.report.is_disk_hung) {
    worker.isolated_until = state.now + kHungDiskIsolationSeconds;
    worker.health = {"blocked by a hung disk", std::nullopt};
  } else if (worker.report.is_disk_failed && std::ranges::any_of(state.workers, has_intact_disk)) {
    worker.isolated_until = state.now + kHungDiskIsolationSeconds;
    worker.health = {"blocked by a failed disk", std::nullopt};
  } else if (insufficient_bytes && has_sufficient_disk_space(worker.report.disk_free_bytes, *insufficient_bytes)) {
    worker.isolated_until = std::min(worker.isolated_until, state.now);
    worker.health.insufficient_disk_bytes.reset();
  }
}

}  // namespace paulimesh
