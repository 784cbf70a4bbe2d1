#include <cmath>
#include <memory>

#include <fmt/format.h>

#include "cli/batch_job.h"
#include "cli/client_command.h"
#include "cli/cluster_tables.h"
#include "cli/commands.h"
#include "cli/job_search_options.h"
#include "cli/tagged_jobs.h"

namespace paulimesh {
namespace {

using Json = ClusterClient::Json;

const CLI::Validator kPositiveInteger = CLI::Range(int64_t{1}, INT64_MAX).description("");

// The leader cannot tell a retry from a new request once the job has succeeded, but its state before the request does.
Json request_resumption(ClusterClient& client, const std::string& job_id, const Json& body) {
  const std::string path = format_job_path(job_id);
  if (const Json status = client.call_route("GET", path); status.at("state") == "succeeded" && !has_lost_data(status)) {
    throw ApiError("conflict", fmt::format("job {} is succeeded: there is nothing to resume", job_id));
  }
  try {
    return client.call_route("POST", path + "/resume", body.dump());
  } catch (const ApiError& error) {
    // An active job is resumed without a restart, so the leader has no record of that.
    if (error.code != "conflict" || body.contains("partition_capacity")) throw;
    Json status = client.call_route("GET", path);
    if (status.at("state") != "succeeded") throw;
    return status;
  }
}

// Without `cancelled_at`, the leader takes the count of a cancelled extension for a retry. Releases before 0.9.0 refuse
// that field, so only a second request has it.
Json request_extension(ClusterClient& client, const std::string& job_id, Json body) {
  const std::string path = format_job_path(job_id);
  const Json earlier_status = client.call_route("GET", path);
  Json status = client.call_route("POST", path + "/extend", body.dump());
  if (status.at("state") != "cancelled" || earlier_status.at("state") != "cancelled") return status;
  body["cancelled_at"] = earlier_status.at("finished_at");
  return client.call_route("POST", path + "/extend", body.dump());
}

Json send_job_request(ClusterClient& client, const std::string& name, const std::string& job_id, const Json& body) {
  if (name == "status") return client.call_route("GET", format_job_path(job_id));
  if (name == "resume") return request_resumption(client, job_id, body);
  if (name == "extend") return request_extension(client, job_id, body);
  return client.call_route("POST", format_job_path(job_id) + "/" + name, body.dump());
}

using TagAction = void (*)(ClusterClient& client, const TagSelection& selection, bool has_json_flag);

// Adds a command that sends one request about a job and prints the status. Its options fill `body`. With a
// `tag_action`, --tag may replace the job's id.
CLI::App& add_status_command(CLI::App& app, const std::string& name, const std::string& description,
                             const std::string& example_options, const std::shared_ptr<Json>& body = nullptr,
                             TagAction tag_action = nullptr) {
  auto job_id = std::make_shared<std::string>();
  auto selection = std::make_shared<TagSelection>();
  const auto send_request = [=](ClusterClient& client, const ClientArguments& common) {
    if (!selection->tags.empty()) {
      tag_action(client, *selection, common.has_json_flag);
      return ExitCode::kSuccess;
    }
    const Json status = send_job_request(client, name, *job_id, body ? *body : Json::object());
    print_response(status, common.has_json_flag, format_job_status);
    return ExitCode::kSuccess;
  };
  CLI::App& command =
      add_client_command(app, name, description, name + " 6b3e1c0a9f42d7" + example_options, send_request);
  command.add_option("ID", *job_id, "Job id")->required();
  if (tag_action != nullptr) add_tag_selection(command, *selection);
  return command;
}

CLI::Option* add_body_option(CLI::App& command, const std::string& name, const std::shared_ptr<Json>& body,
                             const std::string& key, const std::string& description) {
  return command.add_option_function<int64_t>(
      name, [body, key](int64_t value) { (*body)[key] = value; }, description);
}

// A job that cannot be deleted does not keep the others. Throws the errors after all have been tried.
void delete_jobs(ClusterClient& client, const std::vector<std::string>& job_ids) {
  std::string error_code;
  std::vector<std::string> messages;
  for (const std::string& job_id : job_ids) {
    try {
      client.call_route("GET", format_job_path(job_id));
      client.delete_resource(format_job_path(job_id), true);
    } catch (const ApiError& error) {
      if (error_code.empty()) error_code = error.code;
      messages.emplace_back(error.what());
      if (!is_job_error(error)) break;
    }
  }
  if (!messages.empty()) throw ApiError(error_code, fmt::format("{}", fmt::join(messages, "\n")));
}

void register_refine_command(CLI::App& app) {
  auto body = std::make_shared<Json>(Json::object());
  CLI::App& refine = add_status_command(
      app, "refine", "Continue an ended job with \"accuracy\" to a smaller tolerance or larger limits",
      " --max-terms 1e8", body);
  const auto add_number_option = [&](const std::string& name, const std::string& key, const std::string& description) {
    const auto set_value = [body, key](double value) {
      const bool is_integer = value == std::floor(value) && value < 0x1p63;
      (*body)[key] = is_integer ? Json(static_cast<int64_t>(value)) : Json(value);
    };
    refine.add_option_function<double>(name, set_value, description)->check(CLI::PositiveNumber.description(""));
  };
  add_number_option("--tolerance", "tolerance", "New tolerance");
  add_number_option("--max-terms", "max_terms", "New limit of stored terms");
  add_number_option("--max-work", "max_work", "New limit of stored terms, summed over all steps");
  add_number_option("--max-seconds", "max_seconds", "New time limit, counted from layer 0; it replaces the term limit");
}

void register_change_commands(CLI::App& app) {
  add_status_command(app, "cancel", "Cancel a cluster job, or all with a tag", "", nullptr, cancel_tagged_jobs);

  auto body = std::make_shared<Json>(Json::object());
  CLI::App& resume = add_status_command(
      app, "resume", "Continue a refused, paused or failed job, restart a cancelled one, or recompute lost data",
      " --partition-capacity 2000000", body);
  add_body_option(resume, "--partition-capacity", body, "partition_capacity", "New capacity of a partition, in terms")
      ->check(kPositiveInteger);
  resume.add_flag_callback(
      "--from-start", [body] { (*body)["from_start"] = true; }, "Discard the saved layer and recompute from layer 0");

  CLI::App& extend = add_status_command(
      app, "extend", "Add repetitions to a finished job that has checkpoint.keep_operator", " --repeat 120", body);
  add_body_option(extend, "--repeat", body, "repeat", "New total of repetitions")->required()->check(kPositiveInteger);

  register_refine_command(app);

  CLI::App& priority = add_status_command(app, "priority", "Change the priority of a cluster job", " 5", body);
  add_body_option(priority, "PRIORITY", body, "priority", "New priority; higher runs first")->required();

  auto job_ids = std::make_shared<std::vector<std::string>>();
  add_client_command(app, "delete", "Delete ended jobs with their results and files", "delete 6b3e1c0a9f42d7",
                     [job_ids](ClusterClient& client, const ClientArguments&) {
                       delete_jobs(client, *job_ids);
                       return ExitCode::kSuccess;
                     })
      .add_option("ID", *job_ids, "Job ids")
      ->required();
}

struct ListArguments {
  QueryParameters filter;
  std::vector<std::string> tags;
  uint64_t limit = 1000;
  bool lists_all = false;
};

void register_list_command(CLI::App& app) {
  auto arguments = std::make_shared<ListArguments>();
  const auto list_jobs = [arguments](ClusterClient& client, const ClientArguments& common) {
    QueryParameters filter = arguments->filter;
    filter["tags"] = join_tags(arguments->tags);
    for (const std::string name : {"since", "until"}) {
      if (!filter[name].empty()) filter[name] = fmt::format("{}", parse_date_time("--" + name, filter[name]));
    }
    const Json jobs = client.list_jobs(filter, arguments->lists_all ? UINT64_MAX : arguments->limit);
    print_response({{"jobs", jobs}}, common.has_json_flag, format_job_list);
    return ExitCode::kSuccess;
  };
  CLI::App& command =
      add_client_command(app, "jobs", "List cluster jobs, newest first", "jobs --state active", list_jobs);
  command.add_option("--user", arguments->filter["user"], "Only this user's jobs");
  command.add_option("--state", arguments->filter["state"], "Only jobs in this state, or `active`");
  add_tag_option(command, arguments->tags, "Only jobs with this tag; repeatable");
  command.add_option("--name", arguments->filter["name"], "Only jobs whose name contains this text");
  command.add_option("--since", arguments->filter["since"], "Only jobs submitted at or after this date or time");
  command.add_option("--until", arguments->filter["until"], "Only jobs submitted before this date or time");
  command.add_flag_callback(
      "--lost", [arguments] { arguments->filter["lost"] = "true"; }, "Only jobs with data that no worker has any more");
  // An unset shell variable must not select all jobs, which a script may then delete.
  for (const char* name : {"--user", "--state", "--since", "--until"}) {
    command.get_option(name)->check([](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
  }
  command.add_option("--limit", arguments->limit, "Maximum job count; default: 1000")->check(kPositiveInteger);
  command.add_flag("--all", arguments->lists_all, "No limit");
}

}  // namespace

void register_job_commands(CLI::App& app) {
  add_status_command(app, "status", "Print the state and progress of a cluster job, or of all with a tag", " --json",
                     nullptr, print_tag_status);
  register_list_command(app);
  register_change_commands(app);
}

}  // namespace paulimesh
