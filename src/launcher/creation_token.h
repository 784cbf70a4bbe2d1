#pragma once

// The request to create a cluster: a file in the directory of one etcd member. Without it, empty members only join.

#include <chrono>
#include <filesystem>

namespace paulimesh {

// A token that was written below a mount point stays there. So it expires, and is invalid after a reboot.
inline constexpr std::chrono::seconds kCreationTokenLifetime = std::chrono::hours(1);

// If root calls it, the new file and directories get the owner of their parent, who may be the service's user.
void write_creation_token(const std::filesystem::path& etcd_directory);

// Gives a token that has not been used a new lifetime. Does nothing if there is none.
void renew_creation_token(const std::filesystem::path& etcd_directory);

bool has_valid_creation_token(const std::filesystem::path& etcd_directory,
                              std::chrono::seconds lifetime = kCreationTokenLifetime);

// The caller syncs `etcd_directory`.
void remove_creation_token(const std::filesystem::path& etcd_directory);

}  // namespace paulimesh
