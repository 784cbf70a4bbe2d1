// The arithmetic of the layer rule; src/reference/sequential_layers.cc has its plain form.
//
// A value is a 32-bit multiple of at most cutoff / 128, or of 2^-30 of the norm if that is larger. A period is the
// repeated step, and a stage is one of its layers. A layer with an angle above 0.055 is divided into several stages. If
// a symmetry exchanges two layers, each component takes them in an order that this symmetry reverses.
//
// 1. A source is a term whose branch under some gate of the stage, with the gate's tangent, exceeds the cutoff. It adds
//    each such branch to its partner, and takes the reverse branch from a partner that is no source. All branches use
//    the values before the stage.
// 2. A hub also applies each path of several gates that exceeds the cutoff.
// 3. From each partner, a source also takes the reverse branch of half of what other sources have added to it, apart
//    from the branches that start a hub's paths. These midpoint paths make a stage exact to second order among sources.
// 4. The sweep after a period applies all its cosines, and removes the terms of magnitude at most the cutoff. A hub
//    corrects its branches for the pending cosines, where that changes them by over the cutoff.
//
// The truncated norm is what the cosines take, less the applied branches, plus the removed terms and
// `rule_norm_change`. Each period adds the 1-norms before and after it to `truncated_l1`. It checks exactly that the
// sum of all values changed by the sum of the addends, and that every operand and reply arrived once.

#include "engine/layers/layer_propagation.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <new>
#include <numeric>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "base/charged_allocation.h"
#include "base/heap_meter.h"
#include "engine/layers/layer_operator.h"
#include "engine/layers/partition_counts.h"
#include "engine/layers/term_transfer.h"
#include "engine/matrix/chunk_streams.h"
#include "engine/records/step_records.h"
#include "engine/state/partition_refusal.h"
#include "engine/state/result_codec.h"

namespace paulimesh {
namespace {

constexpr const char* kRuleChangeField = "layer_rule_norm_change";
constexpr const char* kGainField = "layer_rule_gain";
constexpr double kMaxSteadyGrowth = 1.2;  // Of the term count in a period.

double get_seconds_since(std::chrono::steady_clock::time_point start_time) {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

}  // namespace

struct LayerPropagation::Engine {
  Engine(const Program& program, layers::LayerPlan layer_plan, const EngineOptions& options,
         MemoryBudget& parent_budget)
      : budget(UINT64_MAX, &parent_budget),
        plan(std::move(layer_plan)),
        orbits(program.symmetry, program.initial_basis->algebra, program.initial_basis->modes.size()),
        hasher(orbits),
        evaluator(make_charged_object<Evaluator>(budget, options.cancelled, *program.initial_basis, program, &orbits)),
        terms({hasher, pool, budget, workers, options.instruction_set, options.use_random_hash}, plan, *evaluator,
              options.index_ceiling),
        context(terms.get_context()) {
    pool.set_cancellation_flag(options.cancelled);
  }

