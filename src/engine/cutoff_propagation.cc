#include "engine/cutoff_propagation.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <exception>
#include <new>

#include "base/heap_meter.h"
#include "engine/state/result_codec.h"
#include "partition/planner.h"

namespace paulimesh {

CutoffPropagation::CutoffPropagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                     MemoryBudget& budget, const StepExtensions& extensions)
    : program_(std::move(program)),
      options_(options),
      budget_(UINT64_MAX, &budget),
      scales_(choose_scales(*program_)),
      context_(budget_, options_.cancelled),
      terms_(*program_, options_, scales_.operator_scale, context_),
      steps_({*program_, options_, scales_, terms_, run_}, progress_, extensions),
      balancer_(terms_, steps_, run_, *program_, options_, extensions.find_handover_term_count) {
  progress_.step_count = count_passes(*program_) * program_->steps.size();
  progress_.layer_count = get_scheduled_step(*program_, progress_.step_count).first_layer;
  run_.result.values.resize(program_->initial_states.size());
  reset_ownership();
}

// With a partition capacity, partitions depend on the job alone, also on a single worker.
void CutoffPropagation::reset_ownership() {
  if (!options_.partition_capacity) return;
  const std::array<double, 1> shares = {1};
  context_.ownership.emplace(make_random_map(terms_.format.get_mode_count(), options_.partition_count, shares),
                             terms_.format);
}

void CutoffPropagation::update_progress() {
  is_restoring_ = false;
  progress_.step_index = run_.step_index;
  progress_.layer = get_scheduled_step(*program_, run_.step_index).first_layer;
  progress_.term_count = run_.balance.term_count;
  progress_.stored_term_count = run_.balance.stored_term_count;
  if (context_.workers.get_size() == 1) progress_.worker_term_counts = {progress_.stored_term_count};
  progress_.worker_busy_seconds.resize(progress_.worker_term_counts.size());
  run_.identity_coefficient = terms_.identity_coefficient;
}

void CutoffPropagation::verify_moved_terms() {
  std::vector<uint64_t> moved_count = {balancer_.take_moved_count()};
  context_.workers.sum_words(moved_count);
  run_.statistics.rebalanced_term_count += moved_count[0];
  steps_.verify_terms();
  update_progress();
}

void CutoffPropagation::run_next_step() {
  const ScheduledStep step = get_scheduled_step(*program_, run_.step_index);
  const auto start_time = std::chrono::steady_clock::now();
  progress_.move_seconds = 0;
  if (!step.is_backward && step.program_step == 0 && step.state_index > 0) {
    steps_.load_observable(get_rank());
    reset_ownership();
    balancer_.restart_pass();
    verify_moved_terms();
  } else if (balancer_.balance_terms(progress_)) {
    verify_moved_terms();
    progress_.move_seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  }
  steps_.run_step();
  update_progress();
}

void CutoffPropagation::refuse_on_limit(const std::function<void()>& action) {
  // Read first, since each scaling pass within a step updates the counts.
  const std::vector<uint64_t>& counts = progress_.worker_term_counts;
  const uint64_t term_count = !is_restoring_ && get_rank() < counts.size() ? counts[get_rank()] : 0;
  try {
    const ResidentCheckScope resident_check;
    action();
  } catch (const IndexCeilingExceeded& error) {
    throw make_index_refusal(error, term_count);
  } catch (const HeapLimitExceeded& error) {
    const std::string message =
        fmt::format("it needs {} bytes of tables on each worker: {}", error.heap_bytes, error.what());
    // The nested cause tells a worker that more workers would not help.
    std::throw_with_nested(make_memory_refusal(message, term_count));
  } catch (const LimitExceeded& error) {
    throw make_memory_refusal(error.what(), term_count);
  } catch (const std::bad_alloc&) {
    throw make_memory_refusal("the process has reached its memory limit", term_count);
  }
}

// Memory has no fixed limit in terms, since key lengths and buffers vary.
CapacityExceeded CutoffPropagation::make_memory_refusal(std::string_view cause, uint64_t term_count) const {
  const uint64_t required_count = std::max(term_count, steps_.get_term_set().count_reached_terms());
  if (is_restoring_) {
    const std::string message =
        fmt::format("a worker cannot restore its part of the operator at layer {}, of which it has taken {} terms: {}",
                    progress_.layer, required_count, cause);
    return CapacityExceeded({CapacityKind::kMemory, message, progress_.step_index, progress_.layer, get_rank(),
                             term_count, required_count, required_count});
  }
  const uint64_t capacity = std::max(term_count, steps_.get_peak_term_count());
  const std::string message = fmt::format(
      "the step after layer {} would grow worker {} from {} to at least {} terms, and the most that it has held in "
      "an earlier pass is {}: {}",
      progress_.layer, get_rank(), term_count, required_count, capacity, cause);
  return CapacityExceeded({CapacityKind::kMemory, message, progress_.step_index, progress_.layer, get_rank(),
                           term_count, required_count, capacity});
}

