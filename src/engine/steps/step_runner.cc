#include "engine/steps/step_runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/charged_allocation.h"
#include "engine/observers/gradient_observer.h"
#include "engine/observers/value_observer.h"
#include "engine/orbit_rounds/orbit_round_runner.h"
#include "engine/orbits/string_mapper.h"
#include "engine/rounds/probes.h"
#include "engine/state/partition_refusal.h"
#include "engine/steps/operator_io.h"
#include "engine/streaming/single_round_executor.h"
#include "engine/transforms/transforms.h"

namespace paulimesh {
namespace {

std::unique_ptr<RoundExecutor> make_executor(const Program& program, const EngineOptions& options,
                                             WorkerOperator& terms, NormBalance& balance) {
  if (program.round_path == RoundPath::kOrbitRounds)
    return std::make_unique<OrbitRoundRunner>(program, options, terms, balance);
  return std::make_unique<SingleRoundExecutor>(program, options, terms);
}

// Up to this many terms, a step that exceeds a partition's capacity goes on, so that the error names the capacity that
// all of it needs. The bound is fixed, since the error must not depend on the memory.
constexpr uint64_t kMaxRefusedTermCount = 1 << 16;

// Up to this many stored terms, most passes over the operator take less time than starting all threads.
constexpr size_t kMaxShortTaskTermCount = 1 << 14;

std::vector<std::unique_ptr<StepObserver>> create_observers(const StepContext& context,
                                                            const StepExtensions& extensions) {
  std::vector<std::unique_ptr<StepObserver>> observers;
  observers.push_back(std::make_unique<ValueObserver>(context));
  observers.push_back(std::make_unique<GradientObserver>(context));
  for (const ObserverFactory& create_observer : extensions.observer_factories)
    observers.push_back(create_observer(context));
  return observers;
}

}  // namespace

StepRunner::StepRunner(const StepContext& context, Progress& progress, const StepExtensions& extensions)
    : program_(context.program),
      options_(context.options),
      scales_(context.scales),
      terms_(context.terms),
      run_(context.run),
      progress_(progress),
      select_cutoffs_(extensions.select_cutoffs),
      observers_(create_observers(context, extensions)),
      executor_(make_executor(program_, options_, terms_, run_.balance)),
      scaling_spans_(program_, terms_.format, terms_.context.budget),
      requested_thread_count_(options_.thread_count) {}

void StepRunner::save_observers() {
  run_.observer_fields = nlohmann::json::object();
  for (const auto& observer : observers_) observer->save_state(run_.observer_fields);
}

void StepRunner::restore_run() {
  try {
    for (const auto& observer : observers_) observer->restore_state(run_.observer_fields);
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("the checkpoint's state is invalid: {}", error.what()));
  }
  terms_.identity_coefficient = run_.identity_coefficient;
  if (!run_.streamed_modes.empty()) executor_->create_empty_buckets(run_.streamed_modes);
}

OperatorFrame StepRunner::make_frame() const {
  return make_operator_frame(program_, run_.step_index, scales_.operator_scale, terms_.identity_coefficient);
}

void StepRunner::load_observable(uint32_t rank) {
  executor_->clear_terms();
  terms_.identity_coefficient = program_.identity_coefficient * scales_.operator_scale;
  run_.balance = {};
  run_.streamed_modes.clear();
  std::optional<StringMapper> mapper;
  if (terms_.orbits) mapper.emplace(*terms_.orbits);
  LongKeyWords long_words;
  for (const CompiledTerm& term : program_.observable) {
    const std::array<double, kMaxColumnCount> columns = {term.coefficient * scales_.operator_scale};
    // The scale can make a subnormal coefficient 0, which stands for an absent term.
    if (columns[kCoefficientColumn] == 0) continue;
    ++run_.balance.term_count;
    run_.balance.retained_norm +=
        convert_to_wide_fixed_point(columns[kCoefficientColumn] * columns[kCoefficientColumn]);
    const Representative representative =
        mapper ? mapper->find_representative(term.modes) : Representative{{term.modes}};
    if (!std::ranges::equal(representative.modes, term.modes)) continue;
    ++run_.balance.stored_term_count;
    if (rank != 0) continue;
    const TermId id =
        terms_.table->store_term(terms_.format.pack_modes(term.modes, long_words.data()), columns.data(), 0);
    if (representative.orbit_code != 0) *terms_.table->get_store().get_orbit_code(id) = representative.orbit_code;
  }
}

