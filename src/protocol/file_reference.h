#pragma once

#include <cstdint>
#include <string>

namespace paulimesh {

// Identifies the exact contents of a stored file, on any worker.
struct FileReference {
  std::string name;
  uint64_t size = 0;
  uint64_t checksum = 0;
  // Such a reference matches any valid file with its name.
  [[nodiscard]] bool has_only_name() const { return size == 0; }
  bool operator==(const FileReference&) const = default;
};

}  // namespace paulimesh
