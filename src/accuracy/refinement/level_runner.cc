#include "accuracy/refinement/level_runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "engine/peers/worker_group.h"
#include "engine/state/result_codec.h"

namespace paulimesh {
namespace {

// Rank 0 sends the whole result in each step, so all workers take over a level with a longer one.
constexpr uint64_t kMaxReportedResultBytes = 256 << 10;

template <typename ProgressType>
auto tie_shared_counts(ProgressType& progress) {
  return std::tie(progress.step_index, progress.step_count, progress.layer, progress.layer_count, progress.term_count,
                  progress.stored_term_count);
}

}  // namespace

void LevelRunner::replace_level(bool creates_level) {
  std::unique_lock lock(mutex_);
  std::unique_ptr<Propagation> level = std::move(level_);
  const EngineOptions options = options_;
  // set_thread_count must not wait for the release of a large operator.
  lock.unlock();
  level.reset();
  if (!creates_level) return;
  level = factory_(program_, options, budget_);
  lock.lock();
  level->set_thread_count(options_.thread_count);
  level_ = std::move(level);
}

void LevelRunner::create_level(std::shared_ptr<const Program> program) {
  program_ = std::move(program);
  plan_ = {};
  report_ = {};
  replace_level(true);
}

void LevelRunner::start_level(const SubgroupPlan& plan) {
  level_->load_observable(rank_);
  plan_ = plan;
  if (plan.worker_count == 0) {
    if (communicator_ != nullptr) level_->join_workers(communicator_, shares_);
    return;
  }
  if (is_idle()) {
    replace_level(false);
  } else if (plan.worker_count > 1) {
    level_->join_workers(&subgroup_.emplace(*communicator_, plan.worker_count),
                         std::span(shares_).first(plan.worker_count));
  }
  broadcast_report(true);
}

void LevelRunner::set_workers(Communicator* communicator, std::span<const double> shares) {
  const WorkerGroup workers(communicator);
  communicator_ = communicator;
  rank_ = workers.get_rank();
  shares_ = std::vector(shares.begin(), shares.end());
  shares_.resize(workers.get_size(), 1);
}

void LevelRunner::join_workers(Communicator* communicator, std::span<const double> shares,
                               const std::function<void(Propagation&)>& join_level) {
  // A worker that joins the run does not know of the subgroup, but has restored the state.
  WorkerGroup workers(communicator);
  const std::string state =
      workers.broadcast_value(workers.get_rank() == 0 && plan_.worker_count != 0 ? get_level().save_state() : "");
  if (is_idle()) {
    replace_level(true);
    level_->restore_state(state);
  }
  plan_ = {};
  report_ = {};
  join_level(*level_);
  set_workers(communicator, shares);
}

void LevelRunner::join_all_workers() {
  join_workers(communicator_, shares_, [&](Propagation& level) { level.join_workers(communicator_, shares_); });
}

WorkerResources LevelRunner::find_resources() {
  std::unique_lock lock(mutex_);
  const WorkerResources resources{options_.thread_count, budget_.get_free_bytes(), options_.index_ceiling};
  lock.unlock();
  return find_min_resources(communicator_, resources);
}

SubgroupPlan LevelRunner::plan_budget_level(uint64_t term_budget) {
  if (options_.min_spread_term_count == 0) return {};
  return plan_budget_subgroup(term_budget, shares_, find_resources());
}

SubgroupPlan LevelRunner::plan_cutoff_level(uint64_t previous_term_count) {
  // All workers have to throw the refusal of a partition capacity.
  if (options_.min_spread_term_count == 0 || options_.partition_capacity) return {};
  return plan_cutoff_subgroup(previous_term_count, shares_, find_resources());
}

bool LevelRunner::has_outgrown_subgroup() const {
  return plan_.worker_count != 0 && (report_.progress.stored_term_count > plan_.max_term_count ||
                                     count_result_bytes(report_.result) > kMaxReportedResultBytes);
}

bool LevelRunner::advance_subgroup() {
  try {
    if (!is_idle()) level_->advance_step();
  } catch (const CapacityExceeded&) {
    if (plan_.worker_count > 1) throw;
    return false;
  }
  return true;
}

bool LevelRunner::broadcast_report(bool has_advanced) {
  std::string message;
  if (rank_ == 0 && has_advanced) {
    const Progress& progress = level_->get_progress();
    append_value(message, level_->is_finished());
    std::apply([&](const auto&... counts) { (append_value(message, counts), ...); }, tie_shared_counts(progress));
    append_array(message, progress.worker_term_counts);
    append_array(message, progress.worker_busy_seconds);
    append_value(message, level_->get_statistics());
    const std::string result = encode_run_result(level_->get_result());
    append_varint(message, result.size());
    message += result;
  }
  message = WorkerGroup(communicator_).broadcast_value(std::move(message));
  if (message.empty()) return false;
  ByteReader reader(message);
  Progress& progress = report_.progress;
  report_.is_finished = reader.read_value<uint8_t>() != 0;
  std::apply([&](auto&... counts) { ((counts = reader.read_value<uint64_t>()), ...); }, tie_shared_counts(progress));
  progress.worker_term_counts = reader.read_array<uint64_t>();
  progress.worker_busy_seconds = reader.read_array<double>();
  report_.statistics = reader.read_value<RunStatistics>();
  report_.result = decode_run_result(reader.read_bytes(reader.read_varint()));
  return true;
}

void LevelRunner::advance_step() {
  if (has_outgrown_subgroup()) join_all_workers();
  if (plan_.worker_count == 0) return level_->advance_step();
  if (broadcast_report(advance_subgroup())) return;
  // The refused step has destroyed the operator, which was small until then.
  const uint64_t step_count = report_.progress.step_index + 1;
  create_level(program_);
  start_level({});
  for (uint64_t step = 0; step < step_count; ++step) level_->advance_step();
}

void LevelRunner::set_thread_count(uint32_t thread_count) {
  const std::scoped_lock lock(mutex_);
  options_.thread_count = std::max(thread_count, 1U);
  if (level_) level_->set_thread_count(thread_count);
}

std::string LevelRunner::compute_digest(const std::array<uint64_t, 2>& chunk_hash) {
  std::string digest = is_idle() ? "" : level_->compute_digest(chunk_hash);
  return plan_.worker_count == 0 ? digest : WorkerGroup(communicator_).broadcast_value(std::move(digest));
}

Propagation& LevelRunner::get_level() const {
  if (!level_) throw std::logic_error(fmt::format("worker {} is idle, and has no state of the level", rank_));
  return *level_;
}

Progress LevelRunner::get_progress() const {
  Progress progress = is_idle() ? report_.progress : level_->get_progress();
  if (plan_.worker_count != 0) {
    progress.worker_term_counts.resize(shares_.size());
    progress.worker_busy_seconds.resize(shares_.size());
  }
  return progress;
}

uint64_t LevelRunner::count_state_result_bytes() const {
  return count_result_bytes(report_.result) + (is_idle() ? 0 : level_->count_state_result_bytes());
}

}  // namespace paulimesh
