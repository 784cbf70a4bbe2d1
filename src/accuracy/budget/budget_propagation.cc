#include "accuracy/budget/budget_propagation.h"

#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <new>
#include <numeric>
#include <optional>

#include "accuracy/budget/budget_stepper.h"
#include "base/address_space.h"
#include "base/heap_meter.h"
#include "base/page_pool.h"
#include "base/resident_memory.h"
#include "engine/matrix/chunk_streams.h"
#include "engine/records/step_records.h"
#include "engine/state/pauli_term_decoder.h"
#include "engine/state/result_codec.h"
#include "engine/state/run_state.h"

// The rule of a term budget of N terms. docs/term-budget.md defines rotation and windows; no window depends on
// `repeat`.
//
// - Selection, once a window: A string's priority is its magnitude, times 0.59 for each Hubbard site that it occupies,
//   0.71 for each other Majorana operator, or 0.8 for each qubit. A branch inherits 0.625 times its gate's summed angle
//   times that magnitude, recursively. The N highest are selected, and a hash of the key breaks ties. Present terms
//   count 3.3 times. Priorities below half a unit fill only 2^21 terms, so the first windows of a large budget are
//   smaller.
// - Sources, once a window: The highest 30%, and at least 1,024. A pair of selected terms is kept if one is a source.
//   All other branches are dropped.
// - Layer, each round group: The coefficients are multiplied by the exponential of the layer's generator, restricted to
//   the kept pairs. Its Taylor series has two terms for all pairs, and further ones for pairs of sources until they are
//   below half the threshold.
// - Absorption, each step: A term decays at the golden-rule rate of its dropped branches: 1.25 times the sum of their
//   squared angles, over the 2-norm of all its angles. This replaces their cosines. A window of less than half the
//   usual rotation absorbs proportionally less.
// - Correction, each step: Each removed term, dropped branch and absorbed amount adds its value in the reference to the
//   later steps. It never changes the operator.
//
// Large angles are split into equal parts, so a window can end within a layer. In a repeated step, the selection lies
// between two halves of the first layer, where the references are too; a second-order step needs no such halves.
//
// A reference is the initial state, evolved forward once with its higher cumulants set to 0. It is stored at 16 lags,
// and interpolated between them. The correction fades over the last 30% of its horizon.
//
// - The Majorana reference has the cumulants of 2 operators, and the largest of 4: about N / 5 of those up to N = 1e6,
//   then growing with the fourth root of N up to about 2e6. Its horizon is 50 Hubbard steps of 0.025. There is none for
//   gates of other than 2 or 4 operators, odd observables, or states that over 64 symmetries change.
// - The Pauli reference has the cumulants of 1 qubit, and of 2 nearby ones. N limits their cost, and those near the
//   observable come first; above four states they get smaller. Its horizon is a rotation of 5. There is none for steps
//   above a rotation of 0.45, states with long-range correlations, or gates or observables too large for N.
//
// A string's values at the lags are computed once, and stay with the term in 12-bit form. Terms above 4,096 times the
// threshold are evaluated without that rounding in each window. For tiny terms, the value's derivative by the lag
// stands for the branches.
//
// Coefficients are 32-bit integers, in a unit of 2^-30 to 2^-28 of the operator's present norm. A layer is a sequence
// of sparse matrix-vector products with integer sums, so no bit depends on the order of terms, the threads, the workers
// or the instruction set. From N = 2^22 on, the operands are rounded to between a quarter and a half of the threshold,
// which shortens messages. Strings are identified by fingerprints of over 100 bits. Values are exact to their
// resolution if the budget is 2.5 times the number of reachable terms, up to 2e6 of those.
//
// These checks run:
// - Once a window, y W y = 0 for the matrix W and a pseudorandom y. That catches a lost, repeated or corrupt entry.
// - In each product, x W x = 0 for the operands x. That catches a wrong contribution to a term with a value.
// - In each step, the sum of the squared values equals the initial one less the tallies.
// - After a restore or resize, the hash of the selected keys and their roles is unchanged.
//
// `truncated_norm_squared` adds three tallies: removed terms, absorbed amounts, and `rule_norm_change` from rounding
// and the end of each Taylor series. `truncated_l1` also bounds the dropped branches.
// src/reference/sequential_budget.cc restates the rule without orbits or threads.
//
// Between workers, these cross the wire:
// - Selection: A source's key goes once to each worker that owns one of its branches, with those gates. Each round also
//   carries the workers' histograms, and travels while the next is computed.
// - Matrix: The same for all branches of the sources. The owner answers each, so branches without a selected partner
//   cross once a window too.
// - Product: A source's operand once for each worker that has an entry with it, and any other term's once for each
//   entry, in one message phase with the previous product's totals. A worker that waits multiplies its local entries,
//   and then evaluates new terms.
// - Correction: The same operands for up to 8 steps at once, as second differences.
// - Evaluation: A worker that has finished steals expensive evaluations from the others. It gets the keys, and returns
//   the rounded values. So the traffic of large runs varies with timing; no result does.
// - Map: Owners follow parities of modes that few gates change; below 2,048 terms for each worker, a hash. They are
//   rebalanced after each selection. For the 12x12 quench, a quarter to a third of the entries cross on 8 to 16
//   workers. During a selection, a worker can have twice its share.
//
// Keys, replies and operands are entropy-coded, which takes about 10% of the engine's processor time on 16 workers.

