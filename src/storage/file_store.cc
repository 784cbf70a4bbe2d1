#include "storage/file_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <system_error>
#include <utility>

#include "logging/log.h"
#include "protocol/random_id.h"
#include "storage/recent_files.h"

// A term file is named `PREFIXeEPOCH-sSTEP-rRANK-RANDOM.terms`, and rank 0's run state ends in `.state` instead. Since
// 0.7.0, `-intermediate` follows RANDOM unless the run ends or stops at that step. `PREFIXRANDOM.result` is a run's
// encoded result above 32 KiB, the limit of a heartbeat. Since 0.6.0, the names of job files and results end with
// `.nNUMBER`, a unique number of their leader. A reference of size 0 matches any valid file of that name; it serves to
// copy the files of a job whose record is damaged.
//
// An unreadable file stays, does not count as a copy, and is retried every minute. While the disk hangs, or the probe
// or the listing fails other than for lack of space, none of its files count. The leader learns of copies only from
// heartbeats.
//
// The probe fails while the file system on which the worker has locked `files` is unmounted. If a mount covers `files`
// while the worker runs, it copies the hidden files to the new file system, and retries those that do not fit. It
// syncs, verifies and counts any file that appears.

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kProbeName = "_probe";
constexpr std::string_view kTemporaryPrefix = "_partial-";
constexpr size_t kDiskIdSize = 16;
constexpr size_t kMaxNameSize = 200;
constexpr std::chrono::hours kVerificationInterval{24};
constexpr std::chrono::minutes kUnreadableRetryInterval{1};
// A scrub verifies no further unsuspected files after this time, so that the next one notices changes.
constexpr std::chrono::seconds kMaxRoutineVerificationDuration{10};

struct ScrubCancelled {};

bool is_valid_name(const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  return !name.empty() && name.size() <= kMaxNameSize && std::isalnum(static_cast<unsigned char>(name[0])) != 0 &&
         std::ranges::all_of(name, is_allowed);
}

// Whether the process or the kernel lacks a resource, which says nothing about the disk.
bool is_resource_error(const std::system_error& error) {
  const int value = error.code().value();
  return value == EMFILE || value == ENFILE || value == ENOMEM || value == EAGAIN;
}

bool is_disk_failure(const std::system_error& error) {
  const int value = error.code().value();
  return !is_resource_error(error) && value != ENOSPC && value != EDQUOT && value != EFBIG;
}

void write_and_read_probe(FileSystem& file_system) {
  const std::string content = generate_random_id(8);
  const auto file = file_system.create_file(kProbeName);
  // Without a name the file cannot be left behind.
  file_system.remove_file(kProbeName);
  file->append_bytes(content);
  file->sync_contents();
  if (file->read_bytes(0, content.size()) != content) {
    throw std::system_error(EIO, std::generic_category(), "a file differs from the bytes that were written to it");
  }
}

std::string load_disk_id(FileSystem& file_system) {
  if (const auto file = file_system.open_file(kDiskIdName)) {
    if (std::string disk_id = file->read_bytes(0, kDiskIdSize);
        disk_id.size() == kDiskIdSize && is_valid_name(disk_id)) {
      return disk_id;
    }
  }
  std::string disk_id = generate_random_id(kDiskIdSize / 2);
  try {
    const auto file = file_system.create_file(kDiskIdName);
    file->append_bytes(disk_id);
    file->sync_contents();
    file_system.sync_directory();
  } catch (const std::system_error& error) {
    log_warning("disk_id_not_stored", {{"message", error.what()}});
  }
  return disk_id;
}

}  // namespace

FileStore::FileStore(FileSystem& file_system) : file_system_(file_system) {
  for (const auto& [name, status] : file_system_.list_files()) {
    if (name.starts_with(kTemporaryPrefix)) delete_from_disk(name);
    if (is_valid_name(name)) inventory_[name] = {};
  }
  mark_all_files_unverified();
  // The earlier process may have ended between a rename and its sync.
  file_system_.sync_directory();
  disk_id_ = load_disk_id(file_system_);
}

std::vector<std::string> FileStore::list_file_names() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  names.reserve(inventory_.size());
  for (const auto& [name, entry] : inventory_) {
    if (!unreadable_names_.contains(name)) names.push_back(name);
  }
  return names;
}

bool FileStore::is_readable(const std::string& name) const {
  return inventory_.contains(name) && !unreadable_names_.contains(name);
}

bool FileStore::has_file(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return is_readable(name);
}

void FileStore::report_file(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  if (observer_ && is_valid_name(name)) observer_(name, is_readable(name));
}

StoreHealth FileStore::get_health() const {
  const std::scoped_lock lock(mutex_);
  return {probe_failure_.empty() ? listing_failure_ : probe_failure_, unverified_names_.size(),
          unreadable_names_.size() + std::max(hidden_file_count_, file_system_.count_hidden_files())};
}

void FileStore::mark_all_files_unverified() {
  for (auto& [name, entry] : inventory_) {
    entry.verification_due = {};
    if (!unreadable_names_.contains(name)) unverified_names_.insert(name);
  }
}

