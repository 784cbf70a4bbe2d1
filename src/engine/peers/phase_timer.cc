#include "engine/peers/phase_timer.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include <nlohmann/json.hpp>

// After each step of at least 0.1 s, every member logs `phases_timed`. Each of its `phases` has a `name` and these
// fields, unless they are 0:
// - `count`, `start`, `end`, `seconds`: how often and when it ran, and its wall time.
// - `sending`, `transit`, `waiting`, `disk`: the seconds in send calls, waiting for sent messages, waiting for peers
//   that had not sent, and in saves.
// - `user`, `system`: the process's processor times.
// - `bytes`, `exchanges`, `work`: counts.

namespace paulimesh {
namespace {

constexpr std::string_view kDefaultPhaseName = "other";

thread_local PhaseTimer* current_timer = nullptr;

double convert_to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
}

}  // namespace

void to_json(nlohmann::json& json, const PhaseRecord& record) {
  json = {{"name", record.name}, {"count", record.count}};
  for (const auto& [name, seconds] : {std::pair{"start", record.start_time},
                                      {"end", record.end_time},
                                      {"seconds", record.seconds},
                                      {"sending", record.sending_seconds},
                                      {"transit", record.transit_seconds},
                                      {"waiting", record.waiting_seconds},
                                      {"disk", record.disk_seconds},
                                      {"user", record.user_seconds},
                                      {"system", record.system_seconds}}) {
    if (const double rounded = std::round(seconds * 1e4) / 1e4; rounded != 0) json[name] = rounded;
  }
  if (record.sent_bytes != 0) json["bytes"] = record.sent_bytes;
  if (record.exchange_count != 0) json["exchanges"] = record.exchange_count;
  if (record.work != 0) json["work"] = record.work;
}

PhaseTimer::PhaseTimer(Scope scope) : scope_(scope), outer_timer_(std::exchange(current_timer, this)) {
  switch_phase(kDefaultPhaseName);
}

PhaseTimer::~PhaseTimer() { current_timer = outer_timer_; }

PhaseRecord& PhaseTimer::get_current_record() {
  thread_local PhaseRecord discarded_record;
  return current_timer == nullptr ? discarded_record : current_timer->records_[current_timer->current_index_];
}

PhaseRecord& PhaseTimer::switch_phase(std::string_view name) {
  rusage usage{};
  getrusage(scope_ == kThread ? RUSAGE_THREAD : RUSAGE_SELF, &usage);
  const Sample sample{std::chrono::steady_clock::now(), convert_to_seconds(usage.ru_utime),
                      convert_to_seconds(usage.ru_stime)};
  const double unix_time = std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
  if (!records_.empty()) {
    PhaseRecord& record = records_[current_index_];
    record.seconds += std::chrono::duration<double>(sample.time - last_sample_.time).count();
    record.user_seconds += sample.user_seconds - last_sample_.user_seconds;
    record.system_seconds += sample.system_seconds - last_sample_.system_seconds;
    record.end_time = unix_time;
  }
  last_sample_ = sample;
  current_index_ = std::ranges::find(records_, name, &PhaseRecord::name) - records_.begin();
  if (current_index_ == records_.size()) records_.push_back({.name = name, .start_time = unix_time});
  return records_[current_index_];
}

std::vector<PhaseRecord> PhaseTimer::take_records() {
  switch_phase(kDefaultPhaseName);
  std::vector<PhaseRecord> records = std::exchange(records_, {});
  records_.push_back({.name = kDefaultPhaseName, .start_time = records.front().end_time});
  return records;
}

Phase::Phase(std::string_view name, uint64_t work, Resource resource)
    : outer_name_(PhaseTimer::get_current_record().name), resource_(resource) {
  if (current_timer == nullptr) return;
  PhaseRecord& record = current_timer->switch_phase(name);
  ++record.count;
  record.work += work;
}

Phase::~Phase() {
  if (current_timer == nullptr) return;
  PhaseRecord& record = PhaseTimer::get_current_record();
  // The outer phase has a record already, so `record` stays valid.
  current_timer->switch_phase(outer_name_);
  if (resource_ == kDisk) record.disk_seconds += record.get_computing_seconds();
}

}  // namespace paulimesh
