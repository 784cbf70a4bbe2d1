#pragma once

#include <cstdint>
#include <vector>

#include "accuracy/refinement/level_scheduler.h"

namespace paulimesh {

// Records the levels of a run, so that a run of the same circuit with another AccuracyTarget need not compute them
// again. Reusing a level changes no bit of the result. Beyond a size limit, the oldest levels are forgotten.
class LevelHistory {
 public:
  void record_step(const LevelStep& step);
  void end_level(const LevelKey& key, const RunResult& result);

  // Makes the levels so far available to replay_levels. Their program had `previous_step_count` steps. If the new one
  // has another count, only the levels remain that do not depend on it.
  void begin_refinement(uint64_t previous_step_count, uint64_t step_count);
  // Passes recorded levels to `scheduler`, whose level has ended, for as long as it asks for such ones.
  void replay_levels(const AccuracyTarget& target, LevelScheduler& scheduler) const;

  [[nodiscard]] uint64_t count_bytes() const;
  [[nodiscard]] nlohmann::json save_state() const;
  void restore_state(const nlohmann::json& document);

 private:
  struct Level {
    LevelKey key;
    std::vector<LevelStep> steps;
    RunResult result;
  };

  // Returns false if `scheduler` needs a level that is not recorded. It can then only be destroyed.
  bool replay_next_level(const AccuracyTarget& target, LevelScheduler& scheduler) const;

  std::vector<Level> levels_;     // Oldest first.
  std::vector<LevelStep> steps_;  // Of the present level.
  bool is_refinement_ = false;
};

}  // namespace paulimesh
