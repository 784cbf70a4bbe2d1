#include "cli/result_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <thread>

#include <fmt/format.h>

#include "base/sha256.h"
#include "circuit/model/job.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "coordinator/state/accounts.h"
#include "launcher/files.h"
#include "logging/json_text.h"
#include "storage/locked_directory.h"

// A refusal never replaces a succeeded result of the same text, or one written before 0.4.0; its job counts as failed.
// A file that appears or changes while the command waits is kept, and its job counts as failed, unless it is the result
// of an outdated text of that job file. If a file's job has been extended or refined, `--output-directory` and `--wait`
// submit the file again. A result of another text refuses the command if it is from a pipe, or from another path and
// did not move with the file. `--output-directory` also submits a file again if the job's result has an earlier
// arithmetic than the cluster.

namespace paulimesh {
namespace {

using Json = ClusterClient::Json;

constexpr std::chrono::milliseconds kPollInterval{500};
// A listing of more active jobs loads the leader, so the pause after it is a multiple of its duration.
constexpr size_t kMaxQuickListingCount = 200;
constexpr int kPollPauseFactor = 5;
constexpr std::chrono::seconds kMaxPollInterval{5};
constexpr size_t kDigestLength = 64;
constexpr int kMaxReplacementAttempts = 10;

// Serializes the replacements of results among commands, if the file system has locks. Another
// program may hold the lock for the whole command, as `flock DIRECTORY paulimesh submit` does.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& path)
      : thread_lock_(thread_mutex_), descriptor_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
    constexpr std::chrono::milliseconds kRetryDelay{10};
    static std::chrono::milliseconds remaining_wait{5000};  // For all results together.
    while (descriptor_ >= 0 && flock(descriptor_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
           remaining_wait.count() > 0) {
      std::this_thread::sleep_for(kRetryDelay);
      remaining_wait -= kRetryDelay;
    }
  }
  ~DirectoryLock() {
    if (descriptor_ >= 0) close(descriptor_);
  }
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

 private:
  static inline std::mutex thread_mutex_;
  std::scoped_lock<std::mutex> thread_lock_;
  int descriptor_;
};

// Returns no value if nothing is at `path`, and no text if it is not a regular file.
std::optional<std::string> read_existing_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  return std::filesystem::is_regular_file(path) ? read_text_file(path) : "";
}

bool is_written_result(const Json& document) {
  const auto has_string = [&](const char* key) { return document.contains(key) && document[key].is_string(); };
  return has_string("id") && has_string("state") && has_string("request_id") && document.contains("points") &&
         document["request_id"].get_ref<const std::string&>().size() == kDigestLength;
}

// Results of earlier releases have no "job_text_digest", and so may belong to any text.
bool may_be_success_of_job(const Json& result, const BatchJob& job) {
  return result["state"] == "succeeded" &&
         (!result.contains("job_text_digest") || result["job_text_digest"] == job.get_text_digest());
}

std::string compute_path_digest(const BatchJob& job) {
  std::error_code error;
  return compute_sha256(std::filesystem::canonical(job.get_path(), error).native());
}

// It stays equal if the job file and `directory` are moved together.
std::string compute_relative_path_digest(const BatchJob& job, const std::filesystem::path& directory) {
  std::error_code error;
  return compute_sha256(std::filesystem::relative(job.get_path(), directory, error).native());
}

// A file that has been both moved and edited cannot be told from another file with the same name. Only its text
// identifies a job from a pipe, such as /dev/fd/63.
bool is_result_of_other_file(const Json& result, const BatchJob& job, const std::filesystem::path& directory) {
  const auto differs_from = [&](const char* key, const std::string& digest) {
    return result.contains(key) && result[key] != digest;
  };
  if (!differs_from("job_text_digest", job.get_text_digest())) return false;
  return !std::filesystem::is_regular_file(job.get_path()) ||
         (differs_from("job_path_digest", compute_path_digest(job)) &&
          differs_from("job_relative_path_digest", compute_relative_path_digest(job, directory)));
}

std::string compute_request_id(const std::string& batch_id, const BatchJob& job) {
  const std::string name = std::filesystem::path(job.get_path()).filename();
  return compute_sha256(fmt::format("{}/{}/{}", batch_id, name, job.get_text_digest()));
}

