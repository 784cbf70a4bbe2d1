#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cli/command.h"
#include "client/cluster_client.h"

namespace paulimesh {

// A job file of `submit`, and the cluster job that computes it.
class BatchJob {
 public:
  // Reads the file and validates it as a coordinator does. Throws InvalidInput.
  explicit BatchJob(std::string path);

  // `parameters` must contain request_id.
  void submit_text(ClusterClient& client, QueryParameters parameters);
  // Returns the result document, or else the status. If `extend` has changed the job, whose result is then not that of
  // the file, it submits the file as another job and returns that one's.
  ClusterClient::Json fetch_result(ClusterClient& client);
  // Does the same if the result has an earlier arithmetic than the cluster.
  ClusterClient::Json fetch_current_result(ClusterClient& client);

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] const std::string& get_text_digest() const { return text_digest_; }
  [[nodiscard]] const std::string& get_job_id() const { return job_id_; }
  // Returns whether a succeeded `result` has the number of repetitions that the file asks for.
  [[nodiscard]] bool has_same_repeat(const ClusterClient::Json& result) const;
  // Returns whether `status` has other repetitions than the file. Coordinators before 0.4.0 do not report them.
  [[nodiscard]] bool is_extended(const ClusterClient::Json& status) const;
  [[nodiscard]] bool is_extendable() const { return extendable_repeat_.has_value(); }

 private:
  // Submits the file as another job, whose request id follows from the present one and `reason`.
  void resubmit_text(ClusterClient& client, std::string_view reason);

  std::string path_;
  std::string text_;
  std::string text_digest_;
  std::optional<uint64_t> extendable_repeat_;  // The file's repetitions, if the job can be extended.
  QueryParameters parameters_;
  std::string job_id_;
};

// Prints the line by which packaging/slurm/batch.sbatch recognizes the jobs of its files.
void report_job_id(const BatchJob& job);

// For the status of a job that has no result: prints why, and returns the exit code.
ExitCode report_missing_result(const ClusterClient::Json& status);

// Returns whether `error` concerns only the job that the request named, so that a batch continues with the others.
bool is_job_error(const ApiError& error);

}  // namespace paulimesh
