#include "storage/file_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "protocol/log.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kDiskIdName = "_disk-id";
constexpr std::string_view kTemporaryPrefix = "_partial-";
constexpr size_t kDiskIdSize = 16;
constexpr size_t kMaxNameSize = 200;
constexpr std::chrono::hours kVerificationInterval{24};

struct ScrubCancelled {};

bool is_valid_name(const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  return !name.empty() && name.size() <= kMaxNameSize && std::isalnum(static_cast<unsigned char>(name[0])) != 0 &&
         std::ranges::all_of(name, is_allowed);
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
  for (const auto& [name, entry] : inventory_) names.push_back(name);
  return names;
}

bool FileStore::has_file(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return inventory_.contains(name);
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

void FileStore::open_checked_file(const std::string& name, const std::function<void(File&)>& read_file) {
  if (!has_file(name)) throw InvalidFile(fmt::format("file {:?} is not on this worker", name));
  try {
    const std::unique_ptr<File> file = file_system_.open_file(name);
    if (!file) throw InvalidFile(fmt::format("file {} is missing", name));
    read_file(*file);
  } catch (const InvalidFile& error) {
    if (has_file(name)) log_warning("copy_discarded", {{"file", name}, {"message", error.what()}});
    remove_file(name);
    throw;
  }
}

void FileStore::read_records(const FileReference& reference, RecordRange range, const RecordSink& sink) {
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
    } catch (const InvalidFile&) {
      continue;
    } catch (const ScrubCancelled&) {
      return;
    }
  }
}

}  // namespace paulimesh
