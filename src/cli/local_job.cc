#include "cli/local_job.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/heap_meter.h"
#include "base/resident_memory.h"
#include "circuit/job_file/job_reader.h"
#include "job/system_resources.h"

namespace paulimesh {
namespace {

constexpr uint32_t kMaxThreadCount = 1024;
constexpr uint64_t kUntrackedBytes = 8 << 20;    // Stacks, code pages and allocator slack.
constexpr uint64_t kMinReadingBytes = 32 << 20;  // So that a tiny limit gives a refusal with a result.
constexpr uint64_t kUncheckedBytesPerThread = 1 << 20;
constexpr uint32_t kUntrackedThreadCount = 8;  // Those that the documented margin above --memory covers.

// Threads write to the spare capacity of their buffers after the resident memory was checked.
uint64_t count_unchecked_bytes(uint64_t process_bytes, uint32_t thread_count) {
  return std::min(kUncheckedBytesPerThread * (thread_count - std::min(thread_count, kUntrackedThreadCount)),
                  process_bytes / 8);
}

}  // namespace

ProgressStyle LocalArguments::get_progress_style() const {
  if (has_json_progress) return ProgressStyle::kJson;
  return is_quiet ? ProgressStyle::kNone : ProgressStyle::kText;
}

void LocalArguments::read_within_memory(const std::function<void()>& read_input) const {
  const uint64_t process_bytes = memory_bytes != 0 ? memory_bytes : get_default_memory_bytes();
  const uint32_t used_thread_count = thread_count != 0 ? thread_count : get_default_thread_count();
  const uint64_t checked_bytes = process_bytes - count_unchecked_bytes(process_bytes, used_thread_count);
  limit_resident_memory(std::max(checked_bytes + kUntrackedBytes, kMinReadingBytes), used_thread_count);
  MemoryBudget budget(std::max(process_bytes, kMinReadingBytes));
  Reservation reservation(budget);
  try {
    run_with_heap_meter(reservation, read_input);
  } catch (const HeapLimitExceeded& error) {
    throw LimitExceeded(fmt::format("the job cannot be read within --memory: {}", error.what()), error.required,
                        error.limit);
  }
}

Job LocalArguments::read_job(const ParseOptions& options) const {
  Job job;
  read_within_memory([&] { job = read_job_file(job_path, options); });
  return job;
}

LocalOptions LocalArguments::make_local_options(ProgressPrinter& printer) const {
  LocalOptions options;
  options.thread_count = thread_count != 0 ? thread_count : get_default_thread_count();
  const uint64_t process_bytes = memory_bytes != 0 ? memory_bytes : get_default_memory_bytes();
  const uint64_t reserved_bytes = get_peak_resident_bytes() + kUntrackedBytes + process_bytes / 64 +
                                  count_unchecked_bytes(process_bytes, options.thread_count);
  options.memory_bytes = process_bytes - std::min(reserved_bytes, process_bytes / 2);
  options.report_progress = [&printer](const JobProgress& progress) {
    ProgressUpdate update;
    update.layer = progress.layer;
    update.layer_count = progress.layer_count;
    update.term_count = progress.term_count;
    update.finished_point_count = progress.finished_run_count;
    update.point_count = progress.run_count;
    printer.print_update(update);
  };
  return options;
}

void add_memory_option(CLI::App& command, LocalArguments& arguments) {
  add_size_option(command, "--memory", arguments.memory_bytes,
                  "Memory limit, such as 4GiB; default: 80% of the cgroup's or machine's memory");
}

CLI::Option* add_local_arguments(CLI::App& command, LocalArguments& arguments) {
  CLI::Option* job_option =
      command.add_option("JOB", arguments.job_path, "Job file, or - for standard input")->required();
  command.add_option("--threads", arguments.thread_count, "Thread count; default: the processors available")
      ->check(CLI::Range(1U, kMaxThreadCount).description(""));
  add_memory_option(command, arguments);
  command.add_flag("--quiet", arguments.is_quiet, "Write no progress to standard error");
  command.add_flag("--progress-json", arguments.has_json_progress, "Write progress to standard error as JSON lines");
  return job_option;
}

CompletedJob run_local_job(Job job, const LocalArguments& arguments, OutcomeStore* store,
                           std::vector<std::string>* series_states) {
  ProgressPrinter printer(arguments.get_progress_style());
  LocalOptions options = arguments.make_local_options(printer);
  options.series_states = series_states;
  if (store != nullptr) options.store_outcome = std::bind_front(&OutcomeStore::store_outcome, store);
  // Static, so that the leak checker sees them as reachable; volatile, so that the optimizer keeps the stores.
  static const Job* volatile retained_job = nullptr;
  static LocalRunner* volatile retained_runner = nullptr;
  retained_job = new Job(std::move(job));
  retained_runner = new LocalRunner(*retained_job, std::move(options));
  return {*retained_job, retained_runner->run_job(), retained_runner->get_propagator()};
}

}  // namespace paulimesh
