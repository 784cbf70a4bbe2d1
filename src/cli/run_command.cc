#include <memory>

#include "cli/commands.h"
#include "cli/local_job.h"
#include "cli/output.h"
#include "cli/result_table.h"
#include "job/result_writer.h"
#include "job/system_resources.h"

namespace paulimesh {
namespace {

struct RunArguments {
  LocalArguments local;
  bool has_json_flag = false;
};

ExitCode run_job(const RunArguments& arguments) {
  OutcomeStore store;
  const CompletedJob completed = run_local_job(arguments.local.read_job(), arguments.local, &store);
  const ResultWriter result(completed.job,
                            {completed.outcome.state, completed.outcome.seconds, 0, get_peak_resident_bytes()},
                            [&](size_t run_index) { return store.load_outcome(run_index); });
  if (is_json_output(arguments.has_json_flag)) {
    result.write_document(print_text);
    print_text("\n");
  } else {
    print_result_tables(result, count_points(completed.job));
  }
  print_result_diagnostics(result.get_header());
  return get_exit_code(completed.outcome.state);
}

}  // namespace

void register_run_command(CLI::App& app) {
  auto arguments = std::make_shared<RunArguments>();
  CLI::App& command = *app.add_subcommand("run", "Run a job in this process, without a cluster");
  add_local_arguments(command, arguments->local);
  command.add_flag("--json", arguments->has_json_flag, "Print JSON also on a terminal");
  command.footer(
      "The result goes to standard output: tables on a terminal, otherwise JSON. A job that outgrows --memory or its\n"
      "partition_capacity is refused with exit code 3 and keeps the steps that it completed.\n\n"
      "Example: paulimesh run job.json --threads 8 --memory 16GiB > result.json");
  set_action(command, [arguments] { return run_job(*arguments); });
}

}  // namespace paulimesh
