#include "worker/attempt.h"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "accuracy/propagation_factory.h"
#include "base/resident_memory.h"
#include "forecast/pilot.h"
#include "job/job_result.h"
#include "job/metered_compiler.h"
#include "logging/log.h"
#include "worker/crash_record.h"
#include "worker/file_fetcher.h"
#include "worker/link_probe.h"
#include "worker/step_loop.h"

namespace paulimesh {
namespace {

constexpr double kMinLoggedStartSeconds = 0.1;
constexpr uint64_t kTrimDivisor = 16;
// Heartbeats, probes, and an etcd member or coordinator on this machine must not wait behind the computation.
constexpr int kComputeNiceIncrement = 5;
// Four short runs share one thread, and at this value they together have the weight of about one other thread.
constexpr int kShortRunNiceIncrement = 12;

// Forwards the leader's thread count to a Propagation for the lifetime of this object.
class ThreadCountBinding {
 public:
  ThreadCountBinding(AttemptState& state, Propagation& propagation) : state_(state) {
    state_.set_thread_count_observer([&](uint32_t count) { propagation.set_thread_count(std::max(count, 1U)); });
  }
  ~ThreadCountBinding() { state_.set_thread_count_observer({}); }
  ThreadCountBinding(const ThreadCountBinding&) = delete;
  ThreadCountBinding& operator=(const ThreadCountBinding&) = delete;