CapacityExceeded CutoffPropagation::make_index_refusal(const IndexCeilingExceeded& error, uint64_t term_count) const {
  const std::string message = fmt::format(
      "the step after layer {} would grow worker {} from {} to at least {} terms, and its capacity is {}: {}",
      progress_.layer, get_rank(), term_count, error.required, error.limit, error.what());
  return CapacityExceeded({CapacityKind::kIndexCeiling, message, progress_.step_index, progress_.layer, get_rank(),
                           term_count, error.required, error.limit});
}

void CutoffPropagation::load_observable(uint32_t rank) {
  refuse_on_limit([&] { steps_.load_observable(rank); });
  update_progress();
}

void CutoffPropagation::join_workers(Communicator* communicator, std::span<const double> shares) {
  context_.workers = WorkerGroup(communicator);
  refuse_on_limit([&] {
    balancer_.join_workers(shares);
    verify_moved_terms();
  });
}

void CutoffPropagation::join_workers(Communicator* communicator, const PartitionMap& map) {
  context_.workers = WorkerGroup(communicator);
  refuse_on_limit([&] {
    balancer_.fix_map(map);
    verify_moved_terms();
  });
}

void CutoffPropagation::advance_step() {
  refuse_on_limit([&] { run_next_step(); });
}

void CutoffPropagation::set_thread_count(uint32_t thread_count) {
  steps_.request_thread_count(std::max(thread_count, 1U));
}

uint64_t CutoffPropagation::count_state_result_bytes() const { return count_result_bytes(run_.result); }

std::string CutoffPropagation::compute_digest(const std::array<uint64_t, 2>& chunk_hash) {
  return compute_operator_digest(context_, steps_.get_term_set(), steps_.make_frame(), program_->arithmetic_version,
                                 chunk_hash);
}

void CutoffPropagation::visit_terms(const TermVisitor& visit_term) {
  visit_pauli_terms(steps_.get_term_set(), steps_.make_frame(), get_rank(), visit_term);
}

std::string CutoffPropagation::save_state() {
  const OperatorFrame frame = steps_.make_frame();
  run_.frame_hash = compute_frame_hash(frame);
  run_.frame = encode_operator_frame(frame);
  steps_.save_observers();
  std::string state = encode_run_state(run_, program_->arithmetic_version);
  release_saved_fields();
  return state;
}

void CutoffPropagation::restore_state(std::string_view state) {
  run_ = decode_run_state(state, program_->arithmetic_version);
  if (run_.step_index > progress_.step_count || run_.result.values.size() != program_->initial_states.size())
    throw std::runtime_error(fmt::format("the checkpoint of step {} does not belong to this job", run_.step_index));
  if (run_.frame_hash && run_.frame_hash != compute_frame_hash(steps_.make_frame())) {
    throw std::runtime_error(fmt::format(
        "the checkpoint of step {} has another basis, symmetry or scale than this job compiles to", run_.step_index));
  }
  // An extended job's digest is that of its new final operator.
  if (run_.step_index < program_->steps.size()) run_.result.operator_digest.clear();
  // The checkpoint's map arrives as a chunk, on one worker.
  context_.ownership.reset();
  steps_.restore_run();
  release_saved_fields();
  update_progress();
  is_restoring_ = true;
}

void CutoffPropagation::adopt_run_state(RunState run) {
  run_ = std::move(run);
  terms_.identity_coefficient = run_.identity_coefficient;
  context_.ownership.reset();
  update_progress();
  is_restoring_ = true;
}

// No budget counts them.
void CutoffPropagation::release_saved_fields() {
  std::string().swap(run_.frame);
  run_.observer_fields = nullptr;
}

void CutoffPropagation::export_terms(const std::function<void(std::string_view chunk)>& write_chunk) {
  export_chunks(context_, steps_.get_term_set(), write_chunk);
}

void CutoffPropagation::import_terms(const ChunkSource& read_chunk) {
  refuse_on_limit([&] {
    // This worker may receive any part of the terms. Only an operator in buckets has streamed modes, and for it
    // prepare_move exchanges no message.
    if (!run_.streamed_modes.empty()) steps_.prepare_move(1);
    import_chunks(context_, steps_.get_term_set(), read_chunk);
  });
}

std::array<uint64_t, 2> CutoffPropagation::hash_terms(const ChunkSource& read_chunk) {
  return hash_chunks(context_, terms_.format, terms_.layout, read_chunk);
}

}  // namespace paulimesh
