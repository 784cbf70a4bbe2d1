#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/orbits/orbit_map.h"
#include "engine/terms/linear_table.h"

namespace paulimesh::matrix {

// The signs that products of modes get when a group element maps and sorts them, for 16 elements at a time.
class ImageSigns {
 public:
  static constexpr uint32_t kChunkSize = 16;
  using Vector = int16_t __attribute__((vector_size(2 * kChunkSize), aligned(2)));
  // For each element of a chunk, the lowest bit is 1 for a negative sign.
  struct Chunk {
    Vector bits;
  };

  explicit ImageSigns(const OrbitMap& orbits);

  [[nodiscard]] size_t get_chunk_count() const { return observable_signs_.size(); }

  // Writes the signs of the ascending product of `modes`. With `includes_observable`, they relate coefficients.
  void compute_signs(std::span<const Mode> modes, bool includes_observable, Chunk* signs) const {
    for (size_t chunk = 0; chunk < get_chunk_count(); ++chunk) {
      Chunk sum = includes_observable ? observable_signs_[chunk] : Chunk{};
      for (size_t index = 0; index < modes.size(); ++index) {
        sum.bits ^= mode_signs_[chunk * mode_count_ + modes[index]].bits;
        add_exchanges(chunk, modes.subspan(index, 1), modes.subspan(index + 1), sum);
      }
      signs[chunk] = sum;
    }
  }

  // Returns whether the image of `left` times `right` is negative, given both results of compute_signs.
  [[nodiscard]] bool is_product_negative(uint32_t element, std::span<const Mode> left, const Chunk* left_signs,
                                         std::span<const Mode> right, const Chunk* right_signs) const {
    const size_t chunk = element / kChunkSize;
    Chunk sum{left_signs[chunk].bits ^ right_signs[chunk].bits};
    add_exchanges(chunk, left, right, sum);
    return (sum.bits[element % kChunkSize] & 1) != 0;
  }

 private:
  // Adds the anticommuting pairs in which the image of the mode of `left` is the larger one.
  void add_exchanges(size_t chunk, std::span<const Mode> left, std::span<const Mode> right, Chunk& sum) const {
    const Chunk* const images = &images_[chunk * mode_count_];
    const auto add_pairs = [&](const auto& add_pair) {
      if (left.size() == 2) {
        for (const Mode second : right) add_pair(left[0], second), add_pair(left[1], second);
        return;
      }
      for (const Mode first : left) {
        for (const Mode second : right) add_pair(first, second);
      }
    };
    if (is_majorana_)
      return add_pairs([&](Mode first, Mode second) { sum.bits ^= images[first].bits > images[second].bits; });
    add_pairs([&](Mode first, Mode second) {
      if ((first ^ second) == 1) sum.bits ^= images[first].bits > images[second].bits;
    });
  }

  bool is_majorana_;
  size_t mode_count_;
  std::vector<Chunk> observable_signs_;
  AlignedVector<Chunk> images_;      // [chunk][mode]; its elements are modes.
  AlignedVector<Chunk> mode_signs_;  // The same.
};

}  // namespace paulimesh::matrix