namespace paulimesh {

struct BudgetPropagation::Engine {
  Engine(const Program& program, const EngineOptions& options, MemoryBudget& parent_budget)
      : budget(UINT64_MAX, &parent_budget),
        orbits(program.symmetry, program.initial_basis->algebra, program.initial_basis->modes.size()),
        hasher(orbits),
        context{hasher, pool, budget, workers, options.instruction_set, options.use_random_hash},
        stepper(program, context, matrix::make_selection_rule(program)),
        terms(stepper.get_operator()) {
    pool.set_cancellation_flag(options.cancelled);
  }

  // Returns null unless this worker has many terms of a spread run, and several times the memory for them.
  PagePool* prepare_page_pool(uint64_t max_term_count) {
    constexpr uint64_t kMinTermCount = 1 << 18;
    constexpr uint64_t kPooledBytesPerTerm = 200;
    constexpr uint64_t kMinFreeBytesPerTerm = 1024;
    const uint64_t term_count = max_term_count / workers.get_size();
    const uint64_t free_bytes = std::min(budget.get_free_bytes(), get_resident_limit_bytes());
    if (pages) return &*pages;
    if (workers.get_size() == 1 || term_count < kMinTermCount || term_count * kMinFreeBytesPerTerm > free_bytes ||
        get_address_space_limit())
      return nullptr;
    try {
      return &pages.emplace(free_bytes / 2 / kHugePageBytes * kHugePageBytes, term_count * kPooledBytesPerTerm, pool);
    } catch (const std::exception&) {
      // The system has refused the address space or the thread, and the pool only saves time.
      return nullptr;
    }
  }

  MemoryBudget budget;
  ThreadPool pool;
  std::optional<PagePool> pages;
  WorkerGroup workers;
  OrbitMap orbits;
  matrix::OrbitHasher hasher;
  matrix::MatrixContext context;
  BudgetStepper stepper;
  matrix::MatrixOperator& terms;
};

BudgetPropagation::BudgetPropagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                     MemoryBudget& budget)
    : program_(std::move(program)),
      thread_count_(options.thread_count),
      engine_(std::make_unique<Engine>(*program_, options, budget)) {
  progress_.step_count = program_->steps.size();
  progress_.layer_count = program_->steps.back().end_layer;
  result_.values.resize(program_->initial_states.size());
  result_.norm_scale = choose_norm_scale(*program_);
  statistics_.symmetry_group_order = program_->symmetry.get_order();
}

