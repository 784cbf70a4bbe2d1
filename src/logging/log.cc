#include "logging/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "logging/json_text.h"

namespace paulimesh {
namespace {

spdlog::logger make_logger() {
  spdlog::logger logger("paulimesh", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)", spdlog::pattern_time_type::utc);
  return logger;
}

void write_line(spdlog::level::level_enum level, std::string_view event, const nlohmann::json& fields) {
  static spdlog::logger logger = make_logger();
  logger.log(level, R"("event":"{}"{}{})", event, fields.empty() ? "" : ",", dump_json(fields).substr(1));
}

}  // namespace

void log_event(std::string_view event, const nlohmann::json& fields) { write_line(spdlog::level::info, event, fields); }

void log_warning(std::string_view event, const nlohmann::json& fields) {
  write_line(spdlog::level::warn, event, fields);
}

}  // namespace paulimesh
