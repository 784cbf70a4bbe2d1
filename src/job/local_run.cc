#include "job/local_run.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/support/buffer.h"

namespace paulimesh {
namespace {

// Throws CapacityExceeded.
void reserve_result(Reservation& reservation, const Propagation& propagation) {
  try {
    reservation.set_bytes(LocalRun::kResultCopyCount * propagation.count_state_result_bytes());
  } catch (const LimitExceeded& error) {
    const Progress& progress = propagation.get_progress();
    const uint64_t term_count = progress.stored_term_count;
    throw CapacityExceeded({CapacityKind::kMemory,
                            fmt::format("the result after layer {} is too long: {}", progress.layer, error.what()),
                            progress.step_index, progress.layer, 0, term_count, term_count,
                            std::max(term_count, propagation.get_peak_term_count())});
  }
}

}  // namespace

LocalRun::LocalRun(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget)
    : program_(std::move(program)), options_(options), budget_(budget) {}

std::optional<CapacityError> LocalRun::propagate_operator(const StepCallback& before_step) {
  advance_to_step(UINT64_MAX, before_step);
  return outcome_.error;
}

void LocalRun::replay_to_refusal(const StepCallback& before_step) {
  while (is_observable_loaded_) {
    if (advance_to_step(outcome_.error->step_index, before_step)) {
      outcome_.result.operator_digest = propagation_->compute_digest();
      return;
    }
  }
}

void LocalRun::set_thread_count(uint32_t thread_count) {
  const std::scoped_lock lock(mutex_);
  if (propagation_) propagation_->set_thread_count(thread_count);
}

void LocalRun::replace_propagation(std::unique_ptr<Propagation> propagation) {
  const std::scoped_lock lock(mutex_);
  propagation_.swap(propagation);
}

bool LocalRun::advance_to_step(uint64_t step_index, const StepCallback& before_step) {
  is_observable_loaded_ = false;
  try {
    replace_propagation(std::make_unique<Propagation>(program_, options_, budget_));
    propagation_->load_observable();
    is_observable_loaded_ = true;
    Reservation result_reservation(budget_);
    while (!propagation_->is_finished() && propagation_->get_progress().step_index < step_index) {
      propagation_->set_thread_count(before_step(propagation_->get_progress()));
      reserve_result(result_reservation, *propagation_);
      propagation_->advance_step();
    }
    outcome_.result = propagation_->get_result();
    outcome_.statistics = propagation_->get_statistics();
    return true;
  } catch (const CapacityExceeded& refusal) {
    outcome_.error = refusal.error;
  } catch (const LimitExceeded& refusal) {
    if (is_observable_loaded_) throw;
    outcome_.error = {.kind = CapacityKind::kMemory,
                      .message = fmt::format("the observable's {} terms cannot be loaded: {}",
                                             program_->observable.size(), refusal.what()),
                      .required_count = program_->observable.size()};
  }
  replace_propagation(nullptr);
  return false;
}

}  // namespace paulimesh
