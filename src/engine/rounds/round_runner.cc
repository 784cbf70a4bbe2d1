#include "engine/rounds/round_runner.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "engine/rounds/exchange_batch_planner.h"
#include "engine/state/truncation_rule.h"

namespace paulimesh {
namespace {

// Candidates in a term batch. The state of a local term batch and the terms that it touches fit a core's L2 cache.
constexpr uint64_t kLocalTermBatchSize = 640;

// A round is split if one term batch has too many candidates for the memory or for the threads, and at least this many.
constexpr uint64_t kMinSplitTermBatchSize = 8192;
constexpr uint64_t kMinSerialTermBatchSize = 65536;

}  // namespace

RoundRunner::RoundRunner(WorkerOperator& state)
    : state_(state), term_batch_budget_(state.context.budget), candidates_(state.context.budget) {
  while (exchange_batch_runners_.size() < kConcurrentExchangeBatchCount)
    exchange_batch_runners_.emplace_back(state, candidates_, term_batch_budget_);
}

void RoundRunner::run_round(const ScalingSpan& scaling_span, const RoundTable& round, bool is_backward) {
  if (round.max_strength == 0) return;
  state_.table->ensure_index();
  term_batch_budget_.set_worker_count(state_.context.workers.get_size());
  run_gates(scaling_span, round, {0, static_cast<uint32_t>(round.gates.size())}, is_backward);
}

void RoundRunner::run_gates(const ScalingSpan& scaling_span, const RoundTable& round, GateRange gates,
                            bool is_backward) {
  std::optional<RoundRouting> routing;
  if (state_.context.workers.get_size() > 1) {
    routing = state_.context.ownership->route_gates(round, gates, state_.context.workers.get_rank(),
                                                    state_.context.workers.get_size());
  }
  const bool ends_round = gates.end == round.gates.size();
  RoundContext context = state_.make_round_context(scaling_span, round, is_backward);
  context.gates = gates;
  context.routing = routing ? &*routing : nullptr;
  if (!ends_round) context.max_later_strength = std::max(round.max_later_strength, round.max_strength);
  const uint64_t candidate_count =
      candidates_.select_terms(state_, get_selection_threshold(state_.truncation, round.max_strength));
  const bool is_whole_round = gates.begin == 0 && ends_round;
  const ComponentHash partial_components =
      is_whole_round ? ComponentHash() : build_component_hash(round, gates, state_.format, state_.algebra);
  const ComponentHash& components = is_whole_round ? round.components : partial_components;
  if (routing ? run_crossing_gates(context, components) : run_local_gates(context, components, candidate_count)) {
    if (term_batch_budget_.is_exceeded()) release_term_batches();
    return;
  }
  // Fewer gates connect fewer strings. The arithmetic does not depend on the split.
  const uint32_t middle = (gates.begin + gates.end) / 2;
  run_gates(scaling_span, round, {gates.begin, middle}, is_backward);
  run_gates(scaling_span, round, {middle, gates.end}, is_backward);
}

void RoundRunner::release_term_batches() {
  local_term_batches_.clear();
  for (ExchangeBatchRunner& runner : exchange_batch_runners_) runner.release_term_batches();
  for (Workspace& workspace : state_.workspaces) {
    for (Buffer<ActiveTerm>& sources : workspace.sources) sources = Buffer<ActiveTerm>(state_.context.budget);
  }
  term_batch_budget_.trim_heap();
}

bool RoundRunner::needs_split(const RoundContext& context, std::span<const uint64_t> term_batch_sizes) const {
  if (context.gates.end - context.gates.begin == 1) return false;
  const uint64_t largest = *std::max_element(term_batch_sizes.begin(), term_batch_sizes.end());
  const uint64_t total = std::accumulate(term_batch_sizes.begin(), term_batch_sizes.end(), uint64_t{0});
  const uint64_t memory_limit = context.routing != nullptr ? term_batch_budget_.get_exchange_batch_size()
                                                           : term_batch_budget_.get_candidate_limit();
  const uint64_t serial_limit = std::max(kMinSerialTermBatchSize, 2 * total / state_.context.pool.get_thread_count());
  // All term batches of a very large operator are large, and a split would not change that.
  return largest >
         std::max({kMinSplitTermBatchSize, std::min(memory_limit, serial_limit), 2 * total / term_batch_sizes.size()});
}

bool RoundRunner::run_local_gates(const RoundContext& context, const ComponentHash& components,
                                  uint64_t candidate_count) {
  if (candidate_count == 0) return true;
  const uint32_t thread_count = state_.context.pool.get_thread_count();
  const auto term_batch_count = static_cast<uint32_t>(
      std::clamp<uint64_t>(candidate_count / choose_term_batch_size(candidate_count, kLocalTermBatchSize, thread_count),
                           1, CandidateList::kMaxTermBatchCount));
  candidates_.group_local_terms(state_, context, components, term_batch_count);
  if (candidates_.bound_term_batch_size() > kMinSplitTermBatchSize &&
      needs_split(context, candidates_.count_term_batch_terms())) {
    return false;
  }

  // Each task reuses one TermBatch for one term batch after another. If the index fills up, all tasks stop, and resume
  // afterwards.
  const uint32_t task_count = std::min(term_batch_count, thread_count);
  while (local_term_batches_.size() < task_count) local_term_batches_.emplace_back(term_batch_budget_.get_budget());
  std::atomic<uint32_t> next_term_batch = 0;
  std::atomic<bool> is_index_full = false;
  do {
    if (is_index_full.exchange(false)) state_.table->grow_index();
    state_.context.pool.run_tasks(task_count, [&](size_t task_index, uint32_t thread_index) {
      TermBatch& term_batch = local_term_batches_[task_index];
      Workspace& workspace = state_.workspaces[thread_index];
      while (state_.kernels->run_term_batch(context, term_batch, workspace)) {
        if (is_index_full) return;
        const uint32_t term_batch_index = next_term_batch++;
        if (term_batch_index >= term_batch_count) return;
        candidates_.load_term_batch(term_batch_index, context.gates.begin, term_batch);
      }
      is_index_full = true;
    });
  } while (is_index_full);
  return true;
}

bool RoundRunner::run_crossing_gates(const RoundContext& context, const ComponentHash& components) {
  ExchangeBatchPlanner planner(state_.context.workers, term_batch_budget_,
                               candidates_.classify_crossing_terms(state_, context, components),
                               state_.context.pool.get_thread_count());
  if (planner.is_finished()) return true;
  candidates_.group_crossing_terms(state_, planner.get_layout());
  const std::vector<uint64_t> term_batch_sizes = candidates_.count_term_batch_terms();
  const bool requests_split = needs_split(context, term_batch_sizes);
  while (!planner.is_finished()) {
    const std::optional<std::vector<ExchangeBatch>> exchange_batches =
        planner.plan_exchange_batches(term_batch_sizes, requests_split);
    if (!exchange_batches) return false;
    run_exchange_batches(context, *exchange_batches);
  }
  return true;
}

void RoundRunner::run_exchange_batches(const RoundContext& context, std::span<const ExchangeBatch> exchange_batches) {
  auto next_exchange_batch = exchange_batches.begin();
  do {
    for (ExchangeBatchRunner& runner : exchange_batch_runners_) {
      if (!runner.is_idle()) runner.advance_exchange_batch();
      while (runner.is_idle() && next_exchange_batch != exchange_batches.end())
        runner.start_exchange_batch(context, *next_exchange_batch++);
    }
  } while (!std::all_of(exchange_batch_runners_.begin(), exchange_batch_runners_.end(),
                        std::mem_fn(&ExchangeBatchRunner::is_idle)));
}

}  // namespace paulimesh
