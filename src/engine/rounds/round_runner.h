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

  void run_gates(const Window& window, const RoundTable& round, GateRange gates, bool is_backward);
  // These return false, and change no term, if the range of gates has to be split.
  bool run_local_gates(const RoundContext& context, uint64_t candidate_count);
  bool run_crossing_gates(const RoundContext& context, uint64_t candidate_count);
  // Returns the number of candidates in each lane, or nothing if they are too few to matter.
  std::vector<uint64_t> group_candidates(const RoundContext& context, uint32_t lane_count, uint32_t max_crossing_count);
  [[nodiscard]] bool needs_split(const RoundContext& context, std::span<const uint64_t> lane_sizes) const;
  [[nodiscard]] uint64_t get_lane_allowance() const;
  void release_lanes();
  // A wave is the crossing lanes that run together, on all workers. Returns the memory that it took.
  uint64_t run_wave(const RoundContext& context, uint32_t first_lane, uint32_t lane_count);
  void load_lane(const RoundContext& context, uint32_t lane_index, Lane& lane) const;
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
  uint32_t max_crossing_count_ = 0;  // Over the waves of the latest crossing round.
  double candidate_bytes_ = 400;     // The estimated memory for each candidate in a wave.
};

}  // namespace paulimesh
