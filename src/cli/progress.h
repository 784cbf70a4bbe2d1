#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace paulimesh {

enum class ProgressStyle : uint8_t { kNone, kText, kJson };

// Layers and terms are summed over the points of the job.
struct ProgressUpdate {
  std::string state = "running";
  std::string message;
  uint64_t layer = 0;
  uint64_t layer_count = 0;
  uint64_t term_count = 0;
  uint64_t finished_point_count = 0;
  uint64_t point_count = 1;
};

// Writes progress to standard error at a limited rate: one line that is rewritten on a terminal, a line every few
// seconds in a log, or JSON lines. Not thread-safe.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(ProgressStyle style);
  ~ProgressPrinter() { clear_line(); }
  ProgressPrinter(const ProgressPrinter&) = delete;
  ProgressPrinter& operator=(const ProgressPrinter&) = delete;

  void print_update(const ProgressUpdate& update);
  // Erases the line on a terminal. Call it before other output.
  void clear_line();

 private:
  using Clock = std::chrono::steady_clock;

  ProgressStyle style_;
  bool is_terminal_;
  bool has_line_ = false;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point print_time_ = start_time_;
  std::string printed_state_;
};

}  // namespace paulimesh
