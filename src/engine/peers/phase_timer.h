#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace paulimesh {

// The wall time that one thread has spent in the phases of one name, without the phases nested in them.
struct PhaseRecord {
  [[nodiscard]] double get_computing_seconds() const {
    return seconds - sending_seconds - transit_seconds - waiting_seconds - disk_seconds;
  }

  std::string_view name;
  uint64_t count = 0;
  double start_time = 0;  // Of the first occurrence, in Unix seconds.
  double end_time = 0;    // Of the last one.
  double seconds = 0;
  double sending_seconds = 0;  // In calls that queue a message.
  double transit_seconds = 0;  // Waiting for a message that its peer had sent.
  double waiting_seconds = 0;  // Waiting for a peer to send.
  double disk_seconds = 0;
  double user_seconds = 0;
  double system_seconds = 0;
  uint64_t sent_bytes = 0;
  uint64_t exchange_count = 0;  // Message latencies in sequence.
  uint64_t work = 0;            // In a unit that the phase chooses.
};

// Omits the members that are 0.
void to_json(nlohmann::json& json, const PhaseRecord& record);

// While it exists, it records the Phase objects and the WorkerGroup calls of the thread that created it. Time outside
// any Phase has the name "other". Without a timer, a Phase does nothing.
class PhaseTimer {
 public:
  // Whose processor time the records have.
  enum Scope : uint8_t { kProcess, kThread };

  explicit PhaseTimer(Scope scope = kProcess);
  ~PhaseTimer();
  PhaseTimer(const PhaseTimer&) = delete;
  PhaseTimer& operator=(const PhaseTimer&) = delete;

  // Returns the record of the calling thread's innermost phase, or a discarded one. It is valid until a Phase begins.
  static PhaseRecord& get_current_record();
  // Returns the records since the previous call, in the order of their first occurrences. No Phase may be open.
  std::vector<PhaseRecord> take_records();

 private:
  friend class Phase;

  struct Sample {
    std::chrono::steady_clock::time_point time;
    double user_seconds = 0;
    double system_seconds = 0;
  };

  // Adds the time since the previous call to the current record, and makes `name` current.
  PhaseRecord& switch_phase(std::string_view name);

  Scope scope_;
  PhaseTimer* outer_timer_;
  std::vector<PhaseRecord> records_;
  size_t current_index_ = 0;
  Sample last_sample_;
};

// Attributes its lifetime to `name`, which is a string literal. It costs two system calls.
class Phase {
 public:
  enum Resource : uint8_t { kProcessor, kDisk };

  // With kDisk, all time that is not spent on messages counts as disk time.
  explicit Phase(std::string_view name, uint64_t work = 0, Resource resource = kProcessor);
  ~Phase();
  Phase(const Phase&) = delete;
  Phase& operator=(const Phase&) = delete;

  // To the calling thread's innermost phase.
  static void add_work(uint64_t work) { PhaseTimer::get_current_record().work += work; }

 private:
  std::string_view outer_name_;
  Resource resource_;
};

}  // namespace paulimesh
