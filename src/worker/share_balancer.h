#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "net/transit_meter.h"
#include "worker/speed_meter.h"

namespace paulimesh {

// One member in one step.
struct MemberLoad {
  uint64_t term_count = 0;
  double busy_seconds = 0;
  TransitSummary transit;
  uint64_t required_memory_bytes = 0;
  uint64_t available_memory_bytes = 0;
  uint64_t index_ceiling = UINT32_MAX;
};

struct StepTiming {
  double step_seconds = 0;  // Wall time, without moves of terms.
  double move_seconds = 0;  // What a move of terms is expected to take.
  uint64_t remaining_step_count = 0;
  std::optional<CycleTiming> cycle{};  // If set, the base shares follow the members' measured speeds.
  double term_growth = 1;              // The expected factor of the next step.
};

// Moves load off members that are persistently slow or short of memory or indices, and back when they recover.
class ShareBalancer {
 public:
  // `base_shares` are the leader's, all positive.
  explicit ShareBalancer(const std::vector<double>& base_shares);

  // Returns new shares if terms should move.
  std::optional<std::vector<double>> record_step(const std::vector<MemberLoad>& loads, const StepTiming& timing);
  // Returns the rank of a member that a smaller share does not keep from delaying every exchange.
  [[nodiscard]] std::optional<size_t> find_straggler() const;
  [[nodiscard]] const std::vector<double>& get_shares() const { return shares_; }

 private:
  // What a member has cost the job since it became slow.
  struct Delay {
    double seconds = 0;
    double link_seconds = 0;
    uint64_t step_count = 0;
  };

  // A member's excess costs in the windows of one period.
  struct Stalls {
    double seconds = 0;
    double max_seconds = 0;
  };

  void update_stalled_rank(const StepTiming& timing);
  // Returns whether a window was completed.
  bool accumulate_costs(const std::vector<MemberLoad>& loads, const StepTiming& timing);
  void clear_window();
  bool update_speeds(const StepTiming& timing);
  bool update_base_shares(const std::vector<MemberLoad>& loads, const StepTiming& timing);
  [[nodiscard]] std::vector<double> compute_speed_shares() const;
  // Caps those by each member's memory and index ceiling.
  [[nodiscard]] std::vector<double> compute_shares(const std::vector<MemberLoad>& loads, double term_growth) const;

  SpeedMeter speed_meter_;
  std::optional<uint64_t> cycle_term_count_;  // At the start of the present cycle.
  std::vector<double> base_shares_;
  std::vector<double> shares_;  // In effect; they sum to 1.
  std::vector<double> speeds_;  // Relative to the leader's assumption; at most 1.
  std::vector<double> window_costs_;
  double window_seconds_ = 0;
  std::vector<double> window_link_costs_;  // The part of window_costs_ that is transit time.
  uint64_t window_step_count_ = 0;
  std::vector<Delay> delays_;
  std::vector<Stalls> stalls_;
  double period_seconds_ = 0;
  uint64_t period_step_count_ = 0;
  std::optional<size_t> stalled_rank_;  // Its stalls took most of the last period.
  std::vector<bool> has_slow_link_;
  std::vector<bool> repays_eviction_;
  std::deque<std::vector<double>> cost_ratios_;  // [window][rank]: the member's cost over that of a typical one.
};

}  // namespace paulimesh
