#include "accuracy/refinement/refined_propagation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/state/run_statistics.h"

namespace paulimesh {
namespace {

constexpr uint32_t kRefinementFormatVersion = 2;

}  // namespace

RefinedPropagation::RefinedPropagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                       MemoryBudget& budget, LevelRunner::Factory level_factory)
    : program_(std::move(program)), scheduler_(program_), runner_(options, budget, std::move(level_factory)) {
  scheduler_.start_next_level();
  create_level(scheduler_.get_level_key());
}

void RefinedPropagation::create_level(const LevelKey& key) {
  level_key_ = key;
  runner_.create_level(scheduler_.make_level_program(key));
  update_totals();
}

void RefinedPropagation::start_next_level() {
  previous_totals_ = sum_all_levels();
  scheduler_.start_next_level();
  create_level(scheduler_.get_level_key());
  run_on_level([&] { runner_.start_level(std::exchange(next_plan_, {})); });
  update_totals();
}

SubgroupPlan RefinedPropagation::plan_subgroup() {
  if (is_finished()) return {};
  const uint64_t term_budget = scheduler_.get_next_term_budget();
  return term_budget > 0 ? runner_.plan_budget_level(term_budget)
                         : runner_.plan_cutoff_level(scheduler_.get_last_cutoff_term_count());
}

void RefinedPropagation::run_on_level(const std::function<void()>& action) {
  try {
    action();
  } catch (CapacityExceeded& refusal) {
    CapacityError error = refusal.error;
    error.step_index += previous_totals_.step_offset;
    error.layer += previous_totals_.layer_offset;
    const LevelKey& key = level_key_;
    error.message = fmt::format("at {}, {}; a lower accuracy.max_terms stops the job before that",
                                key.term_budget > 0 ? fmt::format("the term budget {}", key.term_budget)
                                                    : fmt::format("cutoff {}", std::ldexp(1.0, -key.exponent)),
                                error.message);
    // The assignment keeps the exception's nested cause.
    refusal = CapacityExceeded(error);
    throw;
  }
}

void RefinedPropagation::load_observable(uint32_t rank) {
  run_on_level([&] { runner_.get_level().load_observable(rank); });
  is_observable_due_ = false;
  update_totals();
}

// A level that has started continues on all workers, and so does the next one if that is due. A worker that lacks the
// memory for its part of a subgroup relies on that.
void RefinedPropagation::join_level_workers(Communicator* communicator, std::span<const double> shares,
                                            const std::function<void(Propagation&)>& join_level) {
  if (is_observable_due_) load_observable(communicator != nullptr ? communicator->get_rank() : 0);
  run_on_level([&] { runner_.join_workers(communicator, shares, join_level); });
  next_plan_ = {};
  update_totals();
}

void RefinedPropagation::join_workers(Communicator* communicator, std::span<const double> shares) {
  if (runner_.get_progress().step_index > 0)
    return join_level_workers(communicator, shares,
                              [&](Propagation& level) { level.join_workers(communicator, shares); });
  create_level(level_key_);
  runner_.set_workers(communicator, shares);
  run_on_level([&] { runner_.start_level(plan_subgroup()); });
  is_observable_due_ = false;
  update_totals();
}

void RefinedPropagation::join_workers(Communicator* communicator, const PartitionMap& map) {
  join_level_workers(communicator, {}, [&](Propagation& level) { level.join_workers(communicator, map); });
}

LevelStep RefinedPropagation::describe_last_step(uint64_t previous_evaluation_work) const {
  const Progress progress = runner_.get_progress();
  const RunResult& result = runner_.get_result();
  return {.stored_term_count = progress.stored_term_count,
          .repetition_count = result.steps.size(),
          .is_last = runner_.is_finished(),
          .ends_corrected_repetition = !result.steps.empty() && result.steps.back().layer == progress.layer &&
                                       count_completed_repetitions(result) == result.steps.size(),
          .evaluation_work = runner_.get_statistics().evaluation_work - previous_evaluation_work};
}

