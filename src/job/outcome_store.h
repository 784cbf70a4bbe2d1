#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <vector>

#include "job/job_result.h"

namespace paulimesh {

// Holds the outcomes of a job's runs: in memory up to `max_memory_bytes`, and beyond that in an unnamed file in TMPDIR
// or /var/tmp. Not thread-safe. The methods throw std::system_error if that file cannot be used.
class OutcomeStore {
 public:
  explicit OutcomeStore(size_t max_memory_bytes = size_t{16} << 20) : max_memory_bytes_(max_memory_bytes) {}

  void store_outcome(size_t run_index, const RunOutcome& outcome);
  // Returns null for a run that has not been stored.
  [[nodiscard]] std::shared_ptr<const RunOutcome> load_outcome(size_t run_index) const;

 private:
  struct Location {
    uint64_t offset = 0;  // Into the concatenation of `file_` and `buffer_`.
    uint64_t size = 0;
  };
  struct FileCloser {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };

  void move_buffer_to_file();

  size_t max_memory_bytes_;
  std::vector<Location> locations_;
  std::unique_ptr<std::FILE, FileCloser> file_;
  uint64_t file_size_ = 0;
  std::vector<uint8_t> buffer_;
};

}  // namespace paulimesh
