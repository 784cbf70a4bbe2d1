#pragma once

#include <cstdint>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// Returns the most stored terms that the register has room for: 4^n over the order of the symmetry group.
double count_register_strings(const Program& program);

// Extrapolates a run's work from its steps so far, for runs without a pilot. The errors are in journal/night-batch.md.
class GrowthExtrapolator {
 public:
  explicit GrowthExtrapolator(const Program& program);

  // Step `step_index` took `work`, and changed the term count from `previous_term_count` to `term_count`.
  void record_step(uint64_t step_index, uint64_t previous_term_count, uint64_t term_count, double work);
  // Returns 0 before the first recorded step.
  [[nodiscard]] double forecast_remaining_work() const;
  [[nodiscard]] double get_string_count() const { return string_count_; }

 private:
  struct Sample {
    double position = 0;  // Steps completed in the pass.
    double term_count = 1;
  };

  [[nodiscard]] double forecast_forward_work() const;

  uint64_t pass_step_count_;
  uint64_t pass_count_;
  double string_count_;
  double saturation_term_count_;
  uint64_t next_step_index_ = 0;
  std::vector<Sample> samples_;  // Of the present forward pass.
  double step_work_ = 0;
  double forward_work_ = 0;  // Of the recorded steps of the latest forward pass.
};

}  // namespace paulimesh
