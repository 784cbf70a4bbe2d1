#include "worker/pause_meter.h"

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/thread_start.h"

namespace paulimesh {
namespace {

constexpr std::chrono::duration<double> kPauseSampleInterval{0.05};
// A shorter delay of a wakeup is that of a busy processor.
constexpr double kMinPauseSeconds = 0.1;
constexpr double kPausePeriodSeconds = 10;
constexpr double kMinPausedFraction = 0.4;
constexpr double kMaxUsualPausedFraction = 0.1;

}  // namespace

PauseMeter::PauseMeter()
    : thread_(start_attempt_thread<std::jthread>(
          [this](const std::stop_token& stop_token) { measure_pauses(stop_token); })) {}

void PauseMeter::measure_pauses(const std::stop_token& stop_token) {
  using Clock = std::chrono::steady_clock;
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  double period_seconds = 0;
  double paused_seconds = 0;
  double max_pause_seconds = 0;
  for (auto time = Clock::now();
       !stopped.wait_for(lock, stop_token, kPauseSampleInterval, [&] { return stop_token.stop_requested(); });) {
    const auto previous_time = std::exchange(time, Clock::now());
    const double seconds = std::chrono::duration<double>(time - previous_time).count();
    if (const double delay = seconds - kPauseSampleInterval.count(); delay >= kMinPauseSeconds) {
      paused_seconds += delay;
      max_pause_seconds = std::max(max_pause_seconds, delay);
    }
    period_seconds += seconds;
    if (period_seconds < kPausePeriodSeconds) continue;
    paused_fraction_ = (paused_seconds - max_pause_seconds) / period_seconds;
    period_seconds = paused_seconds = max_pause_seconds = 0;
  }
}

std::optional<size_t> find_paused_member(const std::vector<double>& paused_fractions, double remaining_seconds) {
  const auto worst = std::ranges::max_element(paused_fractions);
  const size_t usual_count =
      std::ranges::count_if(paused_fractions, [](double fraction) { return fraction <= kMaxUsualPausedFraction; });
  if (remaining_seconds < kPausePeriodSeconds || *worst < kMinPausedFraction ||
      2 * usual_count < paused_fractions.size()) {
    return std::nullopt;
  }
  return worst - paused_fractions.begin();
}

}  // namespace paulimesh
