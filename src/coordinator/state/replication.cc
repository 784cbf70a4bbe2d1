#include "coordinator/state/replication.h"

#include <algorithm>
#include <functional>

#include <fmt/format.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/copy_speeds.h"
#include "coordinator/state/copy_targets.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/isolation.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/previous_result.h"
#include "coordinator/state/series_states.h"
#include "coordinator/state/surplus_copies.h"
#include "coordinator/state/tombstones.h"
#include "coordinator/state/unique_numbers.h"
#include "protocol/file_names.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxJobCountPerUpdate = 500;
constexpr size_t kMaxBackgroundCopyCount = 128;  // For each target, of files that a record names.
// That limit for files on unreachable holders. A worker runs three repairs at a time, so others do not wait for these.
constexpr size_t kMaxFailingCopyCount = 2;
// If this many further targets of a file were delayed too, its source is presumably slow.
constexpr size_t kMaxCompetingCopyCount = 4;
constexpr uint64_t kAmpleSpaceFactor = 3;
constexpr double kRepairIntervalSeconds = 0.5;
// The deadline of a copy whose worker is of an earlier release, and reports no progress.
constexpr double kMinCopyBytesPerSecond = 2e6;
// A worker of a release before 0.5.0 discards its copy if the reference has only a name.
constexpr uint32_t kMinCopyByNameArithmeticVersion = 6;

struct JobFiles {
  std::map<std::string, FileReference> replicated;
  std::set<std::string> unconfirmed;  // Those of `replicated` that no record names.
  std::set<std::string> retained;     // Results that are about to be put in a batch.
  std::set<std::string> restored;     // Those that a starting attempt reads, from the holders in its plan.
  std::vector<const ActiveAttempt*> attempts;
};

void add_restored_files(const ActiveAttempt& attempt, JobFiles& files) {
  const auto is_starting = [](const MemberState& member) {
    return !member.report || member.report->phase == AttemptPhase::kStarting;
  };
  if (std::ranges::none_of(attempt.members, is_starting)) return;
  const AttemptPlan& plan = *attempt.plan;
  if (plan.series_state) files.restored.insert(plan.series_state->file.name);
  if (!plan.checkpoint) return;
  files.restored.insert(plan.checkpoint->state_file.file.name);
  for (const FileLocation& location : plan.checkpoint->term_files) files.restored.insert(location.file.name);
}

JobFiles list_job_files(ClusterState& state, const std::string& job_id) {
  JobFiles files;
  bool is_confirmed = true;
  const auto add_file = [&](const FileReference& file) {
    if (files.replicated.try_emplace(file.name, file).second && !is_confirmed) files.unconfirmed.insert(file.name);
  };
  const auto job = state.jobs.find(job_id);
  if (job == state.jobs.end()) return files;
  for (const FileReference* blob : list_blobs(job->second.record)) {
    // A damaged record has an empty reference.
    if (!is_inline(*blob) && !blob->name.empty()) add_file(*blob);
  }
  for (const std::string& record_id : list_manifest_ids(state, job_id)) {
    for (const auto& [index, checkpoint] : state.checkpoints.at(record_id))
      std::ranges::for_each(checkpoint.files, add_file);
  }
  if (const auto known_files = state.files.find(job_id);
      job->second.record.is_damaged && known_files != state.files.end()) {
    for (const auto& [name, file] : known_files->second) add_file({name});
  }
  const auto active_job = state.active_jobs.find(job_id);
  if (active_job == state.active_jobs.end()) return files;
  is_confirmed = false;
  const JobResults& results = active_job->second.results;
  for (const auto& [index, result] : results.partial_files) {
    add_file(result.file);
    for (const CheckpointRecord* checkpoint :
         {find_checkpoint(state, job_id, index), find_latest_checkpoint(state, active_job->second, index)}) {
      if (checkpoint != nullptr && checkpoint->partial_file) add_file(checkpoint->partial_file->file);
    }
  }
  for (const auto& [index, result] : results.final_files) files.retained.insert(result.file.name);
  for (const auto& [index, run] : active_job->second.runs) {
    if (run.pending_checkpoint) std::ranges::for_each(run.pending_checkpoint->files, add_file);
    if (run.attempt_id == 0) continue;
    files.attempts.push_back(&state.attempts.at(run.attempt_id));
    add_restored_files(*files.attempts.back(), files);
    for (const auto& [step_index, parts] : files.attempts.back()->parts) {
      for (const auto& [part_index, part] : parts) {
        if (!part.term_file.name.empty()) add_file(part.term_file);
        if (!part.state_file.name.empty()) add_file(part.state_file);
      }
    }
  }
  return files;
}

