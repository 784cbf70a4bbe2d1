// The model of a run on its members: its steps, memory, saves and moves.
#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "coordinator/state/simulated_cluster.h"
#include "forecast/work.h"
#include "protocol/file_names.h"

namespace paulimesh {
namespace {

double get_max_share(const AttemptPlan& plan) { return std::ranges::max(plan.members, {}, &Member::share).share; }

// Returns the memory that the worker's other attempts neither reserve nor use.
uint64_t get_available_bytes(const SimulatedWorker& worker, const AttemptOrder& order) {
  uint64_t bytes = worker.identity.memory_bytes;
  for (const AttemptOrder& other : worker.orders) {
    const AttemptReport& report = worker.reports.at(other.plan.attempt_id);
    if (&other != &order && !has_ended(report.phase))
      bytes -= std::min(bytes, std::max(other.memory_bytes, report.reserved_memory_bytes));
  }
  return std::max(bytes, order.memory_bytes);
}

}  // namespace

uint64_t SimulatedJob::get_term_count(uint64_t step_index) const {
  step_index = std::min(step_index, step_count);
  if (growth_exponent > 0) return term_count * std::pow(static_cast<double>(step_index) / step_count, growth_exponent);
  if (step_growth == 0) return term_count * step_index / step_count;
  return static_cast<uint64_t>(static_cast<double>(term_count) / std::pow(step_growth, step_count - step_index));
}

double SimulatedJob::get_completed_work(uint64_t step_index) const {
  if (growth_exponent > 0)
    return thread_seconds * std::pow(static_cast<double>(step_index) / step_count, growth_exponent + 1);
  if (step_growth == 0) return thread_seconds * step_index * (step_index + 1) / (step_count * (step_count + 1));
  return thread_seconds * (std::pow(step_growth, step_index) - 1) / (std::pow(step_growth, step_count) - 1);
}

SimulatedJob SimulatedJob::select_run(uint32_t run_index) const {
  const double divisor = std::pow(run_growth, settings.run_count - 1 - run_index);
  SimulatedJob job = *this;
  job.term_count = static_cast<uint64_t>(static_cast<double>(term_count) / divisor);
  job.thread_seconds /= divisor;
  return job;
}

RunForecast SimulatedJob::make_run_forecast() const {
  const double peak_term_count = forecast_factor * static_cast<double>(term_count);
  RunForecast run{.thread_seconds = timing_factor * forecast_factor * thread_seconds,
                  .peak_stored_term_count = peak_term_count,
                  .operator_bytes = kSimulatedBytesPerTerm * peak_term_count,
                  .step_count = step_count,
                  .layer_count = layers_per_step * step_count,
                  .has_orbits = has_orbits,
                  .has_gradient = has_gradient};
  run.seconds_per_work = timing_factor;
  run.has_layer_rule = has_layer_rule;
  for (uint64_t step_index = 0; step_index <= step_count; ++step_index) {
    run.time_fractions.push_back(get_completed_work(step_index) / thread_seconds);
  }
  return run;
}

ForecastReport SimulatedJob::make_forecast(const ForecastOrder& order) const {
  ForecastReport report{.order = order};
  for (uint32_t index = 0; forecast_factor > 0 && index < (run_growth == 1 ? 1 : settings.run_count); ++index) {
    const RunForecast run = select_run(index).make_run_forecast();
    report.forecast.truncations.push_back({run, run.thread_seconds});
  }
  return report;
}

void SimulatedCluster::add_transfer_time(Run& run, double term_fraction, double bytes_per_second) {
  const double bytes = term_fraction * kSimulatedBytesPerTerm * run.job.get_term_count(run.step_index);
  run.busy_until = std::max(run.busy_until, state.now) + bytes / bytes_per_second;
}

bool SimulatedCluster::exceeds_partition_capacity(const Run& run) {
  return run.job.get_term_count(run.step_index + 1) > run.job.settings.partition_capacity.value_or(UINT64_MAX);
}

// Returns false if a file is on no live worker.
bool SimulatedCluster::restore_run(Run& run, const CheckpointSource& checkpoint) {
  const auto is_readable = [&](const FileLocation& location) {
    return std::ranges::any_of(location.holders, [&](const WorkerAddress& holder) {
      return workers.at(holder.name).is_alive && workers.at(holder.name).files.contains(location.file.name);
    });
  };
  if (!is_readable(checkpoint.state_file) || !std::ranges::all_of(checkpoint.term_files, is_readable)) return false;
  run.step_index = run.saved_step_index = file_contents.at(checkpoint.state_file.file.name).step_index;
  run.term_fraction = 0;
  for (const FileLocation& location : checkpoint.term_files) {
    const SimulatedFile& file = file_contents.at(location.file.name);
    run.term_fraction += file.step_index == run.step_index ? file.term_fraction : 0;
  }
  return true;
}

// Returns false while a member lacks its order.
bool SimulatedCluster::enter_plan(Run& run, const AttemptPlan& plan) {
  const auto lacks_order = [&](const Member& member) {
    const AttemptOrder* order = find_order(member.worker.name, plan.attempt_id);
    return order == nullptr || order->plan.epoch != plan.epoch;
  };
  // Only the members of the previous epoch have the terms.
  if (std::ranges::any_of(plan.members, lacks_order) || (run.saved_at < 0 && plan.epoch != plan.attempt_id))
    return false;
  if (plan.checkpoint && !restore_run(run, *plan.checkpoint)) {
    report_run(run, AttemptPhase::kInterrupted);
    return false;
  }
  // A new partition map moves about half of the fullest member's terms.
  const double max_share = std::max(get_max_share(run.plan), get_max_share(plan));
  if (run.saved_at < 0) {
    run.saved_at = state.now;
    add_transfer_time(run, max_share, costs.saved_bytes_per_second);
  }
  if (plan.members.size() > 1) add_transfer_time(run, max_share / 2, costs.moved_bytes_per_second);
  for (const Member& member : plan.members) {
    AttemptReport& report = workers.at(member.worker.name).reports.at(plan.attempt_id);
    report.epoch = plan.epoch;
    report.phase = AttemptPhase::kLeft;
  }
  run.plan = AttemptPlan(plan);
  std::erase_if(run.plan.members, [](const Member& member) { return member.share == 0; });
  report_run(run, AttemptPhase::kRunning);
  return true;
}

void SimulatedCluster::report_run(Run& run, AttemptPhase phase) {
  run.has_ended = has_ended(phase);
  for (const Member& member : run.plan.members) {
    const AttemptOrder* order = find_order(member.worker.name, run.plan.attempt_id);
    if (order == nullptr) continue;
    AttemptReport& report = workers.at(member.worker.name).reports.at(run.plan.attempt_id);
    report.phase = phase;
    report.has_exclusive_worker = workers.at(member.worker.name).orders.size() == 1;
    report.step_index = report.layer = run.step_index;
    report.step_count = run.job.step_count;
    report.layer_count = run.job.layers_per_step * report.step_count;
    report.term_count = report.stored_term_count = run.job.get_term_count(run.step_index);
    report.memory_bytes = run.has_ended ? 0 : member.share * kSimulatedBytesPerTerm * report.term_count;
    const SimulatedJob& job = run.job;
    const double new_term_count =
        job.growth_estimate_factor * (job.get_term_count(run.step_index + 1) - report.term_count);
    report.required_memory_bytes = member.share * kSimulatedBytesPerTerm * (report.term_count + new_term_count);
    report.step_seconds = run.step_seconds;
    const double completed_work = job.get_completed_work(run.step_index);
    report.step_thread_seconds =
        run.step_seconds > 0 ? job.timing_factor * (completed_work - job.get_completed_work(run.step_index - 1)) : 0;
    // The members' correction removes the forecast's error gradually.
    report.uses_forecast = order->forecast.has_value();
    const double error_factor =
        report.uses_forecast
            ? std::pow(job.forecast_factor, std::min(1 - static_cast<double>(run.step_index) / job.step_count,
                                                     1 / (1 + 10 * completed_work / job.thread_seconds)))
            : 1;
    report.remaining_thread_seconds = job.timing_factor * error_factor * (job.thread_seconds - completed_work);
    report.forecast_memory_bytes = std::max<uint64_t>(
        report.required_memory_bytes,
        report.uses_forecast ? error_factor * member.share * kSimulatedBytesPerTerm * job.term_count : 0);
    report.reserved_memory_bytes = std::max(
        order->memory_bytes,
        phase == AttemptPhase::kWaitingForMemory
            ? report.memory_bytes
            : std::min(report.required_memory_bytes, get_available_bytes(workers.at(member.worker.name), *order)));
    if (order->ignore_memory_estimate) {
      const double worker_bytes = workers.at(member.worker.name).identity.memory_bytes;
      report.reserved_memory_bytes =
          std::max<uint64_t>(report.memory_bytes, (1 - kSmallRunReserveFraction) * worker_bytes);
    }
    report.statistics.branch_count = completed_work / compute_work({.branch_count = 1}, 0);
    report.result.emplace().operator_digest =
        run.has_ended ? format_simulated_digest(run.plan.job_id, run.plan.run_index, run.step_index, run.term_fraction)
                      : "";
    if (phase == AttemptPhase::kCapacityExceeded) {
      report.capacity_error = {
          .kind = exceeds_partition_capacity(run) ? CapacityKind::kPartitionCapacity : CapacityKind::kMemory,
          .message = "",
          .step_index = run.step_index,
          .layer = run.step_index,
          .term_count = report.term_count,
          .required_count = run.job.get_term_count(run.step_index + 1)};
    }
  }
}

bool SimulatedCluster::save_run(Run& run) {
  bool has_disk_space = true;
  run.saved_at = state.now;
  run.saved_step_index = run.step_index;
  add_transfer_time(run, get_max_share(run.plan), costs.saved_bytes_per_second);
  const uint32_t part_count = run.plan.members.size();
  const bool is_last_step = run.step_index == run.job.step_count || run.plan.stop_step_index == run.step_index;
  for (uint32_t rank = 0; rank < part_count; ++rank) {
    SimulatedWorker& worker = workers.at(run.plan.members[rank].worker.name);
    const std::string name = fmt::format("{}e{}-s{}-r{}{}", run.plan.file_prefix, run.plan.epoch, run.step_index, rank,
                                         is_last_step ? "" : kIntermediateSaveSuffix);
    SavedPart part{run.plan.epoch,
                   run.step_index,
                   run.step_index,
                   run.job.get_term_count(run.step_index),
                   rank,
                   part_count,
                   {},
                   {}};
    const auto size_bytes =
        static_cast<uint64_t>(run.plan.members[rank].share * kSimulatedBytesPerTerm / 2 * part.term_count);
    if (size_bytes > count_free_bytes(worker)) {
      AttemptReport& report = worker.reports.at(run.plan.attempt_id);
      report.lacks_disk_space = true;
      has_disk_space = false;
      if (is_last_step) report.obstacle = StallCause::kFinalWrite;
      if (is_last_step) continue;
    } else if (!worker.has_disk_error) {
      worker.reports.at(run.plan.attempt_id).obstacle = StallCause::kNone;
      part.term_file.name = *worker.files.insert(name).first;
      part.term_file.size = size_bytes;
      file_contents[name] = {run.step_index, run.term_fraction * run.plan.members[rank].share, size_bytes};
      if (rank == 0) file_contents[name + ".state"] = {run.step_index, 0};
      if (rank == 0) part.state_file.name = *worker.files.insert(name + ".state").first;
    }
    worker.reports.at(run.plan.attempt_id).saved_part = part;
  }
  return has_disk_space;
}

void SimulatedCluster::advance_run(Run& run) {
  const SimulatedJob& job = run.job;
  const AttemptOrder* first_order = find_order(run.plan.members.front().worker.name, run.plan.attempt_id);
  const bool is_new_epoch = first_order != nullptr && (run.saved_at < 0 || first_order->plan.epoch > run.plan.epoch);
  // Until all members have the order for a resize, they go on in the present epoch.
  const bool is_interruptible =
      !costs.completes_steps || (run.elapsed_step_seconds == 0 && run.busy_until <= state.now);
  if (is_new_epoch && is_interruptible) enter_plan(run, first_order->plan);
  if (run.saved_at < 0) return;  // The members wait for each other's first orders.
  double speed = 1e9;
  bool lacks_memory = false;
  for (const Member& member : run.plan.members) {
    const SimulatedWorker& worker = workers.at(member.worker.name);
    const AttemptOrder* order = find_order(member.worker.name, run.plan.attempt_id);
    if (order == nullptr || (run.plan.members.size() > 1 && !worker.unreachable_peers.empty())) {
      return report_run(run, AttemptPhase::kInterrupted);
    }
    double thread_count = 0;
    for (const AttemptOrder& other : worker.orders) {
      if (!has_ended(worker.reports.at(other.plan.attempt_id).phase)) thread_count += other.thread_count;
    }
    const uint64_t used_bytes = member.share * kSimulatedBytesPerTerm * job.get_term_count(run.step_index + 1);
    const uint64_t available_bytes = get_available_bytes(worker, *order);
    const bool must_wait = worker.reports.at(run.plan.attempt_id).required_memory_bytes > available_bytes &&
                           !order->ignore_memory_estimate && is_interruptible;
    const bool is_last_step = run.plan.stop_step_index == run.step_index || order->directive == Directive::kSuspend;
    if (!must_wait && !is_last_step && (used_bytes > available_bytes || exceeds_partition_capacity(run))) {
      return report_run(run, AttemptPhase::kCapacityExceeded);
    }
    lacks_memory |= must_wait;
    const double thread_speedup = order->thread_count / (1 + costs.serial_fraction * (order->thread_count - 1));
    speed = std::min(speed, worker.speed * thread_speedup * std::min(1.0, worker.identity.thread_count / thread_count) /
                                member.share);
  }
  if (run.busy_until > state.now) return;
  first_order = find_order(run.plan.members.front().worker.name, run.plan.attempt_id);
  if ((first_order->directive == Directive::kSuspend && is_interruptible) ||
      run.plan.stop_step_index == run.step_index) {
    save_run(run);
    return report_run(run, AttemptPhase::kStopped);
  }
  if (run.step_index == job.step_count) {
    if (job.settings.keep_operator && !save_run(run)) return;
    return report_run(run, AttemptPhase::kFinished);
  }
  if (lacks_memory) return report_run(run, AttemptPhase::kWaitingForMemory);
  compute_step(run, speed);
  report_run(run, AttemptPhase::kRunning);
}

void SimulatedCluster::compute_step(Run& run, double speed) {
  const SimulatedJob& job = run.job;
  const double step_work = job.get_completed_work(run.step_index + 1) - job.get_completed_work(run.step_index);
  const double doubling_count = std::log2(run.plan.members.size());
  speed /= 1 + doubling_count * (job.spread_work_fraction + job.spread_step_seconds * speed / step_work);
  run.work += speed * kSimulatedTickSeconds;
  run.elapsed_step_seconds += (run.elapsed_step_seconds == 0 ? run.work / speed : kSimulatedTickSeconds);
  if (run.work < step_work) return;
  run.step_seconds = std::exchange(run.elapsed_step_seconds, 0) - (run.work - step_work) / speed;
  run.work = std::min(run.work - step_work, step_work);
  ++run.step_index;
  ++computed_step_count;
  computed_thread_seconds += step_work;
  const std::string& first_name = run.plan.members.front().worker.name;
  const bool is_settled = find_order(first_name, run.plan.attempt_id)->closed_step_index >= run.saved_step_index ||
                          !workers.at(first_name).reports.at(run.plan.attempt_id).saved_part;
  const bool is_finished = costs.completes_steps && run.step_index == job.step_count;
  if (is_settled && !is_finished &&
      state.now > run.saved_at + std::min(job.save_interval_seconds,
                                          find_order(first_name, run.plan.attempt_id)->saves_early ? 20 : HUGE_VAL))
    save_run(run);
}

}  // namespace paulimesh
