#include <memory>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "client/backup.h"

namespace paulimesh {
namespace {

struct BackupArguments {
  ClientArguments client;
  std::string directory;
  std::set<std::string> excluded_job_ids;
  bool verifies_only = false;
};

void print_backup_summary(const BackupSummary& summary, std::string_view verb, bool has_json_flag) {
  if (is_json_output(has_json_flag)) {
    return print_json({{"created_at", summary.created_at},
                       {"job_count", summary.job_count},
                       {"file_count", summary.file_count},
                       {"file_bytes", summary.file_bytes},
                       {"transferred_bytes", summary.transferred_bytes},
                       {"present_job_count", summary.present_job_count},
                       {"conflicting_job_ids", summary.conflicting_job_ids}});
  }
  const uint64_t skipped_count = summary.present_job_count + summary.conflicting_job_ids.size();
  print_text(fmt::format("{} {} jobs{}. The backup has {} files of {} bytes.\n", verb,
                         summary.job_count - skipped_count,
                         skipped_count > 0 ? fmt::format("; {} ids were in the cluster already", skipped_count) : "",
                         summary.file_count, summary.file_bytes));
}

ExitCode report_job_errors(const BackupSummary& summary) {
  for (const std::string& message : summary.job_errors) print_error(message);
  return summary.job_errors.empty() ? ExitCode::kSuccess : ExitCode::kFailure;
}

ExitCode run_backup(ClusterClient& client, const BackupArguments& arguments, bool has_json_flag) {
  const BackupSummary summary = write_backup(client, arguments.directory, arguments.excluded_job_ids);
  print_backup_summary(summary, "Backed up", has_json_flag);
  return report_job_errors(summary);
}

ExitCode run_restore(const BackupArguments& arguments) {
  const bool has_json_flag = arguments.client.has_json_flag;
  if (arguments.verifies_only) {
    print_backup_summary(verify_backup(arguments.directory, arguments.excluded_job_ids), "Verified", has_json_flag);
    return ExitCode::kSuccess;
  }
  return run_client_action(arguments.client, [&](ClusterClient& client, const ClientArguments&) {
    const BackupSummary summary = restore_backup(client, arguments.directory, arguments.excluded_job_ids);
    print_backup_summary(summary, "Restored", has_json_flag);
    const ExitCode exit_code = report_job_errors(summary);
    if (summary.conflicting_job_ids.empty()) return exit_code;
    print_error(fmt::format("the cluster has other jobs with these ids; delete those, and repeat the command: {}",
                            fmt::join(summary.conflicting_job_ids, " ")));
    return ExitCode::kFailure;
  });
}

}  // namespace

void register_backup_commands(CLI::App& app) {
  auto arguments = std::make_shared<BackupArguments>();
  CLI::App& backup =
      add_client_command(app, "backup", "Copy the running cluster's jobs and results to a directory",
                         "backup /backup/paulimesh", [arguments](ClusterClient& client, const auto& common) {
                           return run_backup(client, *arguments, common.has_json_flag);
                         });
  backup.add_option("DIRECTORY", arguments->directory, "Directory whose backup is created or updated")->required();
  backup.add_option("--exclude", arguments->excluded_job_ids, "Id of a job not to update; repeatable")
      ->allow_extra_args(false);

  CLI::App& restore = *app.add_subcommand("restore", "Load a backup into a running cluster");
  add_client_arguments(restore, arguments->client);
  restore.footer("Example: paulimesh restore /backup/paulimesh");
  restore.add_option("DIRECTORY", arguments->directory, "Directory of the backup")->required();
  restore.add_option("--exclude", arguments->excluded_job_ids, "Id of a job not to restore; repeatable")
      ->allow_extra_args(false);
  restore.add_flag("--verify-only", arguments->verifies_only, "Check the backup, without a cluster");
  set_action(restore, [arguments] { return run_restore(*arguments); });
}

}  // namespace paulimesh
