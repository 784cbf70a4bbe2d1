#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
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
  // Returns the result document, or else the status. If `extend` or `refine` has changed the job, whose result is then
  // not that of the file, it submits the file as another job and returns that one's. If the result is lost, it has it
  // recomputed and returns the status.
  ClusterClient::Json fetch_result(ClusterClient& client);
  // Does the same if the result has an earlier arithmetic than the cluster.
  ClusterClient::Json fetch_current_result(ClusterClient& client);

  // Whether the active job with `status` waits for lost data, and had started before its latest submission. Only the
  // repetition of a command gives up a saved layer.
  [[nodiscard]] bool needs_recomputation(const ClusterClient::Json& status) const;
  // Supplies the job file again, which may be lost too, and resumes the job. Returns its status.
  ClusterClient::Json recompute_lost_data(ClusterClient& client);

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] const std::string& get_text_digest() const { return text_digest_; }
  [[nodiscard]] size_t get_text_bytes() const { return text_.size(); }
  [[nodiscard]] const std::string& get_job_id() const { return job_id_; }
  // Returns whether a succeeded `result` has the number of repetitions that the file asks for.
  [[nodiscard]] bool has_same_repeat(const ClusterClient::Json& result) const;
  // Returns whether `status` is refined, or has other repetitions than the file. Coordinators before 0.4.0 do not
  // report them.
  [[nodiscard]] bool is_edited(const ClusterClient::Json& status) const;
  [[nodiscard]] bool is_editable() const { return extendable_repeat_ || has_accuracy_; }

 private:
  // Returns the result document of the present job, or else its status.
  ClusterClient::Json fetch_or_recompute_result(ClusterClient& client);
  // Submits the file as another job, whose request id follows from the present one and `reason`.
  void resubmit_text(ClusterClient& client, std::string_view reason);

  std::string path_;
  std::string text_;
  std::string text_digest_;
  std::optional<uint64_t> extendable_repeat_;  // The file's repetitions, if the job can be extended.
  bool has_accuracy_ = false;
  QueryParameters parameters_;
  std::string job_id_;
  bool is_reattached_ = false;
};

// Calls `visit_job` with each index of `jobs` in order, and concurrently for up to 1% of them if their files are short.
// After an exception it starts no further call, and rethrows that of the lowest index.
void for_each_job(std::span<const BatchJob> jobs, const std::function<void(size_t index)>& visit_job);

// Coordinators before 0.7.0 report no lost data.
bool has_lost_data(const ClusterClient::Json& status);

// Prints the line by which packaging/slurm/batch.sbatch recognizes the jobs of its files.
void report_job_id(const BatchJob& job);

// For the status of a job that has no result: prints why, and returns the exit code.
ExitCode report_missing_result(const ClusterClient::Json& status);

// Returns whether `error` concerns only the job that the request named, so that a batch continues with the others.
bool is_job_error(const ApiError& error);

}  // namespace paulimesh
