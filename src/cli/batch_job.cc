#include "cli/batch_job.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <thread>
#include <vector>

#include <fmt/format.h>

#include "base/sha256.h"
#include "circuit/job_file/job_reader.h"
#include "circuit/model/text.h"
#include "cli/output.h"
#include "coordinator/requests/cluster_limits.h"
#include "coordinator/state/accounts.h"

namespace paulimesh {
namespace {

bool has_lost_kind(const ClusterClient::Json& status, const std::string& kind) {
  const auto kinds = status.value("lost_data", std::vector<std::string>());
  return std::ranges::count(kinds, kind) > 0;
}

// The layer may be on disks that are not mounted yet. A recomputation deletes it, so only `resume` may start one.
bool waits_for_saved_layer(const ClusterClient::Json& status) {
  return is_active_state(status.at("state").get<std::string>()) && has_lost_kind(status, "saved_layer");
}

}  // namespace

BatchJob::BatchJob(std::string path) : path_(std::move(path)) {
  text_ = bundle_job_file(path_, [this](const Job& job) {
    check_cluster_limits(job, get_source_name(path_));
    if (job.checkpoint.keep_operator) extendable_repeat_ = job.circuit.repeat;
    has_accuracy_ = job.accuracy.has_value();
  });
  text_digest_ = compute_sha256(text_);
}

void BatchJob::submit_text(ClusterClient& client, QueryParameters parameters) {
  const ClusterClient::Json status = client.submit_job(text_, parameters);
  job_id_ = status.at("id");
  is_reattached_ = !status.value("started_at", ClusterClient::Json()).is_null();
  parameters_ = std::move(parameters);
}

void BatchJob::resubmit_text(ClusterClient& client, std::string_view reason) {
  QueryParameters parameters = parameters_;
  parameters["request_id"] = compute_sha256(fmt::format("{}/{}", parameters["request_id"], reason));
  submit_text(client, std::move(parameters));
}

bool BatchJob::is_edited(const ClusterClient::Json& status) const {
  return status.value("refinement_count", 0) > 0 ||
         (extendable_repeat_ && status.value("repeat", *extendable_repeat_) != *extendable_repeat_);
}

bool BatchJob::has_same_repeat(const ClusterClient::Json& result) const {
  return !extendable_repeat_ || result.at("points").at(0).at("steps").size() == *extendable_repeat_;
}

bool BatchJob::needs_recomputation(const ClusterClient::Json& status) const {
  return is_reattached_ && has_lost_data(status) && (!waits_for_saved_layer(status) || has_lost_kind(status, "input"));
}

ClusterClient::Json BatchJob::recompute_lost_data(ClusterClient& client) {
  ClusterClient::Json status = client.submit_job(text_, parameters_);
  if (is_edited(status) || !has_lost_data(status) || waits_for_saved_layer(status)) return status;
  print_error(fmt::format("{}: recomputing job {}, which has lost data", path_, job_id_));
  return client.call_route("POST", format_job_path(job_id_) + "/resume", "{}");
}

ClusterClient::Json BatchJob::fetch_or_recompute_result(ClusterClient& client) {
  while (true) {
    try {
      return client.get_result(job_id_);
    } catch (const ApiError& error) {
      if (error.code != "data_lost") throw;
    }
    ClusterClient::Json status = recompute_lost_data(client);
    if (is_active_state(status.at("state").get<std::string>())) return status;
    if (is_edited(status)) resubmit_text(client, "extended");
  }
}

ClusterClient::Json BatchJob::fetch_result(ClusterClient& client) {
  while (true) {
    ClusterClient::Json document = fetch_or_recompute_result(client);
    if (!is_editable()) return document;
    // An edit is never undone, so a later status also holds for `document`.
    const ClusterClient::Json status = client.call_route("GET", format_job_path(job_id_));
    if (!is_edited(status) && (document.at("state") != "succeeded" || has_same_repeat(document))) {
      return document;
    }
    resubmit_text(client, "extended");
  }
}

ClusterClient::Json BatchJob::fetch_current_result(ClusterClient& client) {
  while (true) {
    ClusterClient::Json document = fetch_result(client);
    // Results of 0.2.0 and coordinators before 0.4.0 do not report the version.
    const uint32_t version = document.value("arithmetic_version", 1U);
    if (!document.contains("points") || version == kArithmeticVersion ||
        version >= client.call_route("GET", "/v1/cluster").value("arithmetic_version", 0U)) {
      return document;
    }
    resubmit_text(client, "outdated");
  }
}

void for_each_job(std::span<const BatchJob> jobs, const std::function<void(size_t index)>& visit_job) {
  constexpr size_t kJobsPerThread = 100;
  constexpr size_t kMaxThreadCount = 32;
  constexpr size_t kMaxConcurrentTextBytes = 16 << 20;
  size_t thread_count = std::min(jobs.size() / kJobsPerThread, kMaxThreadCount);
  for (const BatchJob& job : jobs)
    thread_count = std::min(thread_count, kMaxConcurrentTextBytes / job.get_text_bytes());
  std::vector<std::exception_ptr> errors(jobs.size());
  std::atomic<size_t> next_index = 0;
  const auto visit_jobs = [&] {
    for (size_t index = next_index++; index < jobs.size(); index = next_index++) {
      try {
        visit_job(index);
      } catch (const std::exception&) {
        errors[index] = std::current_exception();
        next_index = jobs.size();
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < thread_count) threads.emplace_back(visit_jobs);
    visit_jobs();
  }
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

bool has_lost_data(const ClusterClient::Json& status) {
  return !status.value("lost_data", ClusterClient::Json::array()).empty();
}

void report_job_id(const BatchJob& job) { print_error(fmt::format("{} is job {}", job.get_path(), job.get_job_id())); }

ExitCode report_missing_result(const ClusterClient::Json& status) {
  const std::string message = status.at("message");
  print_error(fmt::format("job {} has no result: it is {}{}{}", status.at("id").get<std::string>(),
                          status.at("state").get<std::string>(), message.empty() ? "" : ": ", message));
  const ClusterClient::Json& error = status.at("error");
  return error.is_object() && error.value("code", "") == "invalid_input" ? ExitCode::kInvalidInput : ExitCode::kFailure;
}

bool is_job_error(const ApiError& error) {
  return error.code == "not_found" || error.code == "conflict" || error.code == "data_lost" ||
         error.code == "internal_error";
}

}  // namespace paulimesh