// A member writes its results one after the other, and reports only the last.
bool is_superseded_result(const ClusterState& state, const ActiveAttempt& attempt, const std::string& name,
                          const FileState& file) {
  const auto is_reporter = [&](const MemberState& member) {
    return member.report && member.report->result_file && member.report->result_file->file.name == name;
  };
  if (std::ranges::any_of(attempt.members, is_reporter)) return false;
  const AttemptPlan& plan = *attempt.plan;
  const auto& partial_files = state.active_jobs.at(plan.job_id).results.partial_files;
  const auto latest = partial_files.find(plan.run_index);
  if (latest == partial_files.end() || !latest->second.file.name.starts_with(plan.file_prefix)) return false;
  const FileState& latest_file = state.files.at(plan.job_id).at(latest->second.file.name);
  return !file.holders.empty() && !latest_file.holders.empty() && file.holders.front() == latest_file.holders.front() &&
         file.reported_at < latest_file.reported_at;
}

// Whether the file may belong to a save of `attempt` that has yet to be reported. A new leader gets no reports of the
// saves before the committed one.
bool may_be_in_progress(const ClusterState& state, const ActiveAttempt& attempt, const std::string& name,
                        const FileState& file) {
  const AttemptPlan& plan = *attempt.plan;
  if (!name.starts_with(plan.file_prefix) || attempt.reported_files.contains(name)) return false;
  if (name.ends_with(kRunResultExtension)) return !is_superseded_result(state, attempt, name, file);
  const CheckpointRecord* committed = find_checkpoint(state, plan.job_id, plan.run_index);
  const auto step_index = parse_intermediate_step(std::string_view(name).substr(plan.file_prefix.size()));
  return committed == nullptr || !step_index || *step_index >= committed->step_index;
}

// Returns the holders that may still report the file. A member writes only to its own disk, and reports nothing after
// it has left.
std::set<const WorkerState*> list_possible_writers(const ClusterState& state, const JobFiles& files,
                                                   const std::string& name, const FileState& file) {
  std::set<const WorkerState*> writers;
  for (const ActiveAttempt* attempt : files.attempts) {
    if (!may_be_in_progress(state, *attempt, name, file)) continue;
    std::ranges::copy_if(file.holders, std::inserter(writers, writers.end()), [&](const WorkerState* holder) {
      return holder->attempt_ids.contains(attempt->plan->attempt_id);
    });
  }
  return writers;
}

bool is_garbage(const ClusterState& state, const JobFiles& files, const std::string& name) {
  return !files.replicated.contains(name) && !files.retained.contains(name) && !is_pinned(state, name);
}

bool is_unknown_file(const ClusterState& state, const std::string& name) {
  const auto job_files = state.files.find(get_file_job_id(state, name));
  return job_files != state.files.end() && job_files->second.contains(name) && job_files->second.at(name).is_unknown;
}

void report_unknown_files(ClusterState& state, const std::string& job_id) {
  const std::vector<std::string> names = list_unknown_files(state, job_id);
  if (names.empty()) {
    state.catalog.jobs_with_unknown_files.erase(job_id);
  } else if (state.catalog.jobs_with_unknown_files.insert(job_id).second) {
    add_event(state, "unknown_files_kept",
              {{"job", job_id}, {"file_count", names.size()}, {"first_file", names.front()}});
  }
}

// Counts the machines that are not draining, live or not, up to `max_count`.
uint32_t count_remaining_machines(const ClusterState& state, uint32_t max_count) {
  std::set<std::string_view> machines;
  for (const auto& [name, worker] : state.workers) {
    if (!worker.record.is_draining) machines.insert(worker.get_identity().machine);
    if (machines.size() >= max_count) break;
  }
  return machines.size();
}

