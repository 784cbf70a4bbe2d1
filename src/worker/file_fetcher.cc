#include "worker/file_fetcher.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <set>
#include <system_error>
#include <thread>

#include "storage/file_client.h"
#include "storage/file_protocol.h"

namespace paulimesh {
namespace {

// Of the rounds in which no holder is busy.
constexpr int kMaxFailedRoundCount = 10;
constexpr std::chrono::milliseconds kRetryDelay{200};
// A busy holder is sending files, and ends each transfer that stalls, so waiting for it is no failure.
constexpr std::chrono::minutes kBusyTimeout{10};

}  // namespace

void FileFetcher::read_records(const FileLocation& location, RecordRange range,
                               const std::function<void(std::string record)>& sink) const {
  bool is_waiting = false;
  const auto set_wait_message = [&](const std::string& message) {
    if (report_wait && (std::exchange(is_waiting, !message.empty()) || is_waiting)) report_wait(message);
  };
  const RecordSink tracking_sink = [&](std::string record, uint64_t next_offset) {
    if (wait.is_cancelled()) throw Interrupted("the transfer was cancelled");
    set_wait_message("");
    sink(std::move(record));
    range.begin = next_offset;
  };
  std::string failures;
  if (local_store != nullptr && local_store->has_file(location.file.name)) {
    try {
      local_store->read_records(location.file, range, tracking_sink);
      return;
    } catch (const InvalidFile& error) {
      failures = fmt::format("; local copy: {}", error.what());
    } catch (const std::system_error& error) {
      failures = fmt::format("; local copy: {}", error.what());
    }
  }
  std::set<std::string> unreachable_names;
  const auto busy_deadline = std::chrono::steady_clock::now() + kBusyTimeout;
  for (int round = 0, failed_round_count = 0;
       failed_round_count < kMaxFailedRoundCount && unreachable_names.size() < location.holders.size(); ++round) {
    if (round > 0) std::this_thread::sleep_for(kRetryDelay);
    bool has_busy_holder = false;
    for (const WorkerAddress& holder : failed_holders->sort_holders(location.holders)) {
      if (unreachable_names.contains(holder.name)) continue;
      const uint64_t first_offset = range.begin;
      try {
        read_remote_records(tls, holder.address, location.file, range, tracking_sink, wait, priority);
        failed_holders->record_outcome(holder.name, false);
        return set_wait_message("");
      } catch (const RequestRejected& error) {
        if (std::string_view(error.what()).starts_with(kBusyErrorPrefix)) {
          has_busy_holder = true;
          set_wait_message(
              fmt::format("waiting for {}, which has a checkpoint file and is busy sending others", holder.name));
        }
        if (round == 0) failures += fmt::format("; {}: {}", holder.name, error.what());
      } catch (const NetworkError& error) {
        if (wait.is_cancelled()) throw Interrupted("the transfer was cancelled");
        if (range.begin > first_offset && dynamic_cast<const ConnectionClosed*>(&error) != nullptr) {
          failed_round_count = 0;  // The transfer has advanced, so it continues on a new connection.
          continue;
        }
        failures += fmt::format("; {}: {}", holder.name, error.what());
        unreachable_names.insert(holder.name);
        failed_holders->record_outcome(holder.name, true);
        if (health != nullptr) health->record_unreachable_peer(holder.name);
      }
    }
    if (!has_busy_holder || std::chrono::steady_clock::now() > busy_deadline) ++failed_round_count;
  }
  throw FileUnavailable(fmt::format("no valid copy of {} is reachable{}", location.file.name, failures));
}

std::optional<Reservation> ReadAheadBudget::reserve_ranges(uint64_t range_bytes) {
  Reservation reservation(budget_);
  try {
    // One more range covers the records that extend beyond theirs.
    reservation.set_bytes((kParallelReadCount + 1) * range_bytes);
  } catch (const LimitExceeded&) {
    return std::nullopt;
  }
  return reservation;
}

void FileFetcher::read_records_in_parallel(const FileLocation& location, uint64_t range_bytes,
                                           const std::function<void(uint64_t byte_count)>& report_bytes,
                                           const std::function<void(std::string record)>& sink) const {
  // Each range would wait for an unreachable holder again, so only the first one is asked.
  FileLocation first_copy = location;
  first_copy.holders.resize(std::min<size_t>(location.holders.size(), 1));
  const auto read_range = [&](uint64_t begin) {
    std::vector<std::string> records;
    read_records(first_copy, {begin, begin + range_bytes}, [&](std::string record) {
      report_bytes(record.size());
      records.push_back(std::move(record));
    });
    return records;
  };
  uint64_t offset = 0;  // `sink` has the records that start before it.
  try {
    std::deque<std::future<std::vector<std::string>>> ranges;
    for (uint64_t requested_end = 0; offset < location.file.size; offset += range_bytes, ranges.pop_front()) {
      for (; ranges.size() < kParallelReadCount && requested_end < location.file.size; requested_end += range_bytes) {
        try {
          ranges.push_back(std::async(std::launch::async, read_range, requested_end));
        } catch (const std::system_error&) {
          // Callers would take a lack of threads for an error of the disk.
          ranges.push_back(std::async(std::launch::deferred, read_range, requested_end));
        }
      }
      for (std::string& record : ranges.front().get()) sink(std::move(record));
    }
    return;
  } catch (const FileUnavailable&) {
    if (location.holders.size() < (offset == 0 ? 2U : 1U)) throw;
  }
  FileLocation other_copies = location;
  std::ranges::rotate(other_copies.holders, other_copies.holders.begin() + 1);
  read_records(other_copies, {offset}, [&](std::string record) {
    report_bytes(record.size());
    sink(std::move(record));
  });
}

std::string FileFetcher::read_content(const FileLocation& location) const {
  std::string content;
  read_records(location, {}, [&](const std::string& record) { content += decompress_record(record); });
  return content;
}

}  // namespace paulimesh
