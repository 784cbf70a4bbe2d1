#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/metadata/transaction_history.h"
#include "launcher/etcd_log.h"

namespace paulimesh {

struct EtcdMemberStatus {
  bool is_running = false;
  LogPosition position{};     // Empty for a member that has not completed a join.
  bool is_damaged = false;    // The stopped member's database has failed its check, or etcd has exited on its data.
  bool has_data = false;      // Also if `position` is empty.
  bool is_relocated = false;  // Its own peer URL on the disk, or those of most voters, are not the configured ones.
  uint64_t cluster_id = 0;    // This and `voter_count` are 0 if unknown.
  size_t voter_count = 0;
  StoreHistory history{};
  bool is_stalled = false;  // Set by the observer: the member has not started for a long time.
  // Random. Empty if the member has voted or is not ready to start, and no value before version 0.4.0.
  std::optional<std::string> bootstrap_nonce{};
  std::set<std::string> configured_peer_urls{};  // Of all members in its deployment file.
  // Of a member without data: another machine name under which its `data_directory` has etcd data.
  std::string unlisted_name{};
  // A snapshot has replaced the database, and is not yet known to have all writes of the previous one.
  bool has_unchecked_snapshot = false;
  uint64_t member_id = 0;                           // 0 if unknown.
  std::optional<TransactionId> last_transaction{};  // That may have been confirmed, also if only the log has it.
  // Of a member without data: a directory in which a worker of its machine has files of jobs.
  std::string worker_file_directory{};
  bool has_creation_token = false;
};

// The status of a machine with any roles.
struct MachineReport {
  std::string name;
  bool has_etcd_role = false;
  EtcdMemberStatus status;
  bool is_status_unknown = false;  // The supervisor responds, but its read of the disk has failed or timed out.
};

// Returns a message that names the first of `reports` with an unknown status, with the remedy, or an empty string.
std::string explain_unknown_status(const std::vector<MachineReport>& reports);

// One entry for each configured member, without a value if its machine is unreachable.
using EtcdStatuses = std::vector<std::optional<EtcdMemberStatus>>;

enum class EtcdStartAction : uint8_t { kWait, kBootstrap, kStartFromDisk, kRebuild };

// Decides how a stopped member starts while the others have no quorum that it could join.
//
// Any one disk may be empty or outdated, so an acknowledged write may survive on a single member. The most up-to-date
// log of all has it. Members therefore start in the order of their logs until they are a majority, which then contains
// that log and can only elect a member that holds it. The rest join that quorum.
//
// A damaged disk counts as an empty one, unless no majority could start without it. So does a disk of another cluster
// than the one that was forced last or, of those, has a majority.
//
// A relocated disk never starts. If the others cannot do without it, the most up-to-date one becomes a new cluster. A
// damaged one never does beside an intact one.
//
// That needs all members. With `may_trust_disk` the member also starts from its disk if only a majority is reachable.
// A stalled member then counts as unreachable.
EtcdStartAction choose_etcd_start_action(size_t member_index, const EtcdStatuses& reported_statuses,
                                         bool may_trust_disk);

// Returns whether kBootstrap may create a cluster.
bool is_creation_requested(const EtcdStatuses& statuses);

// Returns why no empty cluster may start beside the machines of `reports`, with the remedy, or an empty string.
std::string find_bootstrap_obstacle(const std::vector<MachineReport>& reports);

// Returns the --initial-cluster-token for kBootstrap, or no value while a member has no nonce. etcd derives its ids
// from the token and the peer URLs, so a member of an earlier cluster on the same machines cannot take part in the new
// one.
std::optional<std::string> make_cluster_token(const EtcdStatuses& statuses);

// Returns whether the running member has no data, and another one runs with a different cluster id. Their tokens differ
// if a disk was replaced before the first election.
bool has_conflicting_bootstrap(size_t member_index, const EtcdStatuses& statuses);

}  // namespace paulimesh