bool can_store(const ClusterState& state, const WorkerState& worker, uint64_t size_bytes) {
  return worker.is_up && worker.stop_phase != StopPhase::kReleased && worker.isolated_until <= state.now &&
         worker.report.disk_error.empty() && worker.report.disk_free_bytes > size_bytes;
}

void cancel_copy(ClusterState& state, const std::string& name, WorkerState& target) {
  target.files_to_copy.erase(name);
  mark_worker_changed(state, target);
}

bool can_reach_holder(const WorkerState& target, const FileState& file) {
  return std::ranges::any_of(file.holders, [&](const WorkerState* holder) {
    return std::ranges::count(target.report.unreachable_peers, holder->get_name()) == 0;
  });
}

// Whether an ordered repair has received nothing from its unreachable holders, and exceeds their limit.
bool delays_other_copies(const ClusterState& state, const WorkerState& target, const std::string& name,
                         const FileState& file) {
  const auto progress = target.report.copied_bytes.find(name);
  return target.files_to_copy.size() > kMaxFailingCopyCount && has_only_unreachable_holders(state, target, file) &&
         (progress == target.report.copied_bytes.end() || progress->second == 0);
}

void add_copy_order(ClusterState& state, const FileLocation& location, FileState& file, WorkerState& target) {
  file.copy_orders[&target] =
      state.now + kCopyTimeoutSeconds + static_cast<double>(location.file.size) / kMinCopyBytesPerSecond;
  target.files_to_copy[location.file.name] = location;
  mark_worker_changed(state, target);
}

// Gives a file whose copies are all delayed one further target. If that is delayed too, it yields to the next.
void order_competing_copy(ClusterState& state, const FileLocation& location, FileState& file, const JobRecord& record,
                          const WorkerPredicate& is_suitable) {
  const FileReference& reference = location.file;
  const auto is_delayed = [&](const auto& order) { return is_copy_delayed(state, *order.first, reference.name); };
  if (file.copy_orders.empty() || !file.copy_failures.empty() || !std::ranges::all_of(file.copy_orders, is_delayed))
    return;
  if (count_copies(state, reference.name, false) + file.copy_orders.size() > record.settings.copy_count) {
    WorkerState* last_target = std::ranges::max_element(file.copy_orders, {}, [&](const auto& order) {
                                 return order.first->copies.transfers.at(reference.name).started_at;
                               })->first;
    file.failed_targets.insert(last_target);
    file.copy_orders.erase(last_target);
    cancel_copy(state, reference.name, *last_target);
  }
  if (file.failed_targets.size() >= kMaxCompetingCopyCount) return;
  // The link between the domains may be slow. A copy in the source's domain would then always finish first.
  const auto keeps_domains = [&](const WorkerState& worker) {
    return std::ranges::all_of(file.copy_orders, [&](const auto& order) {
      return count_domain_copies(reference.name, file, worker) <=
             count_domain_copies(reference.name, file, *order.first);
    });
  };
  WorkerState* target = choose_copy_target(state, record, reference, file, [&](WorkerState& worker) {
    return !worker.copies.speed.is_low && !is_slow_target(state, worker) &&
           worker.files_to_copy.size() < kMaxBackgroundCopyCount &&
           can_store(state, worker, kAmpleSpaceFactor * reference.size) && is_suitable(worker) && keeps_domains(worker);
  });
  if (target != nullptr) add_copy_order(state, location, file, *target);
}