void FileStore::set_disk_failure(std::string& failure, std::string message) {
  std::unique_lock lock(mutex_);
  const bool has_changed = failure.empty() != message.empty();
  failure = message;
  if (!has_changed) return;
  mark_all_files_unverified();
  lock.unlock();
  message.empty() ? log_event("disk_recovered", {}) : log_warning("disk_failed", {{"message", message}});
}

void FileStore::probe_disk() {
  try {
    write_and_read_probe(file_system_);
    set_disk_failure(probe_failure_, "");
  } catch (const std::system_error& error) {
    if (!is_resource_error(error)) set_disk_failure(probe_failure_, is_disk_failure(error) ? error.what() : "");
  }
}

std::unique_ptr<RecordFileWriter> FileStore::create_file(const std::string& name) {
  if (!is_valid_name(name)) throw std::invalid_argument(fmt::format("invalid file name {:?}", name));
  const std::string temporary_name = fmt::format("{}{}", kTemporaryPrefix, temporary_file_count_++);
  {
    const std::scoped_lock lock(mutex_);
    undeleted_names_.erase(name);
    undeleted_names_.erase(temporary_name);
  }
  return std::make_unique<RecordFileWriter>(file_system_, name, temporary_name,
                                            [this](const std::string& unused_name) { delete_from_disk(unused_name); });
}

FileReference FileStore::commit_file(RecordFileWriter& writer, const std::function<void()>& report_progress) {
  FileReference reference = writer.get_reference();
  FileStatus status;
  try {
    status = writer.commit_file(report_progress);
  } catch (const std::system_error& error) {
    const std::scoped_lock lock(mutex_);
    if (is_disk_failure(error)) mark_all_files_unverified();
    // The error may have followed the rename.
    if (!inventory_.contains(reference.name)) undeleted_names_.insert(reference.name);
    throw;
  }
  const std::scoped_lock lock(mutex_);
  inventory_[reference.name] = {
      Clock::now() + kVerificationInterval, status, {"", reference.size, reference.checksum}, writer.get_index(), true};
  for (auto* names : {&unverified_names_, &unreadable_names_, &undeleted_names_}) names->erase(reference.name);
  if (observer_) observer_(reference.name, true);
  return reference;
}

void FileStore::set_readability(const std::string& name, std::string_view error_message) {
  const bool is_intact = error_message.empty();
  std::unique_lock lock(mutex_);
  const auto entry = inventory_.find(name);
  if (entry == inventory_.end()) return;
  entry->second.verification_due = Clock::now() + (is_intact ? kVerificationInterval : kUnreadableRetryInterval);
  unverified_names_.erase(name);
  if (is_intact ? unreadable_names_.erase(name) == 0 : !unreadable_names_.insert(name).second) return;
  if (observer_) observer_(name, is_intact);
  lock.unlock();
  if (!is_intact) log_warning("copy_unreadable", {{"file", name}, {"message", error_message}});
}

void FileStore::open_checked_file(const std::string& name, const std::function<void(File&)>& read_file) {
  std::unique_ptr<File> file;
  try {
    file = file_system_.open_file(name);
    if (!file) throw InvalidFile(fmt::format("file {} is missing", name));
    read_file(*file);
  } catch (const std::system_error& error) {
    if (is_resource_error(error)) throw;
    set_readability(name, error.what());
    throw UnreadableFile(error.what());
  } catch (const UnreadableFile& error) {
    set_readability(name, error.what());
    throw;
  } catch (const InvalidFile& error) {
    if (has_file(name)) log_warning("copy_discarded", {{"file", name}, {"message", error.what()}});
    // A missing file may be on a file system that is mounted again later.
    file ? remove_file(name) : remove_entry(name);
    throw;
  }
}

void FileStore::read_indexed_file(File& file, FileReference reference, RecordRange range, const RecordSink& sink) {
  if (reference.has_only_name()) reference = read_file_reference(file, reference.name);
  const FileReference contents{"", reference.size, reference.checksum};
  std::unique_lock lock(mutex_);
  auto entry = inventory_.find(reference.name);
  const bool is_indexed = entry != inventory_.end() && entry->second.indexed_file == contents;
  RecordIndex index = is_indexed ? entry->second.index : RecordIndex();
  lock.unlock();
  if (!is_indexed) {
    index = build_record_index(file, reference);
    const std::scoped_lock index_lock(mutex_);
    if (entry = inventory_.find(reference.name); entry != inventory_.end()) {
      entry->second.indexed_file = contents;
      entry->second.index = index;
    }
  }
  read_record_file(file, reference, index, range, sink);
}

void FileStore::read_records(const FileReference& reference, RecordRange range, const RecordSink& sink) {
  if (!has_file(reference.name)) {
    report_file(reference.name);
    throw InvalidFile(fmt::format("file {:?} is not on this worker", reference.name));
  }
  try {
    open_checked_file(reference.name, [&](File& file) { read_indexed_file(file, reference, range, sink); });
  } catch (const UnreadableFile&) {
    const std::scoped_lock lock(mutex_);
    mark_all_files_unverified();
    throw;
  }
}

