#include "cli/result_directory.h"

#include <set>
#include <thread>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "coordinator/state/accounts.h"
#include "launcher/files.h"
#include "logging/json_text.h"
#include "storage/file_system.h"

namespace paulimesh {
namespace {

using Json = ClusterClient::Json;

constexpr std::chrono::milliseconds kPollInterval{500};

}  // namespace

ResultDirectory::ResultDirectory(const std::filesystem::path& path, const std::vector<std::string>& job_files)
    : path_(path) {
  std::set<std::filesystem::path> result_paths;
  for (const std::string& job_file : job_files) {
    if (job_file == "-") throw InvalidInput("--output-directory: a job from standard input has no file name");
    const std::filesystem::path result_path = get_result_path(job_file);
    if (!result_paths.insert(result_path).second) {
      throw InvalidInput(fmt::format("--output-directory: two job files would write {}", result_path.string()));
    }
    if (!std::filesystem::exists(result_path)) continue;
    const Json result = parse_ordered_json(read_text_file(result_path));
    if (!result.contains("request_id")) {
      throw InvalidInput(fmt::format("--output-directory: {} exists, and is not a result that this option wrote",
                                     result_path.string()));
    }
    if (result.value("state", "") == "succeeded") succeeded_request_ids_[result_path] = result.at("request_id");
  }
  create_synced_directory(path_);
  const OutputFile write_check(path_ / ".write-check");
}

std::filesystem::path ResultDirectory::get_result_path(const std::string& job_file) const {
  return path_ / std::filesystem::path(job_file).filename();
}

std::string ResultDirectory::make_request_id(const std::string& batch_id, const std::string& job_file,
                                             std::string_view text) {
  const std::string name = std::filesystem::path(job_file).filename();
  return compute_sha256(fmt::format("{}/{}/{}", batch_id, name, compute_sha256(text)));
}

bool ResultDirectory::has_succeeded(const std::string& job_file, const std::string& request_id) const {
  const auto entry = succeeded_request_ids_.find(get_result_path(job_file));
  return entry != succeeded_request_ids_.end() && entry->second == request_id;
}

void ResultDirectory::add_job(const std::string& job_id, const std::string& job_file, const std::string& request_id) {
  pending_jobs_.emplace(job_id, PendingJob{pending_jobs_.size(), job_file, request_id});
}

std::optional<ExitCode> ResultDirectory::store_result(ClusterClient& client, const std::string& job_id,
                                                      bool is_quiet) const {
  const PendingJob& job = pending_jobs_.at(job_id);
  Json document = client.get_result(job_id);
  const std::string state = document.at("state");
  if (is_active_state(state)) return std::nullopt;
  if (!document.contains("points")) {
    print_error(fmt::format("{} is {}", job.job_file, state));
    return report_missing_result(document);
  }
  document["id"] = job_id;
  document["request_id"] = job.request_id;
  OutputFile file(get_result_path(job.job_file));
  file.append_text(document.dump() + '\n');
  file.commit_contents();
  const std::string summary = document.contains("warning") ? state + ", " + document.value("warning", "") : state;
  if (!is_quiet || summary != "succeeded")
    print_error(fmt::format("{}: {}", get_result_path(job.job_file).string(), summary));
  return get_exit_code(state);
}

ExitCode ResultDirectory::collect_results(ClusterClient& client, bool is_quiet) {
  std::map<size_t, ExitCode> failures;
  std::string last_message;
  // One result may be unavailable while the others are not.
  const auto try_request = [&](const auto& send_request) {
    try {
      send_request();
    } catch (const ApiError& error) {
      if (error.code != "unavailable") throw;
      if (std::exchange(last_message, error.what()) != error.what() && !is_quiet) print_error(error.what());
    }
  };
  while (true) {
    std::map<std::string, PendingJob> ended_jobs;
    try_request([&] {
      const Json active_jobs = client.list_jobs({{"state", "active"}}, UINT64_MAX);
      ended_jobs = pending_jobs_;
      for (const Json& status : active_jobs) ended_jobs.erase(status.at("id").get<std::string>());
    });
    for (const auto& job : ended_jobs) {
      try_request([&] {
        const std::optional<ExitCode> exit_code = store_result(client, job.first, is_quiet);
        if (!exit_code) return;
        if (*exit_code != ExitCode::kSuccess) failures[job.second.index] = *exit_code;
        pending_jobs_.erase(job.first);
      });
    }
    if (pending_jobs_.empty()) return failures.empty() ? ExitCode::kSuccess : failures.begin()->second;
    std::this_thread::sleep_for(kPollInterval);
  }
}

ExitCode report_missing_result(const Json& status) {
  const std::string message = status.at("message");
  print_error(fmt::format("job {} has no result: it is {}{}{}", status.at("id").get<std::string>(),
                          status.at("state").get<std::string>(), message.empty() ? "" : ": ", message));
  const Json& error = status.at("error");
  return error.is_object() && error.value("code", "") == "invalid_input" ? ExitCode::kInvalidInput : ExitCode::kFailure;
}

}  // namespace paulimesh
