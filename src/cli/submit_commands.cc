#include <algorithm>
#include <memory>

#include <fmt/format.h>

#include "circuit/job_file/job_reader.h"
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

void wait_with_progress(ClusterClient& client, const ResultArguments& arguments) {
  ProgressPrinter printer(arguments.is_quiet ? ProgressStyle::kNone : ProgressStyle::kText);
  client.wait_for_job(arguments.job_id, [&](const Json& status) {
    printer.print_update({.state = status.at("state"),
                          .message = status.at("message"),
                          .layer = status.at("layer"),
                          .layer_count = status.at("layer_count"),
                          .term_count = status.at("term_count"),
                          .finished_point_count = status.at("finished_run_count"),
                          .point_count = status.at("run_count")});
  });
}

ExitCode print_job_result(ClusterClient& client, const ResultArguments& arguments, bool has_json_flag) {
  if (arguments.is_partial || arguments.previous.is_selected()) {
    const std::string route =
        arguments.is_partial ? "/progress" : "/result" + format_query(arguments.previous.make_query());
    print_result(client.call_route("GET", format_job_path(arguments.job_id) + route), has_json_flag);
    return ExitCode::kSuccess;
  }
  if (arguments.waits) wait_with_progress(client, arguments);
  Json document = arguments.waits ? client.wait_for_result(arguments.job_id) : client.get_result(arguments.job_id);
  const std::string state = document.at("state");
  if (document.contains("points")) {
    document["id"] = arguments.job_id;
    print_result(document, has_json_flag);
    return get_exit_code(state);
  }
  if (is_json_output(has_json_flag)) print_json(document);
  return report_missing_result(document);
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

ExitCode submit_jobs(ClusterClient& client, const SubmitArguments& arguments, bool has_json_flag) {
  // All files are validated first, so that an invalid one does not leave a partial batch.
  const std::vector<std::string> files = list_job_files(arguments.paths);
  std::vector<std::string> texts;
  std::ranges::transform(files, std::back_inserter(texts), bundle_job_file);

  std::optional<ResultDirectory> directory;
  if (!arguments.output_directory.empty()) directory.emplace(arguments.output_directory, files);

  const std::string batch_id =
      arguments.request_id.empty() && !directory ? generate_random_id(12) : arguments.request_id;
  QueryParameters parameters = {{"user", arguments.user}, {"tags", join_tags(arguments.tags)}};
  if (arguments.priority) parameters["priority"] = std::to_string(*arguments.priority);
  std::vector<std::string> job_ids;
  for (size_t index = 0; index < files.size(); ++index) {
    const std::string& request_id = parameters["request_id"] =
        directory ? ResultDirectory::make_request_id(batch_id, files[index], texts[index])
                  : fmt::format("{}-{}", batch_id, index);
    if (directory && directory->has_succeeded(files[index], request_id)) continue;
    try {
      job_ids.push_back(client.submit_job(std::move(texts[index]), parameters).at("id"));
    } catch (const ApiError& error) {
      if (error.code != "unavailable" || directory)
        throw ApiError(error.code, fmt::format("{}: {}", files[index], error.what()));
      throw ApiError(error.code, fmt::format("{}: {}. To retry without duplicates, add --request-id {}", files[index],
                                             error.what(), batch_id));
    }
    if (directory) directory->add_job(job_ids.back(), files[index], request_id);
    if (arguments.result.waits || directory) {
      if (!arguments.result.is_quiet) print_error(fmt::format("{} is job {}", files[index], job_ids.back()));
    } else if (has_json_flag) {
      print_json({{"id", job_ids.back()}, {"file", files[index]}});
    } else {
      print_text(job_ids.back() + "\n");
    }
  }

  if (directory) return directory->collect_results(client, arguments.result.is_quiet);
  ExitCode exit_code = ExitCode::kSuccess;
  if (!arguments.result.waits) return exit_code;
  for (const std::string& job_id : job_ids) {
    ResultArguments result = arguments.result;
    result.job_id = job_id;
    const ExitCode job_exit_code = print_job_result(client, result, has_json_flag);
    if (exit_code == ExitCode::kSuccess) exit_code = job_exit_code;
  }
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
  submit_command.add_option("--output-directory", submit->output_directory,
                            "Wait, and write each result there when its job ends; a repeated command continues");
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
