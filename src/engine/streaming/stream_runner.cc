#include "engine/streaming/stream_runner.h"

#include <algorithm>
#include <numeric>

namespace paulimesh {
namespace {

// A bucket should fit a core's L2 cache. But each thread leaves one partly filled chunk in each bucket, so that many
// threads need larger buckets.
constexpr uint64_t kPreferredBucketSize = 4096;
constexpr uint64_t kMinBucketSizePerThread = 6 * kChunkSize;
constexpr uint64_t kMinBucketSize = 1024;
constexpr uint64_t kMinBucketsPerThread = 6;
constexpr uint64_t kMaxBucketCount = 1024;
constexpr uint64_t kMinFreeBytesPerOpenChunk = 16 << 10;
constexpr double kMaxExpectedGrowth = 4;
// A bucket is too large if it would keep the other threads waiting, or if its batch would not fit the memory.
constexpr uint64_t kMinOversizedBucketSize = 65536;
constexpr uint64_t kBatchBytesPerTerm = 400;
// A streamed round pays for every term, and one through the index mostly for its branches. From these numbers of
// branches for each term and round on, streaming is faster. See journal/streamed-rounds.md.
constexpr double kMinDensityWithLargeAngles = 0.1;
constexpr double kMinDensityWithSmallAngles = 0.4;
constexpr double kMinDensityWithLongKeys = 0.5;
constexpr size_t kMinRoundsPerTableRead = 2;
// Each thread has a StreamWorkspace and partly filled chunks, which must not bring a refusal forward.
constexpr uint64_t kMinFreeBytesPerThread = 4 << 20;
constexpr uint64_t kMinFreeBytesPerLongKey = 1024;

}  // namespace

void StreamRunner::start_step(std::span<const Operation> operations, bool is_backward, uint64_t branch_count,
                              uint64_t term_count) {
  if (!operations_.empty()) {
    branch_density_ = 2 * static_cast<double>(branch_count - step_branch_count_) /
                      static_cast<double>((step_term_count_ + term_count + 1) * operations_.size());
  }
  operations_ = operations;
  is_backward_ = is_backward;
  step_branch_count_ = branch_count;
  step_term_count_ = term_count;
  streams_step_ = supports_step() ? options_.streams_rounds : false;
}

bool StreamRunner::supports_step() const {
  return program_.pair_selection == PairSelection::kPerGate && state_.workers.get_size() == 1 &&
         !options_.partition_capacity && state_.format.get_mode_count() <= 64 * kMaxStreamedWordCount &&
         std::ranges::all_of(operations_, [](const Operation& operation) {
           const Round* round = std::get_if<Round>(&operation);
           return round == nullptr || (round->gates.size() <= kMaxStreamedGateCount && !round->weight_basis);
         });
}

bool StreamRunner::is_streaming_faster(const ScalingSpan& first_span) const {
  // Without byte shuffles, a NibbleMatrix is slow.
  if (std::min(options_.instruction_set, detect_instruction_set()) == InstructionSet::kBaseline) return false;
  if (state_.budget.get_free_bytes() / kMinFreeBytesPerThread < state_.pool.get_thread_count()) return false;
  const auto round_count = static_cast<size_t>(std::ranges::count_if(
      operations_, [](const Operation& operation) { return std::holds_alternative<Round>(operation); }));
  if (round_count < kMinRoundsPerTableRead * (operations_.size() - round_count + 1)) return false;
  if (has_short_streamed_keys(state_.format))
    return branch_density_ >= (first_span.rounds.size() == 1 ? kMinDensityWithLargeAngles : kMinDensityWithSmallAngles);
  return program_.gradient && branch_density_ >= kMinDensityWithLongKeys && has_memory_for_keys(step_term_count_);
}

// Long keys change their size class, so the table's chunks are not reused for them, and the terms take memory twice.
bool StreamRunner::has_memory_for_keys(uint64_t term_count) const {
  return has_short_streamed_keys(state_.format) ||
         state_.budget.get_free_bytes() / kMinFreeBytesPerLongKey > term_count;
}

bool StreamRunner::run_round(const ScalingSpan& scaling_span, const RoundTable& round) {
  if (!streams_step_) streams_step_ = is_streaming_faster(scaling_span);
  if (!*streams_step_) return false;
  if (!bucket_hash_) read_table(std::get<Round>(operations_[round.operation_index]));
  const RoundContext context = state_.make_round_context(scaling_span, round, is_backward_);
  if (has_oversized_bucket() || !has_memory_for_keys(term_count_)) {
    run_pass(context, {StreamedRound(), {}, std::nullopt, {}});
    bucket_hash_.reset();
    streams_step_ = false;
    return false;
  }

  // Before operation 0 the index wraps around, and is out of range too.
  const size_t next_index = is_backward_ ? round.operation_index - 1 : round.operation_index + 1;
  const bool ends_step = next_index >= operations_.size();
  std::optional<NibbleMatrix> next_hash;
  StreamTarget target;
  if (const Round* next_round = ends_step ? nullptr : std::get_if<Round>(&operations_[next_index])) {
    next_hash = build_coset_hash(*next_round, state_.format.get_mode_count());
    target = {&*next_hash, choose_bucket_count(static_cast<uint64_t>(static_cast<double>(term_count_) * growth_))};
  }
  has_scaled_terms_ = &round == &scaling_span.rounds.back();
  const std::optional<double> scaling_cutoff =
      has_scaled_terms_ ? std::optional(state_.get_scaling_cutoff(ends_step, is_backward_)) : std::nullopt;
  if (&round == &scaling_span.rounds.front()) span_rounds_.clear();
  span_rounds_.emplace_back(scaling_span, round, state_.format);

  const auto previous_count = static_cast<double>(term_count_ + 1);
  run_pass(context, {span_rounds_.back(), std::span(span_rounds_).first(span_rounds_.size() - 1), scaling_cutoff,
                     target, !ends_step});
  bucket_hash_ = std::move(next_hash);
  if (!ends_step) growth_ = std::clamp(static_cast<double>(term_count_) / previous_count, 1.0, kMaxExpectedGrowth);
  state_.table->check_term_count(term_count_);
  return true;
}

bool StreamRunner::finish_scaling(const ScalingContext& context) {
  if (!std::exchange(has_scaled_terms_, false)) return false;
  if (context.evaluator == nullptr) return true;
  // A scaling pass without gates evaluates the terms. The last round has already counted them.
  std::vector<StepTotals> totals;
  totals.reserve(state_.workspaces.size());
  for (const Workspace& workspace : state_.workspaces) totals.push_back(workspace.totals);
  const ScalingSpan empty_span = build_scaling_span({}, false, state_.format, state_.algebra);
  state_.scale_blocks(
      {context.table, empty_span, kNoCutoff, context.evaluator, context.value_scale, context.adjoint_state});
  for (size_t thread = 0; thread < totals.size(); ++thread) state_.workspaces[thread].totals = totals[thread];
  return true;
}

void StreamRunner::read_table(const Round& round) {
  TermTable& table = *state_.table;
  bucket_hash_ = build_coset_hash(round, state_.format.get_mode_count());
  const StreamTarget target{&*bucket_hash_, choose_bucket_count(table.count_terms())};
  table.drop_index();
  table.discard_factor_codes();
  table.close_blocks();
  start_output(target);
  table.visit_block_ranges([&](std::span<const TermId> blocks, uint32_t thread_index) {
    state_.kernels->distribute_blocks(table, blocks, target, workspaces_[thread_index]);
  });
  finish_output(target);
}

void StreamRunner::run_pass(const RoundContext& context, const StreamedPass& pass) {
  std::vector<uint32_t> buckets(bucket_sizes_.size());
  std::iota(buckets.begin(), buckets.end(), 0);
  std::ranges::sort(buckets, std::greater(), [&](uint32_t bucket) { return bucket_sizes_[bucket]; });
  const size_t writer_count = workspaces_.size();
  start_output(pass.target);
  state_.pool.run_tasks(buckets.size(), [&](size_t index, uint32_t thread_index) {
    StreamWorkspace& workspace = workspaces_[thread_index];
    workspace.chunks.clear();
    for (size_t writer = 0; writer < writer_count; ++writer)
      workspaces_[writer].input.list_chunks(buckets[index], workspace.chunks);
    state_.kernels->stream_bucket(context, pass, workspace, state_.workspaces[thread_index]);
  });
  finish_output(pass.target);
}

void StreamRunner::start_output(const StreamTarget& target) {
  while (workspaces_.size() < state_.pool.get_thread_count()) workspaces_.emplace_back(state_.budget);
  for (StreamWorkspace& workspace : workspaces_) workspace.output.reset_streams(target.stream_count);
}

void StreamRunner::finish_output(const StreamTarget& target) {
  bucket_sizes_.assign(target.stream_count, 0);
  for (StreamWorkspace& workspace : workspaces_) {
    std::swap(workspace.input, workspace.output);
    for (uint32_t stream = 0; stream < target.stream_count; ++stream)
      bucket_sizes_[stream] += workspace.input.count_terms(stream);
  }
  term_count_ = std::accumulate(bucket_sizes_.begin(), bucket_sizes_.end(), uint64_t{0});
  if (target.bucket_hash != nullptr) return;

  const TermStore& store = state_.table->get_store();
  state_.pool.run_ranges(
      workspaces_.size(), term_count_ < kPreferredBucketSize ? workspaces_.size() : 1,
      [&](size_t begin, size_t end, uint32_t) {
        for (size_t index = begin; index < end; ++index) {
          const ChunkWriter& writer = workspaces_[index].input;
          for (const ChunkWriter::Stream& stream : std::span(writer.get_streams(), target.stream_count)) {
            if (stream.chunk_count != 0) truncate_chunk(store, writer.get_last_chunk(stream));
          }
          workspaces_[index].pool.clear_chunks(store);
        }
      });
  state_.table->reopen_blocks();
  if (state_.budget.get_free_bytes() < state_.budget.get_used_bytes()) workspaces_.clear();
}

uint32_t StreamRunner::choose_bucket_count(uint64_t term_count) const {
  const uint64_t thread_count = state_.pool.get_thread_count();
  const uint64_t cached_count = term_count / std::max(kPreferredBucketSize, kMinBucketSizePerThread * thread_count);
  const uint64_t parallel_count = std::min(term_count / kMinBucketSize, kMinBucketsPerThread * thread_count);
  const uint64_t affordable_count = state_.budget.get_free_bytes() / (kMinFreeBytesPerOpenChunk * thread_count);
  return static_cast<uint32_t>(
      std::clamp<uint64_t>(std::min(std::max(cached_count, parallel_count), affordable_count), 1, kMaxBucketCount));
}

bool StreamRunner::has_oversized_bucket() const {
  const uint64_t largest = *std::ranges::max_element(bucket_sizes_);
  const uint64_t thread_count = state_.pool.get_thread_count();
  const uint64_t memory_limit = state_.budget.get_free_bytes() / (kBatchBytesPerTerm * thread_count);
  return largest > std::max({kMinOversizedBucketSize, 4 * term_count_ / bucket_sizes_.size(),
                             std::min(memory_limit, 4 * term_count_ / thread_count)});
}

}  // namespace paulimesh
