#include <memory>

#include <fmt/format.h>

#include "circuit/model/point_circuit.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/local_job.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/previous_arguments.h"
#include "job/operator_writer.h"

namespace paulimesh {
namespace {

struct ExportArguments {
  LocalArguments local;
  ClientArguments client;
  PreviousArguments previous;
  std::optional<uint64_t> largest_count;
  uint32_t point_index = 0;
  std::string output_path;
};

// Returns the job that computes only the operator of the point with `point_index`.
Job select_point(Job job, size_t point_index) {
  if (job.accuracy) {
    throw InvalidInput(
        "export needs a job with \"truncation.cutoff\", such as the cutoff that this job's result reports");
  }
  const std::vector<RunSelection> selections = list_runs(job);
  if (point_index >= selections.size()) {
    throw InvalidInput(
        fmt::format("--point: {} is out of range; the job's points are 0 to {}", point_index, selections.size() - 1));
  }
  const RunSelection& selection = selections[point_index];
  job.observables = {job.observables[selection.observable]};
  job.truncations = {job.truncations[selection.truncation]};
  if (!job.point_layer_counts.empty()) job = select_point_circuit(job, selection.parameter_point);
  job.parameter_points = {job.parameter_points[selection.parameter_point]};
  return job;
}

ExitCode export_cluster_operator(ClusterClient& client, const ExportArguments& arguments,
                                 const OperatorWriter::TextSink& sink) {
  QueryParameters parameters = arguments.previous.make_query();
  parameters["point"] = std::to_string(arguments.point_index);
  if (arguments.largest_count) parameters["largest"] = std::to_string(*arguments.largest_count);
  client.stream_body(format_job_path(arguments.local.job_path) + "/operator" + format_query(parameters), sink);
  return ExitCode::kSuccess;
}

bool is_job_id(const std::string& text) {
  return text.find_first_not_of("0123456789abcdef") == std::string::npos && !std::filesystem::exists(text);
}

ExitCode write_operator(const ExportArguments& arguments, const OperatorWriter::TextSink& sink) {
  if (is_job_id(arguments.local.job_path)) {
    return run_client_action(arguments.client, [&](ClusterClient& client, const ClientArguments&) {
      return export_cluster_operator(client, arguments, sink);
    });
  }
  if (arguments.previous.is_selected()) {
    throw InvalidInput(
        fmt::format("--previous: expected the id of a cluster job, got the job file '{}'", arguments.local.job_path));
  }
  Job job = select_point(arguments.local.read_job({.exports_operator = true}), arguments.point_index);
  OperatorWriter writer(sink, job.qubit_count, arguments.largest_count);
  const CompletedJob completed = run_local_job(std::move(job), arguments.local);
  if (const std::optional<CapacityError>& error = completed.outcome.runs[0]->error) {
    print_error(error->message);
    if (completed.propagation == nullptr) return ExitCode::kRefused;
    print_error(fmt::format("exporting the operator at layer {}", error->layer));
  }
  completed.propagation->visit_terms(
      [&](const SparsePauli& pauli, double coefficient) { writer.add_term(pauli, coefficient); });
  writer.finish_document();
  return get_exit_code(completed.outcome.state);
}

ExitCode export_operator(const ExportArguments& arguments) {
  if (arguments.output_path.empty()) return write_operator(arguments, print_text);
  if (std::error_code error; std::filesystem::is_regular_file(arguments.output_path, error) &&
                             std::filesystem::equivalent(arguments.local.job_path, arguments.output_path, error)) {
    throw InvalidInput(fmt::format("--output: {} is the job file", arguments.output_path));
  }
  OutputFile file(arguments.output_path);
  bool has_output = false;
  const ExitCode exit_code = write_operator(arguments, [&](std::string_view text) {
    has_output = true;
    file.append_text(text);
  });
  if (has_output && (exit_code == ExitCode::kSuccess || exit_code == ExitCode::kRefused)) file.commit_contents();
  return exit_code;
}

}  // namespace

void register_export_command(CLI::App& app) {
  auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *app.add_subcommand("export", "Write the final or refused operator of a job as JSON");
  add_local_arguments(command, arguments->local)->description("Job file, - for standard input, or a cluster job's id");
  add_client_arguments(command, arguments->client);
  command.add_option("--largest", arguments->largest_count, "Write only this many terms, by descending magnitude")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
  command.add_option("--point", arguments->point_index, "Index in the result's points; default: 0");
  add_previous_options(command, arguments->previous);
  command.add_option("--output", arguments->output_path, "Output file; default: standard output");
  command.footer(
      "A job file is run in this process first. A cluster job must be refused or have checkpoint.keep_operator.\n"
      "In Qiskit, load the output `data` with\n"
      "SparsePauliOp.from_sparse_list(data[\"terms\"], data[\"qubits\"]).\n\n"
      "Example: paulimesh export job.json --largest 1000 --output operator.json");
  set_action(command, [arguments] { return export_operator(*arguments); });
}

}  // namespace paulimesh
