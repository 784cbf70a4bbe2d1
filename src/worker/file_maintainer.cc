#include "worker/file_maintainer.h"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "base/thread_start.h"
#include "logging/log.h"
#include "worker/file_fetcher.h"

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxConcurrentCopyCount = 4;
constexpr uint64_t kCopiedRangeBytes = 8 << 20;
constexpr std::chrono::seconds kRetryDelay{1};
constexpr std::chrono::seconds kScrubInterval{2};
// A scrub reads the status of every file, and a year of results may be 100,000 files.
constexpr std::chrono::microseconds kScrubIntervalPerFile{200};

}  // namespace

FileMaintainer::FileMaintainer(WorkerContext& context)
    : context_(context),
      dispatcher_([this] { run_service_loop([this] { dispatch_orders(); }); }),
      scrubber_([this] { run_service_loop([this] { scrub_periodically(); }); }) {}

FileMaintainer::~FileMaintainer() {
  set_orders({});
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
  stopped_.notify_all();
}

void FileMaintainer::set_orders(const DesiredState& state) {
  const std::scoped_lock lock(mutex_);
  background_names_.clear();
  for (const FileLocation& location :
       std::span(state.files_to_copy).last(std::min<size_t>(state.background_copy_count, state.files_to_copy.size()))) {
    background_names_.insert(location.file.name);
  }
  files_to_copy_ = state.files_to_copy;
  files_to_delete_ = state.files_to_delete;
  files_to_verify_.clear();
  auto previously_verified_names = std::exchange(verified_names_, {});
  for (const VerificationOrder& order : state.files_to_verify) {
    if (auto entry = previously_verified_names.extract(order.number); entry && entry.mapped() == order.file.name) {
      verified_names_.insert(std::move(entry));
    } else {
      files_to_verify_[order.number] = order.file;
    }
  }
  const auto is_obsolete = [&](const std::string& name) {
    return std::ranges::none_of(files_to_copy_, [&](const FileLocation& item) { return item.file.name == name; });
  };
  for (auto& [name, cancelled] : cancellation_flags_) {
    if (is_obsolete(name)) cancelled = true;
  }
  std::erase_if(failed_names_, is_obsolete);
  changed_.notify_all();
}

void FileMaintainer::add_files_to_report(WorkerReport& report) {
  StoreHealth health = context_.store.get_health();
  report.is_disk_failed = !health.disk_failure.empty();
  if (report.is_disk_failed) report.disk_error = std::move(health.disk_failure);
  report.unverified_file_count = health.unverified_file_count;
  report.unreadable_file_count = health.unreadable_file_count;
  const std::scoped_lock lock(mutex_);
  for (const auto& [number, name] : verified_names_) report.verified_files[name] = number;
  report.copied_bytes = copied_bytes_;
  for (const FileLocation& location : files_to_copy_) {
    if (!failed_names_.contains(location.file.name)) report.copied_bytes.try_emplace(location.file.name);
  }
}

void FileMaintainer::dispatch_orders() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    if (files_to_delete_.empty()) {
      try {
        start_copies();
        start_verification();
      } catch (const std::system_error& error) {
        log_warning("copy_failed", {{"message", error.what()}});
      }
      changed_.wait_for(lock, kRetryDelay);
      continue;
    }
    const std::string name = std::move(files_to_delete_.back());
    files_to_delete_.pop_back();
    lock.unlock();
    context_.store.remove_file(name);
    lock.lock();
  }
}

void FileMaintainer::start_copies() {
  copies_.count_running_tasks();
  std::erase_if(retry_times_, [](const auto& entry) { return entry.second <= Clock::now(); });
  std::erase_if(files_to_copy_, [&](const FileLocation& location) {
    const std::string& name = location.file.name;
    if (!context_.store.has_file(name) || cancellation_flags_.contains(name)) return false;
    context_.store.report_file(name);
    return true;
  });
  for (const FileLocation& location : files_to_copy_) {
    const std::string& name = location.file.name;
    if (cancellation_flags_.size() + background_names_.count(name) >= kMaxConcurrentCopyCount) return;
    if (cancellation_flags_.contains(name) || retry_times_.contains(name)) continue;
    // The task waits for the lock, so its flag exists only if its thread does.
    copies_.start_task([this, location] {
      std::unique_lock lock(mutex_);
      const std::atomic<bool>& cancelled = cancellation_flags_.at(location.file.name);
      lock.unlock();
      bool has_failed = false;
      try {
        copy_file(location, cancelled);
      } catch (const std::exception& error) {
        has_failed = !cancelled;
        if (has_failed) log_warning("copy_failed", {{"file", location.file.name}, {"message", error.what()}});
      }
      lock.lock();
      if (has_failed) {
        retry_times_[location.file.name] = Clock::now() + kRetryDelay;
        failed_names_.insert(location.file.name);
      }
      copied_bytes_.erase(location.file.name);
      cancellation_flags_.erase(location.file.name);
      changed_.notify_all();
    });
    cancellation_flags_[name] = false;
  }
}

