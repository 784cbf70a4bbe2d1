#pragma once

#include <atomic>
#include <cmath>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "accuracy/correction/table_cache.h"
#include "forecast/pilot.h"
#include "forecast/tolerance_forecaster.h"
#include "job/job_result.h"

namespace paulimesh {

struct PilotLimits {
  uint64_t term_count = UINT64_MAX;  // Of one pilot's full operator, approximately.
  double seconds = 60;               // Of all pilots.
};

struct PilotSettings {
  PilotLimits limits;
  double (*read_seconds)() = read_wall_seconds;  // The clock of the limit.
  uint32_t thread_count = 1;
  size_t max_sample_count = 1;
  const std::atomic<bool>* cancelled = nullptr;
  std::function<void(const Progress&)> report_progress{};
};

// A sampled run at the finest cutoff that it has shared with the largest one. The ratios are over that run's figures.
struct SampleSize {
  double term_ratio = 1;
  double work_ratio = 1;
};
using SampleSizes = std::map<size_t, SampleSize>;  // By observable x parameter points + point.

// Runs a sample of a job's observables and parameter points at descending cutoffs. Once their sizes can be told apart,
// each cutoff keeps the larger half of the sample, so that most of the time goes to the largest run.
class PilotSeries {
 public:
  // `job` must outlive this object.
  PilotSeries(const Job& job, PilotSettings settings, MemoryBudget& budget);

  // Goes on until the target cutoff, a limit, or the time that `get_planned_seconds` returns after each cutoff.
  // Throws InvalidInput.
  void run_pilots(const std::function<double()>& get_planned_seconds);

  // Those of the largest run, coarsest first. If there are none, no other result exists.
  [[nodiscard]] std::span<const CutoffCost> get_pilots() const;
  [[nodiscard]] const Program& get_program() const { return *samples_.front().program; }
  // The job's finest cutoff, or the one that its tolerance is predicted to need.
  [[nodiscard]] double get_target_cutoff() const { return target_cutoff_; }
  [[nodiscard]] bool is_target_reached() const { return get_pilots().back().cutoff == target_cutoff_; }
  [[nodiscard]] bool can_extrapolate() const;
  // Whether the last pilot is large enough to show the power law of larger operators.
  [[nodiscard]] bool shows_power_law() const;
  [[nodiscard]] uint32_t select_thread_count(double term_count) const;

  // Returns the cost of the largest run at a positive `cutoff`, or at the last pilot's. Its growth stops at
  // `max_term_count` stored terms and at the 4^n strings of the register.
  [[nodiscard]] CutoffCost predict_cost(double cutoff, double max_term_count = HUGE_VAL) const;
  // The part of a cost's `required_bytes` that does not depend on the terms.
  [[nodiscard]] double get_table_bytes() const { return get_pilots().front().required_bytes; }
  [[nodiscard]] double get_program_bytes() const { return samples_.front().program_bytes; }
  // The size of one copy of the longest result of a pilot.
  [[nodiscard]] uint64_t get_result_bytes() const { return result_bytes_; }
  // The mean work of the sampled runs over that of the largest.
  [[nodiscard]] double get_mean_work_ratio() const;
  [[nodiscard]] const SampleSizes& get_sample_sizes() const { return sample_sizes_; }
  // Requires a job with a tolerance; see ToleranceForecaster.
  [[nodiscard]] uint64_t predict_trusted_count() const;

 private:
  struct SampledRun {
    size_t index = 0;  // As in SampleSizes.
    std::shared_ptr<const Program> program;
    double program_bytes = 0;
    double cutoff_scale = 1;
    double table_seconds = 0;  // For the correction tables that the pilots find in the cache.
    std::optional<ToleranceForecaster> tolerance{};
    std::vector<CutoffCost> pilots{};
    bool is_exact = false;  // Its last pilot has truncated nothing.
    double weight = 1;      // The work of this run and of the dropped ones that it stands for, over its own.
  };

  void compile_samples();
  [[nodiscard]] double get_elapsed_seconds() const { return settings_.read_seconds() - start_seconds_; }
  [[nodiscard]] double select_first_cutoff() const;
  [[nodiscard]] std::optional<double> select_next_cutoff(double planned_seconds) const;
  Pilot run_pilot(const SampledRun& run, double cutoff);
  void run_level(double cutoff);
  void drop_smaller_runs();

  const Job& job_;
  const PilotSettings settings_;
  MemoryBudget& budget_;
  const double start_seconds_;
  double target_cutoff_ = 0;
  uint64_t result_bytes_ = 0;
  std::vector<SampledRun> samples_;  // Largest first.
  double sample_count_ = 0;          // With the dropped ones.
  SampleSizes sample_sizes_;
  correction::TableCache table_cache_{budget_};
};

}  // namespace paulimesh
