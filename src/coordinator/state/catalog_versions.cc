#include "coordinator/state/catalog_versions.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/metadata/etcd_cluster_id.h"
#include "protocol/write_counts.h"

namespace paulimesh {
namespace {

// Bounds the cluster's record. A worker that was absent for longer has no version to compare.
constexpr size_t kMaxCatalogTermCount = 200;

bool includes_version(const ClusterState& state, const CatalogVersion& version) {
  if (version.leader_term == state.cluster.leader_term) return includes_write(state.write_count, version.write_count);
  const auto entry = state.cluster.final_write_counts.find(version.leader_term);
  return entry != state.cluster.final_write_counts.end() && includes_write(entry->second, version.write_count);
}

}  // namespace

void load_catalog_version(ClusterState& state, const std::optional<CatalogVersion>& stored_version,
                          const std::string& etcd_cluster_id) {
  ClusterRecord& cluster = state.cluster;
  state.write_count = state.durable_write_count = generate_write_count_origin();
  state.catalog.is_witnessed = cluster.leader_term == 0;
  const std::string previous_id = std::exchange(cluster.etcd_cluster_id, etcd_cluster_id);
  const bool is_forced = !previous_id.empty() && previous_id != etcd_cluster_id &&
                         !is_rebuilt_for_changed_hosts(std::stoull(etcd_cluster_id));
  // The records of an earlier release get their first version, which make_catalog_write stores instead of this
  // deletion.
  if (previous_id.empty() && cluster.leader_term != 0) queue_deletion(state, kCatalogKey);
  if (!stored_version || is_forced) {
    // Terms are Unix seconds at least, so this covers those of the missing writes.
    cluster.accepted_term = std::max(cluster.leader_term, static_cast<uint64_t>(state.now) - 1);
    state.catalog.is_witnessed = true;
  }
  if (!stored_version || stored_version->leader_term == 0) return;
  state.catalog.durable_version = *stored_version;
  cluster.final_write_counts[stored_version->leader_term] = stored_version->write_count;
  if (cluster.final_write_counts.size() > kMaxCatalogTermCount) {
    cluster.accepted_term = std::max(cluster.accepted_term, cluster.final_write_counts.begin()->first);
    cluster.final_write_counts.erase(cluster.final_write_counts.begin());
  }
}

std::optional<MetadataWrite> make_catalog_write(const std::vector<MetadataWrite>& batch, uint64_t leader_term) {
  CatalogVersion version{.leader_term = leader_term};
  for (const MetadataWrite& write : batch)
    version.write_count = std::max(version.write_count, write.catalog_write_count);
  if (version.write_count == 0) return std::nullopt;
  return MetadataWrite{kCatalogKey, std::make_shared<const std::string>(encode_record(version))};
}

void update_catalog(ClusterState& state) {
  CatalogState& catalog = state.catalog;
  auto& counts = catalog.pending_write_counts;
  for (; !counts.empty() && counts.front() <= state.durable_write_count; counts.pop_front()) {
    catalog.durable_version = {state.cluster.leader_term, counts.front()};
  }
  if (!catalog.is_behind()) return;
  for (auto& [job_id, job] : state.active_jobs) job.pause_reason = catalog.rollback_message;
}

void check_catalog_version(ClusterState& state, const std::string& worker_name, const CatalogVersion& seen_version) {
  if (includes_version(state, seen_version)) return;
  ClusterRecord& cluster = state.cluster;
  const bool is_accepted = seen_version.leader_term <= cluster.accepted_term;
  const uint64_t last_term =
      is_accepted ? cluster.accepted_term : std::max(seen_version.leader_term, cluster.leader_term - 1);
  if (last_term > cluster.incomplete_term) {
    cluster.incomplete_term = last_term;
    queue_put(state, kClusterKey, encode_record(cluster));
  }
  if (is_accepted || state.catalog.is_behind()) return;
  state.catalog.rollback_message = fmt::format(
      "etcd lacks confirmed writes that worker {} has seen (write {} of leader term {}), so the cluster confirms and "
      "deletes nothing. Mount or restore the latest etcd data. To continue without those writes, run `paulimesh "
      "catalog accept`, which deletes no file",
      worker_name, remove_write_count_origin(seen_version.write_count), seen_version.leader_term);
  add_event(state, "catalog_behind", {{"worker", worker_name}, {"message", state.catalog.rollback_message}});
}

bool is_catalog_checked(const ClusterState& state) {
  if (!state.adoption_deadline) return true;
  size_t expected_count = 0;
  size_t registered_count = 0;
  for (const auto& [name, worker] : state.workers) {
    expected_count += worker.record.was_up ? 1 : 0;
    registered_count += worker.is_up ? 1 : 0;
  }
  return 2 * registered_count >= expected_count;
}

std::optional<CatalogVersion> find_published_version(const ClusterState& state) {
  const CatalogState& catalog = state.catalog;
  if (catalog.is_behind() || state.adoption_deadline || catalog.durable_version.leader_term == 0) return std::nullopt;
  return catalog.durable_version;
}

void accept_catalog(ClusterState& state) {
  state.catalog.is_witnessed = true;
  if (!state.catalog.is_behind()) return;
  state.catalog.rollback_message.clear();
  state.cluster.accepted_term = state.cluster.incomplete_term;
  queue_put(state, kClusterKey, encode_record(state.cluster));
  for (const auto& [job_id, files] : state.files) state.jobs_with_changed_files.insert(job_id);
  add_event(state, "catalog_accepted", {{"accepted_term", state.cluster.accepted_term}});
}

}  // namespace paulimesh
