#include <memory>

#include "cli/commands.h"
#include "cli/local_job.h"
#include "cli/output.h"
#include "cli/result_table.h"
#include "forecast/time_limit_pilots.h"
#include "job/result_writer.h"
#include "job/system_resources.h"

namespace paulimesh {
namespace {

struct RunArguments {
  LocalArguments local;
  bool has_json_flag = false;
};

// Sets the term limit of a job with accuracy.max_seconds.
PilotedTermLimit resolve_time_limit(Job& job, const LocalArguments& arguments) {
  if (!job.accuracy || !job.accuracy->max_seconds) return {};
  ProgressPrinter printer(arguments.get_progress_style());
  PilotedTermLimit pilots = run_time_limit_pilots(job, arguments.make_local_options(printer));
  set_term_limit(*job.accuracy, pilots.term_limit);
  return pilots;
}

ExitCode run_job(const RunArguments& arguments) {
  OutcomeStore store;
  Job job = arguments.local.read_job();
  PilotedTermLimit pilots = resolve_time_limit(job, arguments.local);
  LocalArguments local = arguments.local;
  const bool has_piloted_levels = !pilots.series_states.empty();
  if (has_piloted_levels) {
    // The pilots have reported the progress, and no level remains.
    local.is_quiet = true;
    local.has_json_progress = false;
  }
  const CompletedJob completed =
      run_local_job(std::move(job), local, &store, has_piloted_levels ? &pilots.series_states : nullptr);
  const ResultWriter result(
      completed.job,
      {completed.outcome.state, pilots.seconds + completed.outcome.seconds, 0, get_peak_resident_bytes()},
      [&](size_t run_index) { return store.load_outcome(run_index); });
  if (is_json_output(arguments.has_json_flag)) {
    result.write_document(print_text);
    print_text("\n");
  } else {
    print_result_tables(result);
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
