#include <algorithm>
#include <csignal>
#include <memory>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/job_search_options.h"
#include "cli/output.h"
#include "cli/previous_arguments.h"
#include "cli/progress.h"
#include "cli/result_directory.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

using Json = ClusterClient::Json;

struct ResultArguments {
  std::string job_id;
  bool waits = false;
  bool is_partial = false;
  PreviousArguments previous;
  bool is_quiet = false;
};

struct SubmitArguments {
  std::vector<std::string> paths;
  std::string user;
  std::string request_id;
  std::vector<std::string> tags;
  std::string output_directory;
  std::optional<int32_t> priority;
  ResultArguments result;
};

void wait_with_progress(ClusterClient& client, const std::string& job_id, bool is_quiet) {
  ProgressPrinter printer(is_quiet ? ProgressStyle::kNone : ProgressStyle::kText);
  client.wait_for_job(job_id, [&](const Json& status) {
    const uint64_t layer_count = status.value("layer_count", uint64_t{0});
    // The layers of a job with `accuracy` count its levels alike, whatever they cost.
    const bool has_levels = !status.value("accuracy", Json()).is_null();
    const auto layer =
        has_levels ? static_cast<uint64_t>(status.at("progress").get<double>() * static_cast<double>(layer_count))
                   : status.value("layer", uint64_t{0});
    printer.print_update({.state = status.at("state"),
                          .message = status.at("message"),
                          .layer = layer,
                          .layer_count = layer_count,
                          .term_count = status.value("term_count", uint64_t{0}),
                          .finished_point_count = status.value("finished_run_count", uint64_t{0}),
                          .point_count = status.value("run_count", uint64_t{0})});
  });
}

ExitCode print_document(Json document, const std::string& job_id, bool has_json_flag) {
  if (document.contains("points")) {
    document["id"] = job_id;
    print_result(document, has_json_flag);
    return get_exit_code(document.at("state").get<std::string>());
  }
  if (is_json_output(has_json_flag)) print_json(document);
  return report_missing_result(document);
}

// Calls `fetch_result` when the job has ended, until it gives a result or the status of an ended job. Outlasts any
// outage, such as that of all workers that hold the result. `fetch_result` may change what `job_id` refers to.
Json wait_for_result(ClusterClient& client, const std::string& job_id, bool is_quiet,
                     const std::function<Json()>& fetch_result, bool fetches_first = false) {
  while (true) {
    if (!std::exchange(fetches_first, false)) wait_with_progress(client, job_id, is_quiet);
    try {
      if (Json document = fetch_result(); !is_active_state(document.at("state").get<std::string>())) return document;
    } catch (const ApiError& error) {
      wait_after_error(error);
    }
  }
}

ExitCode print_job_result(ClusterClient& client, const ResultArguments& arguments, bool has_json_flag) {
  if (arguments.is_partial || arguments.previous.is_selected()) {
    const std::string route =
        arguments.is_partial ? "/progress" : "/result" + format_query(arguments.previous.make_query());
    print_result(client.call_route("GET", format_job_path(arguments.job_id) + route), has_json_flag);
    return ExitCode::kSuccess;
  }
  const auto fetch_result = [&] { return client.get_result(arguments.job_id); };
  const ExitCode exit_code = print_document(
      arguments.waits ? wait_for_result(client, arguments.job_id, arguments.is_quiet, fetch_result) : fetch_result(),
      arguments.job_id, has_json_flag);
  // Code 2 is for this command's own arguments. The status has the job's error.
  return exit_code == ExitCode::kInvalidInput ? ExitCode::kFailure : exit_code;
}

// Replaces each directory by its *.json files in name order.
std::vector<std::string> list_job_files(const std::vector<std::string>& paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    const size_t first_index = files.size();
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      const bool is_hidden = entry.path().filename().native().starts_with('.');
      if (entry.path().extension() == ".json" && !is_hidden) files.push_back(entry.path());
    }
    if (files.size() == first_index) throw InvalidInput(fmt::format("{}: the directory has no .json file", path));
    std::sort(files.begin() + static_cast<ptrdiff_t>(first_index), files.end());
  }
  return files;
}

void submit_job_file(ClusterClient& client, BatchJob& job, const std::string& request_id,
                     const SubmitArguments& arguments, bool has_json_flag) {
  QueryParameters parameters = {
      {"user", arguments.user}, {"tags", join_tags(arguments.tags)}, {"request_id", request_id}};
  if (arguments.priority) parameters["priority"] = std::to_string(*arguments.priority);
  try {
    job.submit_text(client, std::move(parameters));
  } catch (const ApiError& error) {
    throw ApiError(error.code, fmt::format("{}: {}", job.get_path(), error.what()));
  }
  if (arguments.result.waits || !arguments.output_directory.empty()) {
    if (!arguments.result.is_quiet) report_job_id(job);
  } else if (has_json_flag) {
    print_json({{"id", job.get_job_id()}, {"file", job.get_path()}});
  } else {
    print_text(job.get_job_id() + "\n");
  }
}

// Returns the exit code of the first job that did not succeed.
ExitCode print_batch_results(ClusterClient& client, std::vector<BatchJob>& jobs, bool is_quiet, bool has_json_flag) {
  ExitCode exit_code = ExitCode::kSuccess;
  for (BatchJob& job : jobs) {
    ExitCode job_exit_code = ExitCode::kFailure;
    try {
      const auto fetch_result = [&] { return job.fetch_result(client); };
      Json document = wait_for_result(client, job.get_job_id(), is_quiet, fetch_result, job.is_editable());
      job_exit_code = print_document(std::move(document), job.get_job_id(), has_json_flag);
    } catch (const ApiError& error) {
      if (jobs.size() == 1 || !is_job_error(error)) throw;
      print_error(fmt::format("{}: {}", job.get_path(), error.what()));
    }
    if (exit_code == ExitCode::kSuccess) exit_code = job_exit_code;
  }
  return exit_code;
}

