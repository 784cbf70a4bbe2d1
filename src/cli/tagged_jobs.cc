#include "cli/tagged_jobs.h"

#include <map>

#include <fmt/format.h>

#include "cli/cluster_tables.h"
#include "cli/job_search_options.h"

namespace paulimesh {
namespace {

using Json = ClusterClient::Json;

Json list_tagged_jobs(ClusterClient& client, const TagSelection& selection, const std::string& state) {
  const std::string tags = join_tags(selection.tags);
  const std::string user =
      selection.user.empty() ? client.call_route("GET", "/v1/whoami").at("user").get<std::string>() : selection.user;
  return client.list_jobs({{"tags", tags}, {"user", user}, {"state", state}}, UINT64_MAX);
}

// A job that has ended counts as complete.
Json summarize_jobs(const Json& jobs) {
  std::map<std::string, uint64_t> state_counts;
  double progress_sum = 0;
  for (const Json& job : jobs) {
    const auto state = job.at("state").get<std::string>();
    ++state_counts[state];
    progress_sum += is_active_state(state) ? job.at("progress").get<double>() : 1;
  }
  return {{"job_count", jobs.size()},
          {"state_counts", state_counts},
          {"progress", jobs.empty() ? 1 : progress_sum / static_cast<double>(jobs.size())}};
}

std::string format_job_summary(const Json& summary) {
  std::vector<std::string> parts;
  for (const auto& [state, count] : summary.at("state_counts").items())
    parts.push_back(fmt::format("{} {}", count.dump(), state));
  if (parts.empty()) return "no matching jobs\n";
  return fmt::format("{}; {:.0f}% complete\n", fmt::join(parts, ", "), 100 * summary.at("progress").get<double>());
}

}  // namespace

void add_tag_selection(CLI::App& command, TagSelection& selection) {
  add_tag_option(command, selection.tags, "In place of ID: all your jobs with this tag; repeatable");
  command.get_option("ID")->required(false)->excludes("--tag");
  command.parse_complete_callback([&command] {
    if (command.count("ID") + command.count("--tag") == 0) throw CLI::RequiredError("ID or --tag");
  });
  command.add_option("--user", selection.user, "With --tag: this user's jobs instead")
      ->needs("--tag")
      ->check([](const std::string& user) { return user.empty() ? "the value is empty" : ""; });
}

void print_tag_status(ClusterClient& client, const TagSelection& selection, bool has_json_flag) {
  print_response(summarize_jobs(list_tagged_jobs(client, selection, "")), has_json_flag, format_job_summary);
}

// The newest jobs come first, so the workers of a cancelled job start none that is about to be cancelled.
void cancel_tagged_jobs(ClusterClient& client, const TagSelection& selection, bool has_json_flag) {
  Json statuses = Json::array();
  for (const Json& job : list_tagged_jobs(client, selection, "active")) {
    try {
      statuses.push_back(client.call_route("POST", format_job_path(job.at("id")) + "/cancel", "{}"));
    } catch (const ApiError& error) {
      if (error.code != "conflict" && error.code != "not_found") throw;
    }
  }
  print_response(summarize_jobs(statuses), has_json_flag, format_job_summary);
}

}  // namespace paulimesh
