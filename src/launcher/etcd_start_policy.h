#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "launcher/etcd_disk.h"

namespace paulimesh {

struct EtcdMemberStatus {
  bool is_running = false;
  LogPosition position;     // Empty for a member that has not completed a join.
  bool is_damaged = false;  // The stopped member's database has failed its check, or etcd has exited on its data.
};

// One entry for each configured member, without a value if its machine is unreachable.
using EtcdStatuses = std::vector<std::optional<EtcdMemberStatus>>;

enum class EtcdStartAction : uint8_t { kWait, kBootstrap, kStartFromDisk };

// Decides how a stopped member starts while the others have no quorum that it could join.
//
// Any one disk may be empty or outdated, so an acknowledged write may survive on a single member. The most up-to-date
// log of all has it. Members therefore start in the order of their logs until they are a majority, which then contains
// that log and can only elect a member that holds it. The rest join later as learners.
//
// A damaged disk counts as an empty one, unless no majority could start without it.
//
// That needs all members. With `may_trust_disk` the member also starts if only a majority is reachable.
EtcdStartAction choose_etcd_start_action(size_t member_index, const EtcdStatuses& statuses, bool may_trust_disk);

}  // namespace paulimesh
