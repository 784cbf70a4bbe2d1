#pragma once

// A leader counts its writes from a random origin in the high bits. While the clock is behind the stored term, two
// leaders that start from the same records have the same term, and only the origin tells their versions apart.

#include <cstdint>
#include <random>

namespace paulimesh {

inline constexpr int kWriteCountOriginShift = 40;

inline uint64_t generate_write_count_origin() {
  constexpr uint64_t kOriginCount = uint64_t{1} << 23;
  return std::random_device()() % kOriginCount << kWriteCountOriginShift;
}

// Returns the number of writes that `write_count` stands for.
inline uint64_t remove_write_count_origin(uint64_t write_count) {
  return write_count % (uint64_t{1} << kWriteCountOriginShift);
}

// Returns whether the leader that has reached `write_count` has made the write `other_count` of the same term.
inline bool includes_write(uint64_t write_count, uint64_t other_count) {
  return other_count <= write_count && other_count >> kWriteCountOriginShift == write_count >> kWriteCountOriginShift;
}

}  // namespace paulimesh