void StepRunner::run_step() {
  const ScheduledStep step = get_scheduled_step(program_, run_.step_index);
  step_start_time_ = std::chrono::steady_clock::now();
  terms_.context.workers.take_waiting_seconds();
  step_waiting_seconds_ = 0;
  const auto initial_term_count = static_cast<double>(run_.balance.term_count);
  if (options_.partition_capacity) partition_counts_ = count_partition_terms();
  update_cutoffs();
  for (const auto& observer : observers_) observer->begin_step(step);
  apply_operations(step);
  if (refusal_) throw CapacityExceeded(*refusal_);
  for (const auto& observer : observers_) {
    observer->read_terms(step, get_term_set());
    if (observer->reads_table(step)) executor_->restore_table();
    observer->end_step(step);
  }
  run_.balance.growth = static_cast<double>(run_.balance.term_count) / std::max(1.0, initial_term_count);
  run_.streamed_modes = executor_->list_streamed_modes();
  ++run_.step_index;
  if (step.ends_pass && !step.is_backward && step.state_index == 0) {
    run_.result.operator_digest =
        compute_operator_digest(terms_.context, get_term_set(), make_frame(), program_.arithmetic_version);
  }
  terms_.context.pool.set_expects_short_tasks(false);
}

void StepRunner::update_cutoffs() {
  const StepCutoffs cutoffs = select_cutoffs_(program_, run_);
  terms_.truncation.cutoff = cutoffs.cutoff * scales_.operator_scale;
  terms_.truncation.branch_cutoff = cutoffs.branch_cutoff * scales_.operator_scale;
}

// On several workers, tasks wait for each other's messages. The time of a correction does not follow the term count.
bool StepRunner::has_short_tasks() const {
  return terms_.context.workers.get_size() == 1 && !program_.computes_corrections &&
         executor_->has_short_tasks(kMaxShortTaskTermCount);
}

const Evaluator* StepRunner::prepare_evaluator(const ScheduledStep& step) {
  const GrowthStep& growth_step = program_.steps[step.program_step];
  if (step.is_backward || !growth_step.ends_repetition) return nullptr;
  if (step.state_index > 0 && !step.ends_pass) return nullptr;
  if (evaluator_ && &evaluator_->get_basis() == growth_step.basis.get()) return evaluator_.get();
  evaluator_.reset();
  evaluator_ = make_charged_object<Evaluator>(terms_.context.budget, options_.cancelled, *growth_step.basis, program_,
                                              terms_.orbits.get());
  return evaluator_.get();
}

StepDescription StepRunner::describe_step(const ScheduledStep& step) {
  StepDescription description{.program_step = step.program_step,
                              .operations = *program_.steps[step.program_step].operations,
                              .is_backward = step.is_backward,
                              .evaluator = prepare_evaluator(step),
                              .value_scale = scales_.value_scale,
                              .branch_count = run_.statistics.branch_count,
                              .term_count = run_.balance.term_count};
  if (step.ends_pass) {
    if (has_backward_passes(program_)) description.adjoint_state = step.state_index;
    // The backward pass starts by inverting the last round.
    if (has_backward_passes(program_) && !step.is_backward && !description.operations.empty())
      description.next_round = std::get_if<Round>(&description.operations.back());
  } else if (const auto& next = *program_.steps[step.program_step + (step.is_backward ? -1 : 1)].operations;
             !next.empty()) {
    description.next_round = std::get_if<Round>(step.is_backward ? &next.back() : &next.front());
  }
  return description;
}

void StepRunner::apply_operations(const ScheduledStep& step) {
  const std::vector<Operation>& operations = *program_.steps[step.program_step].operations;
  executor_->start_step(describe_step(step));
  for (size_t position = 0;;) {
    check_cancellation(options_.cancelled);
    if (position < operations.size()) {
      const Operation& operation = operations[step.is_backward ? operations.size() - 1 - position : position];
      if (!std::holds_alternative<Round>(operation)) {
        apply_transform(operation, step.is_backward);
        ++position;
        continue;
      }
    }
    // A step that does not end in a round ends in a scaling span without rounds, whose scaling pass is the sweep.
    ScalingSpan& scaling_span = scaling_spans_.get_scaling_span(operations, position, step.is_backward);
    if (program_.gradient) assign_probes(scaling_span, step);
    run_rounds(scaling_span, step, position);
    position += scaling_span.rounds.size();
    apply_deferred_scaling(scaling_span, step, position);
    if (position == operations.size()) return;
  }
}

