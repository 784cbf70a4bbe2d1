#include "coordinator/state/tombstones.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/file_catalog.h"
#include "coordinator/state/lost_data.h"
#include "coordinator/state/previous_result.h"
#include "coordinator/state/unique_numbers.h"
#include "protocol/file_names.h"

namespace paulimesh {
namespace {

// Limits of the named files and deleted jobs. The first stay for forgotten workers and old disks, and those up to the
// second while a worker is down.
constexpr size_t kRetainedEntryCount = 10'000;
constexpr size_t kMaxEntryCount = 100'000;
// Old tombstones are deleted only while fewer writes are queued, so that they delay no request on a slow disk.
constexpr size_t kMaxQueuedWriteCount = 60;
constexpr size_t kMaxDiscardedFileCount = 1000;  // For one tombstone.

std::string make_tombstone_key(const TombstoneRecord& record) {
  return fmt::format("{}{:x}", kTombstonePrefix, record.number);
}

void index_tombstone(TombstoneIndex& index, TombstoneRecord record) {
  if (index.records.contains(record.number)) return;
  index.file_names.insert(record.file_names.begin(), record.file_names.end());
  if (record.is_job_deleted) index.deleted_jobs.emplace(record.job_id, record.number);
  const uint64_t number = record.number;
  index.records.emplace(number, std::move(record));
}

void store_tombstone(ClusterState& state, TombstoneRecord record, bool is_atomic_with_next) {
  if (record.file_names.empty() && !record.is_job_deleted) return;
  record.number = create_unique_number(state);
  queue_put(state, make_tombstone_key(record), encode_record(record));
  state.writes.back().is_atomic_with_next = is_atomic_with_next;
  // These defer the deletion of the files until the tombstone is durable.
  mark_job_written(state, record.job_id);
  if (!state.jobs.contains(record.job_id)) state.deletion_write_count = state.write_count;
  index_tombstone(state.catalog.tombstones, std::move(record));
}

bool has_tombstone(const ClusterState& state, const std::string& file_name) {
  const TombstoneIndex& index = state.catalog.tombstones;
  const std::string job_id = get_file_job_id(state, file_name);
  // A later job with the same id has files with higher numbers.
  const auto deletion = index.deleted_jobs.lower_bound({job_id, parse_file_number(state, file_name)});
  return (deletion != index.deleted_jobs.end() && deletion->first == job_id) || index.file_names.contains(file_name);
}

// A refusal can keep an intermediate save as its operator, so those count only if the catalog has all writes.
bool is_recomputable(const ClusterState& state, const std::string& file_name) {
  return is_intermediate_file(file_name) && !is_of_incomplete_term(state, file_name);
}

std::set<std::string> list_checkpoint_file_names(const CheckpointRecord& checkpoint) {
  std::set<std::string> names;
  for (const FileReference& file : checkpoint.files) names.insert(file.name);
  if (checkpoint.partial_file) names.insert(checkpoint.partial_file->file.name);
  return names;
}

bool has_pending_deletion(const ClusterState& state, const std::string& job_id) {
  const std::string prefix = make_file_name(state, job_id, "");
  return state.jobs_with_changed_files.contains(job_id) || std::ranges::any_of(state.workers, [&](const auto& entry) {
           const std::set<std::string>& names = entry.second.files_to_delete;
           const auto name = names.lower_bound(prefix);
           return has_working_disk(entry.second) && name != names.end() && name->starts_with(prefix);
         });
}

void discard_files(ClusterState& state, const std::string& job_id, const std::vector<std::string>& names) {
  TombstoneRecord record{.job_id = job_id};
  for (const std::string& name : names) {
    record.file_names.insert(name);
    if (record.file_names.size() == kMaxDiscardedFileCount || name == names.back()) {
      store_tombstone(state, std::exchange(record, {.job_id = job_id}), false);
    }
  }
  if (!names.empty()) add_event(state, "unknown_files_discarded", {{"job", job_id}, {"file_count", names.size()}});
}

}  // namespace

bool is_of_incomplete_term(const ClusterState& state, const std::string& file_name) {
  const uint64_t incomplete_term = state.cluster.incomplete_term;
  return incomplete_term > 0 && get_number_term(parse_file_number(state, file_name)) <= incomplete_term;
}

void add_job_tombstone(ClusterState& state, const std::string& job_id) {
  store_tombstone(state, {.job_id = job_id, .is_job_deleted = true}, true);
}

void add_blob_tombstone(ClusterState& state, const std::string& job_id, const std::vector<FileReference*>& old_blobs,
                        const std::vector<FileReference*>& new_blobs) {
  std::set<std::string> names;
  for (const FileReference* blob : old_blobs) {
    if (!is_inline(*blob)) names.insert(blob->name);
  }
  for (const FileReference* blob : new_blobs) names.erase(blob->name);
  store_tombstone(state, {.job_id = job_id, .file_names = std::move(names)}, true);
}

void add_checkpoint_tombstone(ClusterState& state, const CheckpointRecord& old_checkpoint,
                              const CheckpointRecord* new_checkpoint) {
  const std::string job_id = get_owning_job_id(old_checkpoint.job_id);
  // A deleted job has its own tombstone.
  if (!state.jobs.contains(job_id)) return;
  const bool is_kept_operator = old_checkpoint.final_repeat != 0 || old_checkpoint.refused_revision != 0;
  const auto new_names =
      new_checkpoint != nullptr ? list_checkpoint_file_names(*new_checkpoint) : std::set<std::string>();
  std::set<std::string> names = list_checkpoint_file_names(old_checkpoint);
  std::erase_if(names, [&](const std::string& name) {
    return new_names.contains(name) || (!is_kept_operator && is_recomputable(state, name));
  });
  store_tombstone(state, {.job_id = job_id, .file_names = std::move(names)}, true);
}

size_t discard_unknown_files(ClusterState& state, const std::string& job_id) {
  const std::vector<std::string> names = list_unknown_files(state, job_id);
  discard_files(state, job_id, names);
  return names.size();
}

void discard_uncommitted_saves(ClusterState& state) {
  if (state.catalog.jobs_with_unknown_files.empty() || !has_complete_inventories(state)) return;
  const auto is_stalled = [](const auto& run) { return !run.second.recovery.stall_reason.empty(); };
  for (const std::string& job_id : state.catalog.jobs_with_unknown_files) {
    const auto job = state.active_jobs.find(job_id);
    if (job == state.active_jobs.end() || std::ranges::none_of(job->second.runs, is_stalled)) continue;
    std::vector<std::string> names = list_unknown_files(state, job_id);
    std::erase_if(names, [&](const std::string& name) {
      return !name.ends_with(kTermFileExtension) || is_of_incomplete_term(state, name) || has_tombstone(state, name);
    });
    discard_files(state, job_id, names);
  }
}

void load_tombstones(ClusterState& state, std::vector<TombstoneRecord> records) {
  for (TombstoneRecord& record : records) index_tombstone(state.catalog.tombstones, std::move(record));
}

void delete_old_tombstones(ClusterState& state) {
  TombstoneIndex& index = state.catalog.tombstones;
  const auto count_entries = [&] { return index.file_names.size() + index.deleted_jobs.size(); };
  if (count_entries() <= kRetainedEntryCount || !state.has_loaded_finished_jobs) return;
  const bool has_all_inventories = std::ranges::all_of(
      state.workers, [](const auto& entry) { return entry.second.is_up && has_working_disk(entry.second); });
  const size_t max_entry_count = has_all_inventories ? kRetainedEntryCount : kMaxEntryCount;
  for (auto entry = index.records.begin(); entry != index.records.end() && count_entries() > max_entry_count;
       entry = index.records.erase(entry)) {
    const TombstoneRecord& record = entry->second;
    if (state.writes.size() >= kMaxQueuedWriteCount || has_pending_deletion(state, record.job_id)) return;
    for (const std::string& name : record.file_names) index.file_names.erase(index.file_names.find(name));
    index.deleted_jobs.erase({record.job_id, record.number});
    queue_deletion(state, make_tombstone_key(record));
  }
}

bool is_deletable(const ClusterState& state, const std::string& file_name) {
  if (has_tombstone(state, file_name)) return true;
  // That can be the current term: while the clock is behind the stored term, a leader on outdated records repeats the
  // term and the numbers of the missing writes.
  if (is_of_incomplete_term(state, file_name)) return false;
  // This leader has seen every record that has referred to a file of its own uploads and attempts.
  const uint64_t number = parse_file_number(state, file_name);
  if (is_number_of_current_term(state, number) || state.catalog.adopted_attempt_ids.contains(number)) return true;
  return is_recomputable(state, file_name) && state.jobs.contains(get_file_job_id(state, file_name));
}

}  // namespace paulimesh
