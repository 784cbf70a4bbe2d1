#include "accuracy/budget/task_balancer.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <numeric>
#include <vector>

#include "engine/matrix/worker_exchange.h"

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// A round takes three message phases, or about 20 ms between machines. journal/correction-speed.md has the gains.
constexpr int kMaxRoundCount = 4;
constexpr double kMinSplitSeconds = 0.2;
// Below this mean cost of a worker, no task moves.
constexpr uint64_t kMinBalancedCost = 10'000'000;
// Of the remaining time. The rest absorbs the errors of the costs and the speeds.
constexpr double kRoundShare = 0.75;
// No task moves unless the slowest worker would need this multiple of the mean time.
constexpr double kMinImbalance = 1.05;
constexpr Seconds kIdleTaskDuration(0.004);
// The mean speed starts at the nominal one, with the weight of this cost.
constexpr double kPriorCost = 2e7;
// A worker's speed starts at the mean, with the weight of this share of the mean remaining cost. So the noise of a
// small measurement moves no large load.
constexpr double kPriorShare = 0.25;

struct WorkerLoad {
  double cost = 0;
  double speed = 0;  // In cost per second.
};

struct WorkerReport {
  double cost = 0;
  double thread_count = 0;
  double measured_cost = 0;
  double measured_thread_seconds = 0;
};

std::vector<WorkerLoad> estimate_loads(std::span<const WorkerReport> reports) {
  WorkerReport sum{.measured_cost = kPriorCost, .measured_thread_seconds = 1e-9 * kPriorCost};
  for (const WorkerReport& report : reports) {
    sum.cost += report.cost;
    sum.measured_cost += report.measured_cost;
    sum.measured_thread_seconds += report.measured_thread_seconds;
  }
  const double prior_cost = std::max(kPriorCost, kPriorShare * sum.cost / static_cast<double>(reports.size()));
  const double prior_seconds = prior_cost * sum.measured_thread_seconds / sum.measured_cost;
  std::vector<WorkerLoad> loads;
  for (const WorkerReport& report : reports) {
    loads.push_back({report.cost, report.thread_count * (report.measured_cost + prior_cost) /
                                      (report.measured_thread_seconds + prior_seconds)});
  }
  return loads;
}

struct RoundPlan {
  std::vector<double> exported_costs;  // By receiver.
  double seconds = 0;
  bool is_balanced = false;
  bool is_last = false;
};

// All workers compute the same plan, apart from `exported_costs`.
RoundPlan plan_round(std::span<const WorkerLoad> loads, uint32_t rank, bool may_split) {
  double cost = 0;
  double speed = 0;
  double max_seconds = 0;
  for (const WorkerLoad& load : loads) {
    cost += load.cost;
    speed += load.speed;
    max_seconds = std::max(max_seconds, load.cost / load.speed);
  }
  const double mean_seconds = cost / speed;
  const bool is_small = cost < static_cast<double>(kMinBalancedCost * loads.size());
  const bool is_last = is_small || !may_split || mean_seconds < kMinSplitSeconds;
  const double share = is_last ? 1 : kRoundShare;
  RoundPlan plan{std::vector<double>(loads.size()), share * mean_seconds,
                 is_small || max_seconds < kMinImbalance * mean_seconds, is_last};
  std::vector<double> surpluses;
  for (const WorkerLoad& load : loads) surpluses.push_back(share * (load.cost - mean_seconds * load.speed));
  for (size_t sender = 0, receiver = 0; sender <= rank && receiver < loads.size();) {
    if (surpluses[sender] <= 0) {
      ++sender;
    } else if (surpluses[receiver] >= 0) {
      ++receiver;
    } else {
      const double moved_cost = std::min(surpluses[sender], -surpluses[receiver]);
      surpluses[sender] -= moved_cost;
      surpluses[receiver] += moved_cost;
      if (sender == rank) plan.exported_costs[receiver] = moved_cost;
    }
  }
  return plan;
}

}  // namespace

// One call of run_tasks. Tasks run from the first on, and are exported from the last on.
class TaskBalancer::Run {
 public:
  Run(const matrix::MatrixContext& context, History& history, std::span<const TaskCost> costs, MovableTasks& tasks)
      : context_(context),
        history_(history),
        costs_(costs),
        tasks_(tasks),
        end_task_(costs.size()),
        reply_reservation_(context.budget) {}

  void run_rounds() {
    const WorkerGroup::IdleTask idle_task(context_.workers, [this] { return run_own_tasks(kIdleTaskDuration); });
    bool has_moved_tasks = false;
    for (int round = 1;; ++round) {
      const RoundPlan plan = plan_round(gather_loads(), context_.workers.get_rank(), round < kMaxRoundCount);
      const Clock::time_point start_time = Clock::now();
      if (!plan.is_balanced) run_requests(export_tasks(plan.exported_costs));
      has_moved_tasks |= !plan.is_balanced;
      if (plan.is_last) break;
      run_own_tasks(Seconds(plan.seconds) - (Clock::now() - start_time));
    }
    if (has_moved_tasks) exchange_replies();
    run_own_tasks(Seconds::max());
  }

