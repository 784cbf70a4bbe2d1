#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "compiler/symmetry/symmetry_finder.h"
#include "engine/orbits/orbit_map.h"
#include "engine/streaming/mode_order.h"

namespace paulimesh {

// Maps streamed keys by the elements of a symmetry group that permutes the gates of a round.
//
// Of the images of a coset of the span of the round's generators, only one is computed: that with the least short hash
// and, among several such, the least coset hash. The elements that map a string into it are the string's frames.
//
// The arrays have an additional position `position_count`, which changes no result. It pads lists of positions.
struct StreamedFrames {
  static constexpr uint32_t kLaneCount = 32;
  static constexpr uint32_t kMaxOrder = kMaxSymmetryOrder;

  struct alignas(kCacheLineBytes) ShortHashes {
    std::array<int16_t, kLaneCount> lanes{};
  };

  // `mode_hashes` is the result of compute_coset_hashes. It determines the frames, so it belongs to kArithmeticVersion.
  StreamedFrames(const OrbitMap& orbit_map, const ModeOrder& mode_order, std::span<const uint64_t> mode_hashes,
                 MemoryBudget& budget);

  const OrbitMap& orbits;
  uint32_t order;
  uint32_t position_count;
  bool has_ascending_modes = true;     // Whether anticommuting modes have the order of their positions.
  std::vector<uint64_t> coset_hashes;  // By position.
  // The high bits of the coset hashes of the images, by [element / kLaneCount][position]. Unused lanes are 0.
  std::vector<ShortHashes> short_hashes;
  std::vector<uint16_t> signed_images;  // As in OrbitMap, but of positions, by [element][position].
  // For each position two keys of ModeOrder::get_word_count words: its mode, and the higher modes that anticommute with
  // it.
  std::vector<uint64_t> masks;
  Reservation reservation;
};

// Adds the positions of all images of the modes of `support`, which `order` must have.
void add_image_positions(const OrbitMap& orbits, const ModeOrder& order, ModeBits& support);

}  // namespace paulimesh
