#include "engine/rounds/round_runner.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "engine/rounds/wave_planner.h"

namespace paulimesh {
namespace {

// Candidates in a lane. The state of a local lane and the terms that it touches fit a core's L2 cache.
constexpr uint64_t kLocalLaneSize = 640;

// A round is split if one lane has too many candidates for the memory or for the threads, and at least this many.
constexpr uint64_t kMinSplitLaneSize = 8192;
constexpr uint64_t kMinSerialLaneSize = 65536;

}  // namespace

RoundRunner::RoundRunner(WorkerOperator& state) : state_(state), lane_budget_(state.budget), candidates_(state.budget) {
  while (wave_runners_.size() < kConcurrentWaveCount) wave_runners_.emplace_back(state, candidates_, lane_budget_);
}

void RoundRunner::run_round(const Window& window, const RoundTable& round, bool is_backward) {
  if (round.max_strength == 0) return;
  state_.table->ensure_index();
  lane_budget_.set_worker_count(state_.workers.get_size());
  run_gates(window, round, {0, static_cast<uint32_t>(round.gates.size())}, is_backward);
}

void RoundRunner::run_gates(const Window& window, const RoundTable& round, GateRange gates, bool is_backward) {
  std::optional<RoundRouting> routing;
  if (state_.workers.get_size() > 1) {
    routing = state_.ownership->route_gates(round, gates, state_.workers.get_rank(), state_.workers.get_size());
  }
  const bool ends_round = gates.end == round.gates.size();
  const RoundContext context{
      .table = *state_.table,
      .window = window,
      .round = round,
      .gates = gates,
      .max_later_strength = std::max(round.max_later_strength, ends_round ? 0 : round.max_strength),
      .truncation = state_.truncation,
      .algebra = state_.algebra,
      .is_backward = is_backward,
      .routing = routing ? &*routing : nullptr,
      .weights = round.weight_basis != nullptr ? &state_.get_weight_table(*round.weight_basis) : nullptr};
  const uint64_t candidate_count =
      candidates_.select_terms(state_, get_selection_threshold(state_.truncation.branch_cutoff, round.max_strength));
  const bool is_whole_round = gates.begin == 0 && ends_round;
  const ClassFunction partial_classes =
      is_whole_round ? ClassFunction() : build_class_function(round, gates, state_.format, state_.algebra);
  const ClassFunction& classes = is_whole_round ? round.classes : partial_classes;
  if (routing ? run_crossing_gates(context, classes) : run_local_gates(context, classes, candidate_count)) {
    if (lane_budget_.is_exceeded()) release_lanes();
    return;
  }
  // Fewer gates connect fewer strings. The arithmetic does not depend on the split.
  const uint32_t middle = (gates.begin + gates.end) / 2;
  run_gates(window, round, {gates.begin, middle}, is_backward);
  run_gates(window, round, {middle, gates.end}, is_backward);
}

void RoundRunner::release_lanes() {
  local_lanes_.clear();
  for (WaveRunner& runner : wave_runners_) runner.release_lanes();
  for (Workspace& workspace : state_.workspaces) {
    for (Buffer<ActiveTerm>& sources : workspace.sources) sources = Buffer<ActiveTerm>(state_.budget);
  }
  lane_budget_.trim_heap();
}

bool RoundRunner::needs_split(const RoundContext& context, std::span<const uint64_t> lane_sizes) const {
  if (context.gates.end - context.gates.begin == 1) return false;
  const uint64_t largest = *std::max_element(lane_sizes.begin(), lane_sizes.end());
  const uint64_t total = std::accumulate(lane_sizes.begin(), lane_sizes.end(), uint64_t{0});
  const uint64_t memory_limit =
      context.routing != nullptr ? lane_budget_.get_wave_size() : lane_budget_.get_candidate_limit();
  const uint64_t serial_limit = std::max(kMinSerialLaneSize, 2 * total / state_.pool.get_thread_count());
  // All lanes of a very large operator are large, and a split would not change that.
  return largest > std::max({kMinSplitLaneSize, std::min(memory_limit, serial_limit), 2 * total / lane_sizes.size()});
}

bool RoundRunner::run_local_gates(const RoundContext& context, const ClassFunction& classes, uint64_t candidate_count) {
  if (candidate_count == 0) return true;
  const uint32_t thread_count = state_.pool.get_thread_count();
  const auto lane_count = static_cast<uint32_t>(
      std::clamp<uint64_t>(candidate_count / choose_lane_size(candidate_count, kLocalLaneSize, thread_count), 1,
                           CandidateList::kMaxLaneCount));
  candidates_.group_local_terms(state_, context, classes, lane_count);
  if (candidates_.bound_lane_size() > kMinSplitLaneSize && needs_split(context, candidates_.count_lane_terms())) {
    return false;
  }

  // Each task reuses one Lane for one lane after another. If the index fills up, all tasks stop, and resume afterwards.
  const uint32_t task_count = std::min(lane_count, thread_count);
  while (local_lanes_.size() < task_count) local_lanes_.emplace_back(lane_budget_.get_budget());
  std::atomic<uint32_t> next_lane = 0;
  std::atomic<bool> is_index_full = false;
  do {
    if (is_index_full.exchange(false)) state_.table->grow_index();
    state_.pool.run_tasks(task_count, [&](size_t task_index, uint32_t thread_index) {
      Lane& lane = local_lanes_[task_index];
      Workspace& workspace = state_.workspaces[thread_index];
      while (state_.kernels->run_lane(context, lane, workspace)) {
        if (is_index_full) return;
        const uint32_t lane_index = next_lane++;
        if (lane_index >= lane_count) return;
        candidates_.load_lane(lane_index, context.gates.begin, lane);
      }
      is_index_full = true;
    });
  } while (is_index_full);
  return true;
}

bool RoundRunner::run_crossing_gates(const RoundContext& context, const ClassFunction& classes) {
  WavePlanner planner(state_.workers, lane_budget_, candidates_.classify_crossing_terms(state_, context, classes),
                      state_.pool.get_thread_count());
  if (planner.is_finished()) return true;
  candidates_.group_crossing_terms(state_, planner.get_layout());
  const std::vector<uint64_t> lane_sizes = candidates_.count_lane_terms();
  const bool requests_split = needs_split(context, lane_sizes);
  while (!planner.is_finished()) {
    const std::optional<std::vector<Wave>> waves = planner.plan_waves(lane_sizes, requests_split);
    if (!waves) return false;
    run_waves(context, *waves);
  }
  return true;
}

void RoundRunner::run_waves(const RoundContext& context, std::span<const Wave> waves) {
  auto next_wave = waves.begin();
  do {
    for (WaveRunner& runner : wave_runners_) {
      if (!runner.is_idle()) runner.advance_wave();
      while (runner.is_idle() && next_wave != waves.end()) runner.start_wave(context, *next_wave++);
    }
  } while (!std::all_of(wave_runners_.begin(), wave_runners_.end(), std::mem_fn(&WaveRunner::is_idle)));
}

}  // namespace paulimesh