 private:
  [[nodiscard]] uint64_t sum_costs(size_t begin, size_t end) const {
    return std::transform_reduce(costs_.data() + begin, costs_.data() + end, uint64_t{0}, std::plus(),
                                 [](const TaskCost& cost) { return cost.total; });
  }

  std::vector<WorkerLoad> gather_loads() {
    const WorkerReport own_report{static_cast<double>(sum_costs(next_task_, end_task_)),
                                  static_cast<double>(context_.pool.get_thread_count()), history_.cost,
                                  history_.thread_seconds};
    using ReportWords = std::array<uint64_t, sizeof(WorkerReport) / sizeof(uint64_t)>;
    constexpr size_t kWordCount = std::tuple_size_v<ReportWords>;
    std::vector<uint64_t> words(kWordCount * context_.workers.get_size());
    std::ranges::copy(std::bit_cast<ReportWords>(own_report), &words[kWordCount * context_.workers.get_rank()]);
    context_.workers.sum_words(words);
    std::vector<WorkerReport> reports;
    for (size_t first = 0; first < words.size(); first += kWordCount) {
      ReportWords report;
      std::copy_n(&words[first], kWordCount, report.begin());
      reports.push_back(std::bit_cast<WorkerReport>(report));
    }
    return estimate_loads(reports);
  }

  // Returns false if no task was left.
  bool run_own_tasks(Seconds duration) {
    if (next_task_ == end_task_) return false;
    const Clock::time_point start_time = Clock::now();
    std::atomic<size_t> next_task = next_task_;
    context_.pool.run_tasks(context_.pool.get_thread_count(), [&](size_t, uint32_t thread_index) {
      do {
        const size_t task = next_task++;
        if (task >= end_task_) return;
        tasks_.run_task(task, thread_index);
      } while (Clock::now() - start_time < duration);
    });
    const size_t first_task = std::exchange(next_task_, std::min<size_t>(next_task, end_task_));
    history_.cost += static_cast<double>(sum_costs(first_task, next_task_));
    history_.thread_seconds += Seconds(Clock::now() - start_time).count() * context_.pool.get_thread_count();
    return true;
  }

  std::vector<matrix::Section> export_tasks(std::span<const double> exported_costs) {
    const size_t end_task = end_task_;
    std::vector<matrix::Section> requests;
    double unexported_cost = 0;
    for (uint32_t peer = 0; peer < exported_costs.size(); ++peer) {
      if (exported_costs[peer] == 0) continue;
      for (unexported_cost += exported_costs[peer]; unexported_cost > 0 && end_task_ > next_task_;) {
        unexported_cost -= static_cast<double>(costs_[--end_task_].movable);
        requests.push_back({peer, {}});
      }
    }
    context_.pool.run_tasks(requests.size(), [&](size_t index, uint32_t thread_index) {
      requests[index].bytes = tasks_.export_task(end_task - 1 - index, thread_index);
    });
    return requests;
  }

  void run_requests(std::vector<matrix::Section> own_requests) {
    uint32_t unused_maximum = 0;
    const matrix::Inbox inbox(context_, std::move(own_requests), unused_maximum);
    const std::span requests = inbox.get_sections();
    const size_t first_reply = replies_.size();
    replies_.resize(first_reply + requests.size());
    context_.pool.run_tasks(requests.size(), [&](size_t index, uint32_t thread_index) {
      replies_[first_reply + index] = {requests[index].peer, tasks_.run_request(requests[index].bytes, thread_index)};
    });
    uint64_t byte_count = 0;
    for (const matrix::Section& reply : replies_) byte_count += reply.bytes.capacity();
    reply_reservation_.set_bytes(byte_count);
  }

  void exchange_replies() {
    reply_reservation_.set_bytes(0);
    uint32_t unused_maximum = 0;
    const matrix::Inbox inbox(context_, std::move(replies_), unused_maximum);
    context_.pool.run_tasks(inbox.get_sections().size(),
                            [&](size_t index, uint32_t) { tasks_.import_reply(inbox.get_sections()[index].bytes); });
  }

  const matrix::MatrixContext& context_;
  History& history_;
  std::span<const TaskCost> costs_;
  MovableTasks& tasks_;
  size_t next_task_ = 0;
  size_t end_task_;
  std::vector<matrix::Section> replies_;
  Reservation reply_reservation_;
};

void TaskBalancer::run_tasks(std::span<const TaskCost> costs, MovableTasks& tasks) {
  history_ = {history_.cost / 2, history_.thread_seconds / 2};
  Run(context_, history_, costs, tasks).run_rounds();
}

}  // namespace paulimesh