void RefinedPropagation::advance_step() {
  if (scheduler_.has_level_ended()) start_next_level();
  const uint64_t evaluation_work = runner_.get_statistics().evaluation_work;
  run_on_level([&] { runner_.advance_step(); });
  const LevelStep step = describe_last_step(evaluation_work);
  history_.record_step(step);
  if (scheduler_.record_step(step, runner_.get_result())) {
    RunResult result = runner_.get_result();
    if (result.operator_digest.empty()) result.operator_digest = compute_digest();
    history_.end_level(level_key_, result);
    scheduler_.end_level(std::move(result));
    history_.replay_levels(*program_->accuracy, scheduler_);
    next_plan_ = plan_subgroup();
  }
  update_totals();
}

void RefinedPropagation::update_totals() {
  progress_ = runner_.get_progress();
  progress_.subgroup_size = runner_.get_subgroup_size();
  progress_.next_subgroup_size =
      scheduler_.has_level_ended() ? next_plan_.worker_count : runner_.get_next_subgroup_size();
  progress_.step_index += previous_totals_.step_offset;
  progress_.layer += previous_totals_.layer_offset;
  if (is_finished()) {
    progress_.step_count = progress_.step_index;
    progress_.layer_count = progress_.layer;
  } else {
    progress_.step_count += scheduler_.has_level_ended() ? progress_.step_index : previous_totals_.step_offset;
    progress_.layer_count += scheduler_.has_level_ended() ? progress_.layer : previous_totals_.layer_offset;
  }
  scheduler_.write_forecast(progress_);
  statistics_ = previous_totals_.previous_statistics;
  add_statistics(statistics_, runner_.get_statistics());
  statistics_.previous_level_layer_count = previous_totals_.layer_offset;
}

uint64_t RefinedPropagation::get_peak_term_count() const {
  return runner_.has_level() ? runner_.get_level().get_peak_term_count() : 0;
}

uint64_t RefinedPropagation::count_state_result_bytes() const {
  // The end of a level adds its estimates and errors at once, so they are counted in advance.
  return 3 * runner_.count_state_result_bytes() + scheduler_.count_kept_result_bytes() + history_.count_bytes();
}

nlohmann::json RefinedPropagation::describe_target() const {
  const AccuracyTarget& target = *program_->accuracy;
  return {{"tolerance", target.tolerance},
          {"max_term_count", target.max_term_count},
          {"max_term_budget", target.max_term_budget},
          {"max_work", target.max_work.value_or(0)},
          {"step_count", program_->steps.size()}};
}

std::string RefinedPropagation::save_state() {
  if (is_observable_due_) load_observable(0);
  nlohmann::json document = {{"format_version", kRefinementFormatVersion},
                             {"target", describe_target()},
                             {"previous_totals", previous_totals_},
                             {"totals", sum_all_levels()},
                             {"history", history_.save_state()},
                             {"level_key", level_key_},
                             {"level_state", runner_.get_level().save_state()}};
  scheduler_.save_state(document);
  return document.dump();
}

void RefinedPropagation::restore_state(std::string_view state) {
  try {
    const nlohmann::json document = nlohmann::json::parse(state);
    const auto version = document.at("format_version").get<uint32_t>();
    if (version == 1) {
      document.at("refiner").get_to(previous_totals_);
    } else if (version == kRefinementFormatVersion) {
      history_.restore_state(document.at("history"));
      if (document.at("target") != describe_target()) return begin_refinement(document);
      document.at("previous_totals").get_to(previous_totals_);
    } else {
      throw std::runtime_error(
          fmt::format("the checkpoint has format_version {}; expected 1 to {}", version, kRefinementFormatVersion));
    }
    scheduler_.restore_state(document);
    create_level(document.value("level_key", scheduler_.get_level_key()));
    runner_.get_level().restore_state(document.at("level_state").get_ref<const std::string&>());
    update_totals();
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("the checkpoint's state is invalid: {}", error.what()));
  }
}

void RefinedPropagation::begin_refinement(const nlohmann::json& document) {
  document.at("totals").get_to(previous_totals_);
  history_.begin_refinement(document.at("target").at("step_count"), program_->steps.size());
  scheduler_ = LevelScheduler(program_);
  history_.replay_levels(*program_->accuracy, scheduler_);
  if (!is_finished()) scheduler_.start_next_level();
  create_level(scheduler_.get_level_key());
  is_observable_due_ = true;
}

void RefinedPropagation::import_terms(const std::function<std::optional<std::string>()>& read_chunk) {
  if (!is_observable_due_) return run_on_level([&] { runner_.get_level().import_terms(read_chunk); });
  while (read_chunk()) {
  }
}

}  // namespace paulimesh
