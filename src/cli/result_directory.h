#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/batch_job.h"

namespace paulimesh {

// The directory of `submit --output-directory`. The result of a job file has that file's name, and the job's request
// id, so that a repeated command continues the batch, also on another cluster.
class ResultDirectory {
 public:
  // Creates `path`. Throws InvalidInput if two of `jobs` have one name, or a result would replace another file.
  ResultDirectory(std::filesystem::path path, std::string batch_id, const std::vector<BatchJob>& jobs);

  // Returns an id that changes with the job file's name and text, and with nothing else but the batch id.
  [[nodiscard]] std::string make_request_id(const BatchJob& job) const;
  [[nodiscard]] bool has_succeeded(const BatchJob& job) const { return succeeded_paths_.contains(job.get_path()); }

  // Writes the result of each of the submitted `jobs` when it ends, and outlasts outages. Returns the exit code of the
  // first job file that did not succeed.
  ExitCode collect_results(ClusterClient& client, std::vector<BatchJob>& jobs, bool is_quiet) const;

 private:
  [[nodiscard]] std::filesystem::path get_result_path(const BatchJob& job) const;
  [[nodiscard]] bool is_final_result(const ClusterClient::Json& result, const BatchJob& job) const;
  // Returns false if the file must be kept: it has been created or changed since the command started, or it has a
  // success of the same text and `document` has none.
  [[nodiscard]] bool write_result(const BatchJob& job, const ClusterClient::Json& document) const;
  // Returns no value if the job is active.
  std::optional<ExitCode> store_result(ClusterClient& client, BatchJob& job, bool is_quiet) const;

  std::filesystem::path path_;
  std::string batch_id_;
  std::set<std::string> succeeded_paths_;               // Of job files.
  std::map<std::string, std::string> initial_digests_;  // Of the results that existed at the start, by job file.
};

}  // namespace paulimesh
