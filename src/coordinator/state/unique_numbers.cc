#include "coordinator/state/unique_numbers.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/accounts.h"

namespace paulimesh {
namespace {

// Leader terms are Unix seconds at least, so numbers exceed the microseconds that were sequence numbers before 0.4.0.
constexpr int kTermShift = 20;
// A leader reserves numbers this far ahead, since it may lose its term before the reservation is durable.
constexpr uint64_t kReservedNumberCount = uint64_t{1} << (kTermShift - 1);
// These bound the cluster's record, and the time for which the files of an abandoned history take space.
constexpr size_t kMaxSkippedRangeCount = 100;
constexpr uint64_t kSkippedTermSeconds = uint64_t{30} * 24 * 3600;

}  // namespace

void begin_leader_term(ClusterState& state) {
  ClusterRecord& cluster = state.cluster;
  // The clock keeps terms increasing when etcd is restored from a backup.
  const uint64_t first_unused_term = std::max(cluster.leader_term, cluster.reserved_term) + 1;
  cluster.leader_term = std::max(first_unused_term, static_cast<uint64_t>(state.now));
  auto& ranges = cluster.skipped_terms;
  // A new store has no other history.
  if (first_unused_term > 1 && first_unused_term < cluster.leader_term) {
    ranges.emplace_back(first_unused_term, cluster.leader_term - 1);
  }
  std::erase_if(ranges, [&](const auto& range) { return range.second + kSkippedTermSeconds < cluster.leader_term; });
  if (ranges.size() > kMaxSkippedRangeCount) ranges.erase(ranges.begin());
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

bool is_number_of_skipped_term(const ClusterState& state, uint64_t number) {
  const uint64_t term = number >> kTermShift;
  return std::ranges::any_of(state.cluster.skipped_terms,
                             [&](const auto& range) { return range.first <= term && term <= range.second; });
}

uint64_t create_revision(ClusterState& state, const FileReference& input) {
  constexpr size_t kDigitCount = 15;
  // The job file counts too, since a backup that is restored under a wrong clock can repeat a term.
  const std::string digest =
      compute_sha256(fmt::format("{} {} {}", create_unique_number(state), input.name, input.checksum));
  return 1 + std::stoull(digest.substr(0, kDigitCount), nullptr, 16);
}

}  // namespace paulimesh
