#pragma once

#include <cstddef>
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

}  // namespace paulimesh
