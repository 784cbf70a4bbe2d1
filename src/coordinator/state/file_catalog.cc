#include "coordinator/state/file_catalog.h"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

#include "coordinator/state/copy_speeds.h"

namespace paulimesh {
namespace {

constexpr char kReaderSeparator = '#';  // Sorts before the characters of file names.
constexpr double kUnreachableHistorySeconds = 60;

const FileState* find_file(const ClusterState& state, const std::string& file_name) {
  const auto job_files = state.files.find(get_file_job_id(state, file_name));
  if (job_files == state.files.end()) return nullptr;
  const auto file = job_files->second.find(file_name);
  return file == job_files->second.end() ? nullptr : &file->second;
}

const std::vector<WorkerState*>& list_holders(const ClusterState& state, const std::string& file_name) {
  static const std::vector<WorkerState*> no_holders;
  const FileState* file = find_file(state, file_name);
  return file == nullptr ? no_holders : file->holders;
}

template <typename Predicate>
uint32_t count_holder_machines(const ClusterState& state, const std::string& file_name, const Predicate& is_counted) {
  std::set<std::string_view> machines;
  for (const WorkerState* holder : list_holders(state, file_name)) {
    if (has_lasting_copy(*holder, file_name) && is_counted(*holder)) machines.insert(holder->get_identity().machine);
  }
  return machines.size();
}

// Returns the file's entry, and queues its job for reconcile_files.
FileState& edit_file(ClusterState& state, const std::string& file_name) {
  const std::string job_id = get_file_job_id(state, file_name);
  state.jobs_with_changed_files.insert(job_id);
  return state.files[job_id][file_name];
}

bool may_delete_copy(const WorkerState& holder, const std::string& file_name) {
  const auto surplus = holder.copies.surplus_copies.find(file_name);
  return holder.files_to_delete.contains(file_name) ||
         (surplus != holder.copies.surplus_copies.end() && surplus->second.phase == SurplusPhase::kWithdrawn);
}

void apply_verifications(ClusterState& state, WorkerState& worker) {
  WorkerCopies& copies = worker.copies;
  for (const auto& [name, number] : worker.report.verified_files) {
    const auto entry = copies.verifications.find(name);
    if (entry == copies.verifications.end() || entry->second.order.number != number || entry->second.is_confirmed)
      continue;
    entry->second.is_confirmed = true;
    state.jobs_with_changed_files.insert(get_file_job_id(state, name));
    // The order to delete this copy was withdrawn in time.
    if (copies.surplus_copies.erase(name) > 0) {
      copies.verifications.erase(entry);
      mark_worker_changed(state, worker);
    }
  }
}

}  // namespace

std::string make_file_name(const ClusterState& state, const std::string& job_id, std::string_view suffix) {
  return fmt::format("{}-{}-{}", state.cluster.store_id, job_id, suffix);
}

std::string get_file_job_id(const ClusterState& state, const std::string& file_name) {
  const std::string& store_id = state.cluster.store_id;
  if (!file_name.starts_with(store_id) || file_name.size() <= store_id.size() + kJobIdLength) return {};
  return file_name.substr(store_id.size() + 1, kJobIdLength);
}

uint64_t parse_file_number(const ClusterState& state, const std::string& file_name) {
  const size_t separator_offset = file_name.rfind(kBlobNumberSeparator);
  const size_t offset = separator_offset == std::string::npos
                            ? make_file_name(state, get_file_job_id(state, file_name), "").size()
                            : separator_offset + kBlobNumberSeparator.size();
  uint64_t number = 0;
  std::from_chars(file_name.data() + std::min(offset, file_name.size()), file_name.data() + file_name.size(), number,
                  16);
  return number;
}

std::vector<std::string> list_unknown_files(const ClusterState& state, const std::string& job_id) {
  std::vector<std::string> names;
  if (const auto job_files = state.files.find(job_id); job_files != state.files.end()) {
    for (const auto& [name, file] : job_files->second) {
      if (file.is_unknown && !file.holders.empty()) names.push_back(name);
    }
  }
  return names;
}

void add_holder(ClusterState& state, WorkerState& worker, const std::string& file_name) {
  if (!worker.is_up || get_file_job_id(state, file_name).empty() || !worker.file_names.insert(file_name).second) return;
  FileState& file = edit_file(state, file_name);
  record_completed_copy(state, worker, file_name, file);
  if (file.copy_orders.erase(&worker) > 0 && has_only_unreachable_holders(state, worker, file)) {
    for (const WorkerState* holder : file.holders) worker.links.unreachable_times.erase(holder->get_name());
  }
  file.holders.push_back(&worker);
  if (!file.reported_at) file.reported_at = state.now;
  file.copy_failures.clear();
  if (worker.files_to_copy.erase(file_name) > 0) mark_worker_changed(state, worker);
}

void remove_holder(ClusterState& state, WorkerState& worker, const std::string& file_name) {
  // The desired state lists a limited number of deletions, so the next ones have to be sent.
  const bool was_ordered = worker.files_to_delete.erase(file_name) > 0;
  if (worker.copies.verifications.erase(file_name) > 0 || was_ordered) mark_worker_changed(state, worker);
  worker.copies.surplus_copies.erase(file_name);
  if (worker.file_names.erase(file_name) == 0) return;
  std::erase(edit_file(state, file_name).holders, &worker);
  if (!was_ordered) state.has_counted_copies = false;
}

void clear_inventory(ClusterState& state, WorkerState& worker) {
  for (const std::string& name : worker.file_names) std::erase(edit_file(state, name).holders, &worker);
  for (const auto& [name, location] : worker.files_to_copy) edit_file(state, name).copy_orders.erase(&worker);
  state.has_counted_copies = false;
  worker.file_names.clear();
  worker.files_to_copy.clear();
  worker.files_to_delete.clear();
  worker.copies.slow_until = std::exchange(worker.copies, {}).slow_until;
}

bool has_working_disk(const WorkerState& worker) {
  return !worker.report.is_disk_hung && !worker.report.is_disk_failed;
}

bool has_lasting_copy(const WorkerState& holder, const std::string& file_name) {
  return has_working_disk(holder) && !may_delete_copy(holder, file_name);
}

void recount_files(ClusterState& state, const WorkerState& worker) {
  for (const std::string& name : worker.file_names) state.jobs_with_changed_files.insert(get_file_job_id(state, name));
  state.has_counted_copies = false;
}

FileLocation locate_file(const ClusterState& state, const FileReference& file) {
  std::vector<WorkerState*> holders = list_holders(state, file.name);
  std::ranges::stable_partition(holders, [&](const WorkerState* holder) {
    return holder->isolated_until <= state.now && !holder->report.is_stopping && !may_delete_copy(*holder, file.name);
  });
  FileLocation location{.file = file, .holders = {}};
  for (const WorkerState* holder : holders) location.holders.push_back(holder->get_identity().worker);
  return location;
}

uint32_t count_copies(const ClusterState& state, const std::string& file_name, bool includes_draining_workers) {
  const uint32_t count = count_holder_machines(state, file_name, [&](const WorkerState& holder) {
    return includes_draining_workers || !holder.record.is_draining;
  });
  return count == 0 && includes_draining_workers && !list_holders(state, file_name).empty() ? 1 : count;
}

uint32_t count_verified_copies(const ClusterState& state, const std::string& file_name) {
  return count_holder_machines(state, file_name, [](const WorkerState& holder) {
    return !holder.record.is_draining && holder.report.unverified_file_count == 0;
  });
}

bool is_being_copied(const ClusterState& state, const std::string& file_name) {
  const FileState* file = find_file(state, file_name);
  return file != nullptr && !file->copy_orders.empty() && file->copy_failures.empty();
}

std::vector<std::string> list_copy_failures(const ClusterState& state, const std::string& file_name) {
  std::vector<std::string> reasons;
  if (const FileState* file = find_file(state, file_name)) {
    for (const auto& [target_name, reason] : file->copy_failures) reasons.push_back(reason);
  }
  return reasons;
}

bool has_only_unreachable_holders(const ClusterState& state, const WorkerState& target, const FileState& file) {
  return std::ranges::all_of(file.holders, [&](const WorkerState* holder) {
    const auto entry = target.links.unreachable_times.find(holder->get_name());
    return entry != target.links.unreachable_times.end() && state.now < entry->second + kUnreachableHistorySeconds;
  });
}

void apply_copy_progress(ClusterState& state, WorkerState& worker) {
  apply_verifications(state, worker);
  update_copy_speed(state, worker);
  for (const std::string& name : worker.report.unreachable_peers) worker.links.unreachable_times[name] = state.now;
  for (const auto& [name, byte_count] : worker.report.copied_bytes) {
    if (!worker.files_to_copy.contains(name)) continue;
    FileState& file = state.files[get_file_job_id(state, name)][name];
    file.copy_orders[&worker] = state.now + kCopyTimeoutSeconds;
    if (byte_count > 0) file.copy_failures.clear();
  }
}

void set_read_pin(ClusterState& state, const std::string& file_name, const std::string& reader_id, bool is_set) {
  const std::string pin = file_name + kReaderSeparator + reader_id;
  if (is_set) {
    state.pinned_files.insert(pin);
  } else {
    state.pinned_files.erase(pin);
    state.jobs_with_changed_files.insert(get_file_job_id(state, file_name));
  }
}

bool is_pinned(const ClusterState& state, const std::string& file_name) {
  const auto pin = state.pinned_files.lower_bound(file_name);
  return pin != state.pinned_files.end() && (*pin == file_name || pin->starts_with(file_name + kReaderSeparator));
}

uint32_t count_usable_machines(const ClusterState& state) {
  std::set<std::string_view> machines;
  for (const auto& [name, worker] : state.workers) {
    if (is_usable(state, worker)) machines.insert(worker.get_identity().machine);
  }
  return machines.size();
}

uint32_t get_required_copy_count(const ClusterState& state, uint32_t copy_count) {
  std::set<std::string_view> machines;
  std::set<std::string_view> usable_machines;
  for (const auto& [name, worker] : state.workers) {
    if (machines.size() < 2) machines.insert(worker.get_identity().machine);
    if (is_usable(state, worker)) usable_machines.insert(worker.get_identity().machine);
    if (usable_machines.size() >= copy_count) return copy_count;
  }
  return std::max({machines.size(), usable_machines.size(), size_t{1}});
}

}  // namespace paulimesh