ExitCode submit_batch(ClusterClient& client, std::vector<BatchJob>& jobs, const SubmitArguments& arguments,
                      bool has_json_flag) {
  const std::string batch_id = arguments.request_id.empty() ? generate_random_id(12) : arguments.request_id;
  const std::string advice = ". To retry without duplicates, add --request-id " + batch_id;
  std::signal(SIGPIPE, SIG_IGN);  // So that a closed pipe gives that advice too.
  try {
    for (size_t index = 0; index < jobs.size(); ++index) {
      submit_job_file(client, jobs[index], fmt::format("{}-{}", batch_id, index), arguments, has_json_flag);
    }
    if (!arguments.result.waits) return ExitCode::kSuccess;
    return print_batch_results(client, jobs, arguments.result.is_quiet, has_json_flag);
  } catch (const ApiError& error) {
    const bool is_outcome_unknown =
        error.code == "unavailable" || error.code == "internal_error" || error.code == "invalid_response";
    if (jobs[0].get_job_id().empty() && !is_outcome_unknown) throw;
    throw ApiError(error.code, error.what() + advice);
  } catch (const std::system_error& error) {
    throw std::runtime_error(error.what() + advice);
  }
}

ExitCode submit_jobs(ClusterClient& client, const SubmitArguments& arguments, bool has_json_flag) {
  // All files are validated first, so that an invalid one does not leave a partial batch.
  std::vector<BatchJob> jobs;
  for (const std::string& path : list_job_files(arguments.paths)) jobs.emplace_back(path);
  if (arguments.output_directory.empty()) return submit_batch(client, jobs, arguments, has_json_flag);

  const ResultDirectory directory(arguments.output_directory, arguments.request_id, jobs);
  std::erase_if(jobs, [&](const BatchJob& job) { return directory.has_succeeded(job); });
  const auto submit_job = [&](size_t index) {
    submit_job_file(client, jobs[index], directory.make_request_id(jobs[index]), arguments, has_json_flag);
  };
  const auto is_submitted = [](const BatchJob& job) { return !job.get_job_id().empty(); };
  ExitCode exit_code = ExitCode::kSuccess;
  // Each round submits jobs up to the user's limit of active jobs, and collects their results.
  do {
    try {
      for_each_job(jobs, submit_job);
    } catch (const ApiError& error) {
      if (error.code != "too_many_jobs" || std::ranges::none_of(jobs, is_submitted)) throw;
    }
    const auto submitted_end = std::ranges::stable_partition(jobs, is_submitted).begin();
    std::vector<BatchJob> submitted_jobs(std::make_move_iterator(jobs.begin()), std::make_move_iterator(submitted_end));
    jobs.erase(jobs.begin(), submitted_end);
    const ExitCode round_exit_code = directory.collect_results(client, submitted_jobs, arguments.result.is_quiet);
    if (exit_code == ExitCode::kSuccess) exit_code = round_exit_code;
  } while (!jobs.empty());
  return exit_code;
}

CLI::Option* add_wait_options(CLI::App& command, ResultArguments& arguments) {
  command.add_flag("--quiet", arguments.is_quiet, "Write no progress to standard error");
  return command.add_flag("--wait", arguments.waits, "Wait until the job has ended, and print its result");
}

}  // namespace

void register_submit_commands(CLI::App& app) {
  auto submit = std::make_shared<SubmitArguments>();
  CLI::App& submit_command =
      add_client_command(app, "submit", "Submit jobs to a cluster, and print each id once the job is durable",
                         "submit job.json --wait", [submit](ClusterClient& client, const ClientArguments& common) {
                           return submit_jobs(client, *submit, common.has_json_flag);
                         });
  submit_command.add_option("JOB", submit->paths, "Job files, directories of them, or - for standard input")
      ->required();
  submit_command.add_option("--user", submit->user, "Owner of the jobs; needs the administrator's token");
  submit_command.add_option("--priority", submit->priority, "Overrides the job file's priority; higher runs first");
  submit_command.add_option("--request-id", submit->request_id, "Repeating a command with this id adds no jobs");
  add_tag_option(submit_command, submit->tags, "Label to find the jobs by; repeatable");
  submit_command
      .add_option("--output-directory", submit->output_directory,
                  "Wait, and write each result there when its job ends; a repeated command continues")
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  add_wait_options(submit_command, submit->result);

  auto result = std::make_shared<ResultArguments>();
  CLI::App& result_command =
      add_client_command(app, "result", "Print the result of a cluster job", "result 6b3e1c0a9f42d7 --wait",
                         [result](ClusterClient& client, const ClientArguments& common) {
                           return print_job_result(client, *result, common.has_json_flag);
                         });
  result_command.add_option("ID", result->job_id, "Job id")->required();
  CLI::Option* wait_option = add_wait_options(result_command, *result);
  result_command.add_flag("--partial", result->is_partial, "Print the repetitions that are complete so far")
      ->excludes(wait_option);
  for (CLI::Option* option : add_previous_options(result_command, result->previous)) {
    option->excludes(wait_option)->excludes("--partial");
  }
}

}  // namespace paulimesh
