#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "net/transit_meter.h"

namespace paulimesh {

// One member in one step.
struct MemberLoad {
  uint64_t term_count = 0;
  double busy_seconds = 0;
  TransitSummary transit;
  uint64_t required_memory_bytes = 0;
  uint64_t available_memory_bytes = 0;
};

// Moves load off members that are persistently slow or short of memory, and back when they recover.
class ShareBalancer {
 public:
  // `base_shares` are the leader's, all positive.
  explicit ShareBalancer(const std::vector<double>& base_shares);

  // Returns new shares if terms should move. `step_seconds` is the wall time of the step, and `move_seconds` that of
  // the last move of terms.
  std::optional<std::vector<double>> record_step(const std::vector<MemberLoad>& loads, double step_seconds,
                                                 double move_seconds);
  // Returns the rank of a member so slow that its latency costs more than its remaining share gains.
  [[nodiscard]] std::optional<size_t> find_straggler() const;

 private:
  // Returns whether a window was completed.
  bool accumulate_costs(const std::vector<MemberLoad>& loads, double step_seconds);
  bool update_speeds(double move_seconds);
  [[nodiscard]] std::vector<double> compute_shares(const std::vector<MemberLoad>& loads) const;

  std::vector<double> base_shares_;
  std::vector<double> shares_;  // In effect; they sum to 1.
  std::vector<double> speeds_;  // Relative to the leader's assumption; at most 1.
  std::vector<double> window_costs_;
  double window_seconds_ = 0;
  std::vector<double> delay_seconds_;            // What each member has cost the job since it became slow.
  std::deque<std::vector<double>> cost_ratios_;  // [window][rank]: the member's cost over that of a typical one.
};

}  // namespace paulimesh
