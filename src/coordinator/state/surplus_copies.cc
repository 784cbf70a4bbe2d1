#include "coordinator/state/surplus_copies.h"

#include <algorithm>

#include "coordinator/state/copy_targets.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/unique_numbers.h"
#include "protocol/file_names.h"

namespace paulimesh {
namespace {

// Workers of earlier releases ignore DesiredState::files_to_verify.
constexpr uint32_t kMinVerifyingArithmeticVersion = 10;
constexpr size_t kMaxVerificationCount = 128;  // For each worker.
// On disks with ample space, surplus copies stay this long: a worker that has just returned may fail again.
constexpr double kSurplusRetentionSeconds = 30;
// A disk has ample space if it has this multiple of the worker's memory, which bounds its saves, and of the file.
constexpr uint64_t kAmpleDiskFactor = 3;

struct SurplusRemoval {
  std::vector<WorkerState*> retained_holders;
  std::vector<WorkerState*> surplus_holders;
};

SurplusRemoval find_surplus_removal(const std::string& name, const FileState& file) {
  SurplusRemoval removal;
  for (WorkerState* holder : file.holders) {
    const auto surplus = holder->copies.surplus_copies.find(name);
    if (surplus == holder->copies.surplus_copies.end()) {
      if (holder->copies.verifications.contains(name)) removal.retained_holders.push_back(holder);
    } else if (surplus->second.phase != SurplusPhase::kWithdrawn) {
      removal.surplus_holders.push_back(holder);
    }
  }
  return removal;
}

void order_verification(ClusterState& state, WorkerState& worker, const FileReference& reference) {
  worker.copies.verifications[reference.name] = {{reference, create_unique_number(state)}};
  mark_worker_changed(state, worker);
}

uint32_t count_holding_machines(const std::vector<WorkerState*>& holders) {
  std::set<std::string_view> machines;
  for (const WorkerState* holder : holders) machines.insert(holder->get_identity().machine);
  return machines.size();
}

bool needs_disk_space(const WorkerState& worker, uint64_t size_bytes) {
  return worker.disk_pressure.is_full ||
         worker.report.disk_free_bytes / kAmpleDiskFactor < std::max(worker.get_identity().memory_bytes, size_bytes);
}

// Returns no holders if the removal has to wait.
SurplusRemoval plan_surplus_removal(ClusterState& state, const FileReference& reference, const FileState& file,
                                    const JobRecord& record, uint32_t copy_count) {
  std::vector<WorkerState*> candidates;
  std::ranges::copy_if(file.holders, std::back_inserter(candidates), [&](const WorkerState* holder) {
    return has_lasting_copy(*holder, reference.name) && can_retain_copy(state, *holder);
  });
  const auto is_full = [](const WorkerState* holder) { return holder->disk_pressure.is_full; };
  const auto is_busy = [](const WorkerState* holder) {
    return holder->copies.verifications.size() >= kMaxVerificationCount;
  };
  if (count_holding_machines(candidates) < copy_count || std::ranges::any_of(candidates, is_busy)) return {};
  SurplusRemoval removal{.retained_holders = candidates, .surplus_holders = {}};
  if (yields_disk_space(record, reference.name) && std::ranges::any_of(file.holders, is_full)) {
    // The further copies are replacements, of which one may still be missing.
    if (!can_release_full_disks(state, reference, file, record)) return {};
    std::erase_if(removal.retained_holders, is_full);
    std::ranges::copy_if(file.holders, std::back_inserter(removal.surplus_holders), [&](const WorkerState* holder) {
      return is_full(holder) && has_lasting_copy(*holder, reference.name);
    });
  }
  while (removal.retained_holders.size() > copy_count) {
    removal.surplus_holders.push_back(choose_surplus_holder(state, removal.retained_holders));
    std::erase(removal.retained_holders, removal.surplus_holders.back());
  }
  return removal.surplus_holders.empty() ? SurplusRemoval() : removal;
}

// Returns whether the file has more than `copy_count` copies that count.
bool start_surplus_removal(ClusterState& state, const FileReference& reference, FileState& file,
                           const JobRecord& record, uint32_t copy_count) {
  const auto holder_count = std::ranges::count_if(file.holders, [&](const WorkerState* holder) {
    return has_lasting_copy(*holder, reference.name) && (!holder->record.is_draining || holder->disk_pressure.is_full);
  });
  if (std::cmp_less_equal(holder_count, copy_count)) {
    file.surplus_since.reset();
    return false;
  }
  if (!file.surplus_since) file.surplus_since = state.now;
  const bool is_due = state.now >= *file.surplus_since + kSurplusRetentionSeconds ||
                      std::ranges::any_of(file.holders, [&](const WorkerState* holder) {
                        return needs_disk_space(*holder, reference.size);
                      });
  if (!is_due || !file.copy_orders.empty()) return true;
  const SurplusRemoval removal = plan_surplus_removal(state, reference, file, record, copy_count);
  for (WorkerState* holder : removal.retained_holders) order_verification(state, *holder, reference);
  for (WorkerState* holder : removal.surplus_holders) {
    holder->copies.surplus_copies[reference.name] = {reference};
    if (holder->disk_pressure.is_full) holder->disk_pressure.relieved_at = state.now;
  }
  return true;
}

void advance_surplus_removal(ClusterState& state, const std::string& name, const SurplusRemoval& removal,
                             bool has_readers) {
  // A worker that has died is still up until its eviction.
  const bool is_verified = std::ranges::all_of(removal.retained_holders, [&](const WorkerState* holder) {
    return holder->copies.verifications.at(name).is_confirmed &&
           holder->heartbeat_at >= state.now - state.options.worker_timeout_seconds / 2;
  });
  for (WorkerState* holder : removal.surplus_holders) {
    SurplusCopy& copy = holder->copies.surplus_copies.at(name);
    if (copy.phase != SurplusPhase::kPlanned || has_readers) continue;
    if (holder->disk_pressure.is_full) holder->disk_pressure.relieved_at = state.now;
    if (!is_verified) continue;
    copy.phase = SurplusPhase::kOrdered;
    holder->files_to_delete.insert(name);
    mark_worker_changed(state, *holder);
  }
}

}  // namespace

bool can_retain_copy(const ClusterState& state, const WorkerState& worker) {
  const bool is_isolated = worker.isolated_until > state.now && !worker.health.insufficient_disk_bytes;
  return worker.is_up && !worker.record.is_draining && !worker.report.is_stopping && !is_isolated &&
         worker.stability.excluded_until <= state.now && has_working_disk(worker) &&
         worker.report.unverified_file_count == 0 &&
         worker.get_identity().arithmetic_version >= kMinVerifyingArithmeticVersion;
}

bool yields_disk_space(const JobRecord& record, const std::string& file_name) {
  return is_active(record.state) && is_intermediate_file(file_name);
}

bool can_release_full_disks(const ClusterState& state, const FileReference& reference, const FileState& file,
                            const JobRecord& record) {
  std::vector<WorkerState*> holders;
  std::ranges::copy_if(file.holders, std::back_inserter(holders), [&](const WorkerState* holder) {
    return has_lasting_copy(*holder, reference.name) && can_retain_copy(state, *holder) &&
           !holder->disk_pressure.is_full;
  });
  if (count_holding_machines(holders) < std::max(record.settings.copy_count, 2U)) return false;
  const std::string& domain = holders.front()->get_identity().failure_domain;
  const auto is_in_other_domain = [&](const WorkerState* worker) {
    return worker->get_identity().failure_domain != domain;
  };
  return domain.empty() || std::ranges::any_of(holders, is_in_other_domain) ||
         std::ranges::none_of(state.workers, [&](const auto& entry) {
           return is_in_other_domain(&entry.second) && can_replace_full_disk(state, entry.second, reference);
         });
}

bool can_replace_full_disk(const ClusterState& state, const WorkerState& worker, const FileReference& reference) {
  return is_usable(state, worker) && can_retain_copy(state, worker) && !worker.disk_pressure.is_full &&
         worker.report.disk_error.empty() && worker.report.disk_free_bytes / kAmpleDiskFactor > reference.size;
}

bool remove_surplus_copies(ClusterState& state, const FileReference& reference, FileState& file,
                           const JobRecord& record, bool has_readers) {
  // A damaged or outdated record may understate the count.
  const bool is_count_known = !record.is_damaged && !state.catalog.is_behind();
  const uint32_t copy_count = std::max(record.settings.copy_count, 2U);
  const SurplusRemoval removal = find_surplus_removal(reference.name, file);
  if (is_count_known && !removal.surplus_holders.empty() && removal.retained_holders.size() >= copy_count &&
      std::ranges::all_of(removal.retained_holders,
                          [&](const WorkerState* holder) { return can_retain_copy(state, *holder); })) {
    advance_surplus_removal(state, reference.name, removal, has_readers);
    return true;
  }
  cancel_surplus_removal(state, reference.name, file);
  return is_count_known && start_surplus_removal(state, reference, file, record, copy_count);
}

void cancel_surplus_removal(ClusterState& state, const std::string& file_name, const FileState& file) {
  const SurplusRemoval removal = find_surplus_removal(file_name, file);
  for (WorkerState* holder : removal.retained_holders) {
    holder->copies.verifications.erase(file_name);
    mark_worker_changed(state, *holder);
  }
  for (WorkerState* holder : removal.surplus_holders) {
    SurplusCopy& copy = holder->copies.surplus_copies.at(file_name);
    if (copy.phase == SurplusPhase::kPlanned) {
      holder->copies.surplus_copies.erase(file_name);
      continue;
    }
    copy.phase = SurplusPhase::kWithdrawn;
    holder->files_to_delete.erase(file_name);
    order_verification(state, *holder, copy.file);
  }
}

}  // namespace paulimesh
