#pragma once

// A directory on a file system that is not mounted looks like one that has never existed. `cluster up` would create a
// cluster there, which the mount then hides. So the evidence of a mount has to be outside that file system.

#include <filesystem>

namespace paulimesh {

// Records, for this user and host, the mount point of the existing `canonical_directory`. Does nothing if the user's
// state directory is not writable.
void record_mount_point(const std::filesystem::path& canonical_directory);

// Throws InvalidInput if `canonical_directory`, which need not exist, is at or below a mount point without a mount.
// That is one that has been recorded, or an empty one of /etc/fstab.
void check_mounts_are_present(const std::filesystem::path& canonical_directory);

}  // namespace paulimesh
