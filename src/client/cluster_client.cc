#include "client/cluster_client.h"

#include <cctype>
#include <thread>

#include <fmt/format.h>

#include "logging/json_text.h"

namespace paulimesh {
namespace {

using Json = ClusterClient::Json;

// A coordinator that is silent for this long is skipped.
constexpr std::chrono::seconds kResponseTimeout(4);
// The same for requests that make the coordinator transfer files from workers.
constexpr std::chrono::seconds kTransferTimeout(15);
// The leader answers it at once, also while it parses a large job or reads a large operator.
constexpr const char* kProbeTarget = "/v1/whoami";

[[noreturn]] void throw_response_error(const HttpResponse& response) {
  const Json document = Json::parse(response.body, nullptr, false);
  if (const auto error = document.find("error"); error != document.end() && error->contains("code") &&
                                                 error->at("code").is_string() && error->contains("message")) {
    throw ApiError(error->at("code"), error->at("message"));
  }
  if (is_unavailable_status(response.status)) {
    throw ApiError("unavailable",
                   fmt::format("no coordinator responds: a proxy gives HTTP status {}", response.status));
  }
  throw ApiError("invalid_response", fmt::format("the response with HTTP status {} is not JSON", response.status));
}

// The status of a failed or cancelled job is a valid response, although its HTTP status is 409.
Json parse_response(const HttpResponse& response) {
  Json document = parse_ordered_json(response.body);
  if (!document.is_object() || (response.status / 100 != 2 && !document.contains("state")))
    throw_response_error(response);
  return document;
}

}  // namespace

void wait_after_error(const ApiError& error) {
  if (error.code != "unavailable") throw error;
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char character : text) {
    const bool is_unreserved = std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
    encoded += is_unreserved ? std::string(1, static_cast<char>(character)) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

std::string format_query(const QueryParameters& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) query += fmt::format("{}{}={}", query.empty() ? '?' : '&', name, encode_url_component(value));
  }
  return query;
}

std::string format_job_path(const std::string& job_id) {
  if (job_id.empty()) throw ApiError("invalid_input", "the job id is empty");
  return "/v1/jobs/" + encode_url_component(job_id);
}

bool is_active_state(std::string_view state) { return state == "queued" || state == "running" || state == "paused"; }

ClusterClient::ClusterClient(const ClusterConfig& config, std::chrono::milliseconds retry_duration)
    : http_client_(config.coordinators, config.tls, config.token), retry_duration_(retry_duration) {}

HttpResponse ClusterClient::send_request(const HttpRequest& request, std::chrono::milliseconds timeout,
                                         const BodySink& sink) {
  try {
    HttpResponse response = http_client_.stream_response(request, sink, timeout, retry_duration_);
    has_response_ = true;
    return response;
  } catch (const HttpUnavailable& error) {
    throw ApiError("unavailable", fmt::format("no coordinator responds: {}", error.what()));
  }
}

Json ClusterClient::call_route(const std::string& method, const std::string& target, std::string body) {
  // These routes may parse the job.
  const std::string_view path = std::string_view(target).substr(0, target.find('?'));
  const bool may_take_long = path.ends_with("/extend") || path.ends_with("/resume") || path.ends_with("/progress") ||
                             path.ends_with("/result");
  const HttpRequest request{
      .method = method, .target = target, .body = std::move(body), .probe_target = may_take_long ? kProbeTarget : ""};
  return parse_response(send_request(request, kResponseTimeout));
}

Json ClusterClient::submit_job(std::string job_text, const QueryParameters& parameters) {
  call_route("GET", kProbeTarget);  // Skips a silent coordinator with the shorter timeout.
  const HttpRequest request{.method = "POST",
                            .target = "/v1/jobs" + format_query(parameters),
                            .body = std::move(job_text),
                            .probe_target = kProbeTarget};
  return parse_response(send_request(request, kTransferTimeout));
}

std::string ClusterClient::transfer_document(const std::string& target, std::optional<std::string> body) {
  const HttpRequest request{.method = body ? "POST" : "GET",
                            .target = target,
                            .body = std::move(body).value_or(""),
                            .probe_target = kProbeTarget};
  HttpResponse response = send_request(request, kResponseTimeout);
  if (response.status != 200) throw_response_error(response);
  return std::move(response.body);
}

Json ClusterClient::get_result(const std::string& job_id) {
  call_route("GET", format_job_path(job_id));  // Skips a silent coordinator with the shorter timeout.
  return parse_response(
      send_request({.target = format_job_path(job_id) + "/result", .probe_target = kProbeTarget}, kTransferTimeout));
}

void ClusterClient::wait_for_job(const std::string& job_id, const std::function<void(const Json&)>& report_status) {
  Json status = {{"state", "unknown"}};
  for (std::string query;; query = "?wait=1") {
    try {
      status = call_route("GET", format_job_path(job_id) + query);
      if (!is_active_state(status.at("state").get<std::string>())) return;
    } catch (const ApiError& error) {
      // A wrong certificate authority is no outage.
      if (!has_response_ && std::string_view(error.what()).find("certificate") != std::string_view::npos) throw;
      wait_after_error(error);
      status["message"] = error.what();
    }
    report_status(status);
  }
}

void ClusterClient::delete_resource(const std::string& path, bool is_known_to_exist) {
  try {
    call_route("DELETE", path);
  } catch (const ApiError& error) {
    if (error.code != "not_found" || !is_known_to_exist) throw;
  }
}

Json ClusterClient::list_jobs(QueryParameters filter, uint64_t limit) {
  constexpr uint64_t kPageSize = 1000;
  Json jobs = Json::array();
  while (jobs.size() < limit) {
    filter["limit"] = std::to_string(std::min(kPageSize, limit - jobs.size()));
    const Json page = call_route("GET", "/v1/jobs" + format_query(filter));
    jobs.insert(jobs.end(), page.at("jobs").begin(), page.at("jobs").end());
    const Json& cursor = page.at("next_before");
    if (cursor.is_null()) break;
    filter["before"] = cursor.is_string() ? cursor.get<std::string>() : cursor.dump();
  }
  return jobs;
}

void ClusterClient::stream_body(const std::string& target, const BodySink& sink) {
  call_route("GET", kProbeTarget);                    // Skips a silent coordinator with the shorter timeout.
  constexpr std::chrono::seconds kStreamTimeout(10);  // A paused coordinator takes it twice: once more for the probe.
  const HttpResponse response = send_request({.target = target, .probe_target = kProbeTarget}, kStreamTimeout, sink);
  if (response.status != 200) throw_response_error(response);
}

}  // namespace paulimesh