void order_copies(ClusterState& state, const FileReference& reference, FileState& file, const JobRecord& record,
                  bool is_repair) {
  const auto is_compatible = [&](const WorkerState* worker) {
    return !reference.has_only_name() || worker->get_identity().arithmetic_version >= kMinCopyByNameArithmeticVersion;
  };
  FileLocation location = locate_file(state, reference);
  std::erase_if(location.holders,
                [&](const WorkerAddress& holder) { return !is_compatible(&state.workers.at(holder.name)); });
  std::set<std::string_view> machines;  // Those that have a copy, or are getting one.
  std::set<std::string_view> non_draining_machines;
  const auto add_machine = [&](const WorkerState* worker) {
    if (!has_lasting_copy(*worker, reference.name)) return;
    machines.insert(worker->get_identity().machine);
    if (!worker->record.is_draining) non_draining_machines.insert(worker->get_identity().machine);
  };
  std::ranges::for_each(file.holders, add_machine);
  const auto is_suitable = [&](WorkerState& worker) {
    const std::string& machine = worker.get_identity().machine;
    const bool is_new_machine = worker.record.is_draining ? machines.size() < 2 && !machines.contains(machine) &&
                                                                is_indispensable(state, worker)
                                                          : !non_draining_machines.contains(machine);
    return is_new_machine && is_compatible(&worker) && can_store(state, worker, reference.size) &&
           !file.failed_targets.contains(&worker) && !worker.file_names.contains(reference.name) &&
           can_reach_holder(worker, file) &&
           !(is_repair && worker.files_to_copy.size() >= kMaxFailingCopyCount &&
             has_only_unreachable_holders(state, worker, file));
  };
  for (auto order = file.copy_orders.begin(); order != file.copy_orders.end();) {
    WorkerState& target = *order->first;
    const bool has_failed =
        order->second < state.now || !can_store(state, target, 0) || !can_reach_holder(target, file);
    if (has_failed || (is_repair && delays_other_copies(state, target, reference.name, file))) {
      file.failed_targets.insert(&target);
      if (has_failed && can_store(state, target, 0) && !file.holders.empty()) {
        file.copy_failures[target.get_name()] =
            fmt::format("{} cannot {} {}", target.get_name(), can_reach_holder(target, file) ? "read it from" : "reach",
                        file.holders.front()->get_name());
        isolate_unreachable_holder(state, file);
      }
      cancel_copy(state, reference.name, target);
      order = file.copy_orders.erase(order);
      continue;
    }
    if (FileLocation& ordered = target.files_to_copy[reference.name]; ordered.holders != location.holders) {
      ordered = location;
      mark_worker_changed(state, target);
    }
    add_machine(&target);
    ++order;
  }
  if (location.holders.empty()) file.awaited_target = "";
  while (!location.holders.empty() && (non_draining_machines.size() < record.settings.copy_count ||
                                       (file.copy_orders.empty() && is_in_single_domain(reference.name, file)))) {
    WorkerState* target = choose_copy_target(state, record, reference, file, is_suitable);
    if (target == nullptr && !file.failed_targets.empty()) {
      file.failed_targets.clear();
      continue;
    }
    if (target == nullptr || (is_repair && target->files_to_copy.size() >= kMaxBackgroundCopyCount)) {
      file.awaited_target = target == nullptr ? "" : target->get_name();
      break;
    }
    add_copy_order(state, location, file, *target);
    add_machine(target);
  }
  if (!location.holders.empty() && count_copies(state, reference.name, false) < record.settings.copy_count)
    order_competing_copy(state, location, file, record, is_suitable);
}

// Copies a file of an active job's saved layer to disks with ample space, until its copies on full disks are surplus.
// Returns whether a full disk still has to keep it.
bool move_off_full_disks(ClusterState& state, const FileReference& reference, FileState& file,
                         const JobRecord& record) {
  std::vector<WorkerState*> full_holders;
  std::set<std::string_view> machines;
  for (WorkerState* holder : file.holders) {
    if (holder->disk_pressure.is_full) {
      full_holders.push_back(holder);
    } else if (can_retain_copy(state, *holder) && has_lasting_copy(*holder, reference.name)) {
      machines.insert(holder->get_identity().machine);
    }
  }
  if (full_holders.empty() || !yields_disk_space(record, reference.name) ||
      can_release_full_disks(state, reference, file, record)) {
    return false;
  }
  order_copies(state, reference, file, record, true);
  if (file.copy_orders.empty()) {
    const auto is_suitable = [&](WorkerState& worker) {
      return can_replace_full_disk(state, worker, reference) && !machines.contains(worker.get_identity().machine) &&
             !worker.file_names.contains(reference.name) && !file.failed_targets.contains(&worker) &&
             can_reach_holder(worker, file);
    };
    WorkerState* target = choose_copy_target(state, record, reference, file, is_suitable, true);
    if (target == nullptr) return true;
    add_copy_order(state, locate_file(state, reference), file, *target);
  }
  for (WorkerState* holder : full_holders) {
    if (is_being_copied(state, reference.name)) holder->disk_pressure.relieved_at = state.now;
  }
  return true;
}

