#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <set>
#include <stdexcept>
#include <vector>

#include "coordinator/metadata/etcd_writer.h"
#include "coordinator/metadata/verified_reader.h"
#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Another coordinator is, or may become, the leader.
class LeadershipLost : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Removes from `writes` as many as fit one etcd transaction.
std::vector<MetadataWrite> take_write_batch(std::deque<MetadataWrite>& writes);

// One leader's reads and fenced writes. Methods throw EtcdError.
class MetadataStore {
 public:
  MetadataStore(const ClusterConfig& config, int64_t leader_revision);

  // Starts a leader term, and loads everything but the finished jobs, the tombstones and the blobs.
  void load_state(ClusterState& state, const std::function<bool()>& is_cancelled);
  // Calls `visit_page` from several threads.
  void read_finished_jobs(const std::function<void(std::vector<JobRecord> records)>& visit_page,
                          const std::function<bool()>& is_cancelled);
  std::optional<JobRecord> read_finished_job(const std::string& job_id);
  std::vector<TombstoneRecord> read_tombstones(const std::function<bool()>& is_cancelled);
  // Lists the blobs that may be deleted if no record refers to them: none unless two members have supplied every
  // record.
  void read_blob_names(const std::function<void(const std::string& name)>& visit_name,
                       const std::function<bool()>& is_cancelled);
  std::string read_blob(const std::string& name);

  // Applies `batch` exactly once, even if an earlier try is still in transit: after EtcdError, call it again with the
  // same batch. Throws LeadershipLost. One thread calls it.
  void write_batch(const std::vector<MetadataWrite>& batch);
  // Compares the members' copies of the fencing keys. Once an hour, and when a member has joined, it compares all
  // records, and adds the checksums that earlier versions did not write.
  void scrub_records(const std::function<bool()>& is_cancelled);
  // Discards the history before the previous call.
  void compact_history();
  void shut_down();

 private:
  // Throws LeadershipLost if the loaded state may lack a record.
  void check_loaded_state() const;
  JobRecord decode_job(const EtcdEntry& entry);
  // Returns whether all intact records have a checksum now. Those of a page that was not compared get none.
  bool add_checksums(const std::vector<EtcdEntry>& entries, bool is_compared);

  EtcdClient etcd_;
  VerifiedReader reader_{etcd_};
  EtcdWriter writer_{etcd_};
  int64_t leader_revision_;
  uint64_t leader_term_ = 0;
  std::string leader_nonce_;
  std::string stored_history_;  // The value of kHistoryKey when this leader started.
  uint64_t transaction_count_ = 0;
  std::string transaction_id_;  // The value of kTransactionKey; empty if there is none.
  int64_t compaction_revision_ = 0;
  EtcdClient::Clock::time_point next_scrub_time_;
  std::set<std::string> scrubbed_member_ids_;
  Mutex mutex_;
  std::set<std::string> damaged_job_ids_ PAULIMESH_GUARDED_BY(mutex_);
};

}  // namespace paulimesh