void StepRunner::apply_transform(const Operation& operation, bool is_inverse) {
  // The cache of orbit rounds holds only functions of keys, and noise moves no term.
  if (!terms_.orbits || !std::holds_alternative<NoiseLayer>(operation)) discard_cache();
  if (const auto* change = std::get_if<BasisChange>(&operation)) {
    change_basis(terms_, is_inverse ? *change->to : *change->from, is_inverse ? *change->from : *change->to);
  } else if (const auto* check = std::get_if<WeightCheck>(&operation)) {
    remove_heavy_terms(terms_, *check->basis);
  } else {
    apply_noise(terms_, std::get<NoiseLayer>(operation));
  }
}

void StepRunner::run_rounds(const ScalingSpan& scaling_span, const ScheduledStep& step, size_t position) {
  const size_t sum_count =
      step.is_backward ? size_t{scaling_span.all_rounds.word_count} * 64 : program_.initial_states.size();
  for (Workspace& workspace : terms_.workspaces) workspace.sums.assign(sum_count, 0);
  for (size_t begin = 0, end = 1; end <= scaling_span.rounds.size(); ++end) {
    const RoundTable& round = scaling_span.rounds[end - 1];
    if (round.continues_group) continue;
    check_cancellation(options_.cancelled);
    if (const uint32_t thread_count = requested_thread_count_; thread_count != terms_.context.pool.get_thread_count()) {
      terms_.set_thread_count(thread_count);
      for (Workspace& workspace : terms_.workspaces) workspace.sums.resize(sum_count);
    }
    terms_.context.pool.set_expects_short_tasks(has_short_tasks());
    executor_->run_group(scaling_span, std::exchange(begin, end), end, position);
    terms_.context.pool.set_expects_short_tasks(has_short_tasks());
  }
}

void StepRunner::apply_deferred_scaling(const ScalingSpan& scaling_span, const ScheduledStep& step,
                                        size_t end_position) {
  if (options_.partition_capacity) check_partition_capacity();
  const GrowthStep& growth_step = program_.steps[step.program_step];
  const bool ends_step = end_position == growth_step.operations->size();
  const ScalingPass pass{step, scaling_span, ends_step, ends_step ? prepare_evaluator(step) : nullptr};
  ScalingContext context{.table = *terms_.table,
                         .scaling_span = scaling_span,
                         .cutoff = terms_.get_scaling_cutoff(ends_step, step.is_backward),
                         .evaluator = pass.evaluator,
                         .value_scale = scales_.value_scale,
                         .adjoint_state = std::nullopt,
                         .orbits = terms_.orbits.get(),
                         .keeps_adjoints = !ends_step};
  for (const auto& observer : observers_) observer->configure_pass(pass, context);
  const Basis* evaluated_basis = pass.evaluator != nullptr ? growth_step.basis.get() : nullptr;
  const ScalingKey key{growth_step.operations.get(), end_position, evaluated_basis};
  const std::vector<WideFixedPoint> sums = scale_terms(context, key, !(ends_step && step.ends_pass));
  for (const auto& observer : observers_) observer->record_pass(pass, sums);
}

void StepRunner::verify_terms() {
  step_start_time_ = std::chrono::steady_clock::now();
  const ScalingSpan scaling_span = build_scaling_span({}, false, terms_.format, terms_.algebra);
  for (Workspace& workspace : terms_.workspaces) workspace.sums.clear();
  // The traffic of moving terms is no propagation traffic.
  terms_.context.workers.take_sent_bytes();
  terms_.context.workers.take_exchange_count();
  scale_terms({*terms_.table, scaling_span, kNoCutoff, nullptr, 1, std::nullopt, nullptr, terms_.orbits.get()},
              std::nullopt, false);
  // This scaling pass is no step, and a worker that has just joined does not know the times of the last one.
  progress_.worker_busy_seconds.assign(terms_.context.workers.get_size(), 0);
}

