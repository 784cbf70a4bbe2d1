#include "coordinator/state/isolation.h"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "coordinator/state/file_catalog.h"

namespace paulimesh {
namespace {

constexpr double kMinIsolationSeconds = 10;
constexpr uint32_t kMaxIsolationDoublingCount = 4;
constexpr double kIsolationHistorySeconds = 600;
constexpr double kFailedLinkHistorySeconds = 30;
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

void set_isolation(WorkerState& worker, IsolationCause cause, Isolation isolation) {
  worker.health.isolations[cause] = std::move(isolation);
  const auto last =
      std::ranges::max_element(worker.health.isolations, {}, [](const auto& entry) { return entry.second.ends_at; });
  worker.isolated_until = last->second.ends_at;
  worker.health.isolation_reason = last->second.reason;
}

double get_isolation_end(const WorkerState& worker, IsolationCause cause) {
  const auto isolation = worker.health.isolations.find(cause);
  return isolation == worker.health.isolations.end() ? 0 : isolation->second.ends_at;
}

void end_isolation(const ClusterState& state, WorkerState& worker, IsolationCause cause) {
  if (get_isolation_end(worker, cause) > state.now) set_isolation(worker, cause, {state.now, {}});
}

// The two sides of a split as one member's probe shows them. The member is on its own side.
struct SplitSides {
  std::vector<std::string> own_side;
  std::vector<std::string> other_side;
};

bool has_failed_link(const WorkerState& worker, const std::vector<std::string>& names) {
  return std::ranges::any_of(names,
                             [&](const std::string& name) { return worker.health.failed_peer_names.contains(name); });
}

// A probe covers only the members. Workers that were isolated shortly before belong to the side opposite to their
// failed links, and would otherwise be missing from the larger side of a split that develops gradually.
void add_omitted_workers(const ClusterState& state, const ActiveAttempt& attempt, SplitSides& sides) {
  const SplitSides probed = sides;
  for (const auto& [name, worker] : state.workers) {
    if (!worker.is_up || worker.health.failed_peer_names.empty() ||
        state.now > get_isolation_end(worker, IsolationCause::kPeerLinks) + kFailedLinkHistorySeconds ||
        std::ranges::count(attempt.members, &worker, &MemberState::worker) > 0) {
      continue;
    }
    const bool is_cut_from_own_side = has_failed_link(worker, probed.own_side);
    if (is_cut_from_own_side != has_failed_link(worker, probed.other_side))
      (is_cut_from_own_side ? sides.other_side : sides.own_side).push_back(name);
  }
}

std::vector<SplitSides> list_probed_splits(const ClusterState& state, const ActiveAttempt& attempt) {
  std::vector<SplitSides> splits;
  for (const MemberState& member : attempt.members) {
    if (!member.report || !member.report->link_probe || member.worker->isolated_until > state.now) continue;
    SplitSides sides{member.report->link_probe->reachable_peers, member.report->link_probe->unreachable_peers};
    std::erase_if(sides.other_side, [&](const std::string& name) { return !is_responsive_peer(state, name); });
    sides.own_side.push_back(member.worker->get_name());
    if (sides.other_side.empty()) continue;
    add_omitted_workers(state, attempt, sides);
    splits.push_back(std::move(sides));
  }
  return splits;
}

// Returns the sum over the probes of 1 for a worker on the smaller side, and -1 for one on the larger side.
std::map<std::string, int> count_minority_votes(const std::vector<SplitSides>& splits) {
  std::map<std::string, int> votes;
  for (const auto& [own_side, other_side] : splits) {
    if (own_side.size() == other_side.size()) continue;
    const int vote = own_side.size() < other_side.size() ? 1 : -1;
    for (const std::string& name : own_side) votes[name] += vote;
    for (const std::string& name : other_side) votes[name] -= vote;
  }
  return votes;
}

// Returns the worker that most failed links lead to or from, with its whole side if the probes show two equal ones.
std::set<std::string> find_least_reachable_workers(const ClusterState& state, const ActiveAttempt& attempt,
                                                   const std::vector<SplitSides>& splits) {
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
  if (scores.empty()) return {};
  const std::string& worst_name =
      std::ranges::max_element(scores, {}, [](const auto& score) { return score.second; })->first;
  std::set<std::string> names{worst_name};
  const auto has_equal_sides = [](const SplitSides& sides) { return sides.own_side.size() == sides.other_side.size(); };
  if (splits.empty() || !std::ranges::all_of(splits, has_equal_sides)) return names;
  for (const auto* side : {&splits.front().own_side, &splits.front().other_side}) {
    if (std::ranges::count(*side, worst_name) == 0) continue;
    std::ranges::copy_if(*side, std::inserter(names, names.end()),
                         [&](const std::string& name) { return is_responsive_peer(state, name); });
  }
  return names;
}

std::set<std::string> list_failed_peers(const ActiveAttempt& attempt, const std::string& name) {
  std::set<std::string> peer_names;
  for (const MemberState& member : attempt.members) {
    const std::vector<std::string>& unreachable_names = member.report && member.report->link_probe
                                                            ? member.report->link_probe->unreachable_peers
                                                            : member.worker->report.unreachable_peers;
    if (member.worker->get_name() == name) peer_names.insert(unreachable_names.begin(), unreachable_names.end());
    if (std::ranges::count(unreachable_names, name) > 0) peer_names.insert(member.worker->get_name());
  }
  return peer_names;
}

}  // namespace

void isolate_worker(ClusterState& state, WorkerState& worker, IsolationCause cause, std::string reason) {
  if (state.now > worker.isolated_until + kIsolationHistorySeconds) worker.isolation_count = 0;
  const double seconds =
      std::ldexp(kMinIsolationSeconds, std::min(worker.isolation_count++, kMaxIsolationDoublingCount));
  set_isolation(worker, cause, {state.now + seconds, std::move(reason)});
  if (cause == IsolationCause::kPeerLinks) worker.health.failed_peer_names.clear();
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
    isolate_worker(state, holder, IsolationCause::kPeerLinks, kUnreachableReason);
  }
}

