#include "engine/streaming/streamed_frames.h"

#include <algorithm>

namespace paulimesh {

static_assert(StreamedFrames::kMaxOrder % StreamedFrames::kLaneCount == 0);

StreamedFrames::StreamedFrames(const OrbitMap& orbit_map, const ModeOrder& mode_order,
                               std::span<const uint64_t> mode_hashes, MemoryBudget& budget)
    : orbits(orbit_map),
      order(orbit_map.get_order()),
      position_count(mode_order.get_position_count()),
      coset_hashes(position_count + 1),
      short_hashes(size_t{(order + kLaneCount - 1) / kLaneCount} * (position_count + 1)),
      signed_images(size_t{order} * (position_count + 1), static_cast<uint16_t>(2 * position_count)),
      masks(size_t{2} * mode_order.get_word_count() * (position_count + 1)),
      reservation(budget) {
  reservation.set_bytes(std::span(short_hashes).size_bytes() + std::span(signed_images).size_bytes() +
                        std::span(masks).size_bytes());
  const size_t row_count = position_count + 1;
  for (size_t element = 0; element < order; ++element) {
    const uint16_t* images = orbits.get_signed_images(static_cast<ElementIndex>(element));
    visit_set_bits(mode_order.get_used_positions(), [&](size_t position) {
      const uint32_t image = images[mode_order.get_mode(position)];
      const uint16_t image_position = mode_order.get_position(image / 2);
      // Such a mode occurs in no key. It has a position only as the second of a pair.
      if (image_position == ModeOrder::kNoPosition) return;
      signed_images[element * row_count + position] = static_cast<uint16_t>(2 * image_position + image % 2);
      short_hashes[element / kLaneCount * row_count + position].lanes[element % kLaneCount] =
          static_cast<int16_t>(mode_hashes[image / 2] >> 48);
    });
  }

  const size_t word_count = mode_order.get_word_count();
  ModeBits higher_modes{};
  size_t next_position = position_count;
  for (size_t mode = mode_hashes.size(); mode-- > 0;) {
    const size_t position = mode_order.get_position(mode);
    if (position == ModeOrder::kNoPosition) continue;
    if (orbits.get_algebra() == Algebra::kPauli && mode % 2 == 1) higher_modes = {};
    if (orbits.get_algebra() == Algebra::kMajorana && std::exchange(next_position, position) < position)
      has_ascending_modes = false;
    coset_hashes[position] = mode_hashes[mode];
    set_bit({&masks[2 * position * word_count], word_count}, position);
    std::copy_n(higher_modes.begin(), word_count, &masks[(2 * position + 1) * word_count]);
    set_bit(higher_modes, position);
  }
}

void add_image_positions(const OrbitMap& orbits, const ModeOrder& order, ModeBits& support) {
  ModeBits images{};
  visit_set_bits(order.get_used_positions(), [&](size_t position) {
    if (!test_bit(support, position) || test_bit(images, position)) return;
    for (const ModePermutation& element : orbits.get_group().elements)
      set_bit(images, order.get_position(element.images[order.get_mode(position)]));
  });
  support = images;
}

}  // namespace paulimesh
