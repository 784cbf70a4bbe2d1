#pragma once

#include <cstdint>
#include <vector>

#include "accuracy/cumulants/spins/evolution_schedule.h"
#include "accuracy/cumulants/spins/moment_evaluator.h"
#include "base/thread_pool.h"

namespace paulimesh::cumulants::spins {

// Evolves the cumulants of one and two qubits forward through the periods of a circuit. Those of three are taken as 0.
class CumulantEvolution {
 public:
  // The references must outlive the object. Throws LimitExceeded.
  CumulantEvolution(const EvolutionSchedule& schedule, const CumulantLayout& layout, ThreadPool& pool,
                    MemoryBudget& budget);

  [[nodiscard]] uint32_t get_stride() const { return schedule_.get_stride(); }
  // Starts at the beginning of a period.
  void reset_cumulants(const std::vector<float>& cumulants);
  // Continues to the point of the stride's last period that ReferenceState::get_lags describes.
  void advance_stride();
  [[nodiscard]] const std::vector<float>& get_cumulants() const { return cumulants_; }

 private:
  void apply_stage(const EvolutionSchedule::Stage& stage);
  // Sets `output` to cumulants_ + `duration` x the derivative at `point`. It may be cumulants_, but not `point`.
  void add_derivative(const SpinGates& gates, const std::vector<float>& point, float duration,
                      std::vector<float>& output);

  const EvolutionSchedule& schedule_;
  const CumulantLayout& layout_;
  ThreadPool& pool_;
  Reservation reservation_;
  bool has_advanced_ = false;
  std::vector<float> cumulants_;
  std::vector<float> midpoint_;
  std::vector<float> single_derivatives_;
};

}  // namespace paulimesh::cumulants::spins
