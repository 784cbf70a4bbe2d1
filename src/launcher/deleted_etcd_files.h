#pragma once

// A move of a local cluster's directory to another file system deletes the writes since its copy. Such a cluster has no
// supervisors, and etcd exits soon afterwards. So the coordinators keep its files open, until `cluster up` or
// `cluster down` in any copy has stored them in the retention directory of retained_etcd_files.h.

#include <sys/types.h>

#include <filesystem>
#include <stop_token>

#include "http/cluster_config.h"

namespace paulimesh {

// Exists in a local cluster's directory from its creation, and is never replaced.
inline constexpr const char* kClusterLockName = "cluster.lock";

// Keeps that file, and those of the members in `config`, open until the stop request. After a copy of the
// cluster's directory, it also maintains the links of retained_etcd_files.h.
void hold_etcd_files(const std::stop_token& stop_token, const std::filesystem::path& config_path,
                     const ClusterConfig& config);

// Returns whether the cluster directory of the coordinator `pid` has been deleted, whatever has its path now.
bool holds_deleted_cluster_directory(pid_t pid, const std::filesystem::path& cluster_directory);
// Returns whether the process `pid` holds a deleted database of `previous_directory`.
bool holds_deleted_etcd_files(pid_t pid, const std::filesystem::path& previous_directory);

// Replaces the data in `data_directory` by the deleted files of `previous_directory` that the process `pid` holds, if
// those have all its writes and more. Their member must have exited. Throws std::system_error.
void import_deleted_etcd_files(pid_t pid, const std::filesystem::path& previous_directory,
                               const std::filesystem::path& data_directory);

}  // namespace paulimesh
