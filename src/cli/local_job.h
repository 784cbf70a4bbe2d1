#pragma once

#include <cstdint>
#include <string>

#include "circuit/model/job.h"
#include "circuit/model/parse_options.h"
#include "cli/command.h"
#include "cli/progress.h"
#include "job/local_runner.h"
#include "job/outcome_store.h"

namespace paulimesh {

// The arguments that the commands without a cluster share.
struct LocalArguments {
  std::string job_path;
  uint32_t thread_count = 0;  // 0 selects the default.
  uint64_t memory_bytes = 0;  // 0 selects the default.
  bool is_quiet = false;
  bool has_json_progress = false;

  [[nodiscard]] ProgressStyle get_progress_style() const;
  // Limits the process's resident memory, and calls `read_input` within that limit. Throws LimitExceeded.
  void read_within_memory(const std::function<void()>& read_input) const;
  // Reads the job in that way. Throws InvalidInput or LimitExceeded.
  [[nodiscard]] Job read_job(const ParseOptions& options = {}) const;
  // Applies the defaults and sends progress to `printer`. The engine's memory excludes what the process already uses.
  [[nodiscard]] LocalOptions make_local_options(ProgressPrinter& printer) const;
};

void add_memory_option(CLI::App& command, LocalArguments& arguments);
// Returns the positional option JOB, which is required.
CLI::Option* add_local_arguments(CLI::App& command, LocalArguments& arguments);

struct CompletedJob {
  const Job& job;
  JobOutcome outcome;
  Propagator* propagator;  // See LocalRunner::get_propagator.
};

// Runs `job` with progress output. The job and its operator are never freed, since the process exits next.
// With a `store`, the runs' outcomes go there. `series_states` is as in LocalOptions.
CompletedJob run_local_job(Job job, const LocalArguments& arguments, OutcomeStore* store = nullptr,
                           std::vector<std::string>* series_states = nullptr);

}  // namespace paulimesh
