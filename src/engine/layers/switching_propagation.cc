#include "engine/layers/switching_propagation.h"

#include <chrono>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "engine/layers/switch_criterion.h"
#include "engine/peers/phase_timer.h"

namespace paulimesh {

SwitchingPropagation::SwitchingPropagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                           MemoryBudget& budget)
    : program_(std::move(program)), budget_(budget), options_(options) {
  gates_ = create_gate_propagation();
  copy_progress();
}

std::unique_ptr<CutoffPropagation> SwitchingPropagation::create_gate_propagation() {
  StepExtensions extensions;
  extensions.find_handover_term_count = [this] {
    return may_switch() ? std::optional(program_->min_layer_term_count) : std::nullopt;
  };
  const std::scoped_lock lock(mutex_);
  return std::make_unique<CutoffPropagation>(program_, options_, budget_, extensions);
}

// A run that has returned from the layer rule does not try it again.
bool SwitchingPropagation::may_switch() { return get_result().rule_norm_changes.empty() && prepare_plan(); }

const std::optional<layers::LayerPlan>& SwitchingPropagation::prepare_plan() {
  if (!std::exchange(is_planned_, true)) plan_ = layers::plan_layers(*program_);
  return plan_;
}

void SwitchingPropagation::copy_progress() {
  progress_ = get_active().get_progress();
  statistics_ = get_active().get_statistics();
}

void SwitchingPropagation::load_observable(uint32_t rank) {
  get_active().load_observable(rank);
  copy_progress();
}

void SwitchingPropagation::join_workers(Communicator* communicator, std::span<const double> shares) {
  communicator_ = communicator;
  shares_.assign(shares.begin(), shares.end());
  get_active().join_workers(communicator, shares);
  copy_progress();
}

void SwitchingPropagation::join_workers(Communicator* communicator, const PartitionMap& map) {
  communicator_ = communicator;
  shares_.clear();
  get_active().join_workers(communicator, map);
  copy_progress();
}

void SwitchingPropagation::set_thread_count(uint32_t thread_count) {
  const std::scoped_lock lock(mutex_);
  options_.thread_count = thread_count;
  get_active().set_thread_count(thread_count);
}

bool SwitchingPropagation::is_switch_due() {
  const uint64_t min_term_count = program_->min_layer_term_count;
  if (!gates_ || progress_.step_index == 0 || progress_.stored_term_count < min_term_count || !may_switch())
    return false;
  const layers::LayerPlan& plan = prepare_plan().value();
  // The criterion reads all terms, so an operator that has failed it for some time is tested less often.
  const size_t period_count = min_term_count == 0 || progress_.stored_term_count / 4 < min_term_count ? 1 : 2;
  if (progress_.step_index % (period_count * plan.step_count) != 0) return false;
  const double factor = std::ldexp(1 / choose_scales(*program_).operator_scale, -plan.unit_exponent);
  return min_term_count == 0 ||
         layers::is_dominated_by_truncation(gates_->get_context(), gates_->get_term_set(), plan, factor);
}

std::unique_ptr<CutoffPropagation> SwitchingPropagation::activate_layers() {
  const std::optional<layers::LayerPlan>& plan = prepare_plan();
  if (!plan) throw std::runtime_error("the checkpoint has the layer rule, which this job cannot use");
  const std::scoped_lock lock(mutex_);
  layers_ = std::make_unique<LayerPropagation>(program_, *plan, options_, budget_);
  return std::move(gates_);
}

void SwitchingPropagation::switch_to_layers() {
  std::unique_ptr<CutoffPropagation> gates;
  gates_->refuse_on_limit([&] { gates = activate_layers(); });
  layers_->adopt_terms(std::move(gates));
}

void SwitchingPropagation::switch_to_gates() {
  std::unique_ptr<CutoffPropagation> gates;
  layers_->refuse_on_limit([&] { gates = create_gate_propagation(); });
  layers_->return_terms(*gates);
  const std::scoped_lock lock(mutex_);
  gates_ = std::move(gates);
  layers_.reset();
}

void SwitchingPropagation::advance_step() {
  double switch_seconds = 0;
  if (gates_ ? is_switch_due() : layers_->is_change_excessive()) {
    const Phase phase("switch");
    const auto start_time = std::chrono::steady_clock::now();
    gates_ ? switch_to_layers() : switch_to_gates();
    get_active().join_workers(communicator_, shares_);
    switch_seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  }
  get_active().advance_step();
  copy_progress();
  progress_.move_seconds += switch_seconds;
}

void SwitchingPropagation::restore_state(std::string_view state) {
  if (gates_ && LayerPropagation::is_own_state(state)) activate_layers();
  get_active().restore_state(state);
  copy_progress();
}

}  // namespace paulimesh