void FileStore::remove_entry(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  inventory_.erase(name);
  unverified_names_.erase(name);
  unreadable_names_.erase(name);
  if (observer_) observer_(name, false);
}

void FileStore::delete_from_disk(const std::string& name) {
  try {
    file_system_.remove_file(name);
    const std::scoped_lock lock(mutex_);
    undeleted_names_.erase(name);
  } catch (const std::system_error& error) {
    std::unique_lock lock(mutex_);
    if (inventory_.contains(name) || !undeleted_names_.insert(name).second) return;
    lock.unlock();
    log_warning("delete_failed", {{"file", name}, {"message", error.what()}});
  }
}

void FileStore::remove_file(const std::string& name) {
  if (!is_valid_name(name)) return;
  remove_entry(name);
  delete_from_disk(name);
}

void FileStore::add_unknown_files(const std::map<std::string, FileStatus>& listing) {
  const auto previous_files = std::exchange(unknown_files_, {});
  for (const auto& [name, status] : listing) {
    if (!is_valid_name(name) || inventory_.contains(name) || undeleted_names_.contains(name)) continue;
    // A file that is new or has changed may be in the middle of its commit, its deletion or an operator's copy.
    if (const auto previous = previous_files.find(name);
        previous == previous_files.end() || previous->second != status) {
      unknown_files_[name] = status;
      continue;
    }
    inventory_[name] = {.status = status};
    unverified_names_.insert(name);
    if (observer_) observer_(name, true);
  }
}

bool FileStore::sync_found_files() {
  std::unique_lock lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, entry] : inventory_) {
    if (!entry.is_synced) names.push_back(name);
  }
  for (const auto& [name, status] : unknown_files_) names.push_back(name);
  if (names.empty()) return true;
  lock.unlock();
  try {
    file_system_.sync_files(names);
  } catch (const std::system_error&) {
    lock.lock();
    // The leader counts no file of a failed disk, but may need to read it. The recovery makes all files unverified.
    if (!probe_failure_.empty()) return true;
    unknown_files_.clear();
    return false;
  }
  lock.lock();
  for (auto& [name, entry] : inventory_) entry.is_synced = true;
  return true;
}

std::vector<std::string> FileStore::list_suspect_files() {
  {
    const std::scoped_lock lock(mutex_);
    hidden_file_count_ = std::max(hidden_file_count_, file_system_.count_hidden_files());
  }
  std::map<std::string, FileStatus> listing;
  const auto listed_at = Clock::now();
  try {
    listing = file_system_.list_files();
    set_disk_failure(listing_failure_, "");
  } catch (const std::system_error& error) {
    if (!is_resource_error(error)) set_disk_failure(listing_failure_, error.what());
    return {};
  }
  const std::scoped_lock lock(mutex_);
  add_unknown_files(listing);
  if (unknown_files_.empty()) hidden_file_count_ = 0;
  std::vector<std::string> names;
  for (auto& [name, entry] : inventory_) {
    // It was committed during the listing.
    if (entry.verification_due > listed_at + kVerificationInterval) continue;
    const auto listed = listing.find(name);
    const bool has_changed = listed == listing.end() || entry.status.value_or(listed->second) != listed->second;
    if (listed != listing.end()) entry.status = listed->second;
    if (has_changed) entry.verification_due = {};
    entry.is_synced &= !has_changed;
    if (has_changed && !unreadable_names_.contains(name)) unverified_names_.insert(name);
    if (entry.verification_due <= listed_at) names.push_back(name);
  }
  std::ranges::stable_partition(names, [&](const std::string& name) { return unverified_names_.contains(name); });
  return names;
}

void FileStore::scrub_files(const std::atomic<bool>& cancelled) {
  std::unique_lock lock(mutex_);
  for (const std::string& name : std::set(undeleted_names_)) {
    if (!undeleted_names_.contains(name)) continue;
    lock.unlock();
    delete_from_disk(name);
    lock.lock();
  }
  lock.unlock();
  auto deadline = Clock::time_point::max();
  const std::vector<std::string> suspect_names = list_suspect_files();
  const bool is_synced = sync_found_files();
  for (const std::string& name : suspect_names) {
    if (const std::scoped_lock name_lock(mutex_); !unverified_names_.contains(name)) {
      deadline = std::min(deadline, Clock::now() + kMaxRoutineVerificationDuration);
    }
    if (Clock::now() > deadline) return;
    try {
      open_checked_file(name, [&](File& file) {
        read_indexed_file(file, {name}, {}, [&](const std::string&, uint64_t) {
          if (cancelled) throw ScrubCancelled();
        });
      });
      if (is_synced) set_readability(name, "");
    } catch (const InvalidFile&) {
      continue;
    } catch (const std::system_error&) {
      continue;  // The process lacks a resource, and the file stays due.
    } catch (const ScrubCancelled&) {
      return;
    }
  }
}

}  // namespace paulimesh
