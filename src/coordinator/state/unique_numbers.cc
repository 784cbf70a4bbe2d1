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

// The second of each pair in `ranges` is a term.
void erase_expired_ranges(std::vector<std::pair<uint64_t, uint64_t>>& ranges, uint64_t leader_term) {
  std::erase_if(ranges, [&](const auto& range) { return range.second + kSkippedTermSeconds < leader_term; });
  if (ranges.size() > kMaxSkippedRangeCount) ranges.erase(ranges.begin());
}

}  // namespace

void begin_leader_term(ClusterState& state) {
  ClusterRecord& cluster = state.cluster;
  // The clock keeps terms increasing when etcd is restored from a backup.
  const uint64_t first_unused_term = std::max(cluster.leader_term, cluster.reserved_term) + 1;
  cluster.leader_term = std::max(first_unused_term, static_cast<uint64_t>(state.now));
  // A new store has no other history.
  if (first_unused_term > 1 && first_unused_term < cluster.leader_term) {
    cluster.skipped_terms.emplace_back(first_unused_term, cluster.leader_term - 1);
  }
  if (cluster.last_file_number > 0) {
    cluster.earlier_file_numbers.emplace_back(cluster.last_file_number, first_unused_term - 1);
  }
  cluster.last_file_number = cluster.leader_term << kTermShift;
  erase_expired_ranges(cluster.skipped_terms, cluster.leader_term);
  erase_expired_ranges(cluster.earlier_file_numbers, cluster.leader_term);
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

uint64_t create_file_number(ClusterState& state) {
  state.cluster.last_file_number = create_unique_number(state);
  queue_put(state, kClusterKey, encode_record(state.cluster));
  return state.cluster.last_file_number;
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

bool is_unrecorded_file_number(const ClusterState& state, uint64_t number) {
  return std::ranges::any_of(state.cluster.earlier_file_numbers, [&](const auto& range) {
    return range.first < number && (number >> kTermShift) <= range.second;
  });
}

uint64_t create_revision(ClusterState& state, const FileReference& input) {
  constexpr size_t kDigitCount = 15;
  // The job file counts too, since a backup that is restored under a wrong clock can repeat a term.
  const std::string digest =
      compute_sha256(fmt::format("{} {} {}", create_unique_number(state), input.name, input.checksum));
  return 1 + std::stoull(digest.substr(0, kDigitCount), nullptr, 16);
}

}  // namespace paulimesh
