#include <array>
#include <cmath>
#include <memory>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/local_job.h"
#include "cli/output.h"
#include "forecast/budget_estimator.h"
#include "forecast/estimator.h"
#include "forecast/time_limit.h"
#include "job/byte_size.h"
#include "job/system_resources.h"

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint32_t kEstimateFormatVersion = 1;

struct EstimateArguments {
  LocalArguments local;
  PilotLimits limits;
  bool has_json_flag = false;
};

uint64_t round_count(double count) { return count < 0x1p63 ? std::llround(count) : INT64_MAX; }

Json build_cost_object(const JobCost& cost, uint64_t process_bytes) {
  Json object = {{"cutoff", cost.max_term_count ? Json() : Json(cost.cutoff)},
                 {"peak_term_count", round_count(cost.term_count)},
                 {"peak_stored_term_count", round_count(cost.stored_term_count)},
                 {"peak_memory_bytes", round_count(cost.memory_bytes) + process_bytes},
                 {"seconds", cost.seconds}};
  if (cost.max_term_count) object["truncation"] = {{"max_terms", *cost.max_term_count}};
  return object;
}

std::string describe_estimate(const Estimate& estimate, double extrapolation_factor) {
  if (estimate.method == EstimateMethod::kMeasured) {
    if (estimate.cost.max_term_count) return "The last pilot had all the terms of the job.";
    return estimate.trusted_repetition_count ? "The last pilot met the tolerance."
                                             : "The last pilot ran at the job's own cutoff.";
  }
  if (estimate.method == EstimateMethod::kLowerBound) {
    return estimate.cost.cutoff == 0 && !estimate.cost.max_term_count
               ? "Lower bound only: the pilots reached their limits, and cutoff 0 has no power law."
               : "Lower bound only: too few pilots fit the limits.";
  }
  if (estimate.trusted_repetition_count) {
    return fmt::format(
        "The job has about {:.2g} times the terms of the last pilot; its truncation is extrapolated from the pilots' "
        "error "
        "bars, so expect an error of {}.",
        extrapolation_factor, estimate.method == EstimateMethod::kExtrapolated ? "several times" : "10x or more");
  }
  return fmt::format("The job has {:.3g} times the terms of the last pilot; {}.", extrapolation_factor,
                     estimate.method == EstimateMethod::kExtrapolated
                         ? "expect an error of up to 2x"
                         : "the pilots were too small for an error within 2x, so raise their limits");
}

std::string describe_fit(const Job& job, const Estimate& estimate, bool fits_memory) {
  const uint64_t trusted_count = estimate.trusted_repetition_count.value_or(0);
  return fmt::format(
      " The figures are for the tolerance {} at all {} steps, which {} this machine's memory limit. With "
      "accuracy.max_terms {}, expect it to be met {}.",
      job.accuracy->tolerance, job.circuit.repeat, fits_memory ? "fits" : "exceeds", job.accuracy->max_term_count,
      trusted_count == job.circuit.repeat ? "at all steps" : fmt::format("up to about step {}", trusted_count));
}

std::string format_estimate(const Json& document) {
  const bool has_budget = document.contains("truncation");
  Table table = {{"", has_budget ? "max_terms" : "cutoff", "peak terms", "stored terms", "memory", "seconds"}};
  const auto add_row = [&](const char* label, const Json& cost) {
    const std::string truncation =
        has_budget ? cost["truncation"]["max_terms"].dump() : fmt::format("{:.2e}", cost["cutoff"].get<double>());
    table.push_back({label, truncation, cost["peak_term_count"].dump(), cost["peak_stored_term_count"].dump(),
                     format_byte_size(cost["peak_memory_bytes"]),
                     fmt::format("{:.2f}", cost["seconds"].get<double>())});
  };
  for (const Json& pilot : document["pilots"]) add_row("pilot", pilot);
  add_row("job", document);
  return fmt::format("{}\n{} The job's time is for {} threads of this machine.\n", format_table(table),
                     document["message"].get<std::string>(), document["thread_count"].get<uint32_t>());
}