 private:
  AttemptState& state_;
};

}  // namespace

Attempt::Attempt(WorkerContext& context, JobCache& jobs, const AttemptOrder& order)
    : context_(context),
      jobs_(jobs),
      state_(order),
      memory_(context.arbiter, state_),
      membership_(context, state_),
      thread_([this] { run_thread(); }) {}

AttemptReport Attempt::make_report() {
  AttemptReport report = state_.get_report();
  report.memory_bytes = memory_.get_budget().get_used_bytes();
  // The leader must not give another run the memory into which a step has grown.
  if (!has_ended(report.phase))
    report.reserved_memory_bytes = std::max(report.reserved_memory_bytes, memory_.get_budget().get_required_bytes());
  report.has_exclusive_worker = memory_.is_exclusive();
  if (report.phase == AttemptPhase::kStarting && jobs_.is_fetching_job(state_.get_order()->plan.job_id)) {
    report.obstacle = StallCause::kJobFile;
  }
  return report;
}

void Attempt::run_thread() {
  const auto order = state_.get_order();
  // On Linux this applies to the calling thread and to the threads that it starts.
  std::ignore = nice(order->is_short ? kShortRunNiceIncrement : kComputeNiceIncrement);
  const AttemptPlan& plan = order->plan;
  const JobThreadScope thread_scope(plan.job_id, false);
  set_resident_margin_flag(&memory_.get_margin_flag());
  log_event("attempt_started", {{"job", plan.job_id},
                                {"run", plan.run_index},
                                {"epoch", plan.epoch},
                                {"member_count", plan.members.size()},
                                {"thread_count", order->thread_count}});
  AttemptPhase phase = AttemptPhase::kFailed;
  std::string message;
  std::optional<CapacityError> capacity_error;
  StallCause stall_cause = StallCause::kNone;
  try {
    memory_.wait_for_predecessors();
    phase = run_propagation();
    membership_.flush_messages();
  } catch (const CapacityExceeded& error) {
    capacity_error = error.error;
  } catch (const HeapLimitExceeded& error) {
    job_bytes_ += error.heap_bytes;
    capacity_error = make_memory_error(error.what());
    const uint64_t limit_bytes = context_.memory.get_limit_bytes();
    // Beside other attempts, a job that fits the worker is tried again with more memory.
    if (static_cast<double>(job_bytes_) >
        (memory_.is_exclusive() ? kPlannableFraction : 1) * static_cast<double>(limit_bytes)) {
      stall_cause = StallCause::kJobExceedsWorker;
      capacity_error->message = fmt::format(
          "the parsed and compiled job, which each of its workers holds whole, needs at least {} bytes of memory, and "
          "worker {} has {} bytes for all of its runs",
          job_bytes_, context_.settings.name, limit_bytes);
    }
  } catch (const LimitExceeded& error) {
    capacity_error = make_memory_error(error.what());
  } catch (const std::bad_alloc&) {
    capacity_error = make_memory_error("the process has reached its memory limit");
  } catch (const Interrupted& error) {
    const auto* peer_error = dynamic_cast<const PeerError*>(&error);
    if (peer_error != nullptr && !peer_error->is_closed) {
      const LinkProbe probe =
          probe_links(context_, membership_.get_plan(), peer_error->peer_name, state_.get_cancellation_flag());
      state_.update_report([&](AttemptReport& report) { report.link_probe = probe; });
      context_.health.record_unreachable_peer(peer_error->peer_name);
    }
    if (dynamic_cast<const FileUnavailable*>(&error) != nullptr) stall_cause = StallCause::kUnreadableFile;
    phase = AttemptPhase::kInterrupted;
    message = error.what();
  } catch (const InvalidInput& error) {
    phase = AttemptPhase::kInvalidInput;
    message = error.what();
  } catch (const std::system_error& error) {
    // The machine ran out of threads or descriptors; the job itself is valid.
    phase = AttemptPhase::kInterrupted;
    message = error.what();
  } catch (const std::exception& error) {
    phase = AttemptPhase::kFailed;
    message = error.what();
  }
  memory_.release_reservation();
  if (phase == AttemptPhase::kInterrupted && memory_.is_stopped_for_overrun()) {
    capacity_error = make_memory_error(
        fmt::format("it has exceeded its reservation, and another run needs the memory: {} bytes are required and {} "
                    "are reserved",
                    memory_.get_budget().take_peak_required_bytes(), state_.get_order()->memory_bytes));
  }
  if (capacity_error) {
    phase = AttemptPhase::kCapacityExceeded;
    message = capacity_error->message;
  }
  log_event("attempt_ended", {{"job", plan.job_id}, {"attempt", plan.attempt_id}, {"message", message}});
  state_.update_report([&](AttemptReport& report) {
    report.phase = phase;
    if (phase == AttemptPhase::kLeft) {
      report.epoch = membership_.get_plan().epoch;
      report.result.reset();
      report.result_file.reset();
    }
    if (!message.empty()) report.message = message;
    report.capacity_error = capacity_error;
    report.obstacle = stall_cause;
    report.reserved_memory_bytes = 0;
    report.required_memory_bytes = std::max(report.required_memory_bytes, job_bytes_);
  });
  context_.leader.request_heartbeat();
  // The allocator's free lists are outside the budget. Trimming locks every arena, so small attempts skip it.
  if (memory_.get_budget().get_peak_bytes() > context_.memory.get_limit_bytes() / kTrimDivisor) malloc_trim(0);
  has_thread_ended_ = true;
}

AttemptPhase Attempt::run_propagation() {
  const auto order = state_.get_order();
  const AttemptPlan& plan = order->plan;
  MemoryBudget& budget = memory_.get_budget();
  const double start_seconds = read_wall_seconds();
  std::shared_ptr<const CachedJob> parsed;
  memory_.retry_parse_on_shortage(
      [&] { parsed = jobs_.load_job(plan.job_id, plan.job_revision, UINT64_MAX, &state_.get_cancellation_flag()); });
  job_bytes_ = parsed->heap_bytes;
  const bool has_other_program = has_other_later_program(parsed->job, plan.run_index);
  state_.update_report([&](AttemptReport& report) { report.has_other_later_program = has_other_program; });
  const auto program =
      compile_within_budget(parsed->job, parsed->runs.at(plan.run_index), budget, &state_.get_cancellation_flag());
  job_bytes_ += budget.get_used_bytes();
  const double compiled_seconds = read_wall_seconds();
  state_.check_cancellation();

  EngineOptions options = make_engine_options(parsed->job);
  options.thread_count = std::max(order->thread_count, 1U);
  options.index_ceiling = context_.settings.index_ceiling;
  options.use_random_hash = plan.has_uniform_map || context_.settings.use_random_hash;
  if (plan.has_uniform_map) options.min_spread_term_count = 0;
  options.cancelled = &state_.get_cancellation_flag();
  options.table_cache = &context_.table_cache;
  Reservation table_reservation(budget);
  std::unique_ptr<Propagation> engine;
  run_with_heap_meter(table_reservation, [&] { engine = create_propagation(program, options, budget); });
  Propagation& propagation = *engine;
  const ThreadCountBinding binding(state_, propagation);
  if (!plan.members[find_rank(plan, context_.settings.name)].is_joining) {
    membership_.start_attempt(propagation, plan);
  } else if (!membership_.resize_attempt(propagation, plan)) {
    return AttemptPhase::kLeft;
  }
  if (const double ready_seconds = read_wall_seconds(); ready_seconds - start_seconds >= kMinLoggedStartSeconds) {
    log_event("attempt_ready", {{"job", plan.job_id},
                                {"compile_seconds", compiled_seconds - start_seconds},
                                {"join_seconds", ready_seconds - compiled_seconds}});
  }
  const auto record_term_counts = [&] {
    const std::vector<uint64_t>& counts = propagation.get_progress().worker_term_counts;
    term_count_ = membership_.get_rank() < counts.size() ? counts[membership_.get_rank()] : 0;
    peak_term_count_ = std::max(term_count_, propagation.get_peak_term_count());
  };
  try {
    return StepLoop(context_, state_, membership_, *program, propagation, memory_, parsed->job).run_steps();
  } catch (const CapacityExceeded& error) {
    record_term_counts();
    std::rethrow_if_nested(error);  // Tables that each member holds whole count as a part of the job.
    throw;
  } catch (const std::exception&) {
    record_term_counts();
    throw;
  }
}

CapacityError Attempt::make_memory_error(std::string_view cause) const {
  const AttemptReport report = state_.get_report();
  const auto order = state_.get_order();
  const auto& checkpoint = order->plan.checkpoint;
  CapacityError details;
  details.kind = CapacityKind::kMemory;
  details.message = fmt::format("worker {} cannot hold the run: {}", context_.settings.name, cause);
  details.step_index = std::max(report.step_index, checkpoint ? checkpoint->step_index : 0);
  details.layer = report.layer;
  details.partition = membership_.get_rank();
  details.term_count = details.required_count = term_count_;
  details.capacity = peak_term_count_;
  return details;
}

}  // namespace paulimesh
