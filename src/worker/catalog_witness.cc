#include "worker/catalog_witness.h"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "logging/log.h"
#include "net/checksum.h"
#include "protocol/control_messages.h"

namespace paulimesh {
namespace {

constexpr const char* kVersionFileName = "_catalog-versions";
constexpr const char* kPartialVersionFileName = "_partial-catalog-versions";
constexpr uint32_t kVersionFileFormat = 1;
constexpr size_t kMaxVersionFileBytes = size_t{1} << 20;
constexpr std::chrono::seconds kMinVersionWriteInterval{1};
// The pause after a write, as a multiple of its duration, leaves a slow disk to the checkpoints.
constexpr int kVersionWritePauseFactor = 10;

std::string encode_versions(const CatalogVersions& versions) {
  const nlohmann::json stores = versions;
  return dump_json(
      {{"version", kVersionFileFormat}, {"stores", stores}, {"checksum", compute_checksum(stores.dump())}});
}

CatalogVersions read_versions(FileSystem& file_system) {
  try {
    const std::unique_ptr<File> file = file_system.open_file(kVersionFileName);
    if (!file) return {};
    const std::string text = file->read_bytes(0, std::min(file->get_status().size, kMaxVersionFileBytes));
    auto versions = nlohmann::json::parse(text).at("stores").get<CatalogVersions>();
    if (encode_versions(versions) != text) throw std::runtime_error("the checksum or the version differs");
    return versions;
  } catch (const std::exception& error) {
    log_warning("catalog_versions_unreadable", {{"file", kVersionFileName}, {"message", error.what()}});
    return {};
  }
}

// Returns false if the disk is full or fails, which the store's probe reports.
bool try_write_versions(FileSystem& file_system, const CatalogVersions& versions) {
  try {
    file_system.remove_file(kPartialVersionFileName);
    const std::unique_ptr<File> file = file_system.create_file(kPartialVersionFileName);
    file->append_bytes(encode_versions(versions));
    file->sync_contents();
    file_system.rename_file(kPartialVersionFileName, kVersionFileName);
    file_system.sync_directory();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace

CatalogWitness::CatalogWitness(FileSystem& file_system)
    : file_system_(file_system),
      versions_(read_versions(file_system)),
      stored_versions_(versions_),
      writer_([this](const std::stop_token& stop_token) { store_changes(stop_token); }) {}

CatalogVersions CatalogWitness::get_versions() const {
  const std::scoped_lock lock(mutex_);
  return versions_;
}

void CatalogWitness::record_version(const std::string& store_id, const CatalogVersion& version) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(versions_[store_id], version) != version) changed_.notify_all();
}

void CatalogWitness::store_changes(const std::stop_token& stop_token) {
  using Clock = std::chrono::steady_clock;
  std::unique_lock lock(mutex_);
  // After a stop request, a pending change gets one more try.
  while (changed_.wait(lock, stop_token, [&] { return versions_ != stored_versions_; })) {
    const bool is_last_try = stop_token.stop_requested();
    const CatalogVersions versions = versions_;
    lock.unlock();
    const auto start_time = Clock::now();
    if (try_write_versions(file_system_, versions)) stored_versions_ = versions;
    if (is_last_try) return;
    const auto pause_duration =
        std::max<Clock::duration>(kMinVersionWriteInterval, kVersionWritePauseFactor * (Clock::now() - start_time));
    lock.lock();
    changed_.wait_for(lock, stop_token, pause_duration, [] { return false; });
  }
}

}  // namespace paulimesh
