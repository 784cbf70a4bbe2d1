#pragma once

// For tests: model workers and a model etcd around the real decision logic, on a simulated clock.

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/requests/job_status.h"
#include "coordinator/state/cluster_state.h"
#include "protocol/ended_attempts.h"

namespace paulimesh {

inline constexpr uint64_t kSimulatedBytesPerTerm = 40;

// The term count rises linearly to `term_count`, and a step's work is proportional to it.
struct SimulatedJob {
  std::string user = "ada";
  uint64_t term_count = 1000;
  double thread_seconds = 1;
  uint64_t step_count = 20;
  int32_t priority = 0;
  JobSettings settings{};
  double save_interval_seconds = 5;
};

struct SimulatedWorker {
  WorkerIdentity identity;
  bool is_alive = true;
  bool has_registered = false;
  bool has_disk_error = false;
  bool receives_orders = true;
  bool has_applied_state = false;
  uint64_t incarnation = 0;
  std::set<std::string> files;
  std::set<std::string> reported_files;
  std::vector<AttemptOrder> orders;
  std::vector<ForecastOrder> pilots;
  std::map<uint64_t, AttemptReport> reports;
  EndedAttempts ended_attempts;
  std::vector<std::string> unreachable_peers;
};

class SimulatedCluster {
 public:
  SimulatedCluster(uint32_t worker_count, uint32_t thread_count, uint64_t memory_bytes, ControlOptions options = {});

  std::string submit_job(const SimulatedJob& job);
  void add_worker(const std::string& name, uint32_t thread_count, uint64_t memory_bytes);
  void kill_worker(const std::string& name);
  void restart_worker(const std::string& name);
  // Discards the leader's state, and loads a new one from what is durable.
  void replace_leader();

  void advance_time(double seconds);
  // Returns whether `is_done` became true within `seconds`.
  bool run_until(const std::function<bool()>& is_done, double seconds = 1000);
  bool run_until_state(const std::string& job_id, JobState expected_state, double seconds = 1000);
  bool run_until_idle(double seconds = 1000);

  [[nodiscard]] JobStatus get_status(const std::string& job_id) const;
  [[nodiscard]] size_t count_events(const std::string& name) const;
  [[nodiscard]] size_t count_files() const;

  ClusterState state;
  std::map<std::string, SimulatedWorker> workers;
  std::map<std::string, std::string> etcd;
  bool has_quorum = true;
  uint64_t computed_step_count = 0;
  std::vector<ControlEvent> events;

 private:
  struct Run {
    AttemptPlan plan;
    uint64_t step_index = 0;
    double work = 0;
    double step_seconds = 0;
    double saved_at = 0;
    uint64_t saved_step_index = 0;
    bool has_ended = false;
  };

  void run_tick();
  void exchange_messages(SimulatedWorker& worker);
  void commit_writes();
  void advance_run(Run& run);
  bool enter_plan(Run& run, const AttemptPlan& plan);
  void save_run(Run& run);
  void report_run(Run& run, AttemptPhase phase);
  [[nodiscard]] const AttemptOrder* find_order(const std::string& worker_name, uint64_t attempt_id) const;
  [[nodiscard]] uint64_t get_term_count(const Run& run, uint64_t step_index) const;
  [[nodiscard]] bool exceeds_partition_capacity(const Run& run) const;

  std::map<std::string, SimulatedJob> jobs_;
  std::map<uint64_t, Run> runs_;
  uint64_t sequence_number_ = 0;
};

}  // namespace paulimesh