std::vector<WideFixedPoint> StepRunner::scale_terms(const ScalingContext& context, const std::optional<ScalingKey>& key,
                                                    bool precedes_rounds) {
  executor_->scale_terms(context, key);

  // One reduction carries the sums, the damped norm, each worker's term count and busy time, and the totals.
  WorkerGroup& workers = terms_.context.workers;
  std::vector<WideFixedPoint> sums(terms_.workspaces.front().sums.size() + 1);
  const size_t sum_count = kWideWordCount * sums.size();  // In words.
  const size_t worker_count = workers.get_size();
  std::vector<uint64_t> words(sum_count + 2 * worker_count);
  StepTotals totals{.wire_bytes = workers.take_sent_bytes(), .memory_bytes = terms_.context.budget.get_peak_bytes()};
  for (Workspace& workspace : terms_.workspaces) {
    totals += std::exchange(workspace.totals, {});
    for (size_t index = 0; index + 1 < sums.size(); ++index) sums[index] += workspace.sums[index];
    sums.back() += std::exchange(workspace.damped_norm, 0);
  }
  for (size_t index = 0; index < sums.size(); ++index) split_into_words(sums[index], &words[kWideWordCount * index]);
  executor_->report_resources(totals);
  peak_term_count_ = std::max(peak_term_count_, totals.swept_stored_count);
  step_waiting_seconds_ += workers.take_waiting_seconds();
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - step_start_time_;
  words[sum_count + workers.get_rank()] = totals.stored_count;
  words[sum_count + worker_count + workers.get_rank()] =
      std::bit_cast<uint64_t>(elapsed.count() - step_waiting_seconds_);
  const uint64_t created_count = totals.created_count / program_.symmetry.get_order();
  totals.due_index_count = worker_count > 1 && precedes_rounds && terms_.table->is_index_due(created_count) ? 1 : 0;
  const auto fields = std::bit_cast<StepTotals::Fields>(totals);
  words.insert(words.end(), fields.begin(), fields.end());
  workers.sum_words(words);

  StepTotals::Fields total_fields;
  std::copy_n(&words[sum_count + 2 * worker_count], total_fields.size(), total_fields.begin());
  const auto total = std::bit_cast<StepTotals>(total_fields);
  for (size_t index = 0; index < sums.size(); ++index) sums[index] = join_words(&words[kWideWordCount * index]);
  WideNorms wide_norms{.damped_norm = sums.back(), .retained_norm = {}};
  sums.pop_back();
  if (run_.balance.exceeds_fixed_point(wide_norms.damped_norm))
    wide_norms.retained_norm = compute_squared_norm(terms_.context, get_term_set(), terms_.orbits.get());
  run_.balance.add_totals(total, context.scaling_span.gate_count, terms_.truncation, program_, wide_norms);
  executor_->finish_span(total, precedes_rounds && context.cutoff != kNoCutoff);
  progress_.cache_bytes = executor_->get_cache_bytes();
  progress_.has_spare_memory = total.spare_memory_count == worker_count;
  // All workers wait for one that rebuilds its index within a round, so they rebuild together and in advance.
  if (total.due_index_count != 0) terms_.table->renew_index(created_count);
  progress_.worker_term_counts.assign(&words[sum_count], &words[sum_count + worker_count]);
  progress_.worker_busy_seconds.resize(worker_count);
  for (size_t rank = 0; rank < worker_count; ++rank) {
    progress_.worker_busy_seconds[rank] = std::bit_cast<double>(words[sum_count + worker_count + rank]);
  }
  record_statistics(total);
  return sums;
}

void StepRunner::record_statistics(const StepTotals& totals) {
  RunStatistics& statistics = run_.statistics;
  statistics.peak_memory_bytes = std::max(statistics.peak_memory_bytes, totals.memory_bytes);
  statistics.branch_count += totals.branch_count;
  statistics.remote_branch_count += totals.sent_count;
  statistics.wire_bytes += totals.wire_bytes;
  statistics.exchange_count += terms_.context.workers.take_exchange_count();
  statistics.swept_term_count += totals.swept_stored_count;
  statistics.peak_stored_term_count = std::max(statistics.peak_stored_term_count, totals.swept_stored_count);
  statistics.symmetry_group_order = program_.symmetry.get_order();
  const uint64_t term_count = totals.swept_count + program_.conserved_terms.size();
  if (term_count < statistics.peak_term_count || totals.retained_count == 0) return;
  statistics.peak_term_count = term_count;
  statistics.derivative_term_count = totals.derivative_count;
  const std::vector<uint64_t>& counts = progress_.worker_term_counts;
  statistics.max_worker_imbalance =
      static_cast<double>(*std::max_element(counts.begin(), counts.end()) * counts.size()) /
      static_cast<double>(totals.stored_count);
}

std::vector<uint64_t> StepRunner::count_partition_terms() {
  std::vector<uint64_t> counts = terms_.count_partition_terms(true);
  terms_.context.workers.sum_words(counts);
  return counts;
}

// No term is removed inside a scaling span, so the counts before its scaling pass are the largest.
void StepRunner::check_partition_capacity() {
  const std::vector<uint64_t> counts = count_partition_terms();
  const uint64_t capacity = *options_.partition_capacity;
  if (std::ranges::max(counts) > (refusal_ ? refusal_->required_count : capacity))
    refusal_ = make_partition_refusal(run_.step_index, progress_.layer, partition_counts_, counts, capacity);
  if (refusal_ && std::reduce(counts.begin(), counts.end()) > kMaxRefusedTermCount) throw CapacityExceeded(*refusal_);
}

}  // namespace paulimesh
