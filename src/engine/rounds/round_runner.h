#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "engine/rounds/candidate_list.h"
#include "engine/worker_operator.h"

namespace paulimesh {

// Applies rounds to a worker's terms: it forms the lanes, runs them on the threads and carries their messages.
class RoundRunner {
 public:
  explicit RoundRunner(WorkerOperator& state);

  // Collective.
  void run_round(const Window& window, const RoundTable& round, bool is_backward);

 private:
  using LaneTask = std::function<void(Lane& lane, size_t lane_index, Workspace& workspace)>;

  void run_local_round(const RoundContext& context, uint64_t candidate_count);
  void run_crossing_round(const RoundContext& context, uint64_t candidate_count);
  // Runs the lanes from `first_lane` on through all crossing sub-rounds, together with the other workers.
  void run_wave(const RoundContext& context, uint32_t first_lane, uint32_t lane_count);
  void load_lane(uint32_t lane_index, Lane& lane) const;
  // For each lane: calls `prepare_lane`, runs its local gates and, if `sends_requests`, writes its requests.
  void advance_lanes(const RoundContext& context, uint32_t lane_count, const LaneTask& prepare_lane,
                     bool sends_requests);
  // Concatenates the lanes' output for each peer.
  std::vector<std::string> collect_output(uint32_t lane_count, Reservation& reservation);
  void distribute_input(const std::vector<std::string>& messages, uint32_t lane_count, Reservation& reservation);

  WorkerOperator& state_;
  MemoryBudget budget_;
  CandidateList candidates_;
  std::deque<Lane> lanes_;
};

}  // namespace paulimesh