void isolate_unreachable_worker(ClusterState& state, const ActiveAttempt& attempt) {
  const std::vector<SplitSides> splits = list_probed_splits(state, attempt);
  const std::map<std::string, int> votes = count_minority_votes(splits);
  std::set<std::string> names;
  for (const auto& [name, vote] : votes) {
    if (vote > 0 && is_responsive_peer(state, name)) names.insert(name);
  }
  if (names.empty()) names = find_least_reachable_workers(state, attempt, splits);
  for (const std::string& name : names) {
    WorkerState& worker = state.workers.at(name);
    isolate_worker(state, worker, IsolationCause::kPeerLinks, kUnreachableReason);
    worker.health.failed_peer_names = list_failed_peers(attempt, name);
  }
  for (const auto& [name, vote] : votes) {
    const auto worker = state.workers.find(name);
    if (vote >= 0 || worker == state.workers.end() || names.contains(name)) continue;
    const std::set<std::string>& peer_names = worker->second.health.failed_peer_names;
    if (!peer_names.empty() && std::ranges::includes(names, peer_names))
      end_isolation(state, worker->second, IsolationCause::kPeerLinks);
  }
}

bool lacks_desired_state(const ClusterState& state, const WorkerState& worker) {
  return state.now > worker.links.unacknowledged_since.value_or(state.now) + kDeliveryTimeoutSeconds;
}

void isolate_unresponsive_worker(ClusterState& state, WorkerState& worker) {
  if (is_usable(state, worker) && count_usable_machines(state) > 2)
    isolate_worker(state, worker, IsolationCause::kLeaderLink, "not receiving the leader's messages");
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
  set_isolation(worker, IsolationCause::kFullDisk, {state.now + kFullDiskIsolationSeconds, "out of disk space"});
  worker.health.insufficient_disk_bytes = worker.report.disk_free_bytes;
  worker.health.write_paused_at.reset();
  add_event(state, "worker_isolated", {{"worker", worker.get_name()}, {"seconds", kFullDiskIsolationSeconds}});
}

void update_disk_isolation(const ClusterState& state, WorkerState& worker) {
  const std::optional<uint64_t> insufficient_bytes = worker.health.insufficient_disk_bytes;
  const auto has_intact_disk = [&](const auto& entry) {
    return is_usable(state, entry.second) && !entry.second.report.is_disk_failed;
  };
  if (worker.report.is_disk_hung) {
    set_isolation(worker, IsolationCause::kDiskFault,
                  {state.now + kHungDiskIsolationSeconds, "blocked by a hung disk"});
  } else if (worker.report.is_disk_failed && std::ranges::any_of(state.workers, has_intact_disk)) {
    set_isolation(worker, IsolationCause::kDiskFault,
                  {state.now + kHungDiskIsolationSeconds, "blocked by a failed disk"});
  } else if (insufficient_bytes && has_sufficient_disk_space(worker.report.disk_free_bytes, *insufficient_bytes)) {
    end_isolation(state, worker, IsolationCause::kFullDisk);
    worker.health.insufficient_disk_bytes.reset();
  }
}

}  // namespace paulimesh
