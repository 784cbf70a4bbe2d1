#include "cli/batch_job.h"

#include <fmt/format.h>

#include "circuit/job_file/job_reader.h"
#include "circuit/model/text.h"
#include "cli/output.h"
#include "coordinator/requests/cluster_limits.h"
#include "coordinator/state/accounts.h"

namespace paulimesh {

BatchJob::BatchJob(std::string path) : path_(std::move(path)) {
  text_ = bundle_job_file(path_, [this](const Job& job) {
    check_cluster_limits(job, get_source_name(path_));
    if (job.checkpoint.keep_operator) extendable_repeat_ = job.circuit.repeat;
  });
  text_digest_ = compute_sha256(text_);
}

void BatchJob::submit_text(ClusterClient& client, QueryParameters parameters) {
  job_id_ = client.submit_job(text_, parameters).at("id");
  parameters_ = std::move(parameters);
}

void BatchJob::resubmit_text(ClusterClient& client, std::string_view reason) {
  QueryParameters parameters = parameters_;
  parameters["request_id"] = compute_sha256(fmt::format("{}/{}", parameters["request_id"], reason));
  submit_text(client, std::move(parameters));
}

bool BatchJob::is_extended(const ClusterClient::Json& status) const {
  return extendable_repeat_ && status.value("repeat", *extendable_repeat_) != *extendable_repeat_;
}

bool BatchJob::has_same_repeat(const ClusterClient::Json& result) const {
  return !extendable_repeat_ || result.at("points").at(0).at("steps").size() == *extendable_repeat_;
}

ClusterClient::Json BatchJob::fetch_result(ClusterClient& client) {
  while (true) {
    ClusterClient::Json document = client.get_result(job_id_);
    if (!extendable_repeat_) return document;
    // An extension never returns to the first count, so a later status also holds for `document`.
    const ClusterClient::Json status = client.call_route("GET", format_job_path(job_id_));
    if (!is_extended(status) && (document.at("state") != "succeeded" || has_same_repeat(document))) {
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

void report_job_id(const BatchJob& job) { print_error(fmt::format("{} is job {}", job.get_path(), job.get_job_id())); }

ExitCode report_missing_result(const ClusterClient::Json& status) {
  const std::string message = status.at("message");
  print_error(fmt::format("job {} has no result: it is {}{}{}", status.at("id").get<std::string>(),
                          status.at("state").get<std::string>(), message.empty() ? "" : ": ", message));
  const ClusterClient::Json& error = status.at("error");
  return error.is_object() && error.value("code", "") == "invalid_input" ? ExitCode::kInvalidInput : ExitCode::kFailure;
}

bool is_job_error(const ApiError& error) {
  return error.code == "not_found" || error.code == "conflict" || error.code == "internal_error";
}

}  // namespace paulimesh
