#pragma once

// Chooses the workers that get copies of a file, so that the copies are unlikely to be lost together.
//
// A suitable worker is ranked by these criteria, in this order: it is not draining; its disk is not almost full; few of
// the file's copies are in its failure domain; it is not slow; it is not a neighbor of a copy whose domain is unknown;
// the copy is cheap. Neighbors are within a quarter of the workers in the cyclic, natural order of names, since
// machines are usually numbered rack by rack. Ties go to the worker opposite the source in that order, so few pairs of
// machines hold the only copies of anything. No criterion is a requirement: a save does not wait for a domain that is
// down or full.

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

using WorkerPredicate = std::function<bool(WorkerState&)>;

// Whether the file has copies that count, and all of them are in one declared failure domain.
bool is_in_single_domain(const std::string& file_name, const FileState& file);

// Returns the number of the file's lasting copies in the declared failure domain of `worker`.
size_t count_domain_copies(const std::string& file_name, const FileState& file, const WorkerState& worker);

// Returns the best suitable worker for another copy of `file`, which must have a holder, or null. If the file has
// JobSettings::copy_count copies already, only a worker with ample disk space in another failure domain qualifies.
// With `replaces_full_holders`, the copies on full disks do not count.
WorkerState* choose_copy_target(ClusterState& state, const JobRecord& record, const FileReference& reference,
                                const FileState& file, const WorkerPredicate& is_suitable,
                                bool replaces_full_holders = false);

// Returns up to `count` suitable workers on different machines for a new file, each the best one after those before
// it. The first depends on `file_name`.
std::vector<WorkerAddress> choose_initial_targets(ClusterState& state, const std::string& file_name,
                                                  uint64_t size_bytes, uint32_t count,
                                                  const WorkerPredicate& is_suitable);

// Returns the one of `holders` whose copy adds the least: that with the most others on its machine, then in its failure
// domain, then one of an unknown domain, then that with the most neighbors. Ties go to the fullest disk.
WorkerState* choose_surplus_holder(ClusterState& state, const std::vector<WorkerState*>& holders);

}  // namespace paulimesh
