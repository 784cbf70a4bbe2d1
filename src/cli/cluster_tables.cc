#include "cli/cluster_tables.h"

#include <ctime>

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "job/byte_size.h"

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

std::string format_field(const Json& object, const char* key) {
  const Json& value = object.at(key);
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_fraction(const Json& object, const char* numerator_key, const char* denominator_key) {
  return format_field(object, numerator_key) + "/" + format_field(object, denominator_key);
}

std::string format_time(const Json& seconds) {
  if (seconds.is_null()) return "-";
  const auto time = seconds.get<std::time_t>();
  std::tm fields{};
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", *localtime_r(&time, &fields));
}

std::string format_end_time(const Json& status) {
  const Json& estimate = status.at("estimated_end_at");
  return estimate.is_null() ? format_time(status.at("finished_at")) : "about " + format_time(estimate);
}

std::string format_percentage(const Json& status) {
  return fmt::format("{:.0f}%", 100 * status.at("progress").get<double>());
}

}  // namespace

std::string format_job_status(const Json& status) {
  Table table;
  for (const char* key : {"id", "name", "user", "priority", "state", "message"}) {
    table.push_back({key, format_field(status, key)});
  }
  const auto workers = status.at("workers").get<std::vector<std::string>>();
  table.insert(table.end(), {{"progress", format_percentage(status)},
                             {"points", format_fraction(status, "finished_run_count", "run_count")},
                             {"layer", format_fraction(status, "layer", "layer_count")},
                             {"saved layer", format_field(status, "saved_layer")},
                             {"terms", format_field(status, "term_count")},
                             {"workers", fmt::format("{}", fmt::join(workers, " "))},
                             {"recoveries", format_field(status, "recovery_count")},
                             {"submitted", format_time(status.at("submitted_at"))},
                             {"end", format_end_time(status)}});
  return format_table(table);
}

std::string format_job_list(const Json& response) {
  Table table = {{"id", "name", "user", "state", "progress", "terms", "workers", "end", "message"}};
  for (const Json& job : response.at("jobs")) {
    table.push_back({format_field(job, "id"), format_field(job, "name"), format_field(job, "user"),
                     format_field(job, "state"), format_percentage(job), format_field(job, "term_count"),
                     std::to_string(job.at("workers").size()), format_end_time(job), format_field(job, "message")});
  }
  return format_table(table);
}

std::string format_cluster(const Json& response) {
  Table table = {{"worker", "address", "state", "threads", "memory", "disk free", "files", "message"}};
  for (const Json& worker : response.at("workers")) {
    table.push_back(
        {format_field(worker, "name"), format_field(worker, "address"), format_field(worker, "state"),
         format_fraction(worker, "used_thread_count", "thread_count"),
         format_byte_size(worker.at("memory_used_bytes")) + "/" + format_byte_size(worker.at("memory_bytes")),
         format_byte_size(worker.at("disk_free_bytes")), format_field(worker, "file_count"),
         format_field(worker, "message")});
  }
  const Json& counts = response.at("job_counts");
  const Json single_domain_count = response.value("single_domain_job_count", Json());
  const bool has_single_domain_jobs = single_domain_count.is_number() && single_domain_count != 0;
  std::string text =
      format_table(table) +
      fmt::format(
          "\nleader {}; jobs: {} running, {} queued, {} paused, {} with missing copies{}\n",
          format_field(response, "leader"), format_field(counts, "running"), format_field(counts, "queued"),
          format_field(counts, "paused"),
          response.value("under_replicated_job_count", Json()).is_null()
              ? "an unknown number"
              : format_field(response, "under_replicated_job_count"),
          has_single_domain_jobs ? fmt::format(", {} in a single failure domain", single_domain_count.dump()) : "");
  if (const auto unknown_count = response.value("unknown_job_count", uint64_t{0}); unknown_count > 0) {
    text += fmt::format("{} jobs have files without a record; see `paulimesh catalog status`\n", unknown_count);
  }
  if (const std::string message = response.value("message", ""); !message.empty()) text += format_table({{message}});
  return text;
}

std::string format_token_list(const Json& response) {
  Table table = {{"id", "user", "created"}};
  for (const Json& token : response.at("tokens")) {
    table.push_back({format_field(token, "id"), format_field(token, "user"), format_time(token.at("created_at"))});
  }
  return format_table(table);
}

void print_response(const Json& response, bool has_json_flag, std::string (*format_text)(const Json&)) {
  if (is_json_output(has_json_flag)) {
    print_json(response);
  } else {
    print_text(format_text(response));
  }
}

}  // namespace paulimesh