void FileMaintainer::copy_file(const FileLocation& location, const std::atomic<bool>& cancelled) {
  const FileReference& file = location.file;
  try {
    if (file.size > context_.store.get_free_bytes()) {
      throw std::system_error(ENOSPC, std::generic_category(), fmt::format("copy {} ({} bytes)", file.name, file.size));
    }
    const auto writer = context_.store.create_file(file.name);
    const FileFetcher fetcher{context_.tls,
                              {context_.settings.link_timeout, &cancelled},
                              nullptr,
                              &context_.health,
                              TransferPriority::kBackground};
    const auto report_bytes = [&](uint64_t byte_count) {
      const std::scoped_lock lock(mutex_);
      copied_bytes_[file.name] += byte_count;
    };
    const std::optional<Reservation> read_ahead =
        file.size >= kMinParallelReadBytes ? read_ahead_budget_.reserve_ranges(kCopiedRangeBytes) : std::nullopt;
    if (read_ahead) {
      fetcher.read_records_in_parallel(location, kCopiedRangeBytes, report_bytes,
                                       [&](const std::string& record) { writer->append_record(record); });
    } else {
      fetcher.read_records(location, {}, [&](const std::string& record) {
        writer->append_record(record);
        report_bytes(record.size());
      });
    }
    if (!file.has_only_name() && writer->get_reference() != file)
      throw InvalidFile("the copy differs from its reference");
    context_.store.commit_file(*writer);
  } catch (const std::system_error& error) {
    context_.health.record_disk_error(error.what());
    context_.leader.request_heartbeat();
    throw;
  }
}

void FileMaintainer::start_verification() {
  const auto entry = std::ranges::find_if(files_to_verify_,
                                          [&](const auto& item) { return !retry_times_.contains(item.second.name); });
  if (is_verifying_ || entry == files_to_verify_.end()) return;
  copies_.start_task([this, order = VerificationOrder{entry->second, entry->first}] {
    verify_file(order);
    const std::scoped_lock lock(mutex_);
    is_verifying_ = false;
    changed_.notify_all();
  });
  is_verifying_ = true;
}

void FileMaintainer::verify_file(const VerificationOrder& order) {
  try {
    // The store drops a damaged or missing copy from its inventory.
    context_.store.read_records(order.file, {}, [&](const std::string&, uint64_t) {
      const std::scoped_lock lock(mutex_);
      if (!files_to_verify_.contains(order.number)) throw Interrupted("the verification was cancelled");
    });
  } catch (const Interrupted&) {
    return;
  } catch (const std::exception& error) {
    log_warning("verification_failed", {{"file", order.file.name}, {"message", error.what()}});
    const std::scoped_lock lock(mutex_);
    retry_times_[order.file.name] = Clock::now() + kRetryDelay;
    return;
  }
  std::unique_lock lock(mutex_);
  if (files_to_verify_.erase(order.number) > 0) verified_names_[order.number] = order.file.name;
  const bool is_last_order = files_to_verify_.empty();
  lock.unlock();
  if (is_last_order) context_.leader.request_heartbeat();
}

void FileMaintainer::scrub_periodically() {
  while (!stopping_) {
    context_.store.scrub_files(stopping_);
    const auto interval = kScrubInterval + kScrubIntervalPerFile * std::ssize(context_.store.list_file_names());
    std::unique_lock lock(mutex_);
    if (stopped_.wait_for(lock, interval, [&] { return stopping_.load(); })) return;
  }
}

}  // namespace paulimesh