// Returns false if the job has to be looked at again, since a deletion depends on a write that is not durable yet.
bool reconcile_job_files(ClusterState& state, const std::string& job_id) {
  state.jobs_with_missing_copies.erase(job_id);
  state.under_replicated_jobs.erase(job_id);
  state.single_domain_jobs.erase(job_id);

  const auto job = state.jobs.find(job_id);
  if (job == state.jobs.end() && !state.has_loaded_finished_jobs) return true;
  if (state.has_loaded_finished_jobs) delete_lost_series_states(state, job_id);
  const uint64_t write_count = job == state.jobs.end() ? state.deletion_write_count : job->second.write_count;
  const bool is_durable = write_count <= state.durable_write_count;
  const JobFiles files = list_job_files(state, job_id);
  const auto job_files = state.files.try_emplace(job_id).first;
  for (const auto& [name, reference] : files.replicated) job_files->second.try_emplace(name);
  for (auto& [name, file] : job_files->second) {
    file.awaited_target = std::nullopt;
    const auto reference = files.replicated.find(name);
    const bool is_repair = reference != files.replicated.end() && !files.unconfirmed.contains(name);
    if (!is_repair) {
      cancel_surplus_removal(state, name, file);
    } else if (remove_surplus_copies(state, reference->second, file, job->second.record,
                                     files.restored.contains(name) || is_pinned(state, name))) {
      state.jobs_with_missing_copies.insert(job_id);
    }
    if (reference != files.replicated.end()) {
      file.is_unknown = false;
      const uint32_t copy_count = count_copies(state, name, false);
      const uint32_t expected_count = job->second.record.settings.copy_count;
      const bool needs_other_domain = is_repair && is_in_single_domain(name, file);
      if (needs_other_domain) state.single_domain_jobs.insert(job_id);
      if (copy_count < expected_count || needs_other_domain) {
        if (is_repair && copy_count < std::max(count_remaining_machines(state, expected_count), 2U)) {
          state.under_replicated_jobs.insert(job_id);
        }
        order_copies(state, reference->second, file, job->second.record, is_repair);
        state.jobs_with_missing_copies.insert(job_id);
        continue;
      }
      if (is_repair && move_off_full_disks(state, reference->second, file, job->second.record)) {
        state.jobs_with_missing_copies.insert(job_id);
        continue;
      }
    } else if (is_durable && state.has_loaded_finished_jobs && is_garbage(state, files, name)) {
      // Until all records are read, the file's manifest may be stored under a damaged key.
      const bool needs_tombstone = !is_deletable(state, name);
      const std::set<const WorkerState*> writers = list_possible_writers(state, files, name, file);
      file.is_unknown = needs_tombstone && writers.empty();
      // No change of a file shows that a member has left.
      if (!writers.empty()) state.jobs_with_missing_copies.insert(job_id);
      // The missing writes may name it, so it leaves a draining worker like any other file.
      if (needs_tombstone && is_of_incomplete_term(state, name) && count_copies(state, name, false) < 2 &&
          std::ranges::any_of(file.holders, [](const WorkerState* holder) { return holder->record.is_draining; })) {
        JobRecord record;
        record.id = job_id;
        order_copies(state, {name}, file, record, true);
        state.jobs_with_missing_copies.insert(job_id);
        continue;
      }
      for (WorkerState* holder : file.holders) {
        if (needs_tombstone || state.catalog.is_behind()) break;
        if (!writers.contains(holder) && holder->files_to_delete.insert(name).second)
          mark_worker_changed(state, *holder);
      }
    }
    for (const auto& [target, deadline] : file.copy_orders) cancel_copy(state, name, *target);
    file.copy_orders.clear();
    file.failed_targets.clear();
    file.copy_failures.clear();
  }
  std::erase_if(job_files->second,
                [](const auto& entry) { return entry.second.holders.empty() && entry.second.copy_orders.empty(); });
  if (job_files->second.empty()) state.files.erase(job_files);
  report_unknown_files(state, job_id);
  return is_durable || !state.files.contains(job_id);
}

