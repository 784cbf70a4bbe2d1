#include "job/local_run.h"

#include <fmt/format.h>

#include <algorithm>

#include "accuracy/propagation_factory.h"
#include "base/buffer.h"

namespace paulimesh {
namespace {

// Throws CapacityExceeded.
void reserve_result(Reservation& reservation, const Propagator& propagator) {
  try {
    reservation.set_bytes(LocalRun::kResultCopyCount * propagator.count_state_result_bytes());
  } catch (const LimitExceeded& error) {
    const Progress& progress = propagator.get_progress();
    const uint64_t term_count = progress.stored_term_count;
    throw CapacityExceeded({CapacityKind::kMemory,
                            fmt::format("the result after layer {} is too long: {}", progress.layer, error.what()),
                            progress.step_index, progress.layer, 0, term_count, term_count,
                            std::max(term_count, propagator.get_peak_term_count())});
  }
}

}  // namespace

LocalRun::LocalRun(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget,
                   std::string series_state)
    : program_(std::move(program)), options_(options), budget_(budget), series_state_(std::move(series_state)) {}

std::optional<CapacityError> LocalRun::propagate_operator(const StepCallback& before_step) {
  advance_to_step(UINT64_MAX, before_step);
  return outcome_.error;
}

void LocalRun::replay_to_refusal(const StepCallback& before_step) {
  while (is_observable_loaded_) {
    if (advance_to_step(outcome_.error->step_index, before_step)) {
      outcome_.result.operator_digest = propagator_->compute_digest();
      return;
    }
  }
}

void LocalRun::set_thread_count(uint32_t thread_count) {
  const std::scoped_lock lock(mutex_);
  if (propagator_) propagator_->set_thread_count(thread_count);
}

void LocalRun::replace_propagator(std::unique_ptr<Propagation> propagator) {
  const std::scoped_lock lock(mutex_);
  propagator_.swap(propagator);
}

bool LocalRun::advance_to_step(uint64_t step_index, const StepCallback& before_step) {
  is_observable_loaded_ = false;
  try {
    replace_propagator(create_propagation(program_, options_, budget_));
    if (!series_state_.empty()) propagator_->restore_state(series_state_);
    if (series_state_.empty() || !propagator_->is_finished()) propagator_->load_observable();
    is_observable_loaded_ = true;
    Reservation result_reservation(budget_);
    while (!propagator_->is_finished() && propagator_->get_progress().step_index < step_index) {
      propagator_->set_thread_count(before_step(propagator_->get_progress()));
      reserve_result(result_reservation, *propagator_);
      propagator_->advance_step();
    }
    outcome_.result = propagator_->get_result();
    outcome_.statistics = propagator_->get_statistics();
    return true;
  } catch (const CapacityExceeded& refusal) {
    outcome_.error = refusal.error;
    if (propagator_)
      outcome_.statistics.previous_level_layer_count = propagator_->get_statistics().previous_level_layer_count;
  } catch (const LimitExceeded& refusal) {
    if (is_observable_loaded_) throw;
    outcome_.error = {.kind = CapacityKind::kMemory,
                      .message = fmt::format("the observable's {} terms cannot be loaded: {}",
                                             program_->observable.size(), refusal.what()),
                      .required_count = program_->observable.size()};
  }
  replace_propagator(nullptr);
  return false;
}

}  // namespace paulimesh
