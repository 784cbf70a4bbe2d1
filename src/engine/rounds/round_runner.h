#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "engine/rounds/candidate_list.h"
#include "engine/rounds/lane_budget.h"
#include "engine/rounds/wave_runner.h"
#include "engine/worker_operator.h"

namespace paulimesh {

// Applies rounds to a worker's terms: it forms the lanes, and runs them on the threads or in waves.
class RoundRunner {
 public:
  explicit RoundRunner(WorkerOperator& state);

  // Collective.
  void run_round(const Window& window, const RoundTable& round, bool is_backward);

 private:
  void run_gates(const Window& window, const RoundTable& round, GateRange gates, bool is_backward);
  // These return false, and change no term, if the range of gates has to be split.
  bool run_local_gates(const RoundContext& context, const ClassFunction& classes, uint64_t candidate_count);
  bool run_crossing_gates(const RoundContext& context, const ClassFunction& classes);
  [[nodiscard]] bool needs_split(const RoundContext& context, std::span<const uint64_t> lane_sizes) const;
  void run_waves(const RoundContext& context, std::span<const Wave> waves);
  void release_lanes();

  WorkerOperator& state_;
  LaneBudget lane_budget_;
  CandidateList candidates_;
  std::deque<Lane> local_lanes_;
  std::deque<WaveRunner> wave_runners_;
};

}  // namespace paulimesh