Estimate estimate_any_job(const Job& job, const LocalOptions& options, PilotLimits limits) {
  if (has_term_budget(job)) return estimate_budget_job(job, options, limits);
  if (!job.accuracy || job.gradient) return estimate_job(job, options, limits);
  // Cutoffs and term budgets share the time of the pilots.
  limits.seconds /= 2;
  Estimate cutoff_estimate = estimate_job(job, options, limits);
  if (cutoff_estimate.trusted_repetition_count == job.circuit.repeat) return cutoff_estimate;
  const std::optional<Estimate> budget_estimate = estimate_budget_series(job, options, limits);
  return budget_estimate && budget_estimate->trusted_repetition_count >= cutoff_estimate.trusted_repetition_count
             ? *budget_estimate
             : cutoff_estimate;
}

ExitCode print_estimate(const EstimateArguments& arguments) {
  Job job = arguments.local.read_job();
  const uint64_t process_bytes = get_peak_resident_bytes();
  ProgressPrinter printer(arguments.local.get_progress_style());
  const LocalOptions options = arguments.local.make_local_options(printer);
  if (job.accuracy && job.accuracy->max_seconds)
    set_term_limit(*job.accuracy,
                   convert_time_limit(job, options.thread_count, static_cast<double>(options.memory_bytes)));
  const Estimate estimate = estimate_any_job(job, options, arguments.limits);
  printer.clear_line();
  if (estimate.pilots.empty()) {
    throw std::runtime_error(fmt::format("the first pilot exceeds --pilot-seconds {} or the memory limit of {}",
                                         arguments.limits.seconds, format_byte_size(options.memory_bytes)));
  }

  constexpr std::array kMethodNames = {"measured", "extrapolated", "uncertain", "lower_bound"};
  const double extrapolation_factor = estimate.cost.term_count / std::max(estimate.pilots.back().term_count, 1.0);
  Json document = {{"format_version", kEstimateFormatVersion},
                   {"method", kMethodNames[static_cast<size_t>(estimate.method)]},
                   {"message", describe_estimate(estimate, extrapolation_factor)},
                   {"thread_count", options.thread_count},
                   {"extrapolation_factor", extrapolation_factor}};
  const bool fits_memory = estimate.cost.required_bytes <= static_cast<double>(options.memory_bytes);
  document["fits_memory"] = fits_memory;
  if (estimate.trusted_repetition_count) {
    document["fits_max_terms"] = estimate.trusted_repetition_count == job.circuit.repeat;
    document["trusted_repetitions"] = *estimate.trusted_repetition_count;
    document["message"].get_ref<std::string&>() += describe_fit(job, estimate, fits_memory);
  }
  document.update(build_cost_object(estimate.cost, process_bytes));
  for (const JobCost& pilot : estimate.pilots) document["pilots"].push_back(build_cost_object(pilot, process_bytes));
  if (is_json_output(arguments.has_json_flag)) {
    print_json(document);
  } else {
    print_text(format_estimate(document));
  }
  return ExitCode::kSuccess;
}

}  // namespace

void register_estimate_command(CLI::App& app) {
  auto arguments = std::make_shared<EstimateArguments>();
  CLI::App& command = *app.add_subcommand("estimate", "Predict a job's peak terms, memory and time from coarse runs");
  add_local_arguments(command, arguments->local);
  command.add_option("--pilot-seconds", arguments->limits.seconds, "Time limit of all pilots; default: 60")
      ->check(CLI::PositiveNumber.description(""));
  command.add_option("--pilot-terms", arguments->limits.term_count, "Approximate term limit of a pilot; default: none")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
  command.add_flag("--json", arguments->has_json_flag, "Print JSON also on a terminal");
  command.footer(
      "Pilots run the job at descending cutoffs until the last one has a hundredth of the predicted terms.\n\n"
      "Example: paulimesh estimate job.json --threads 32");
  set_action(command, [arguments] { return print_estimate(*arguments); });
}

}  // namespace paulimesh
