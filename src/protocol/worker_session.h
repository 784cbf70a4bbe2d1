#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "http/cluster_config.h"
#include "protocol/messages.h"

namespace paulimesh {

// The worker as WorkerSession sees it. Methods are called from the session's threads, with no session lock held.
class WorkerDelegate {
 public:
  virtual ~WorkerDelegate() = default;
  virtual WorkerReport get_report() = 0;
  // Must not block. Never called concurrently, and never with the state of a deposed leader.
  virtual void apply_desired_state(const DesiredState& state) = 0;
  // Neither may block. The worker registers with the last recorded version of each store.
  virtual CatalogVersions get_catalog_versions() { return {}; }
  virtual void record_catalog_version(const std::string& /*store_id*/, const CatalogVersion& /*version*/) {}
};

// A worker's connection to the leader: heartbeats, the long poll for the desired state, fail-over and fencing.
// Thread-safe.
class WorkerSession {
 public:
  // `file_names` are the complete files on the worker's disk.
  WorkerSession(const ClusterConfig& config, const WorkerIdentity& identity, const std::vector<std::string>& file_names,
                WorkerDelegate& delegate);
  ~WorkerSession();
  WorkerSession(const WorkerSession&) = delete;
  WorkerSession& operator=(const WorkerSession&) = delete;

  void start_threads();
  // Announces a planned stop, and returns whether the leader has released the worker. It gives up after
  // kWorkerStopTimeout, or sooner without a leader.
  bool wait_for_release();
  // Joins the threads, and makes fetch_job throw.
  void stop_threads();

  // Sends a heartbeat at once; calls in quick succession are merged. Call it when an attempt changes its phase or
  // epoch, saves a part, or doubles its term count. Otherwise heartbeats are periodic.
  void request_heartbeat();

  // Update the inventory that the leader sees, and request a heartbeat. Add uploaded files too. Remove
  // a file that proves corrupt or missing.
  void add_file(const std::string& name);
  void remove_file(const std::string& name);

  // Returns the text for parse_job. Cache the result by (job_id, job_revision). Waits while there is no leader. Throws
  // std::runtime_error.
  std::string fetch_job(const std::string& job_id, uint64_t job_revision);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace paulimesh
