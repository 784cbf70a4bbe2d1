#include "coordinator/state/copy_speeds.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

constexpr double kMinDelaySeconds = 3;
constexpr double kRateAveragingSeconds = 30;
// A rate is low below this value, or below the other workers' median divided by the factor.
constexpr double kMinReceivedBytesPerSecond = 2e6;
constexpr double kSlowRateFactor = 8;
// The connection and the syncs of a copy count as this many bytes, so that small files do not look slow.
constexpr double kFileOverheadBytes = 1e6;
constexpr double kMinReferenceBytes = 4e6;
constexpr double kSlowTargetSeconds = 600;

double compute_min_rate(const ClusterState& state, const WorkerState& worker) {
  std::vector<double> rates;
  for (const auto& [name, other] : state.workers) {
    if (&other != &worker && other.copies.speed.reference_rate) rates.push_back(*other.copies.speed.reference_rate);
  }
  if (rates.empty()) return kMinReceivedBytesPerSecond;
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  return std::max(kMinReceivedBytesPerSecond, *median / kSlowRateFactor);
}

void add_received_bytes(CopySpeed& speed, CopyTransfer& transfer, uint64_t total_bytes) {
  // A copy that has failed starts again at 0.
  const uint64_t previous_bytes = std::exchange(transfer.received_bytes, total_bytes);
  if (total_bytes > previous_bytes) speed.byte_count += static_cast<double>(total_bytes - previous_bytes);
}

}  // namespace

void update_copy_speed(const ClusterState& state, WorkerState& worker) {
  WorkerCopies& copies = worker.copies;
  CopySpeed& speed = copies.speed;
  const double elapsed_seconds = state.now - std::exchange(speed.updated_at, state.now);
  if (!copies.transfers.empty()) speed.seconds += std::min(elapsed_seconds, state.options.worker_timeout_seconds);
  std::erase_if(copies.transfers, [&](const auto& entry) { return !worker.files_to_copy.contains(entry.first); });
  double remaining_bytes = 0;
  for (const auto& [name, location] : worker.files_to_copy) {
    CopyTransfer& transfer = copies.transfers.try_emplace(name, CopyTransfer{state.now}).first->second;
    if (const auto progress = worker.report.copied_bytes.find(name); progress != worker.report.copied_bytes.end())
      add_received_bytes(speed, transfer, progress->second);
    remaining_bytes += static_cast<double>(location.file.size - std::min(location.file.size, transfer.received_bytes));
  }
  if (speed.byte_count >= kMinReferenceBytes && speed.seconds > 0)
    speed.reference_rate = speed.byte_count / speed.seconds;
  speed.is_low = false;
  if (speed.seconds >= kMinDelaySeconds && !copies.transfers.empty()) {
    const double rate = (speed.byte_count + kFileOverheadBytes * speed.file_count) / speed.seconds;
    speed.is_low =
        rate < compute_min_rate(state, worker) && remaining_bytes > kMinDelaySeconds * speed.byte_count / speed.seconds;
  }
  const double weight = copies.transfers.empty() ? 0 : std::exp(-elapsed_seconds / kRateAveragingSeconds);
  for (double* value : {&speed.byte_count, &speed.file_count, &speed.seconds}) *value *= weight;
}

void record_completed_copy(ClusterState& state, WorkerState& worker, const std::string& file_name,
                           const FileState& file) {
  const auto transfer = worker.copies.transfers.find(file_name);
  const auto order = worker.files_to_copy.find(file_name);
  if (order == worker.files_to_copy.end()) return;
  if (transfer != worker.copies.transfers.end()) {
    add_received_bytes(worker.copies.speed, transfer->second, order->second.file.size);
    ++worker.copies.speed.file_count;
  }
  if (is_copy_delayed(state, worker, file_name)) return;
  for (const auto& [target, deadline] : file.copy_orders) {
    if (target == &worker || !is_copy_delayed(state, *target, file_name)) continue;
    if (std::exchange(target->copies.slow_until, state.now + kSlowTargetSeconds) <= state.now)
      add_event(state, "slow_copy_target", {{"worker", target->get_name()}, {"file", file_name}});
  }
}

bool is_copy_delayed(const ClusterState& state, const WorkerState& target, const std::string& file_name) {
  const auto transfer = target.copies.transfers.find(file_name);
  return target.copies.speed.is_low && transfer != target.copies.transfers.end() &&
         state.now >= transfer->second.started_at + kMinDelaySeconds;
}

bool is_slow_target(const ClusterState& state, const WorkerState& worker) {
  const auto straggler = state.scheduler.slow_until.find(worker.get_name());
  return worker.copies.slow_until > state.now ||
         (straggler != state.scheduler.slow_until.end() && straggler->second > state.now);
}

}  // namespace paulimesh
