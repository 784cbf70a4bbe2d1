#pragma once

#include <array>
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

  // What is_product_negative needs about its right factor.
  struct Factor {
    std::vector<Chunk> signs;
    // [chunk][index in the key]. Only Majorana strings have them. The last group of each chunk is padded with a value
    // above all modes, so that the loops have few lengths and their ends are predictable.
    AlignedVector<Chunk> images;
    size_t padded_length = 0;
  };

  explicit ImageSigns(const OrbitMap& orbits);

  [[nodiscard]] size_t get_chunk_count() const { return observable_signs_.size(); }

  // Sets the signs of the ascending product of `modes`. With `includes_observable`, they relate coefficients.
  void compute_signs(std::span<const Mode> modes, bool includes_observable, Factor& factor) const {
    const size_t padded_length = is_majorana_ ? (modes.size() + kGroupSize - 1) / kGroupSize * kGroupSize : 0;
    factor.padded_length = padded_length;
    if (factor.images.size() < get_chunk_count() * padded_length + kGroupSize)
      factor.images.resize(get_chunk_count() * padded_length + kGroupSize);
    factor.signs.resize(get_chunk_count());
    for (size_t chunk = 0; chunk < get_chunk_count(); ++chunk) {
      Chunk sum = includes_observable ? observable_signs_[chunk] : Chunk{};
      const Chunk* const mode_images = &images_[chunk * mode_count_];
      const Chunk* const mode_signs = &mode_signs_[chunk * mode_count_];
      if (is_majorana_) {
        Chunk* __restrict const images = &factor.images[chunk * padded_length];
        for (size_t index = 0; index < modes.size(); ++index) {
          sum.bits ^= mode_signs[modes[index]].bits;
          images[index].bits = mode_images[modes[index]].bits;
        }
        for (size_t index = 0; index < kGroupSize; ++index) images[modes.size() + index].bits = Vector{} + INT16_MAX;
        for (size_t first = 0; first < padded_length; first += kGroupSize) {
          for (size_t index = 0; index < kGroupSize; ++index) {
            for (size_t later = index + 1; later < kGroupSize; ++later)
              sum.bits ^= images[first + index].bits > images[first + later].bits;
          }
          add_exchanges<kGroupSize>(images + first, {images + first + kGroupSize, images + padded_length}, sum);
        }
      } else {
        for (size_t index = 0; index < modes.size(); ++index) {
          sum.bits ^= mode_signs[modes[index]].bits;
          if (index > 0) add_qubit_exchange(mode_images, modes[index - 1], modes[index], sum);
        }
      }
      factor.signs[chunk] = sum;
    }
  }

  // Returns whether the image of `left` times `right` is negative, given both results of compute_signs.
  [[nodiscard]] bool is_product_negative(uint32_t element, std::span<const Mode> left, const Chunk* left_signs,
                                         std::span<const Mode> right, const Factor& right_factor) const {
    const size_t chunk = element / kChunkSize;
    const Chunk* const mode_images = &images_[chunk * mode_count_];
    Chunk sum{left_signs[chunk].bits ^ right_factor.signs[chunk].bits};
    if (is_majorana_) {
      const std::span right_images(&right_factor.images[chunk * right_factor.padded_length],
                                   right_factor.padded_length);
      for (; left.size() >= 2; left = left.subspan(2)) {
        const std::array<Chunk, 2> left_images{mode_images[left[0]], mode_images[left[1]]};
        add_exchanges<2>(left_images.data(), right_images, sum);
      }
      if (!left.empty()) add_exchanges<1>(&mode_images[left[0]], right_images, sum);
    } else {
      for (const Mode first : left) {
        for (const Mode second : right) add_qubit_exchange(mode_images, first, second, sum);
      }
    }
    return (sum.bits[element % kChunkSize] & 1) != 0;
  }

 private:
  static constexpr size_t kGroupSize = 4;

  // Adds the pairs in which the image of `left` is the larger one. `right` consists of whole groups.
  template <size_t kLeftCount>
  static void add_exchanges(const Chunk* left, std::span<const Chunk> right, Chunk& sum) {
    for (size_t first = 0; first < right.size(); first += kGroupSize) {
      for (size_t offset = 0; offset < kGroupSize; ++offset) {
        for (size_t index = 0; index < kLeftCount; ++index) sum.bits ^= left[index].bits > right[first + offset].bits;
      }
    }
  }
  // Only the two modes of a qubit anticommute.
  static void add_qubit_exchange(const Chunk* mode_images, Mode first, Mode second, Chunk& sum) {
    if ((first ^ second) == 1) sum.bits ^= mode_images[first].bits > mode_images[second].bits;
  }

  bool is_majorana_;
  size_t mode_count_;
  std::vector<Chunk> observable_signs_;
  AlignedVector<Chunk> images_;      // [chunk][mode]; its elements are modes.
  AlignedVector<Chunk> mode_signs_;  // The same.
};

}  // namespace paulimesh::matrix
