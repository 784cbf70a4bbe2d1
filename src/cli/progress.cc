#include "cli/progress.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/output.h"

namespace paulimesh {
namespace {

using namespace std::chrono_literals;

std::string format_progress(const ProgressUpdate& update, double seconds) {
  constexpr uint64_t kBarWidth = 20;
  const uint64_t bar_length = kBarWidth * update.layer / std::max<uint64_t>(update.layer_count, 1);
  std::string line =
      fmt::format("{} [{:<{}}] layer {}/{}, {:.1f} s", update.state, std::string(std::min(bar_length, kBarWidth), '#'),
                  kBarWidth, update.layer, update.layer_count, seconds);
  // Only running points have a term count.
  if (update.term_count > 0) line += fmt::format(", {} terms", update.term_count);
  if (update.point_count > 1) line += fmt::format(", {}/{} points", update.finished_point_count, update.point_count);
  if (!update.message.empty()) line += ": " + update.message;
  return escape_control_characters(line);
}

}  // namespace

ProgressPrinter::ProgressPrinter(ProgressStyle style) : style_(style), is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressPrinter::print_update(const ProgressUpdate& update) {
  if (style_ == ProgressStyle::kNone) return;
  const bool is_log = style_ == ProgressStyle::kText && !is_terminal_;
  const Clock::time_point now = Clock::now();
  if (update.state == printed_state_ && now - print_time_ < (is_log ? 2000ms : 100ms)) return;
  printed_state_ = update.state;
  print_time_ = now;
  const double seconds = std::chrono::duration<double>(now - start_time_).count();

  std::string text;
  if (style_ == ProgressStyle::kJson) {
    const nlohmann::ordered_json line = {{"state", update.state},
                                         {"layer", update.layer},
                                         {"layer_count", update.layer_count},
                                         {"term_count", update.term_count},
                                         {"finished_point_count", update.finished_point_count},
                                         {"point_count", update.point_count},
                                         {"seconds", seconds}};
    text = line.dump() + '\n';
  } else if (is_log) {
    text = format_progress(update, seconds) + '\n';
  } else {
    // Line wrapping is off while the line is written, so that a carriage return reaches its start.
    text = "\r\x1b[K\x1b[?7l" + format_progress(update, seconds) + "\x1b[?7h";
    has_line_ = true;
  }
  std::fputs(text.c_str(), stderr);
}

void ProgressPrinter::clear_line() {
  if (std::exchange(has_line_, false)) std::fputs("\r\x1b[K", stderr);
}

}  // namespace paulimesh
