#include "coordinator/state/unique_numbers.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/sha256.h"
#include "coordinator/state/accounts.h"

namespace paulimesh {
namespace {

// Leader terms are Unix seconds at least, so numbers exceed the microseconds that were sequence numbers before 0.4.0.
constexpr int kTermShift = 20;
// A leader reserves numbers this far ahead, since it may lose its term before the reservation is durable.
constexpr uint64_t kReservedNumberCount = uint64_t{1} << (kTermShift - 1);

}  // namespace

void begin_leader_term(ClusterState& state) {
  ClusterRecord& cluster = state.cluster;
  // The clock keeps terms increasing when etcd is restored from a backup.
  cluster.leader_term = std::max({cluster.leader_term + 1, cluster.reserved_term + 1, cluster.incomplete_term + 1,
                                  static_cast<uint64_t>(state.now)});
  queue_put(state, kClusterKey, encode_record(cluster));
}

uint64_t create_unique_number(ClusterState& state) {
  ClusterRecord& cluster = state.cluster;
  const uint64_t number = (cluster.leader_term << kTermShift) + ++state.number_count;
  if (const uint64_t term = (number + kReservedNumberCount) >> kTermShift;
      term > std::max(cluster.leader_term, cluster.reserved_term)) {
    cluster.reserved_term = term;
    queue_put(state, kClusterKey, encode_record(cluster));
  }
  return number;
}

bool is_number_of_current_term(const ClusterState& state, uint64_t number) {
  const uint64_t base_number = state.cluster.leader_term << kTermShift;
  return number > base_number && number <= base_number + state.number_count;
}

uint64_t get_number_term(uint64_t number) { return number >> kTermShift; }

uint64_t create_revision(ClusterState& state, const FileReference& input) {
  constexpr size_t kDigitCount = 15;
  // The job file counts too, since a backup that is restored under a wrong clock can repeat a term.
  const std::string digest =
      compute_sha256(fmt::format("{} {} {}", create_unique_number(state), input.name, input.checksum));
  return 1 + std::stoull(digest.substr(0, kDigitCount), nullptr, 16);
}

}  // namespace paulimesh
