#include <unistd.h>

#include <memory>

#include <fmt/format.h>

#include "circuit/states/point_circuit.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/local_job.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/previous_arguments.h"
#include "engine/state/run_statistics.h"
#include "job/operator_writer.h"
#include "job/system_resources.h"

namespace paulimesh {
namespace {

struct ExportArguments {
  LocalArguments local;
  ClientArguments client;
  PreviousArguments previous;
  std::optional<uint64_t> largest_count;
  uint32_t point_index = 0;
  std::string output_path;
  std::string format_name;  // Empty for the default.

  [[nodiscard]] std::string get_format_name() const {
    if (!format_name.empty()) return format_name;
    return output_path.ends_with(".npy") ? "npy" : "json";
  }
};

// Returns the job that computes only the operator of the point with `point_index`.
Job select_point(Job job, size_t point_index) {
  if (job.accuracy) {
    throw InvalidInput(
        "export needs a job with \"truncation.cutoff\", such as the cutoff that this job's result reports, with "
        "\"rule\": \"gates\"");
  }
  const std::vector<RunSelection> selections = list_runs(job);
  if (point_index >= selections.size()) {
    throw InvalidInput(
        fmt::format("--point: {} is out of range; the job's points are 0 to {}", point_index, selections.size() - 1));
  }
  const RunSelection& selection = selections[point_index];
  job.observables = {job.observables[selection.observable]};
  Observable& observable = job.observables[0];
  observable.terms = observable.get_terms(selection.parameter_point);
  observable.point_terms.reset();
  job.truncations = {job.truncations[selection.truncation]};
  if (!job.point_layer_counts.empty()) job = select_point_circuit(job, selection.parameter_point);
  job.parameter_points = {job.parameter_points[selection.parameter_point]};
  return job;
}

ExitCode export_cluster_operator(ClusterClient& client, const ExportArguments& arguments, const ExportSink& sink) {
  QueryParameters parameters = arguments.previous.make_query();
  parameters["point"] = std::to_string(arguments.point_index);
  if (arguments.largest_count) parameters["largest"] = std::to_string(*arguments.largest_count);
  if (arguments.get_format_name() != "json") parameters["format"] = arguments.get_format_name();
  client.stream_body(format_job_path(arguments.local.job_path) + "/operator" + format_query(parameters), sink);
  return ExitCode::kSuccess;
}

bool is_job_id(const std::string& text) {
  return text.find_first_not_of("0123456789abcdef") == std::string::npos && !std::filesystem::exists(text);
}

ExitCode stream_operator(const ExportArguments& arguments, const ExportSink& sink) {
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
  const uint32_t thread_count = arguments.local.thread_count;
  const ExportOptions options{.format = parse_operator_format(arguments.get_format_name()),
                              .qubit_count = job.qubit_count,
                              .largest_count = arguments.largest_count,
                              .thread_count = thread_count != 0 ? thread_count : get_default_thread_count()};
  const CompletedJob completed = run_local_job(std::move(job), arguments.local);
  if (const std::optional<CapacityError>& error = completed.outcome.runs[0]->error) {
    print_error(error->message);
    if (completed.propagator == nullptr) return ExitCode::kRefused;
    print_error(fmt::format("exporting the operator at layer {}",
                            get_refused_circuit_layer(*error, completed.outcome.runs[0]->statistics)));
  }
  write_operator([&](const PauliTermVisitor& visitor) { completed.propagator->visit_terms(visitor); }, options, sink);
  return get_exit_code(completed.outcome.state);
}

ExitCode export_operator(const ExportArguments& arguments) {
  if (arguments.output_path.empty()) {
    const bool is_json = arguments.get_format_name() == "json";
    if (!is_json && isatty(STDOUT_FILENO) != 0)
      throw InvalidInput("--format: npy is binary, and standard output is a terminal; add --output FILE");
    return stream_operator(arguments, is_json ? print_text : print_bytes);
  }
  if (std::error_code error; std::filesystem::is_regular_file(arguments.output_path, error) &&
                             std::filesystem::equivalent(arguments.local.job_path, arguments.output_path, error)) {
    throw InvalidInput(fmt::format("--output: {} is the job file", arguments.output_path));
  }
  OutputFile file(arguments.output_path);
  bool has_output = false;
  const ExitCode exit_code = stream_operator(arguments, [&](std::string_view text) {
    has_output = true;
    file.append_text(text);
  });
  if (has_output && (exit_code == ExitCode::kSuccess || exit_code == ExitCode::kRefused)) file.commit_contents();
  return exit_code;
}

}  // namespace

void register_export_command(CLI::App& app) {
  auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command =
      *app.add_subcommand("export", "Write the final or refused operator of a job as JSON or for NumPy");
  add_local_arguments(command, arguments->local)->description("Job file, - for standard input, or a cluster job's id");
  add_client_arguments(command, arguments->client);
  command.add_option("--largest", arguments->largest_count, "Write only this many terms, by descending magnitude")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
  command.add_option("--point", arguments->point_index, "Index in the result's points; default: 0");
  add_previous_options(command, arguments->previous);
  command.add_option("--output", arguments->output_path, "Output file; default: standard output");
  command.add_option("--format", arguments->format_name, "json or npy; default: npy if --output ends in .npy")
      ->check(CLI::IsMember({"json", "npy"}).description(""));
  command.footer(
      "A job file is run in this process first. A cluster job must be refused or have checkpoint.keep_operator.\n"
      "In Qiskit, load the output `data` with\n"
      "SparsePauliOp.from_sparse_list(data[\"terms\"], data[\"qubits\"]).\n"
      "numpy.load reads an npy file as records with the packed bits x and z, and coefficient.\n\n"
      "Example: paulimesh export job.json --largest 1000 --output operator.json");
  set_action(command, [arguments] { return export_operator(*arguments); });
}

}  // namespace paulimesh
