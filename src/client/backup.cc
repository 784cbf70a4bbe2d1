#include "client/backup.h"

#include <algorithm>
#include <thread>

#include <fmt/format.h>

#include "base/invalid_input.h"
#include "client/backup_directory.h"
#include "client/backup_results.h"
#include "protocol/write_counts.h"

namespace paulimesh {
namespace {

// The file checksum, which follows the records.
constexpr uint64_t kFileTrailerBytes = 8;

std::string format_file_path(const std::string& name) {
  return fmt::format("{}/files/{}", kBackupPath, encode_url_component(name));
}

void count_job(BackupSummary& summary, const BackupJob& job) {
  ++summary.job_count;
  summary.file_count += job.files.size();
  for (const FileReference& file : job.files) summary.file_bytes += file.size;
}

// Repeats `transfer_files` while the leader reports a conflict: a job has replaced a file, or workers have failed.
void repeat_after_conflict(const std::function<void()>& transfer_files) {
  constexpr int kMaxTryCount = 8;
  constexpr std::chrono::milliseconds kDelayIncrement{200};
  for (int try_count = 1;; ++try_count) {
    try {
      return transfer_files();
    } catch (const ApiError& error) {
      if (error.code != "conflict" || try_count == kMaxTryCount) throw;
    }
    std::this_thread::sleep_for((try_count - 1) * kDelayIncrement);
  }
}

BackupListing fetch_backup_listing(ClusterClient& client) {
  return nlohmann::json::parse(client.transfer_document(kBackupPath)).get<BackupListing>();
}

// Returns why the jobs of `backup` that are not in `listing` cannot count as deleted, or an empty string.
std::string describe_missing_history(const BackupHeader& backup, const BackupListing& listing) {
  if (backup.store_id != listing.header.store_id) {
    return fmt::format("is of another cluster (store id {}, not {})", backup.store_id, listing.header.store_id);
  }
  const CatalogVersion& version = backup.catalog_version;
  const auto count = listing.write_counts.find(version.leader_term);
  if (version.leader_term == 0 ||
      (count != listing.write_counts.end() && includes_write(count->second, version.write_count)))
    return {};
  return "has writes that the cluster has lost, or is too many leaders old to compare. `paulimesh restore` adds its "
         "jobs";
}

// After a loss of data, a nightly backup must not replace the last one that has that data.
void check_replaceable(BackupDirectory& backup, const std::filesystem::path& directory, const BackupListing& listing) {
  std::string reason;
  try {
    if (const std::optional<BackupHeader> header = backup.read_header())
      reason = describe_missing_history(*header, listing);
  } catch (const InvalidFile& error) {
    reason = fmt::format("is damaged ({}), and may be of another cluster", error.what());
  }
  if (reason.empty()) return;
  throw InvalidInput(fmt::format("the backup in {} {}. Choose another directory", directory.string(), reason));
}

bool has_intact_file(BackupDirectory& backup, const FileReference& file) {
  try {
    backup.verify_file(file);
    return true;
  } catch (const InvalidFile&) {
    return false;
  }
}

// Returns the entries of these jobs, also the damaged ones. They may be the only copies of data that the cluster has
// lost.
std::vector<BackupJob> read_excluded_jobs(BackupDirectory& backup, const std::set<std::string>& job_ids) {
  std::vector<BackupJob> jobs;
  if (job_ids.empty() || !backup.read_header()) return jobs;
  backup.read_jobs([&](const BackupJob& job) {
    if (job_ids.contains(job.id)) jobs.push_back(job);
  });
  return jobs;
}

// Returns them by job id, up to any damage in the catalog.
std::map<std::string, BackupResults> read_stored_results(BackupDirectory& backup) {
  std::map<std::string, BackupResults> results;
  try {
    backup.read_jobs([&](const BackupJob& job) { results[job.id] = list_backup_results(job); });
  } catch (const InvalidFile&) {
    return results;
  }
  return results;
}

void retain_job(BackupDirectory& backup, const BackupJob& job, BackupSummary& summary) {
  if (!std::ranges::all_of(job.files, [&](const FileReference& file) { return has_intact_file(backup, file); })) {
    summary.job_errors.push_back(fmt::format(
        "the excluded job {0} is kept, but has a damaged file in the backup. A restore needs --exclude {0}", job.id));
  }
  backup.add_job(job);
  count_job(summary, job);
}

void download_backup_file(ClusterClient& client, BackupDirectory& backup, const FileReference& file) {
  const std::unique_ptr<RecordFileWriter> writer = backup.create_file(file.name);
  while (writer->get_reference().size < file.size) {
    const uint64_t offset = writer->get_reference().size - kFileTrailerBytes;
    const std::string slice =
        client.transfer_document(fmt::format("{}?offset={}", format_file_path(file.name), offset));
    if (slice.empty()) break;
    for (const std::string_view record : split_slice(slice)) writer->append_record(record);
  }
  if (writer->get_reference() != file) {
    throw ApiError("conflict",
                   fmt::format("the received file {} has another size or checksum than its record states", file.name));
  }
  writer->commit_file();
}

// Returns false, and adds nothing, if the job has given up a part of `stored_results`.
bool back_up_job(ClusterClient& client, BackupDirectory& backup, const std::string& job_id,
                 const BackupResults& stored_results, BackupSummary& summary) {
  bool is_replaceable = true;
  std::set<std::string> intact_names;
  repeat_after_conflict([&] {
    const auto response =
        nlohmann::json::parse(client.transfer_document(fmt::format("{}/jobs/{}", kBackupPath, job_id)));
    if (response.at("job").is_null()) return;
    const auto job = response.at("job").get<BackupJob>();
    is_replaceable = !has_dropped_result(stored_results, list_backup_results(job));
    if (!is_replaceable) return;
    for (const FileReference& file : job.files) {
      if (!intact_names.contains(file.name) && !has_intact_file(backup, file)) {
        download_backup_file(client, backup, file);
        summary.transferred_bytes += file.size;
      }
      intact_names.insert(file.name);
    }
    backup.add_job(job);
    count_job(summary, job);
  });
  return is_replaceable;
}

std::unique_ptr<BackupDirectory> open_existing_backup(const std::filesystem::path& directory) {
  if (!std::filesystem::is_directory(directory)) {
    throw InvalidInput(fmt::format("{}: expected the directory of a backup", directory.string()));
  }
  return std::make_unique<BackupDirectory>(directory);
}

BackupHeader verify_contents(BackupDirectory& backup, const std::filesystem::path& directory,
                             const std::set<std::string>& excluded_job_ids, BackupSummary& summary) {
  std::string remedy;
  try {
    const std::optional<BackupHeader> header = backup.read_header();
    if (!header) throw InvalidInput(fmt::format("{} holds no complete backup: it has no catalog", directory.string()));
    summary.created_at = header->created_at;
    backup.read_jobs([&](const BackupJob& job) {
      if (excluded_job_ids.contains(job.id)) return;
      remedy = fmt::format(". To restore the other jobs, pass --exclude {}", job.id);
      for (const FileReference& file : job.files) backup.verify_file(file);
      remedy.clear();
      count_job(summary, job);
    });
    return *header;
  } catch (const InvalidFile& error) {
    throw InvalidInput(fmt::format("the backup in {} is damaged: {}{}", directory.string(), error.what(), remedy));
  }
}

void upload_backup_file(ClusterClient& client, BackupDirectory& backup, const BackupJob& job, const FileReference& file,
                        BackupSummary& summary) {
  for (std::optional<uint64_t> offset = 0; offset;) {
    std::string slice;
    uint64_t end = file.size - kFileTrailerBytes;
    backup.read_file(file, {*offset, *offset + kBackupSliceBytes},
                     [&](const std::string& record, uint64_t next_offset) {
                       append_slice_record(slice, record);
                       end = next_offset;
                     });
    summary.transferred_bytes += end - *offset;
    const std::string target =
        fmt::format("{}?job={}&copies={}&offset={}&end={}&is_last={}", format_file_path(file.name),
                    encode_url_component(job.id), job.copy_count, *offset, end, end + kFileTrailerBytes == file.size);
    nlohmann::json::parse(client.transfer_document(target, std::move(slice))).at("next_offset").get_to(offset);
  }
}

void restore_backup_job(ClusterClient& client, BackupDirectory& backup, const BackupJob& job, BackupSummary& summary) {
  const auto send_job = [&] {
    return nlohmann::json::parse(client.transfer_document(fmt::format("{}/jobs", kBackupPath), dump_json(job)));
  };
  repeat_after_conflict([&] {
    nlohmann::json response = send_job();
    if (response.at("status") == "missing_files") {
      const auto missing_names = response.at("missing_files").get<std::set<std::string>>();
      for (const FileReference& file : job.files) {
        if (missing_names.contains(file.name)) upload_backup_file(client, backup, job, file, summary);
      }
      response = send_job();
    }
    if (response.at("status") == "missing_files") {
      throw ApiError("conflict", "the cluster has lost files of the job since their upload");
    }
    if (response.at("status") == "present") ++summary.present_job_count;
    if (response.at("status") == "conflicting") summary.conflicting_job_ids.push_back(job.id);
  });
}

}  // namespace

BackupSummary write_backup(ClusterClient& client, const std::filesystem::path& directory,
                           const std::set<std::string>& excluded_job_ids) {
  const BackupListing listing = fetch_backup_listing(client);
  const BackupHeader& header = listing.header;
  BackupDirectory backup(directory);
  check_replaceable(backup, directory, listing);
  const std::vector<BackupJob> retained_jobs = read_excluded_jobs(backup, excluded_job_ids);
  std::map<std::string, BackupResults> stored_results = read_stored_results(backup);
  std::set<std::string> updated_job_ids(listing.job_ids.begin(), listing.job_ids.end());
  for (const std::string& job_id : excluded_job_ids) updated_job_ids.erase(job_id);
  backup.remove_abandoned_files(header.store_id, updated_job_ids);
  backup.begin_catalog(header);
  BackupSummary summary;
  summary.created_at = header.created_at;
  for (const BackupJob& job : retained_jobs) retain_job(backup, job, summary);
  std::set<std::string> incomplete_job_ids;
  for (const std::string& job_id : listing.job_ids) {
    if (excluded_job_ids.contains(job_id)) continue;
    try {
      if (!back_up_job(client, backup, job_id, stored_results[job_id], summary)) incomplete_job_ids.insert(job_id);
    } catch (const ApiError& error) {
      throw ApiError(error.code, fmt::format("cannot back up job {0}: {1}. The previous backup is unchanged. If the "
                                             "job's data is lost, pass --exclude {0}",
                                             job_id, error.what()));
    }
  }
  for (const BackupJob& job : read_excluded_jobs(backup, incomplete_job_ids)) {
    summary.job_errors.push_back(fmt::format(
        "job {0} keeps its previous state in the backup, which has a result or operator that the cluster has lost. To "
        "recover that, delete the job and run `paulimesh restore`. Otherwise pass --exclude {0} until the job succeeds",
        job.id));
    retain_job(backup, job, summary);
  }
  if (!describe_missing_history(header, fetch_backup_listing(client)).empty()) {
    throw ApiError("conflict",
                   "the cluster's etcd data was replaced during the backup. The previous backup is unchanged");
  }
  backup.commit_catalog();
  return summary;
}

BackupSummary verify_backup(const std::filesystem::path& directory, const std::set<std::string>& excluded_job_ids) {
  BackupSummary summary;
  verify_contents(*open_existing_backup(directory), directory, excluded_job_ids, summary);
  return summary;
}

BackupSummary restore_backup(ClusterClient& client, const std::filesystem::path& directory,
                             const std::set<std::string>& excluded_job_ids) {
  const std::unique_ptr<BackupDirectory> backup = open_existing_backup(directory);
  // Verifying may take hours, so a wrong token or address is reported first.
  fetch_backup_listing(client);
  BackupSummary summary;
  client.transfer_document(kBackupPath, dump_json(verify_contents(*backup, directory, excluded_job_ids, summary)));
  backup->read_jobs([&](const BackupJob& job) {
    if (excluded_job_ids.contains(job.id)) return;
    try {
      restore_backup_job(client, *backup, job, summary);
    } catch (const ApiError& error) {
      // A repetition would fail at this job again, and never reach the later ones.
      if (error.code == "invalid_input" || error.code == "too_large") {
        --summary.job_count;
        return summary.job_errors.push_back(fmt::format("cannot restore job {}: {}", job.id, error.what()));
      }
      throw ApiError(error.code,
                     fmt::format("cannot restore job {}: {}. Repeat the command to continue", job.id, error.what()));
    }
  });
  return summary;
}

}  // namespace paulimesh
