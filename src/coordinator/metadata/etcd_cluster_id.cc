#include "coordinator/metadata/etcd_cluster_id.h"

#include <algorithm>
#include <random>

namespace paulimesh {
namespace {

// An id has this tag in its high 24 bits, the count in the next 12, one bit for the cause, and 27 random bits.
constexpr uint64_t kClusterIdTag = 0x706d66;
constexpr int kTagShift = 40;
constexpr int kCountShift = 28;
constexpr uint32_t kMaxForcedStartCount = 0xfff;
constexpr uint64_t kChangedHostsBit = uint64_t{1} << (kCountShift - 1);

}  // namespace

uint64_t make_rebuilt_cluster_id(uint64_t previous_id, RebuildCause cause) {
  const uint64_t count = std::min(get_forced_start_count(previous_id) + 1, kMaxForcedStartCount);
  return kClusterIdTag << kTagShift | count << kCountShift |
         (cause == RebuildCause::kChangedHosts ? kChangedHostsBit : 0) |
         (std::random_device()() & (kChangedHostsBit - 1));
}

uint32_t get_forced_start_count(uint64_t cluster_id) {
  return cluster_id >> kTagShift == kClusterIdTag ? (cluster_id >> kCountShift) & kMaxForcedStartCount : 0;
}

bool is_rebuilt_for_changed_hosts(uint64_t cluster_id) {
  return get_forced_start_count(cluster_id) > 0 && (cluster_id & kChangedHostsBit) != 0;
}

}  // namespace paulimesh
