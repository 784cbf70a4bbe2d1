#pragma once

// Detects a catalog that lacks confirmed writes, as when etcd has started from an outdated copy of its data. Workers
// store the latest version that a leader has sent them, and register with it.

#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Call it before begin_leader_term. `stored_version` is the value of kCatalogKey, or nothing if that is damaged.
// Another `etcd_cluster_id` than the previous leader's shows that an administrator has chosen this data, by a forced
// start or a restore, which accepts its missing writes. A change of hosts accepts nothing.
void load_catalog_version(ClusterState& state, const std::optional<CatalogVersion>& stored_version,
                          const std::string& etcd_cluster_id);
// Returns the put of kCatalogKey that belongs in the transaction of `batch`, if that changes the catalog.
std::optional<MetadataWrite> make_catalog_write(const std::vector<MetadataWrite>& batch, uint64_t leader_term);
// Advances the durable version. While the catalog is behind, it pauses all jobs.
void update_catalog(ClusterState& state);

// Compares the catalog with the version that a registering worker has seen.
void check_catalog_version(ClusterState& state, const std::string& worker_name, const CatalogVersion& seen_version);
// Whether half of the workers that were up have registered, or the adoption has ended without them.
bool is_catalog_checked(const ClusterState& state);
// Returns the version that the workers are to store, if the catalog is not known or suspected to be behind.
std::optional<CatalogVersion> find_published_version(const ClusterState& state);
// Continues without the missing writes. Their files stay, as unknown ones.
void accept_catalog(ClusterState& state);

}  // namespace paulimesh
