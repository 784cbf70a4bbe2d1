#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

#include "http/http_client.h"

namespace paulimesh {

// An error response of the API, or the code "unavailable" if no coordinator responded.
class ApiError : public std::runtime_error {
 public:
  ApiError(std::string error_code, const std::string& message)
      : std::runtime_error(message), code(std::move(error_code)) {}
  std::string code;
};

// Sleeps briefly if `error` is an outage, and otherwise throws it.
void wait_after_error(const ApiError& error);

using QueryParameters = std::map<std::string, std::string>;  // Empty values are omitted.

// Percent-encodes `text` for use as a path segment or query value.
std::string encode_url_component(std::string_view text);
std::string format_query(const QueryParameters& parameters);
std::string format_job_path(const std::string& job_id);

// Returns whether a job in `state` is queued, running or paused.
bool is_active_state(std::string_view state);

// The HTTP API with fail-over between coordinators. Methods throw ApiError.
class ClusterClient {
 public:
  using Json = nlohmann::ordered_json;

  // A request is retried for `retry_duration` while the cluster is unavailable.
  ClusterClient(const ClusterConfig& config, std::chrono::milliseconds retry_duration);

  Json call_route(const std::string& method, const std::string& target, std::string body = {});

  // Returns the status once the job is durable. `parameters` must contain request_id, which makes retries idempotent.
  Json submit_job(std::string job_text, const QueryParameters& parameters);

  // Sends a GET, or with `body` a POST, for which the leader may have to wait for workers. Returns the response's body.
  std::string transfer_document(const std::string& target, std::optional<std::string> body = {});

  // Returns the result document, or the status if the job has none.
  Json get_result(const std::string& job_id);

  // Returns once the job is no longer active. It outlasts any outage, which it reports to `report_status` as the last
  // status, or as the state "unknown", with another message.
  void wait_for_job(const std::string& job_id, const std::function<void(const Json&)>& report_status);

  // Sends DELETE. A retry after a lost response gets "not_found", which is a success if `is_known_to_exist`.
  void delete_resource(const std::string& path, bool is_known_to_exist);

  // Returns the statuses of the newest `limit` jobs that match `filter`.
  Json list_jobs(QueryParameters filter, uint64_t limit);

  // Passes the response's body to `sink` as it arrives.
  void stream_body(const std::string& target, const BodySink& sink);

 private:
  HttpResponse send_request(const HttpRequest& request, std::chrono::milliseconds timeout, const BodySink& sink = {});

  HttpClient http_client_;
  std::chrono::milliseconds retry_duration_;
  std::atomic<bool> has_response_ = false;
};

}  // namespace paulimesh
