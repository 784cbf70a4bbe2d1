#pragma once

#include <span>
#include <vector>

#include "partition/traffic_model.h"

namespace paulimesh {

// A forward pass of a job at a coarser cutoff.
struct PilotResult {
  double cutoff_ratio = 1;                // Over the job's cutoff.
  std::vector<double> term_counts{};      // Before each step and after the last one.
  std::vector<OperatorSample> samples{};  // In the order of the steps. Empty if there was no useful pilot.
};

// Forecasts the sizes and the terms of the later operators of a run.
class OperatorForecast {
 public:
  OperatorForecast(const Program& program, PilotResult pilot, const TaskRunner& run_tasks);

  [[nodiscard]] bool has_pilot() const { return !pilot_samples_.empty(); }
  // Returns 0 without a pilot.
  [[nodiscard]] double get_peak_term_count() const { return peak_term_count_; }
  // Returns the first step that may bring the operator near its largest size.
  [[nodiscard]] size_t find_first_large_step() const;
  // Returns the samples of a PlanRequest, of which `present` is the first. `step_indices` has
  // OperatorSample::step_index after each remaining step, and `growth` is the factor of the term count in the last
  // step.
  [[nodiscard]] std::vector<OperatorSample> list_samples(OperatorSample present, std::span<const size_t> step_indices,
                                                         double growth, const TaskRunner& run_tasks) const;
  [[nodiscard]] size_t get_byte_count() const;

 private:
  const Program& program_;
  double peak_term_count_ = 0;
  std::vector<double> relative_sizes_;  // By step index, over the largest size. Empty without a pilot.
  std::vector<OperatorSample> pilot_samples_;
};

}  // namespace paulimesh