BudgetPropagation::~BudgetPropagation() = default;

void BudgetPropagation::refuse_on_limit(const std::function<void()>& action) {
  try {
    const ResidentCheckScope resident_check;
    action();
  } catch (const LimitExceeded& error) {
    throw make_refusal(error.what());
  } catch (const std::bad_alloc&) {
    throw make_refusal("the process has reached its memory limit");
  }
}

CapacityExceeded BudgetPropagation::make_refusal(const char* cause) const {
  const uint64_t max_term_count = *program_->truncation.max_term_count;
  const uint64_t peak_term_count = std::max(statistics_.peak_stored_term_count, progress_.stored_term_count);
  const uint32_t worker_count = engine_->workers.get_size();
  const auto divide_terms = [&](uint64_t term_count) { return (term_count + worker_count - 1) / worker_count; };
  return CapacityExceeded(
      {.kind = CapacityKind::kMemory,
       .message =
           fmt::format("the step after layer {} would grow the operator from {} to at most {} stored terms "
                       "(truncation.max_terms){}, and the most that it has held is {}: {}",
                       progress_.layer, progress_.stored_term_count, max_term_count,
                       worker_count == 1 ? "" : fmt::format(" on {} workers", worker_count), peak_term_count, cause),
       .step_index = progress_.step_index,
       .layer = progress_.layer,
       .partition = rank_,
       .term_count = divide_terms(progress_.stored_term_count),
       .required_count = divide_terms(max_term_count),
       .capacity = divide_terms(peak_term_count)});
}

void BudgetPropagation::apply_thread_count() {
  // Up to this many terms, most passes take less time than waking all threads.
  constexpr uint64_t kMaxShortTaskTermCount = 1 << 14;
  engine_->pool.set_thread_count(thread_count_);
  engine_->pool.set_expects_short_tasks(*program_->truncation.max_term_count / engine_->workers.get_size() <=
                                        kMaxShortTaskTermCount);
}

void BudgetPropagation::prepare_references() {
  apply_thread_count();
  engine_->stepper.prepare_references();
  apply_thread_count();
}

void BudgetPropagation::load_observable(uint32_t rank) {
  rank_ = rank;
  refuse_on_limit([&] { engine_->terms.load_observable(rank == 0); });
  progress_.term_count = program_->observable.size();
  progress_.stored_term_count = engine_->terms.get_terms().size();
  progress_.worker_term_counts = {progress_.stored_term_count};
  progress_.worker_busy_seconds = {0};
}

void BudgetPropagation::join_workers(Communicator* communicator, std::span<const double> shares) {
  Engine& engine = *engine_;
  engine.workers = WorkerGroup(communicator);
  rank_ = engine.workers.get_rank();
  refuse_on_limit([&] {
    apply_thread_count();
    // The corrector reads the coefficients that it has recorded with the terms.
    if (progress_.step_index > 0 && !is_finished()) prepare_references();
    engine.stepper.join_workers(shares);
    const matrix::TermTotals totals = engine.terms.verify_terms(&progress_.worker_term_counts);
    progress_.term_count = totals.term_count;
    progress_.stored_term_count = totals.stored_term_count;
    record_work(0);
  });
}

void BudgetPropagation::join_workers(Communicator* communicator, const PartitionMap& map) {
  std::vector<double> shares(communicator == nullptr ? 1 : communicator->get_size());
  for (const uint16_t owner : map.owner_of_partition) ++shares.at(owner);
  join_workers(communicator, shares);
}