// Before 0.4.0, a result has no "job_text_digest". Only an equal request id or path shows that it is of this job file.
bool is_success_of_unknown_file(const Json& result, const BatchJob& job, const std::string& batch_id) {
  return result["state"] == "succeeded" && !result.contains("job_text_digest") &&
         result["request_id"] != compute_request_id(batch_id, job) &&
         result["request_id"] != compute_request_id("", job) &&
         result.value("job_path_digest", Json()) != compute_path_digest(job);
}

bool is_file_unchanged(const BatchJob& job) {
  try {
    return std::filesystem::is_regular_file(job.get_path()) &&
           BatchJob(job.get_path()).get_text_digest() == job.get_text_digest();
  } catch (const InvalidInput&) {
    return false;
  }
}

}  // namespace

ResultDirectory::ResultDirectory(std::filesystem::path path, std::string batch_id, const std::vector<BatchJob>& jobs)
    : path_(std::move(path)), batch_id_(std::move(batch_id)) {
  std::set<std::filesystem::path> result_paths;
  for (const BatchJob& job : jobs) {
    if (job.get_path() == "-") throw InvalidInput("--output-directory: a job from standard input has no file name");
    const std::filesystem::path result_path = get_result_path(job);
    if (!result_paths.insert(result_path).second) {
      throw InvalidInput(fmt::format("--output-directory: two job files would write {}", result_path.string()));
    }
    const std::optional<std::string> text = read_existing_file(result_path);
    if (!text) continue;
    const Json result = parse_ordered_json(*text);
    if (!is_written_result(result)) {
      throw InvalidInput(fmt::format("--output-directory: {} exists, and is not a result that this option wrote",
                                     result_path.string()));
    }
    if (is_result_of_other_file(result, job, path_)) {
      throw InvalidInput(fmt::format(
          "--output-directory: {} is the result of a job file other than {}; remove it, or choose another directory",
          result_path.string(), job.get_path()));
    }
    if (is_success_of_unknown_file(result, job, batch_id_)) {
      throw InvalidInput(
          fmt::format("--output-directory: {} is the result of an earlier release, and not of the "
                      "present text of {}; remove it, or choose another directory",
                      result_path.string(), job.get_path()));
    }
    initial_digests_[job.get_path()] = compute_sha256(*text);
    if (is_final_result(result, job)) succeeded_paths_.insert(job.get_path());
  }
  create_synced_directory(path_);
  const OutputFile write_check(path_ / ".write-check");
}

std::filesystem::path ResultDirectory::get_result_path(const BatchJob& job) const {
  return path_ / std::filesystem::path(job.get_path()).filename();
}

std::string ResultDirectory::make_request_id(const BatchJob& job) const { return compute_request_id(batch_id_, job); }

bool ResultDirectory::is_final_result(const Json& result, const BatchJob& job) const {
  return result["state"] == "succeeded" && result["request_id"] == make_request_id(job) && job.has_same_repeat(result);
}

bool ResultDirectory::write_result(const BatchJob& job, const Json& document) const {
  const std::filesystem::path result_path = get_result_path(job);
  if (std::filesystem::exists(result_path) && !std::filesystem::is_regular_file(result_path)) return false;
  OutputFile file(result_path);
  file.append_text(document.dump() + '\n');
  file.sync_contents();
  std::optional<DirectoryLock> lock(path_);
  std::optional<std::string> text;
  // A program that takes no lock may write between the checks and the replacement, which are then repeated.
  for (int attempt = 0; attempt == 0 || !file.replace_unchanged_target(text); ++attempt) {
    if (attempt == kMaxReplacementAttempts) return false;
    text = read_existing_file(result_path);
    const auto initial_digest = initial_digests_.find(job.get_path());
    if (text && (initial_digest == initial_digests_.end() || initial_digest->second != compute_sha256(*text))) {
      const Json existing = parse_ordered_json(*text);
      if (!is_written_result(existing)) return false;
      if (is_final_result(existing, job)) return true;
      if (existing["request_id"] == document["request_id"] && existing["state"] == document["state"]) return true;
      // Another command has written it. It is outdated if it is for another text of the same job file, which now has
      // this job's.
      if (existing.value("job_path_digest", Json()) != document["job_path_digest"] ||
          existing.value("job_text_digest", Json()) == document["job_text_digest"] || !is_file_unchanged(job)) {
        return false;
      }
    }
    if (text && document["state"] != "succeeded" && may_be_success_of_job(parse_ordered_json(*text), job)) return false;
  }
  lock.reset();
  file.sync_directory();
  return true;
}

