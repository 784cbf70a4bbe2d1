#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "coordinator/metadata/etcd_link_check.h"
#include "coordinator/runtime/blob_store.h"
#include "coordinator/runtime/blob_streams.h"
#include "coordinator/runtime/metadata_store.h"
#include "coordinator/runtime/plan_packer.h"
#include "coordinator/runtime/shared_state.h"
#include "protocol/control_messages.h"

namespace paulimesh {

// One leader term: the state, and the threads that load it, decide on it and write it to etcd.
class Leader {
 public:
  Leader(const ClusterConfig& config, const ControlOptions& options, int64_t leader_revision, EventSink event_sink);
  ~Leader();
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;

  // Whether the state is loaded and the term is durable, so that requests may be served.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Whether the term has ended because it could not load its records from two etcd members.
  [[nodiscard]] bool lacks_second_member() const { return lacks_second_member_; }
  // The result of has_lost_remote_machines in the last update.
  [[nodiscard]] bool has_lost_other_machines() const { return has_lost_other_machines_; }
  SharedState& get_shared_state() { return shared_; }
  BlobStore& get_blob_store() { return blobs_; }
  [[nodiscard]] const BlobStreams& get_blob_streams() const { return streams_; }
  // Returns null for plain TCP.
  [[nodiscard]] const TlsContext* get_tls_context() const { return tls_.get(); }

  // The following methods throw RequestError.
  HeartbeatReply handle_heartbeat(Heartbeat heartbeat);
  PollReply handle_poll(const PollRequest& request);
  // Makes sure that the job, if it exists, is in the state although the finished jobs may still be loading.
  void preload_job(const std::string& job_id, bool is_submission = false);

 private:
  void request_stop();
  void run_thread(void (Leader::*function)());
  void run_commit_loop();
  void run_update_loop();
  void run_maintenance_loop();
  bool retry_etcd_step(const std::function<void()>& run_step);
  bool commit_writes();
  PollReply wait_for_desired_state(const PollRequest& request, LargePlans& large_plans);

  const std::unique_ptr<TlsContext> tls_;
  SharedState shared_;
  MetadataStore metadata_;
  EtcdLinkCheck link_check_;
  BlobStore blobs_;
  const BlobStreams streams_{shared_, blobs_, tls_.get()};
  PlanPacker plan_packer_;
  std::atomic<bool> is_ready_ = false;
  std::atomic<bool> lacks_second_member_ = false;
  std::atomic<bool> has_lost_other_machines_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace paulimesh
