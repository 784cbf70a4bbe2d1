#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>

#include "coordinator/metadata/etcd_client.h"

namespace paulimesh {

struct DivergedMembers {
  std::set<std::string> member_ids;
  size_t response_count = 0;  // Including the diverged ones.
};

// Each member evaluates a transaction's conditions itself, so one with a damaged fencing key skips the leader's writes
// from then on, and passes that state on with its snapshots. Finds the members that lack a transaction which another
// had applied before, even if they are the majority. Throws EtcdError.
DivergedMembers find_diverged_members(EtcdClient& etcd);

// Returns the id of a member whose revision exceeds that of two others, although they have all its transactions. A
// database with a damaged compaction revision has that effect. Throws EtcdError.
std::optional<std::string> find_member_with_excess_revision(EtcdClient& etcd);

// Throws EtcdError unless a majority of the other voters responds. With --strict-reconfig-check=false, etcd itself
// accepts a removal that ends its quorum.
void check_quorum_without_member(EtcdClient& etcd, const std::string& member_id);

}  // namespace paulimesh
