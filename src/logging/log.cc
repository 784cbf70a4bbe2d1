#include "logging/log.h"

#include <atomic>
#include <csignal>

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "logging/json_text.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxQueuedLineCount = 4096;

// The thread blocks all signals, since the daemons receive theirs with sigwait.
std::shared_ptr<spdlog::details::thread_pool> start_writer_thread() {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  auto writer = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return writer;
}

// The destructor writes the queued lines.
class QueuedLog {
 public:
  QueuedLog() {
    logger_->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)", spdlog::pattern_time_type::utc);
  }

  void queue_line(spdlog::level::level_enum level, std::string_view event, const nlohmann::json& fields) {
    const size_t dropped_count = writer_->overrun_counter();
    if (dropped_count > reported_count_ && writer_->queue_size() < kMaxQueuedLineCount / 2) {
      reported_count_ = dropped_count;
      logger_->warn(R"("event":"log_lines_dropped","total_count":{}}})", dropped_count);
    }
    // An argument of {} is null, not an empty object.
    logger_->log(level, R"("event":"{}"{})", event, fields.empty() ? "}" : "," + dump_json(fields).substr(1));
  }

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_ = start_writer_thread();
  std::shared_ptr<spdlog::logger> logger_ =
      std::make_shared<spdlog::async_logger>("paulimesh", std::make_shared<spdlog::sinks::stderr_sink_mt>(), writer_,
                                             spdlog::async_overflow_policy::overrun_oldest);
  std::atomic<size_t> reported_count_ = 0;
};

QueuedLog& get_log() {
  static QueuedLog log;
  return log;
}

}  // namespace

void log_event(std::string_view event, const nlohmann::json& fields) {
  get_log().queue_line(spdlog::level::info, event, fields);
}

void log_warning(std::string_view event, const nlohmann::json& fields) {
  get_log().queue_line(spdlog::level::warn, event, fields);
}

}  // namespace paulimesh