// Queues the next jobs whose copies may have timed out or become possible.
void queue_repairs(ClusterState& state) {
  if (state.now < state.repaired_at + kRepairIntervalSeconds) return;
  state.repaired_at = state.now;
  for (const auto& [job_id, job] : state.active_jobs) {
    if (state.jobs_with_missing_copies.contains(job_id)) state.jobs_with_changed_files.insert(job_id);
  }
  auto job_id = state.jobs_with_missing_copies.upper_bound(state.repair_cursor);
  for (size_t count = 0; count < kMaxJobCountPerUpdate && job_id != state.jobs_with_missing_copies.end(); ++count) {
    state.jobs_with_changed_files.insert(state.repair_cursor = *job_id++);
  }
  if (job_id == state.jobs_with_missing_copies.end()) state.repair_cursor.clear();
}

}  // namespace

void reconcile_files(ClusterState& state) {
  queue_repairs(state);
  std::set<std::string>& queue = state.jobs_with_changed_files;
  if (queue.size() > kMaxJobCountPerUpdate) {
    for (const auto& [job_id, job] : state.active_jobs) {
      if (!job.runs.empty() && queue.contains(job_id) && reconcile_job_files(state, job_id)) queue.erase(job_id);
    }
  }
  auto job_id = queue.begin();
  for (size_t count = 0; count < kMaxJobCountPerUpdate && job_id != queue.end(); ++count) {
    job_id = reconcile_job_files(state, *job_id) ? queue.erase(job_id) : std::next(job_id);
  }
  state.has_counted_copies = state.has_loaded_finished_jobs && job_id == queue.end();
}

std::string make_blob_file_name(ClusterState& state, std::string_view base_name) {
  return fmt::format("{}{}{:x}", base_name, kBlobNumberSeparator, create_unique_number(state));
}

std::vector<WorkerAddress> choose_upload_targets(ClusterState& state, const std::string& file_name, uint64_t size_bytes,
                                                 uint32_t count, bool is_optional) {
  return choose_initial_targets(state, file_name, size_bytes, count, [&](WorkerState& worker) {
    return can_store(state, worker, size_bytes) &&
           (!worker.record.is_draining || (!is_optional && is_indispensable(state, worker)));
  });
}

std::optional<size_t> count_under_replicated_jobs(const ClusterState& state) {
  const auto is_verifying = [](const auto& entry) {
    return entry.second.report.unverified_file_count > 0 && has_working_disk(entry.second);
  };
  const size_t count = state.under_replicated_jobs.size();
  const bool is_known = state.has_counted_copies && (count > 0 || std::ranges::none_of(state.workers, is_verifying));
  return is_known ? std::optional(count) : std::nullopt;
}

bool is_indispensable(const ClusterState& state, const WorkerState& worker) {
  return count_remaining_machines(state, 2) < 2 && !is_drained(state, worker);
}

const std::string* find_undrained_file(const ClusterState& state, const WorkerState& worker) {
  const uint32_t copy_count = get_required_copy_count(state, 2);
  const auto file_name = std::ranges::find_if_not(worker.file_names, [&](const std::string& name) {
    const bool is_superseded = worker.files_to_delete.contains(name) && !worker.copies.surplus_copies.contains(name);
    return count_verified_copies(state, name) >= copy_count || is_superseded ||
           (is_unknown_file(state, name) && !is_of_incomplete_term(state, name));
  });
  return file_name == worker.file_names.end() ? nullptr : &*file_name;
}

bool is_drained(const ClusterState& state, const WorkerState& worker) {
  if (!worker.attempt_ids.empty() || !worker.files_to_copy.empty() || state.adoption_deadline) return false;
  // A file that it cannot read at present may be one of the last copies.
  if (worker.report.unreadable_file_count > 0 && count_under_replicated_jobs(state) != 0) return false;
  return find_undrained_file(state, worker) == nullptr;
}

}  // namespace paulimesh