  MemoryBudget budget;
  ThreadPool pool;
  WorkerGroup workers;
  layers::LayerPlan plan;
  OrbitMap orbits;
  matrix::OrbitHasher hasher;
  std::shared_ptr<const Evaluator> evaluator;
  layers::LayerOperator terms;
  layers::LayerContext& context;
};

LayerPropagation::LayerPropagation(std::shared_ptr<const Program> program, layers::LayerPlan plan,
                                   const EngineOptions& options, MemoryBudget& budget)
    : program_(std::move(program)),
      operator_scale_(choose_scales(*program_).operator_scale),
      partition_count_(options.partition_count),
      partition_capacity_(options.partition_capacity),
      thread_count_(options.thread_count),
      engine_(std::make_unique<Engine>(*program_, std::move(plan), options, budget)) {
  progress_.step_count = program_->steps.size();
  progress_.layer_count = program_->steps.back().end_layer;
}

LayerPropagation::~LayerPropagation() = default;

void LayerPropagation::refuse_on_limit(const std::function<void()>& action) {
  const uint32_t rank = engine_->workers.get_rank();
  const uint64_t term_count = rank < progress_.worker_term_counts.size() ? progress_.worker_term_counts[rank] : 0;
  const auto refuse_step = [&](CapacityKind kind, uint64_t capacity, const char* cause) {
    const uint64_t required_count = std::max(term_count, engine_->terms.get_slot_count());
    const std::string message =
        fmt::format("the step after layer {} would grow worker {} from {} to at least {} terms, and {} is {}: {}",
                    progress_.layer, rank, term_count, required_count,
                    kind == CapacityKind::kMemory ? "the most that it has held in an earlier pass" : "its capacity",
                    capacity, cause);
    throw CapacityExceeded(
        {kind, message, progress_.step_index, progress_.layer, rank, term_count, required_count, capacity});
  };
  try {
    const ResidentCheckScope resident_check;
    apply_thread_count();
    action();
  } catch (const IndexCeilingExceeded& error) {
    refuse_step(CapacityKind::kIndexCeiling, error.limit, error.what());
  } catch (const LimitExceeded& error) {
    refuse_step(CapacityKind::kMemory, std::max(term_count, peak_term_count_), error.what());
  } catch (const std::bad_alloc&) {
    refuse_step(CapacityKind::kMemory, std::max(term_count, peak_term_count_),
                "the process has reached its memory limit");
  }
}

void LayerPropagation::apply_thread_count() {
  engine_->pool.set_thread_count(thread_count_);
  engine_->context.store->reserve_threads(engine_->pool.get_thread_count());
}

WideFixedPoint LayerPropagation::scale_norm(uint64_t norm) const {
  const int shift = 2 * (engine_->plan.unit_exponent + std::ilogb(operator_scale_)) - std::ilogb(kFixedPointUnit);
  return static_cast<WideFixedPoint>(norm) << shift;
}

void LayerPropagation::adopt_terms(std::unique_ptr<CutoffPropagation> propagation) {
  run_ = propagation->get_run_state();
  progress_ = propagation->get_progress();
  peak_term_count_ = propagation->get_peak_term_count();
  has_unrounded_totals_ = true;
  refuse_on_limit([&] {
    const double factor = std::ldexp(1 / operator_scale_, -engine_->plan.unit_exponent);
    layers::append_table_terms(engine_->context, propagation->get_context().pool, propagation->get_term_set(), factor);
  });
}

void LayerPropagation::return_terms(CutoffPropagation& propagation) {
  engine_->terms.release_tables();
  refuse_on_limit([&] {
    layers::move_terms_to_table(engine_->context, propagation.get_context().pool, propagation.get_term_set(),
                                std::ldexp(operator_scale_, engine_->plan.unit_exponent));
  });
  if (!program_->steps[run_.step_index - 1].ends_repetition) record_rule_change();
  propagation.adopt_run_state(std::move(run_));
}

void LayerPropagation::load_observable(uint32_t /*rank*/) {
  throw std::logic_error("the layer rule cannot start from the observable");
}

void LayerPropagation::join_workers(Communicator* communicator, std::span<const double> shares) {
  WorkerGroup& workers = engine_->workers;
  workers = WorkerGroup(communicator);
  const std::vector<double> equal_shares(workers.get_size(), 1);
  if (!shares.empty() && shares.size() != workers.get_size())
    throw std::invalid_argument("shares needs one element for each worker");
  refuse_on_limit([&] {
    const layers::ValueTotals totals = engine_->terms.join_workers(shares.empty() ? equal_shares : shares);
    NormBalance& balance = run_.balance;
    if (std::exchange(has_unrounded_totals_, false)) {
      // Each value was rounded by at most half a unit.
      rule_norm_change_ = balance.retained_norm - scale_norm(totals.norm);
      balance.skipped_norm += rule_norm_change_;
      balance.retained_norm = scale_norm(totals.norm);
      balance.truncated_l1 +=
          std::ldexp(static_cast<double>(totals.term_count) * operator_scale_, engine_->plan.unit_exponent - 1);
    }
    if (totals.term_count != balance.term_count || scale_norm(totals.norm) != balance.retained_norm) {
      throw AccountingError(fmt::format("the workers have {} terms with the squared norm {}; expected {} and {}",
                                        totals.term_count, convert_to_double(scale_norm(totals.norm)),
                                        balance.term_count, convert_to_double(balance.retained_norm)));
    }
    magnitude_sum_ = static_cast<double>(totals.magnitude_sum);
    workers.take_exchange_count();
    record_resources();
  });
  update_progress();
}

void LayerPropagation::join_workers(Communicator* communicator, const PartitionMap& map) {
  std::vector<double> shares(communicator == nullptr ? 1 : communicator->get_size());
  for (const uint16_t owner : map.owner_of_partition) ++shares.at(owner);
  join_workers(communicator, shares);
}

void LayerPropagation::record_resources() {
  WorkerGroup& workers = engine_->workers;
  RunStatistics& statistics = run_.statistics;
  statistics.exchange_count += workers.take_exchange_count();
  progress_.worker_busy_seconds.clear();
  progress_.worker_term_counts.clear();
  uint64_t memory_bytes = 0;
  for (const layers::WorkerLoad& load : engine_->terms.get_loads()) {
    statistics.rebalanced_term_count += load.moved_count;
    statistics.wire_bytes += load.sent_bytes;
    memory_bytes += load.peak_memory_bytes;
    progress_.worker_busy_seconds.push_back(1e-9 * static_cast<double>(load.busy_nanoseconds));
    progress_.worker_term_counts.push_back(load.term_count);
  }
  statistics.peak_memory_bytes = std::max(statistics.peak_memory_bytes, memory_bytes);
  peak_term_count_ = std::max(peak_term_count_, progress_.worker_term_counts[workers.get_rank()]);
}

void LayerPropagation::update_progress() {
  progress_.step_index = run_.step_index;
  progress_.layer = program_->steps[run_.step_index - 1].end_layer;
  progress_.term_count = run_.balance.term_count;
  progress_.stored_term_count = run_.balance.stored_term_count;
  progress_.cache_bytes = engine_->terms.get_cache_bytes();
}

std::function<void()> LayerPropagation::prepare_capacity_check() const {
  if (!partition_capacity_) return {};
  return [this, capacity = *partition_capacity_,
          term_counts = layers::count_partition_terms(engine_->context, partition_count_)] {
    const std::vector<uint64_t> counts = layers::count_partition_terms(engine_->context, partition_count_);
    if (std::ranges::max(counts) > capacity)
      throw CapacityExceeded(
          make_partition_refusal(progress_.step_index, progress_.layer, term_counts, counts, capacity));
  };
}

void LayerPropagation::record_rule_change() {
  RunResult& result = run_.result;
  if (result.steps.empty()) result.norm_scale = choose_norm_scale(*program_);
  const double divisor = operator_scale_ / result.norm_scale;
  result.rule_norm_changes.resize(result.steps.size());
  result.rule_norm_changes.push_back(convert_to_double(rule_norm_change_) / divisor / divisor);
}

void LayerPropagation::run_period() {
  const layers::LayerPlan& plan = engine_->plan;
  const auto move_start_time = std::chrono::steady_clock::now();
  const bool has_moved = engine_->terms.review_map((progress_.step_count - run_.step_index) / plan.step_count);
  progress_.move_seconds = has_moved ? get_seconds_since(move_start_time) : 0;

  const GrowthStep& last_step = program_->steps[run_.step_index + plan.step_count - 1];
  const auto [stages, sweep] =
      engine_->terms.run_period(run_.step_index / plan.step_count, last_step.ends_repetition, prepare_capacity_check());
  record_resources();

  // The cosines take the squares of all branches, and the stages return those of the applied ones.
  NormBalance& balance = run_.balance;
  const WideFixedPoint skipped_norm =
      scale_norm(sweep.decayed_norm - sweep.large_decayed_norm) - scale_norm(stages.applied_norm);
  const WideFixedPoint stage_gain = scale_norm(sweep.before.norm) - balance.retained_norm;
  const WideFixedPoint rule_norm_change = scale_norm(stages.applied_norm + sweep.large_decayed_norm) - stage_gain;
  rule_norm_change_ += rule_norm_change;
  gain_monitor_.record_period(-convert_to_double(rule_norm_change),
                              convert_to_double(skipped_norm + scale_norm(sweep.removed_norm)));
  balance.skipped_norm += skipped_norm + rule_norm_change;
  balance.dropped_norm += scale_norm(sweep.removed_norm);
  balance.retained_norm = scale_norm(sweep.after.norm);
  // The exact period preserves the operator norm, which each of the two sums bounds.
  const double initial_magnitude_sum = std::exchange(magnitude_sum_, static_cast<double>(sweep.after.magnitude_sum));
  balance.truncated_l1 += std::ldexp((initial_magnitude_sum + magnitude_sum_) * operator_scale_, plan.unit_exponent);
  balance.growth = static_cast<double>(sweep.after.term_count) / std::max(1.0, static_cast<double>(balance.term_count));
  // While the operator grows quickly, busy times show page faults and the owners of the hubs more than speeds.
  if (balance.growth > kMaxSteadyGrowth) {
    std::vector<double>& seconds = progress_.worker_busy_seconds;
    std::ranges::fill(seconds, std::reduce(seconds.begin(), seconds.end()) / static_cast<double>(seconds.size()));
  }
  balance.term_count = sweep.after.term_count;
  balance.stored_term_count = sweep.after.stored_count;
  run_.step_index += plan.step_count;

  RunStatistics& statistics = run_.statistics;
  statistics.branch_count += stages.entry_count + stages.path_count;
  statistics.remote_branch_count += stages.remote_ghost_count;
  statistics.swept_term_count += sweep.before.stored_count * plan.step_count;
  statistics.peak_stored_term_count = std::max(statistics.peak_stored_term_count, sweep.before.stored_count);
  if (const uint64_t term_count = sweep.before.term_count + program_->conserved_terms.size();
      term_count >= statistics.peak_term_count && sweep.after.stored_count != 0) {
    const std::vector<uint64_t>& counts = progress_.worker_term_counts;
    statistics.peak_term_count = term_count;
    statistics.max_worker_imbalance =
        static_cast<double>(std::ranges::max(counts) * counts.size()) / static_cast<double>(sweep.after.stored_count);
  }

  if (!last_step.ends_repetition) return;
  RunResult& result = run_.result;
  const std::vector<double>& values = engine_->terms.get_values();
  for (size_t state = 0; state < values.size(); ++state)
    result.values[state].push_back(std::ldexp(values[state], plan.unit_exponent) + program_->identity_coefficient);
  record_rule_change();
  result.steps.push_back(balance.make_record(last_step.end_layer, operator_scale_, result.norm_scale));
  add_conserved_terms(program_->conserved_terms, *engine_->evaluator, result);
}

void LayerPropagation::advance_step() {
  refuse_on_limit([&] { run_period(); });
  update_progress();
  if (is_finished()) run_.result.operator_digest = compute_digest();
}

uint64_t LayerPropagation::count_state_result_bytes() const { return count_result_bytes(run_.result); }

// A chunk states the unit of its values.
OperatorFrame LayerPropagation::make_frame() const {
  return make_operator_frame(*program_, run_.step_index, 1, program_->identity_coefficient);
}

std::string LayerPropagation::compute_digest(const std::array<uint64_t, 2>& chunk_hash) {
  apply_thread_count();
  matrix::DigestSum sum = layers::hash_store_terms(engine_->context);
  return matrix::compute_digest(engine_->context, *program_, *program_->initial_basis,
                                matrix::TermList(engine_->budget), engine_->plan.unit_exponent,
                                layers::add_fields(sum, chunk_hash));
}

void LayerPropagation::visit_terms(const TermVisitor& visit_term) {
  const OperatorFrame frame = make_frame();
  PauliTermDecoder decoder(frame, visit_term);
  if (engine_->workers.get_rank() == 0) decoder.visit_unstored_terms();
  const layers::SlotStore& store = *engine_->context.store;
  ModeList modes(engine_->context.get_mode_count());
  for (size_t slot = 0; slot < engine_->terms.get_slot_count(); ++slot) {
    if (store.get_value(slot) == 0) continue;
    decoder.visit_orbit(store.get_packer().unpack_modes(store.get_key(slot), modes.data()),
                        std::ldexp(store.get_value(slot), engine_->plan.unit_exponent));
  }
}

bool LayerPropagation::is_own_state(std::string_view state) {
  return state.find(fmt::format("\"{}\":", kRuleChangeField)) != std::string_view::npos;
}

std::string LayerPropagation::save_state() {
  const OperatorFrame frame = make_frame();
  RunState state = run_;
  state.frame_hash = compute_frame_hash(frame);
  state.frame = encode_operator_frame(frame);
  std::array<uint64_t, kWideWordCount> words{};
  split_into_words(rule_norm_change_, words.data());
  state.observer_fields = {
      {kRuleChangeField, words},
      {kGainField, std::tie(gain_monitor_.period_count, gain_monitor_.gained_norm, gain_monitor_.truncated_norm)}};
  return encode_run_state(state, program_->arithmetic_version);
}

void LayerPropagation::restore_state(std::string_view state) {
  run_ = decode_run_state(state, program_->arithmetic_version);
  if (run_.step_index == 0 || run_.step_index > progress_.step_count ||
      run_.step_index % engine_->plan.step_count != 0 || run_.result.values.size() != program_->initial_states.size())
    throw std::runtime_error(fmt::format("the checkpoint of step {} does not belong to this job", run_.step_index));
  if (run_.frame_hash != compute_frame_hash(make_frame())) {
    throw std::runtime_error(fmt::format(
        "the checkpoint of step {} has another basis or symmetry than this job compiles to", run_.step_index));
  }
  try {
    rule_norm_change_ =
        join_words(run_.observer_fields.at(kRuleChangeField).get<std::array<uint64_t, kWideWordCount>>().data());
    std::tie(gain_monitor_.period_count, gain_monitor_.gained_norm, gain_monitor_.truncated_norm) =
        run_.observer_fields.at(kGainField).get<std::tuple<uint64_t, double, double>>();
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("the checkpoint's state is invalid: {}", error.what()));
  }
  std::string().swap(run_.frame);
  run_.observer_fields = nullptr;
  update_progress();
  // An extended job's digest is that of its new final operator.
  if (!is_finished()) run_.result.operator_digest.clear();
}

void LayerPropagation::export_terms(const std::function<void(std::string_view chunk)>& write_chunk) {
  layers::write_store_chunks(engine_->context, write_chunk);
}

void LayerPropagation::import_terms(const ChunkSource& read_chunk) {
  refuse_on_limit([&] {
    matrix::visit_chunks(engine_->pool, read_chunk, [&](const std::string& chunk, uint32_t thread_index) {
      layers::append_chunk_terms(engine_->context, chunk, thread_index);
    });
  });
}

std::array<uint64_t, 2> LayerPropagation::hash_terms(const ChunkSource& read_chunk) {
  apply_thread_count();
  return matrix::hash_chunks(engine_->context, read_chunk);
}

}  // namespace paulimesh