void BudgetPropagation::record_work(double busy_seconds) {
  enum Field : uint8_t {
    kEntries,
    kGhosts,
    kMovedTerms,
    kWireBytes,
    kMemoryBytes,
    kBusyNanoseconds,
    kEvaluationWork,
    kFieldCount
  };
  // A worker without entries counts as fast.
  constexpr uint64_t kMinRateWork = 1 << 12;
  WorkerGroup& workers = engine_->workers;
  const matrix::WorkCounts counts = engine_->terms.take_work_counts();
  // The traffic of moving terms is no propagation traffic.
  const uint64_t wire_bytes = workers.take_sent_bytes() - counts.move_bytes;
  std::vector<uint64_t> words = {
      counts.applied_entry_count,       counts.applied_ghost_count,
      counts.moved_term_count,          wire_bytes,
      engine_->budget.get_peak_bytes(), static_cast<uint64_t>(1e9 * std::max(busy_seconds, 0.0))};
  words.resize(kFieldCount + workers.get_size());
  words[kEvaluationWork] = engine_->stepper.take_evaluation_work();
  // Products depend on memory more than a whole step does, and small ones on their overhead. The root damps both.
  const double work_seconds =
      counts.product_rate.seconds / static_cast<double>(counts.product_rate.work + kMinRateWork);
  words[kFieldCount + rank_] = std::bit_cast<uint64_t>(engine_->terms.get_share() * std::sqrt(work_seconds));
  workers.sum_words(words);

  statistics_.branch_count += words[kEntries];
  statistics_.remote_branch_count += words[kGhosts];
  statistics_.rebalanced_term_count += words[kMovedTerms];
  statistics_.evaluation_work += words[kEvaluationWork];
  statistics_.wire_bytes += words[kWireBytes];
  statistics_.exchange_count += workers.take_exchange_count();
  statistics_.peak_memory_bytes = std::max(statistics_.peak_memory_bytes, words[kMemoryBytes]);
  progress_.worker_busy_seconds.clear();
  for (const uint64_t word : std::span(words).subspan(kFieldCount))
    progress_.worker_busy_seconds.push_back(std::bit_cast<double>(word));
  // Selections and evaluations are uneven under any map. So the busy time is divided by the shares and the rates of the
  // products, or else a worker with expensive terms would count as a slow machine.
  const double weight_sum = std::reduce(progress_.worker_busy_seconds.begin(), progress_.worker_busy_seconds.end());
  for (double& seconds : progress_.worker_busy_seconds)
    seconds *= weight_sum == 0 ? 0 : 1e-9 * static_cast<double>(words[kBusyNanoseconds]) / weight_sum;
  progress_.move_seconds = counts.move_seconds;
}

void BudgetPropagation::run_step() {
  PagePool* const pages = engine_->prepare_page_pool(*program_->truncation.max_term_count);
  prepare_references();
  const PagePool::Scope page_scope(pages);
  WorkerGroup& workers = engine_->workers;
  workers.take_waiting_seconds();
  const auto start_time = std::chrono::steady_clock::now();
  const matrix::TermTotals totals =
      engine_->stepper.run_step(progress_.step_index, result_, progress_.worker_term_counts);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  record_work(elapsed.count() - workers.take_waiting_seconds());

  progress_.layer = program_->steps[progress_.step_index++].end_layer;
  progress_.term_count = totals.term_count;
  progress_.stored_term_count = totals.stored_term_count;
  const std::vector<uint64_t>& counts = progress_.worker_term_counts;
  peak_term_count_ = std::max(peak_term_count_, counts[rank_]);
  statistics_.peak_term_count =
      std::max(statistics_.peak_term_count, totals.term_count + program_->conserved_terms.size());
  if (totals.stored_term_count >= std::max<uint64_t>(statistics_.peak_stored_term_count, 1)) {
    statistics_.peak_stored_term_count = totals.stored_term_count;
    statistics_.max_worker_imbalance =
        static_cast<double>(std::ranges::max(counts) * counts.size()) / static_cast<double>(totals.stored_term_count);
  }
  statistics_.swept_term_count += totals.stored_term_count;
  if (is_finished()) result_.operator_digest = compute_digest();
}

void BudgetPropagation::advance_step() {
  refuse_on_limit([&] { run_step(); });
}

uint64_t BudgetPropagation::count_state_result_bytes() const {
  return count_result_bytes(result_) + engine_->stepper.count_state_bytes();
}

