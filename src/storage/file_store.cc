#include "storage/file_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <system_error>
#include <utility>

#include "logging/log.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kDiskIdName = "_disk-id";
constexpr std::string_view kTemporaryPrefix = "_partial-";
constexpr size_t kDiskIdSize = 16;
constexpr size_t kMaxNameSize = 200;
constexpr std::chrono::hours kVerificationInterval{24};
constexpr std::chrono::minutes kUnreadableRetryInterval{1};

struct ScrubCancelled {};

bool is_valid_name(const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  return !name.empty() && name.size() <= kMaxNameSize && std::isalnum(static_cast<unsigned char>(name[0])) != 0 &&
         std::ranges::all_of(name, is_allowed);
}

// EBADMSG and EUCLEAN are how Linux file systems report a failed checksum and damaged metadata.
bool is_media_error(const std::error_code& code) {
  return code.value() == EIO || code.value() == EBADMSG || code.value() == EUCLEAN;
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
    if (name.starts_with(kTemporaryPrefix)) file_system_.remove_file(name);
    if (is_valid_name(name)) inventory_[name] = {};
  }
  // The earlier process may have ended between a rename and its sync.
  file_system_.sync_directory();
  disk_id_ = load_disk_id(file_system_);
}

std::vector<std::string> FileStore::list_file_names() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  names.reserve(inventory_.size());
  for (const auto& [name, entry] : inventory_) {
    if (entry.is_readable) names.push_back(name);
  }
  return names;
}

bool FileStore::has_file(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = inventory_.find(name);
  return entry != inventory_.end() && entry->second.is_readable;
}

std::unique_ptr<RecordFileWriter> FileStore::create_file(const std::string& name) {
  if (!is_valid_name(name)) throw std::invalid_argument(fmt::format("invalid file name {:?}", name));
  return std::make_unique<RecordFileWriter>(file_system_, name,
                                            fmt::format("{}{}", kTemporaryPrefix, temporary_file_count_++));
}

FileReference FileStore::commit_file(RecordFileWriter& writer) {
  writer.commit_file();
  FileReference reference = writer.get_reference();
  const std::scoped_lock lock(mutex_);
  inventory_[reference.name] = {.verification_due = Clock::now() + kVerificationInterval};
  if (observer_) observer_(reference.name, true);
  return reference;
}

void FileStore::set_readability(const std::string& name, std::string_view error_message) {
  const bool is_readable = error_message.empty();
  const std::scoped_lock lock(mutex_);
  const auto entry = inventory_.find(name);
  if (entry == inventory_.end()) return;
  if (!is_readable) entry->second.verification_due = Clock::now() + kUnreadableRetryInterval;
  if (std::exchange(entry->second.is_readable, is_readable) == is_readable) return;
  if (!is_readable) log_warning("copy_unreadable", {{"file", name}, {"message", error_message}});
  if (observer_) observer_(name, is_readable);
}

void FileStore::open_checked_file(const std::string& name, const std::function<void(File&)>& read_file) {
  try {
    const std::unique_ptr<File> file = file_system_.open_file(name);
    if (!file) throw InvalidFile(fmt::format("file {} is missing", name));
    read_file(*file);
  } catch (const std::system_error& error) {
    if (!is_media_error(error.code())) throw;
    set_readability(name, error.what());
    throw UnreadableFile(error.what());
  } catch (const UnreadableFile& error) {
    set_readability(name, error.what());
    throw;
  } catch (const InvalidFile& error) {
    if (has_file(name)) log_warning("copy_discarded", {{"file", name}, {"message", error.what()}});
    remove_file(name);
    throw;
  }
}

void FileStore::read_records(const FileReference& reference, RecordRange range, const RecordSink& sink) {
  if (!has_file(reference.name)) throw InvalidFile(fmt::format("file {:?} is not on this worker", reference.name));
  open_checked_file(reference.name, [&](File& file) { read_record_file(file, reference, range, sink); });
}

void FileStore::remove_file(const std::string& name) {
  if (!is_valid_name(name)) return;
  {
    const std::scoped_lock lock(mutex_);
    inventory_.erase(name);
    if (observer_) observer_(name, false);
  }
  file_system_.remove_file(name);
}

void FileStore::scrub_files(const std::atomic<bool>& cancelled) {
  const auto listing = file_system_.list_files();
  std::vector<std::string> suspect_names;
  {
    const std::scoped_lock lock(mutex_);
    const auto now = Clock::now();
    for (auto& [name, entry] : inventory_) {
      const auto listed = listing.find(name);
      if (listed == listing.end() || entry.status.value_or(listed->second) != listed->second ||
          entry.verification_due <= now) {
        suspect_names.push_back(name);
        entry.verification_due = now + kVerificationInterval;
      }
      if (listed != listing.end()) entry.status = listed->second;
    }
  }
  for (const std::string& name : suspect_names) {
    try {
      open_checked_file(name, [&](File& file) {
        read_record_file(file, read_file_reference(file, name), {}, [&](const std::string&, uint64_t) {
          if (cancelled) throw ScrubCancelled();
        });
      });
      set_readability(name, "");
    } catch (const InvalidFile&) {
      continue;
    } catch (const ScrubCancelled&) {
      return;
    }
  }
}

}  // namespace paulimesh
