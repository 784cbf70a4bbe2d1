#pragma once

// The order in which a machine has started from its directory and from copies of it. Each of them stores the order.

#include <cstdint>
#include <filesystem>
#include <map>
#include <vector>

namespace paulimesh {

class DirectoryLineage {
 public:
  // The state file of `directory` was written in `original`, which is `directory` itself unless that is a new copy.
  DirectoryLineage(std::filesystem::path directory, const std::filesystem::path& original);

  // Returns the other directories that may have started after the data of this one was written, the latest first.
  [[nodiscard]] std::vector<std::filesystem::path> list_later_directories() const;

  // Returns whether the data of a start in `original` may be later than this directory's, whatever its path is now.
  [[nodiscard]] bool is_later_start(const std::filesystem::path& original) const;

  // Stores that this directory is the latest, in itself and in the given `others`.
  void record_start(const std::vector<std::filesystem::path>& others);

  [[nodiscard]] std::vector<std::filesystem::path> list_other_directories() const;

 private:
  void merge_start_numbers(const std::filesystem::path& source);

  std::filesystem::path directory_;
  uint64_t data_start_number_ = 0;  // Of the last start whose writes this directory certainly has; 0 if unknown.
  std::map<std::filesystem::path, uint64_t> start_numbers_;
};

}  // namespace paulimesh
