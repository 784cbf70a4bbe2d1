#include "coordinator/state/arithmetic_version.h"

#include <algorithm>

namespace paulimesh {
namespace {

bool has_live_worker(const ClusterState& state, uint32_t version) {
  return std::ranges::any_of(state.workers, [&](const auto& entry) {
    return entry.second.is_up && supports_arithmetic_version(entry.second.get_identity(), version);
  });
}

}  // namespace

uint32_t choose_arithmetic_version(const ClusterState& state) {
  for (uint32_t version = kArithmeticVersion; version >= kMinArithmeticVersion; --version) {
    if (has_live_worker(state, version)) return version;
  }
  return kArithmeticVersion;
}

bool is_arithmetic_version_available(const ClusterState& state, uint32_t version) {
  return (version >= kMinArithmeticVersion && version <= kArithmeticVersion) || has_live_worker(state, version);
}

}  // namespace paulimesh
