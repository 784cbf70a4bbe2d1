#pragma once

// For tests: model workers and a model etcd around the real decision logic, on a simulated clock.

#include <cmath>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"
#include "coordinator/state/job_status.h"
#include "protocol/ended_attempts.h"

namespace paulimesh {

inline constexpr uint64_t kSimulatedBytesPerTerm = 40;
inline constexpr double kSimulatedTickSeconds = 0.1;

// The term count rises to `term_count`, and a step's work is proportional to it.
struct SimulatedJob {
  std::string user = "ada";
  uint64_t term_count = 1000;
  double thread_seconds = 1;
  uint64_t step_count = 20;
  int32_t priority = 0;
  JobSettings settings{};
  double save_interval_seconds = 5;
  double forecast_factor = 1;  // Of the pilot's figures over the true ones; 0 if the pilot fails.
  std::vector<std::string> run_digests{};
  double step_growth = 0;      // The ratio of successive steps' term counts; 0 for linear growth.
  double growth_exponent = 0;  // If positive, the term count is this power of the step index instead.
  double run_growth =
      1;  // The ratio of successive runs' sizes, as in a list of cutoffs. The other fields are the last run's.
  double growth_estimate_factor = 1;  // Of a member's estimate of the next step's new terms over the true count.
  double pilot_seconds = 0;
  uint64_t layers_per_step = 1;
  double timing_factor = 1;  // Of the pilot's time for a unit of work over the true one.
  bool has_orbits = true;
  bool has_gradient = false;
  // What each doubling of a run's workers adds to its work, and to the time of each step.
  double spread_work_fraction = 0;
  double spread_step_seconds = 0;
  bool has_layer_rule = false;

  // Both are after `step_index` steps.
  [[nodiscard]] uint64_t get_term_count(uint64_t step_index) const;
  [[nodiscard]] double get_completed_work(uint64_t step_index) const;
  [[nodiscard]] SimulatedJob select_run(uint32_t run_index) const;
  [[nodiscard]] RunForecast make_run_forecast() const;
  [[nodiscard]] ForecastReport make_forecast(const ForecastOrder& order) const;
};

// The defaults make everything but computation free.
struct SimulatedCosts {
  bool completes_steps = false;  // Whether a resize or suspension waits for the end of the step.
  // Of each member.
  double moved_bytes_per_second = HUGE_VAL;
  double saved_bytes_per_second = HUGE_VAL;  // Also of a restore.
  double serial_fraction = 0;                // Of the work, in Amdahl's law.
};

// Applies to each message between the leader and a worker. Random delays also reorder them.
struct MessageFaults {
  double max_delay_seconds = 0;
  double loss_probability = 0;
  double duplication_probability = 0;
};

// What a checkpoint file holds.
struct SimulatedFile {
  uint64_t step_index = 0;
  double term_fraction = 0;
  uint64_t size_bytes = 0;
};

struct SimulatedWorker {
  WorkerIdentity identity;
  double speed = 1;  // Of one thread. `identity` has the measured value.
  bool is_alive = true;
  bool has_registered = false;
  bool has_disk_error = false;
  uint64_t disk_bytes = UINT64_MAX;
  bool receives_orders = true;
  bool sends_files = true;
  double received_bytes_per_second = HUGE_VAL;  // Shared by its copies.
  std::map<std::string, double> copied_bytes;   // Of the ordered copies, if that rate is finite.
  WorkerReport base_report;                     // Each heartbeat starts from it.
  bool has_applied_state = false;
  uint64_t incarnation = 0;
  std::set<std::string> files;
  std::set<std::string> damaged_files;  // Those of `files` that a read would discard.
  std::map<std::string, uint64_t> verified_files;
  std::set<std::string> reported_files;
  std::map<std::string, bool> file_changes;  // Those that no reply has confirmed.
  uint64_t pending_sequence_number = 0;      // Of the heartbeat that awaits its reply.
  double heartbeat_deadline = 0;
  std::pair<uint64_t, uint64_t> applied_version;  // The leader's term, and the version of its desired state.
  std::vector<AttemptOrder> orders;
  std::map<ForecastOrder, double> pilots;  // With the time at which each ends.
  std::map<uint64_t, AttemptReport> reports;
  EndedAttempts ended_attempts;
  CatalogVersions catalog_versions;
  std::vector<std::string> unreachable_peers;
};

// Returns the value of the environment variable, if it is set.
uint64_t read_seed_count(const char* variable_name, uint64_t default_count);
// Returns the digest of a run's operator after `step_index` steps, if it holds `term_fraction` of its terms.
std::string format_simulated_digest(const std::string& job_id, uint32_t run_index, uint64_t step_index,
                                    double term_fraction = 1);

class SimulatedCluster {
 public:
  SimulatedCluster(uint32_t worker_count, uint32_t thread_count, uint64_t memory_bytes, ControlOptions options = {});

  std::string submit_job(const SimulatedJob& job);
  void add_worker(const std::string& name, uint32_t thread_count, uint64_t memory_bytes);
  void kill_worker(const std::string& name);
  // As by SIGTERM: the worker exits once the leader releases it.
  void stop_worker(const std::string& name);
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
  [[nodiscard]] uint64_t count_free_bytes(const SimulatedWorker& worker) const;

  ClusterState state;
  std::map<std::string, SimulatedWorker> workers;
  std::map<std::string, std::string> etcd;
  std::map<std::string, SimulatedJob> jobs;
  std::map<std::string, SimulatedFile> file_contents;
  std::map<std::string, std::map<uint32_t, std::shared_ptr<const RunOutcome>>> outcomes;  // Of the ended jobs.
  bool has_quorum = true;
  std::string etcd_cluster_id = "1";
  SimulatedCosts costs;
  MessageFaults message_faults;
  std::mt19937_64 generator{0};
  uint64_t computed_step_count = 0;
  double computed_thread_seconds = 0;  // Of the completed steps, with repetitions and without overhead.
  std::vector<ControlEvent> events;

 private:
  struct Run {
    AttemptPlan plan;
    SimulatedJob job;
    uint64_t step_index = 0;
    double term_fraction = 1;  // Differs from 1 after terms were lost, repeated or taken from another layer.
    double work = 0;
    double step_seconds = 0;
    double elapsed_step_seconds = 0;  // 0 between steps.
    double busy_until = 0;            // With a move, a save or a restore.
    double saved_at = 0;
    uint64_t saved_step_index = 0;
    bool has_ended = false;
  };

  void run_tick();
  void send_message(const std::function<void()>& deliver);
  void send_heartbeat(SimulatedWorker& worker);
  void send_desired_state(SimulatedWorker& worker);
  void apply_desired_state(SimulatedWorker& worker, const DesiredState& desired);
  bool restore_run(Run& run, const CheckpointSource& checkpoint);
  void commit_writes();
  void advance_copies(SimulatedWorker& worker);
  void advance_run(Run& run);
  void compute_step(Run& run, double speed);
  void add_transfer_time(Run& run, double term_fraction, double bytes_per_second);
  bool enter_plan(Run& run, const AttemptPlan& plan);
  // Returns false if a member's disk is too small for its part.
  bool save_run(Run& run);
  void report_run(Run& run, AttemptPhase phase);
  [[nodiscard]] const AttemptOrder* find_order(const std::string& worker_name, uint64_t attempt_id) const;
  static bool exceeds_partition_capacity(const Run& run);

  std::map<uint64_t, Run> runs_;
  std::multimap<double, std::function<void()>> messages_;  // By the time of arrival.
  uint64_t sequence_number_ = 0;
};

}  // namespace paulimesh
