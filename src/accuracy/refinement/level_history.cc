#include "accuracy/refinement/level_history.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "engine/state/result_codec.h"

namespace paulimesh {

void to_json(nlohmann::json& document, const LevelStep& step) {
  document = std::tie(step.stored_term_count, step.repetition_count, step.is_last, step.ends_corrected_repetition,
                      step.evaluation_work);
}

void from_json(const nlohmann::json& document, LevelStep& step) {
  step = {document.at(0), document.at(1), document.at(2), document.at(3), document.at(4)};
}

namespace {

// The history is part of each checkpoint.
constexpr uint64_t kMaxHistoryBytes = 512 << 10;
constexpr size_t kMaxRecordedStepCount = kMaxHistoryBytes / sizeof(LevelStep);

// Returns the part of the result of a term budget that its error bars need for the first `repetition_count`.
RunResult truncate_budget_result(RunResult result, size_t repetition_count) {
  for (auto& values : result.values) values.resize(repetition_count);
  for (auto& corrections : result.corrections) corrections.resize(repetition_count);
  for (auto& scales : result.loss_scales) scales.resize(std::min(scales.size(), repetition_count));
  result.steps.resize(repetition_count);
  result.budget_steps.resize(repetition_count);
  result.operator_digest.clear();
  return result;
}

}  // namespace

void LevelHistory::record_step(const LevelStep& step) {
  if (steps_.size() < kMaxRecordedStepCount) steps_.push_back(step);
}

void LevelHistory::end_level(const LevelKey& key, const RunResult& result) {
  std::vector<LevelStep> steps = std::exchange(steps_, {});
  if (steps.size() * sizeof(LevelStep) + count_result_bytes(result) >= kMaxHistoryBytes - sizeof(LevelStep)) return;
  std::erase_if(levels_, [&](const Level& level) { return level.key == key; });
  levels_.push_back({key, std::move(steps), result});
  while (count_bytes() > kMaxHistoryBytes) levels_.erase(levels_.begin());
}

void LevelHistory::begin_refinement(uint64_t previous_step_count, uint64_t step_count) {
  is_refinement_ = true;
  steps_.clear();
  if (step_count == previous_step_count) return;
  // The corrections of a cutoff omit the lags beyond the last repetition, and the last step ends a budget's window.
  std::erase_if(levels_, [&](const Level& level) {
    return level.key.term_budget == 0 || level.steps.size() >= std::min(previous_step_count, step_count);
  });
}

void LevelHistory::replay_levels(const AccuracyTarget& target, LevelScheduler& scheduler) const {
  while (is_refinement_ && !scheduler.is_finished()) {
    LevelScheduler trial = scheduler;
    if (!replay_next_level(target, trial)) return;
    scheduler = std::move(trial);
  }
}

bool LevelHistory::replay_next_level(const AccuracyTarget& target, LevelScheduler& scheduler) const {
  scheduler.start_next_level();
  const auto level = std::ranges::find(levels_, scheduler.get_level_key(), &Level::key);
  if (level == levels_.end()) return false;
  const auto last_step = std::ranges::find_if(
      level->steps, [&](const LevelStep& step) { return scheduler.record_step(step, level->result); });
  if (last_step == level->steps.end()) return false;
  if (last_step + 1 == level->steps.end()) {
    scheduler.end_level(level->result);
    return true;
  }
  // The digest at an earlier step is unknown, so such a level must not become the reported one. A budget that leads is
  // followed by the next one, unless a limit or the operator's size prevents it.
  if (level->key.term_budget == 0 || target.max_work) return false;
  scheduler.end_level(truncate_budget_result(level->result, last_step->repetition_count));
  return scheduler.has_further_budget();
}

uint64_t LevelHistory::count_bytes() const {
  uint64_t byte_count = steps_.size() * sizeof(LevelStep);
  for (const Level& level : levels_)
    byte_count += level.steps.size() * sizeof(LevelStep) + count_result_bytes(level.result);
  return byte_count;
}

nlohmann::json LevelHistory::save_state() const {
  nlohmann::json levels = nlohmann::json::array();
  for (const Level& level : levels_)
    levels.push_back({{"key", level.key}, {"steps", level.steps}, {"result", pack_run_result(level.result)}});
  return {{"levels", std::move(levels)}, {"steps", steps_}, {"is_refinement", is_refinement_}};
}

void LevelHistory::restore_state(const nlohmann::json& document) {
  levels_.clear();
  for (const nlohmann::json& level : document.at("levels"))
    levels_.push_back({level.at("key"), level.at("steps"), unpack_run_result(level.at("result"))});
  document.at("steps").get_to(steps_);
  document.at("is_refinement").get_to(is_refinement_);
}

}  // namespace paulimesh
