#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "engine/rounds/candidate_list.h"
#include "engine/rounds/lane_budget.h"
#include "engine/worker_operator.h"

namespace paulimesh {

// Consecutive lanes of a crossing round that share their messages. Equal on all workers, except for candidate_count.
struct Wave {
  uint32_t first_lane = 0;
  std::span<const uint32_t> crossing_counts;  // Of each lane's gate lists, in descending order.
  uint64_t candidate_count = 0;
};

// Runs one wave at a time. Each call returns once it has sent its messages, so that the caller can advance other waves
// while they are in transit. All workers must call their runners in the same order.
class WaveRunner {
 public:
  WaveRunner(WorkerOperator& state, const CandidateList& candidates, LaneBudget& lane_budget);

  [[nodiscard]] bool is_idle() const { return active_lanes_.empty(); }
  // `context` must outlive the wave.
  void start_wave(const RoundContext& context, const Wave& wave);
  // Waits for the wave's next messages, and processes them.
  void advance_wave();
  void release_lanes() { lanes_.clear(); }

 private:
  using LaneTask = std::function<void(Lane& lane, size_t lane_index, Workspace& workspace)>;

  // For each active lane: calls `prepare_lane`, runs its local gates, and writes the requests of its next crossing
  // gate.
  void advance_lanes(const LaneTask& prepare_lane);
  void send_requests();
  void serve_requests();
  void finish_wave();

  WorkerOperator& state_;
  const CandidateList& candidates_;
  LaneBudget& lane_budget_;
  MemoryBudget budget_;
  std::deque<Lane> lanes_;
  Reservation message_bytes_;

  const RoundContext* context_ = nullptr;
  Wave wave_;
  std::vector<Lane*> active_lanes_;  // Those with a crossing gate at crossing_index_.
  uint32_t crossing_index_ = 0;
  bool awaits_replies_ = false;
  std::vector<bool> requested_peers_;
  PendingExchange exchange_;
  bool has_new_lanes_ = false;
  uint64_t peak_bytes_ = 0;
};

}  // namespace paulimesh
