#include "client/backup_directory.h"

#include <system_error>

#include <fmt/format.h>

#include "base/invalid_input.h"
#include "storage/recent_files.h"

// The directory has the file `paulimesh-catalog`, and a byte-identical copy of each worker's file that a job refers to.
// All are record files, whose checksums reveal damage, truncation and exchanged files. Names that start with
// `_partial-` are incomplete and ignored.
//
// The catalog's content is one JSON object on each line:
// - The first: `version`, which is 1; the cluster's `store_id`, `record_version` and `catalog_version`; `created_at`;
//   `tokens`, each with `user`, `sha256` and `created_at`; `revoked_token_digests`.
// - Each further one, a job, oldest first: `id`; `record` and `manifests`, as strings with the records of etcd;
//   `inline_blobs`, in Base64 by name; `files`, each with `name`, `size` and `checksum`; `copy_count`.
//
// A command refuses another `version`, and a cluster refuses a later `record_version`. A job's line has at most 256
// MiB.
//
// The routes below `/v1/backup` carry those objects, and files in slices: the records that start within 8 MiB of an
// offset, each after its size in 8 bytes. The command and the leader hold one job's line and one slice in memory. A
// restore sends a file of several slices once for each copy, and the files get new names.

namespace paulimesh {
namespace {

constexpr uint32_t kBackupVersion = 1;
constexpr size_t kJobIdDigitCount = 16;
constexpr const char* kCatalogName = "paulimesh-catalog";

std::unique_ptr<FileSystem> lock_backup_directory(const std::filesystem::path& path) {
  if (std::filesystem::exists(path / kDiskIdName)) {
    throw InvalidInput(fmt::format("{} is the directory of a worker", path.string()));
  }
  try {
    return open_posix_file_system(path);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::device_or_resource_busy) throw;
    throw std::system_error(error.code(), fmt::format("another backup or restore is using {}", path.string()));
  }
}

// The name of a cluster's file has its store id, a job id and more, with hyphens between them.
bool is_job_file_name(const std::string& name, const std::string& store_id) {
  const size_t end = store_id.size() + 1 + kJobIdDigitCount;
  return name.starts_with(store_id + "-") && name.find_first_not_of("0123456789abcdef", store_id.size() + 1) == end &&
         name[end] == '-';
}

void check_backup_file_name(const std::string& name) {
  if (name.find('/') != std::string::npos) throw InvalidFile(fmt::format("the file name {:?} has a slash", name));
}

}  // namespace

BackupDirectory::BackupDirectory(const std::filesystem::path& path) : file_system_(lock_backup_directory(path)) {}

bool BackupDirectory::read_catalog(const std::function<bool(const nlohmann::json&)>& visit_line) {
  struct EndOfVisit {};
  const std::unique_ptr<File> file = file_system_->open_file(kCatalogName);
  if (!file) return false;
  const FileReference reference = read_file_reference(*file, kCatalogName);
  std::string line;
  const RecordSink add_record = [&](const std::string& record, uint64_t) {
    line += decompress_record(record);
    if (line.ends_with('\n') && !visit_line(nlohmann::json::parse(std::exchange(line, {})))) throw EndOfVisit();
  };
  try {
    read_record_file(*file, reference, build_record_index(*file, reference), {}, add_record);
  } catch (const EndOfVisit&) {
    return true;
  }
  return true;
}

std::optional<BackupHeader> BackupDirectory::read_header() {
  std::optional<BackupHeader> header;
  const bool has_catalog = read_catalog([&](const nlohmann::json& line) {
    if (line.at("version") != kBackupVersion) {
      throw InvalidInput(fmt::format("the backup has format version {}, but this release reads version {}",
                                     line.at("version").dump(), kBackupVersion));
    }
    header = line.get<BackupHeader>();
    return false;
  });
  if (has_catalog && !header) throw InvalidFile(fmt::format("file {} has no records", kCatalogName));
  return header;
}

void BackupDirectory::read_jobs(const std::function<void(const BackupJob&)>& visit_job) {
  bool is_header = true;
  read_catalog([&](const nlohmann::json& line) {
    if (!std::exchange(is_header, false)) visit_job(line.get<BackupJob>());
    return true;
  });
}

void BackupDirectory::read_file(const FileReference& reference, RecordRange range, const RecordSink& sink) {
  check_backup_file_name(reference.name);
  const std::unique_ptr<File> file = file_system_->open_file(reference.name);
  if (!file) throw InvalidFile(fmt::format("file {} is missing", reference.name));
  if (indexed_file_ != reference) {
    index_ = build_record_index(*file, reference);
    indexed_file_ = reference;
  }
  read_record_file(*file, reference, index_, range, sink);
}

void BackupDirectory::verify_file(const FileReference& reference) {
  read_file(reference, {}, [](const std::string&, uint64_t) {});
}

std::unique_ptr<RecordFileWriter> BackupDirectory::create_file(const std::string& name) {
  check_backup_file_name(name);
  // These names are fixed, so the next backup overwrites what a killed one has left.
  const char* temporary_name = name == kCatalogName ? "_partial-catalog" : "_partial-file";
  return std::make_unique<RecordFileWriter>(*file_system_, name, temporary_name,
                                            [this](const std::string& unused_name) {
                                              try {
                                                file_system_->remove_file(unused_name);
                                              } catch (const std::system_error&) {
                                                return;  // The error that has ended the backup is reported instead.
                                              }
                                            });
}

void BackupDirectory::append_catalog_line(const nlohmann::json& line) {
  split_into_records(dump_json(line) + '\n', [&](const std::string& record) { catalog_->append_record(record); });
}

void BackupDirectory::remove_abandoned_files(const std::string& store_id,
                                             const std::set<std::string>& updated_job_ids) {
  std::map<std::string, FileStatus> files = file_system_->list_files();
  try {
    read_jobs([&](const BackupJob& job) {
      for (const FileReference& file : job.files) files.erase(file.name);
    });
  } catch (const InvalidFile&) {
    return;  // The damaged part of the catalog may name any file.
  }
  for (const auto& [name, status] : files) {
    if (is_job_file_name(name, store_id) &&
        !updated_job_ids.contains(name.substr(store_id.size() + 1, kJobIdDigitCount)))
      file_system_->remove_file(name);
  }
}

void BackupDirectory::begin_catalog(const BackupHeader& header) {
  catalog_ = create_file(kCatalogName);
  store_id_ = header.store_id;
  nlohmann::json line = header;
  line["version"] = kBackupVersion;
  append_catalog_line(line);
}

void BackupDirectory::add_job(const BackupJob& job) {
  append_catalog_line(job);
  for (const FileReference& file : job.files) added_file_names_.insert(file.name);
}

void BackupDirectory::commit_catalog() {
  catalog_->commit_file();
  for (const auto& [name, status] : file_system_->list_files()) {
    if (is_job_file_name(name, store_id_) && !added_file_names_.contains(name)) file_system_->remove_file(name);
  }
}

}  // namespace paulimesh