std::optional<ExitCode> ResultDirectory::store_result(ClusterClient& client, BatchJob& job, bool is_quiet) const {
  Json document = job.fetch_current_result(client);
  const std::string state = document.at("state");
  if (is_active_state(state)) return std::nullopt;
  if (!document.contains("points")) {
    print_error(fmt::format("{} is {}", job.get_path(), state));
    return report_missing_result(document);
  }
  document["id"] = job.get_job_id();
  document["request_id"] = make_request_id(job);
  document["job_path_digest"] = compute_path_digest(job);
  document["job_relative_path_digest"] = compute_relative_path_digest(job, path_);
  document["job_text_digest"] = job.get_text_digest();
  const std::string result_path = get_result_path(job);
  if (!write_result(job, document)) {
    print_error(
        fmt::format("{} has a succeeded result or has changed since this command started, and is kept. The result of "
                    "{} is that of job {} ({})",
                    result_path, job.get_path(), job.get_job_id(), state));
    return ExitCode::kFailure;
  }
  const std::string summary = document.contains("warning") ? state + ", " + document.value("warning", "") : state;
  if (!is_quiet || summary != "succeeded") print_error(fmt::format("{}: {}", result_path, summary));
  return get_exit_code(state);
}

ExitCode ResultDirectory::collect_results(ClusterClient& client, std::vector<BatchJob>& jobs, bool is_quiet) const {
  std::vector<std::optional<ExitCode>> exit_codes(jobs.size());
  std::mutex message_mutex;
  std::string last_message;
  const auto report_outage = [&](const ApiError& error) {
    if (error.code != "unavailable") throw error;
    const std::scoped_lock lock(message_mutex);
    if (std::exchange(last_message, error.what()) != error.what() && !is_quiet) print_error(error.what());
  };
  // One result may be unavailable or deleted while the others are not.
  const auto try_store_result = [&](BatchJob& job) -> std::optional<ExitCode> {
    try {
      return store_result(client, job, is_quiet);
    } catch (const ApiError& error) {
      if (is_job_error(error)) {
        print_error(fmt::format("{}: {}", job.get_path(), error.what()));
        return ExitCode::kFailure;
      }
      report_outage(error);
      return std::nullopt;
    }
  };
  using Clock = std::chrono::steady_clock;
  while (true) {
    Clock::duration pause = kPollInterval;
    try {
      const Clock::time_point start_time = Clock::now();
      std::map<std::string, Json> active_statuses;
      for (const Json& status : client.list_jobs({{"state", "active"}}, UINT64_MAX)) {
        active_statuses[status.at("id")] = status;
      }
      if (active_statuses.size() > kMaxQuickListingCount)
        pause = std::clamp<Clock::duration>(kPollPauseFactor * (Clock::now() - start_time), pause, kMaxPollInterval);
      for_each_job(jobs, [&](size_t index) {
        const auto active = active_statuses.find(jobs[index].get_job_id());
        if (exit_codes[index]) return;
        if (active != active_statuses.end() && !jobs[index].is_edited(active->second)) {
          if (jobs[index].needs_recomputation(active->second)) jobs[index].recompute_lost_data(client);
          return;
        }
        const std::string previous_id = jobs[index].get_job_id();
        exit_codes[index] = try_store_result(jobs[index]);
        if (jobs[index].get_job_id() != previous_id && !is_quiet) report_job_id(jobs[index]);
      });
    } catch (const ApiError& error) {
      report_outage(error);
    }
    if (std::ranges::all_of(exit_codes, &std::optional<ExitCode>::has_value)) break;
    std::this_thread::sleep_for(pause);
  }
  const auto failure = std::ranges::find_if(exit_codes, [](const auto& code) { return code != ExitCode::kSuccess; });
  return failure == exit_codes.end() ? ExitCode::kSuccess : failure->value_or(ExitCode::kFailure);
}

}  // namespace paulimesh
