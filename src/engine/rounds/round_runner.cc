#include "engine/rounds/round_runner.h"

#include <algorithm>
#include <atomic>

#include "engine/support/bytes.h"

namespace paulimesh {
namespace {

// Candidates in a lane. The state of a local lane and the terms that it touches fit a core's L2 cache. Crossing lanes
// are larger because each adds a section to every message.
constexpr uint64_t kLocalLaneSize = 1024;
constexpr uint64_t kCrossingLaneSize = 4096;
constexpr uint64_t kMinLaneSize = 128;
constexpr uint64_t kMinLanesPerThread = 4;

// The crossing lanes that run together are a wave. Their state and messages take about 250 bytes for each candidate, so
// this many terms for each candidate bound them at a fifth of the operator's size.
constexpr uint64_t kTermsPerWaveCandidate = 40;
constexpr uint64_t kCandidateBytes = 250;
constexpr uint64_t kMinWaveSize = 1 << 17;

constexpr uint64_t kMaxIdleLaneBytes = 64 << 20;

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
  std::optional<RoundRouting> routing;
  if (state_.workers.get_size() > 1) {
    routing = state_.ownership->route_round(round, state_.workers.get_rank(), state_.workers.get_size());
  }
  const RoundContext context{*state_.table,
                             window,
                             round,
                             state_.truncation,
                             state_.algebra,
                             is_backward,
                             routing ? &*routing : nullptr,
                             round.weight_basis != nullptr ? &state_.get_weight_table(*round.weight_basis) : nullptr};
  state_.table->ensure_index();
  const uint64_t candidate_count =
      candidates_.select_terms(state_, get_selection_threshold(state_.truncation.branch_cutoff, round.max_strength));
  if (routing) {
    run_crossing_round(context, candidate_count);
  } else if (candidate_count != 0) {
    run_local_round(context, candidate_count);
  }
  if (budget_.get_used_bytes() > std::max(kMaxIdleLaneBytes, state_.budget.get_used_bytes() / 4)) lanes_.clear();
}

void RoundRunner::load_lane(uint32_t lane_index, Lane& lane) const {
  lane.items.clear();
  lane.attenuation_changes.clear();
  lane.max_crossing_count = 0;
  candidates_.gather_lane(lane_index, lane.activations);
}

void RoundRunner::run_local_round(const RoundContext& context, uint64_t candidate_count) {
  const uint32_t thread_count = state_.pool.get_thread_count();
  const auto lane_count = static_cast<uint32_t>(choose_lane_count(candidate_count, kLocalLaneSize, thread_count));
  candidates_.group_terms(state_, context.round, lane_count);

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
        load_lane(lane_index, lane);
      }
      is_index_full = true;
    });
  } while (is_index_full);
}

void RoundRunner::run_crossing_round(const RoundContext& context, uint64_t candidate_count) {
  const uint64_t term_count = state_.table->get_store().get_blocks().size() * kBlockSize;
  const uint64_t free_bytes = state_.budget.get_free_bytes() / 2 + budget_.get_used_bytes();
  // Half of the free memory stays for the new terms.
  const uint64_t wave_size =
      std::max(std::min(std::max(term_count / kTermsPerWaveCandidate, kMinWaveSize), free_bytes / kCandidateBytes),
               kMinLaneSize);
  const uint64_t lane_size = std::min(kCrossingLaneSize, wave_size);
  std::vector<uint64_t> counts = {choose_lane_count(candidate_count, lane_size, state_.pool.get_thread_count()),
                                  (candidate_count + wave_size - 1) / wave_size};
  state_.workers.maximize_words(counts);
  const auto lane_count = static_cast<uint32_t>(counts[0]);
  const uint64_t wave_count = std::min(counts[0], counts[1]);
  candidates_.group_terms(state_, context.round, lane_count);
  for (uint64_t wave = 0; wave < wave_count; ++wave) {
    const auto first_lane = static_cast<uint32_t>(lane_count * wave / wave_count);
    run_wave(context, first_lane, static_cast<uint32_t>(lane_count * (wave + 1) / wave_count) - first_lane);
  }
}

void RoundRunner::run_wave(const RoundContext& context, uint32_t first_lane, uint32_t lane_count) {
  while (lanes_.size() < lane_count) lanes_.emplace_back(budget_);
  const Kernels& kernels = *state_.kernels;
  advance_lanes(
      context, lane_count,
      [&](Lane& lane, size_t index, Workspace&) { load_lane(first_lane + static_cast<uint32_t>(index), lane); }, true);

  // Terms that become active later have the same lists as terms that are active now, so this count is final once the
  // first exchange has taken its maximum over the workers.
  uint32_t crossing_count = 0;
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
  }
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

// A message is a sequence of sections: the lane's index in the wave, a byte count, and the bytes.
std::vector<std::string> RoundRunner::collect_output(uint32_t lane_count, Reservation& reservation) {
  std::vector<std::string> messages(state_.workers.get_size());
  size_t total_bytes = 0;
  for (uint32_t index = 0; index < lane_count; ++index) total_bytes += lanes_[index].output_offsets.back();
  reservation.set_bytes(reservation.get_bytes() + total_bytes);
  constexpr size_t kMinParallelBytes = 1 << 18;
  state_.pool.run_ranges(messages.size(), total_bytes < kMinParallelBytes ? messages.size() : 1,
                         [&](size_t begin, size_t end, uint32_t) {
                           for (size_t peer = begin; peer < end; ++peer) {
                             const auto get_section = [&](uint32_t index) {
                               const Lane& lane = lanes_[index];
                               return std::string_view(lane.output.data() + lane.output_offsets[peer],
                                                       lane.output_offsets[peer + 1] - lane.output_offsets[peer]);
                             };
                             size_t byte_count = 0;
                             for (uint32_t index = 0; index < lane_count; ++index)
                               byte_count += get_section(index).size();
                             if (byte_count == 0) continue;
                             messages[peer].reserve(byte_count + lane_count * (sizeof(uint16_t) + sizeof(uint32_t)) +
                                                    WorkerGroup::kTrailerBytes);
                             for (uint32_t index = 0; index < lane_count; ++index) {
                               const std::string_view section = get_section(index);
                               if (section.empty()) continue;
                               append_value(messages[peer], static_cast<uint16_t>(index));
                               append_value(messages[peer], static_cast<uint32_t>(section.size()));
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
    for (ByteReader reader(messages[peer]); !reader.is_at_end();) {
      const auto index = reader.read_value<uint16_t>();
      if (index >= lane_count) throw AccountingError("a message names a lane that is not in the wave");
      lanes_[index].input.push_back({peer, reader.read_bytes(reader.read_value<uint32_t>())});
    }
  }
  reservation.set_bytes(reservation.get_bytes() + total_bytes);
}

}  // namespace paulimesh