// A chunk states the unit of its values, which may lie outside the range of a scale.
OperatorFrame BudgetPropagation::make_frame() const {
  return make_operator_frame(*program_, progress_.step_index, 1, program_->identity_coefficient);
}

std::string BudgetPropagation::compute_digest(const std::array<uint64_t, 2>& chunk_hash) {
  const matrix::MatrixOperator& terms = engine_->terms;
  return matrix::compute_digest(engine_->context, *program_, *make_frame().basis, terms.get_terms(),
                                terms.get_state().unit_exponent, chunk_hash);
}

void BudgetPropagation::visit_terms(const TermVisitor& visit_term) {
  const OperatorFrame frame = make_frame();
  PauliTermDecoder decoder(frame, visit_term);
  if (rank_ == 0) decoder.visit_unstored_terms();
  const matrix::TermList& terms = engine_->terms.get_terms();
  const int unit_exponent = engine_->terms.get_state().unit_exponent;
  for (size_t index = 0; index < terms.size(); ++index) {
    if (terms.values[index] != 0)
      decoder.visit_orbit(terms.get_modes(index), std::ldexp(terms.values[index], unit_exponent));
  }
}

std::string BudgetPropagation::save_state() {
  const OperatorFrame frame = make_frame();
  RunState state;
  state.step_index = progress_.step_index;
  state.frame_hash = compute_frame_hash(frame);
  state.frame = encode_operator_frame(frame);
  state.balance.term_count = progress_.term_count;
  state.balance.stored_term_count = progress_.stored_term_count;
  state.observer_fields["budget"] = engine_->stepper.save_state();
  state.result = result_;
  state.statistics = statistics_;
  return encode_run_state(state, program_->arithmetic_version);
}

void BudgetPropagation::restore_state(std::string_view text) {
  RunState state = decode_run_state(text, program_->arithmetic_version);
  if (state.step_index > progress_.step_count || state.result.values.size() != program_->initial_states.size() ||
      !state.observer_fields.contains("budget"))
    throw std::runtime_error(fmt::format("the checkpoint of step {} does not belong to this job", state.step_index));
  progress_.step_index = state.step_index;
  if (state.frame_hash != compute_frame_hash(make_frame())) {
    throw std::runtime_error(fmt::format(
        "the checkpoint of step {} has another basis or symmetry than this job compiles to", state.step_index));
  }
  try {
    engine_->stepper.restore_state(state.observer_fields.at("budget"));
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("the checkpoint's state is invalid: {}", error.what()));
  }
  progress_.layer = state.step_index == 0 ? 0 : program_->steps[state.step_index - 1].end_layer;
  progress_.term_count = state.balance.term_count;
  progress_.stored_term_count = state.balance.stored_term_count;
  result_ = std::move(state.result);
  statistics_ = state.statistics;
  // An extended job's digest is that of its new final operator.
  if (!is_finished()) result_.operator_digest.clear();
}

void BudgetPropagation::export_terms(const std::function<void(std::string_view chunk)>& write_chunk) {
  const matrix::MatrixOperator& terms = engine_->terms;
  matrix::write_term_chunks(engine_->context, terms.get_terms(), engine_->stepper.get_attachments(),
                            terms.get_state().unit_exponent, write_chunk);
}

void BudgetPropagation::import_terms(const std::function<std::optional<std::string>()>& read_chunk) {
  apply_thread_count();
  refuse_on_limit([&] {
    matrix::visit_chunks(engine_->pool, read_chunk,
                         [&](std::string chunk, uint32_t) { engine_->terms.import_chunk(std::move(chunk)); });
  });
}

std::array<uint64_t, 2> BudgetPropagation::hash_terms(const std::function<std::optional<std::string>()>& read_chunk) {
  apply_thread_count();
  return matrix::hash_chunks(engine_->context, read_chunk);
}

}  // namespace paulimesh
