#include "engine/rounds/round_runner.h"

#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <numeric>

#include "engine/support/bytes.h"

namespace paulimesh {
namespace {

// Candidates in a lane. The state of a local lane and the terms that it touches fit a core's L2 cache. Crossing lanes
// are larger because each adds a section to every message.
constexpr uint64_t kLocalLaneSize = 640;
constexpr uint64_t kCrossingLaneSize = 4096;
constexpr uint64_t kMinLaneSize = 128;
constexpr uint64_t kMinLanesPerThread = 4;

// Lanes and messages get this fraction of the operator's size, at least kMinLaneBytes, and at most a third of the free
// memory. The rest of the free memory stays for the new terms.
constexpr uint64_t kLaneMemoryDivisor = 10;
constexpr uint64_t kMinLaneBytes = 12 << 20;
// Each wave repeats all exchanges of a round, and their cost grows with the peers. See journal/scaling.md.
constexpr uint64_t kMinLaneBytesPerPeer = 4 << 20;
constexpr uint64_t kMaxCountedPeers = 63;
// The memory that a candidate takes in a crossing lane depends on the circuit, so each wave measures it.
constexpr double kMinCandidateBytes = 200;
constexpr double kCandidateBytesMargin = 1.25;
constexpr double kCandidateBytesDecay = 0.99;

// Lanes in the order of their crossing counts are uneven, so there are this many times more.
constexpr uint64_t kOrderedLaneFactor = 2;

// A round is split if one lane has too many candidates for the memory or for the threads, and at least this many.
constexpr uint64_t kMinSplitLaneSize = 8192;
constexpr uint64_t kMinSerialLaneSize = 65536;

uint64_t choose_lane_count(uint64_t candidate_count, uint64_t lane_size, uint64_t thread_count) {
  const uint64_t parallel_count =
      thread_count > 1 ? std::min(kMinLanesPerThread * thread_count, candidate_count / kMinLaneSize) : 0;
  return std::clamp<uint64_t>(std::max(candidate_count / lane_size, parallel_count), 1, CandidateList::kMaxLaneCount);
}

}  // namespace

RoundRunner::RoundRunner(WorkerOperator& state)
    : state_(state), budget_(UINT64_MAX, &state.budget), candidates_(state.budget) {}

void RoundRunner::run_round(const Window& window, const RoundTable& round, bool is_backward) {
  if (round.max_strength == 0) return;
  state_.table->ensure_index();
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
  if (routing ? run_crossing_gates(context, candidate_count) : run_local_gates(context, candidate_count)) {
    if (budget_.get_used_bytes() > get_lane_allowance()) release_lanes();
    return;
  }
  // Fewer gates connect fewer strings. The arithmetic does not depend on the split.
  const uint32_t middle = (gates.begin + gates.end) / 2;
  run_gates(window, round, {gates.begin, middle}, is_backward);
  run_gates(window, round, {middle, gates.end}, is_backward);
}

uint64_t RoundRunner::get_lane_allowance() const {
  const uint64_t lane_bytes = budget_.get_used_bytes();
  const uint64_t peer_count = std::min<uint64_t>(state_.workers.get_size() - 1, kMaxCountedPeers);
  const uint64_t min_bytes = std::max(kMinLaneBytes, peer_count * kMinLaneBytesPerPeer);
  return std::min(std::max((state_.budget.get_used_bytes() - lane_bytes) / kLaneMemoryDivisor, min_bytes),
                  state_.budget.get_free_bytes() / 3 + lane_bytes / 3);
}

void RoundRunner::release_lanes() {
  lanes_.clear();
  for (Workspace& workspace : state_.workspaces) {
    for (Buffer<ActiveTerm>& sources : workspace.sources) sources = Buffer<ActiveTerm>(state_.budget);
  }
  // Close to the limit, the budget is about to give these bytes to the terms, so the allocator must not keep them.
  if (state_.budget.get_free_bytes() < state_.budget.get_used_bytes()) malloc_trim(0);
}

std::vector<uint64_t> RoundRunner::group_candidates(const RoundContext& context, uint32_t lane_count,
                                                    uint32_t max_crossing_count) {
  const bool is_whole_round = context.gates.end - context.gates.begin == context.round.gates.size();
  const ClassFunction partial_classes =
      is_whole_round ? ClassFunction()
                     : build_class_function(context.round, context.gates, state_.format, state_.algebra);
  candidates_.group_terms(
      state_, {context, is_whole_round ? context.round.classes : partial_classes, max_crossing_count}, lane_count);
  return candidates_.bound_lane_size() > kMinSplitLaneSize || context.routing != nullptr
             ? candidates_.count_lane_terms(lane_count)
             : std::vector<uint64_t>();
}

bool RoundRunner::needs_split(const RoundContext& context, std::span<const uint64_t> lane_sizes) const {
  if (lane_sizes.empty() || context.gates.end - context.gates.begin == 1) return false;
  const uint64_t largest = *std::max_element(lane_sizes.begin(), lane_sizes.end());
  const uint64_t total = std::accumulate(lane_sizes.begin(), lane_sizes.end(), uint64_t{0});
  const auto memory_limit = static_cast<uint64_t>(static_cast<double>(get_lane_allowance()) / candidate_bytes_);
  const uint64_t serial_limit = std::max(kMinSerialLaneSize, 2 * total / state_.pool.get_thread_count());
  // All lanes of a very large operator are large, and a split would not change that.
  return largest > std::max({kMinSplitLaneSize, std::min(memory_limit, serial_limit), 2 * total / lane_sizes.size()});
}

void RoundRunner::load_lane(const RoundContext& context, uint32_t lane_index, Lane& lane) const {
  lane.items.clear();
  lane.attenuation_changes.clear();
  lane.max_crossing_count = 0;
  candidates_.gather_lane(lane_index, context.gates.begin, lane.activations);
}

bool RoundRunner::run_local_gates(const RoundContext& context, uint64_t candidate_count) {
  if (candidate_count == 0) return true;
  const uint32_t thread_count = state_.pool.get_thread_count();
  const auto lane_count = static_cast<uint32_t>(choose_lane_count(candidate_count, kLocalLaneSize, thread_count));
  if (needs_split(context, group_candidates(context, lane_count, 0))) return false;

  // Each task reuses one Lane for one lane after another. If the index fills up, all tasks stop, and resume afterwards.
  const uint32_t task_count = std::min(lane_count, thread_count);
  while (lanes_.size() < task_count) lanes_.emplace_back(budget_);
  std::atomic<uint32_t> next_lane = 0;
  std::atomic<bool> is_index_full = false;
  do {
    if (is_index_full.exchange(false)) state_.table->grow_index();
    state_.pool.run_tasks(task_count, [&](size_t task_index, uint32_t thread_index) {
      Lane& lane = lanes_[task_index];
      Workspace& workspace = state_.workspaces[thread_index];
      while (state_.kernels->run_lane(context, lane, workspace)) {
        if (is_index_full) return;
        const uint32_t lane_index = next_lane++;
        if (lane_index >= lane_count) return;
        load_lane(context, lane_index, lane);
      }
      is_index_full = true;
    });
  } while (is_index_full);
  return true;
}

bool RoundRunner::run_crossing_gates(const RoundContext& context, uint64_t candidate_count) {
  const uint32_t thread_count = state_.pool.get_thread_count();
  const auto get_wave_size = [&] {
    return static_cast<uint64_t>(static_cast<double>(get_lane_allowance()) / candidate_bytes_);
  };
  const uint64_t lane_size =
      std::clamp(get_wave_size() / kMinLanesPerThread / thread_count, kMinLaneSize, kCrossingLaneSize);
  std::vector<uint64_t> demands = {choose_lane_count(candidate_count, lane_size, thread_count),
                                   candidate_count > get_wave_size() ? 1U : 0U, candidate_count, max_crossing_count_};
  state_.workers.maximize_words(demands);
  if (demands[2] == 0) return true;
  const bool needs_several_waves = demands[1] != 0;
  // The previous round's count only has to be of the right size.
  const auto max_crossing_count = static_cast<uint32_t>(needs_several_waves ? demands[3] : 0);
  max_crossing_count_ = 0;
  const auto lane_count = static_cast<uint32_t>(
      std::min<uint64_t>(demands[0] * (max_crossing_count > 0 ? kOrderedLaneFactor : 1), CandidateList::kMaxLaneCount));
  const std::vector<uint64_t> lane_sizes = group_candidates(context, lane_count, max_crossing_count);

  for (uint32_t first_lane = 0; first_lane < lane_count;) {
    uint32_t end_lane = lane_count;
    if (needs_several_waves) {
      // The wave ends where the first worker's allowance does.
      uint64_t wave_size = lane_sizes[first_lane];
      const uint64_t max_wave_size = get_wave_size();
      for (end_lane = first_lane + 1; end_lane < lane_count && (wave_size += lane_sizes[end_lane]) <= max_wave_size;)
        ++end_lane;
      demands = {lane_count - end_lane, first_lane == 0 && needs_split(context, lane_sizes) ? 1U : 0U};
      state_.workers.maximize_words(demands);
      if (demands[1] != 0) return false;
      end_lane = lane_count - static_cast<uint32_t>(demands[0]);
    }
    const bool has_new_lanes = lanes_.empty();
    const uint64_t wave_bytes = run_wave(context, first_lane, end_lane - first_lane);
    const uint64_t wave_size =
        std::accumulate(lane_sizes.begin() + first_lane, lane_sizes.begin() + end_lane, uint64_t{0});
    // Lanes keep the capacity of earlier waves, so only new lanes give a measurement.
    const double measured_bytes = static_cast<double>(wave_bytes) / static_cast<double>(wave_size + 1);
    const bool is_too_large = wave_bytes > get_lane_allowance();
    candidate_bytes_ = has_new_lanes && is_too_large
                           ? std::clamp(measured_bytes * kCandidateBytesMargin, candidate_bytes_, 2 * candidate_bytes_)
                           : std::max(kMinCandidateBytes, candidate_bytes_ * kCandidateBytesDecay);
    if (is_too_large) release_lanes();
    first_lane = end_lane;
  }
  return true;
}

uint64_t RoundRunner::run_wave(const RoundContext& context, uint32_t first_lane, uint32_t lane_count) {
  while (lanes_.size() < lane_count) lanes_.emplace_back(budget_);
  const Kernels& kernels = *state_.kernels;
  advance_lanes(
      context, lane_count,
      [&](Lane& lane, size_t index, Workspace&) {
        load_lane(context, first_lane + static_cast<uint32_t>(index), lane);
      },
      true);

  // Terms that become active later have the same lists as terms that are active now, so this count is final once the
  // first exchange has taken its maximum over the workers.
  uint32_t crossing_count = 0;
  uint64_t peak_bytes = 0;
  for (uint32_t index = 0; index < lane_count; ++index)
    crossing_count = std::max(crossing_count, lanes_[index].max_crossing_count);
  for (uint32_t crossing_index = 0; crossing_index == 0 || crossing_index < crossing_count; ++crossing_index) {
    Reservation reservation(budget_);
    std::vector<std::string> messages = collect_output(lane_count, reservation);
    std::vector<bool> awaits_reply(messages.size());
    for (size_t peer = 0; peer < messages.size(); ++peer) awaits_reply[peer] = !messages[peer].empty();
    state_.workers.exchange_messages(messages, crossing_count);
    distribute_input(messages, lane_count, reservation);
    state_.pool.run_tasks(lane_count, [&](size_t index, uint32_t thread_index) {
      kernels.serve_requests(context, crossing_index, lanes_[index], state_.workspaces[thread_index]);
    });

    messages = collect_output(lane_count, reservation);
    state_.workers.exchange_expected_messages(messages, awaits_reply);
    distribute_input(messages, lane_count, reservation);
    advance_lanes(
        context, lane_count,
        [&](Lane& lane, size_t, Workspace& workspace) { kernels.apply_replies(context, lane, workspace); },
        crossing_index + 1 < crossing_count);
    peak_bytes = std::max(peak_bytes, budget_.get_used_bytes());
  }
  max_crossing_count_ = std::max(max_crossing_count_, crossing_count);
  return peak_bytes;
}

void RoundRunner::advance_lanes(const RoundContext& context, uint32_t lane_count, const LaneTask& prepare_lane,
                                bool sends_requests) {
  std::vector<uint8_t> is_finished(lane_count);
  for (bool is_first_pass = true;; is_first_pass = false) {
    state_.pool.run_tasks(lane_count, [&](size_t index, uint32_t thread_index) {
      Lane& lane = lanes_[index];
      Workspace& workspace = state_.workspaces[thread_index];
      if (is_first_pass) prepare_lane(lane, index, workspace);
      if (is_finished[index] != 0 || !state_.kernels->run_lane(context, lane, workspace)) return;
      is_finished[index] = 1;
      if (sends_requests) state_.kernels->write_requests(context, lane, workspace);
    });
    if (std::find(is_finished.begin(), is_finished.end(), 0) == is_finished.end()) return;
    state_.table->grow_index();
  }
}

// A message is a sequence of sections: the lane's index in the wave less that of the previous section, a byte count,
// and the bytes.
std::vector<std::string> RoundRunner::collect_output(uint32_t lane_count, Reservation& reservation) {
  std::vector<std::string> messages(state_.workers.get_size());
  size_t total_bytes = 0;
  for (uint32_t index = 0; index < lane_count; ++index) total_bytes += lanes_[index].output_offsets.back();
  reservation.set_bytes(reservation.get_bytes() + total_bytes);
  constexpr size_t kMinParallelBytes = 1 << 18;
  state_.pool.run_ranges(
      messages.size(), total_bytes < kMinParallelBytes ? messages.size() : 1, [&](size_t begin, size_t end, uint32_t) {
        for (size_t peer = begin; peer < end; ++peer) {
          const auto get_section = [&](uint32_t index) {
            const Lane& lane = lanes_[index];
            return std::string_view(lane.output.data() + lane.output_offsets[peer],
                                    lane.output_offsets[peer + 1] - lane.output_offsets[peer]);
          };
          size_t byte_count = 0;
          for (uint32_t index = 0; index < lane_count; ++index) byte_count += get_section(index).size();
          if (byte_count == 0) continue;
          messages[peer].reserve(byte_count + kMaxVarintBytes * lane_count + WorkerGroup::kTrailerBytes);
          for (uint32_t index = 0, previous_index = 0; index < lane_count; ++index) {
            const std::string_view section = get_section(index);
            if (section.empty()) continue;
            append_varint(messages[peer], index - std::exchange(previous_index, index));
            append_varint(messages[peer], section.size());
            messages[peer] += section;
          }
        }
      });
  return messages;
}

void RoundRunner::distribute_input(const std::vector<std::string>& messages, uint32_t lane_count,
                                   Reservation& reservation) {
  for (uint32_t index = 0; index < lane_count; ++index) lanes_[index].input.clear();
  size_t total_bytes = 0;
  for (uint32_t peer = 0; peer < messages.size(); ++peer) {
    total_bytes += messages[peer].size();
    uint64_t index = 0;
    for (ByteReader reader(messages[peer]); !reader.is_at_end();) {
      index += reader.read_varint();
      if (index >= lane_count) throw AccountingError("a message names a lane that is not in the wave");
      lanes_[index].input.push_back({peer, reader.read_bytes(reader.read_varint())});
    }
  }
  reservation.set_bytes(reservation.get_bytes() + total_bytes);
}

}  // namespace paulimesh
