#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/command.h"
#include "client/cluster_client.h"

namespace paulimesh {

// The directory of `submit --output-directory`. The result of a job file has that file's name, and the job's request
// id, so that a repeated command continues the batch, also on another cluster.
class ResultDirectory {
 public:
  // Creates `path`. Throws InvalidInput if two of `job_files` have one name, or a result would replace another file.
  ResultDirectory(const std::filesystem::path& path, const std::vector<std::string>& job_files);

  // Returns an id that changes with the job file's name and text, and with nothing else but `batch_id`.
  static std::string make_request_id(const std::string& batch_id, const std::string& job_file, std::string_view text);
  [[nodiscard]] bool has_succeeded(const std::string& job_file, const std::string& request_id) const;
  void add_job(const std::string& job_id, const std::string& job_file, const std::string& request_id);

  // Writes the result of each added job when it ends, and outlasts outages. Returns the exit code of the first job file
  // that did not succeed.
  ExitCode collect_results(ClusterClient& client, bool is_quiet);

 private:
  struct PendingJob {
    size_t index = 0;
    std::string job_file;
    std::string request_id;
  };

  [[nodiscard]] std::filesystem::path get_result_path(const std::string& job_file) const;
  // Returns no value if the job is active.
  std::optional<ExitCode> store_result(ClusterClient& client, const std::string& job_id, bool is_quiet) const;

  std::filesystem::path path_;
  std::map<std::filesystem::path, std::string> succeeded_request_ids_;  // By the result's path.
  std::map<std::string, PendingJob> pending_jobs_;                      // By job id.
};

// For the status of a job that has no result: prints why, and returns the exit code.
ExitCode report_missing_result(const ClusterClient::Json& status);

}  // namespace paulimesh
