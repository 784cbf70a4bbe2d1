#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "engine/layers/layer_context.h"
#include "engine/orbits/string_mapper.h"

namespace paulimesh::layers {

// The orbit that one gate maps a string to.
struct Partner {
  uint32_t element = 0;  // Maps the product to the representative.
  uint32_t orbit_code = 0;
  bool vanishes = false;  // A symmetry negates the string, so its coefficient is always 0.
};

// Locates the partners of one string at a time under the gates of one layer, for one thread.
class PartnerLocator {
 public:
  PartnerLocator(const LayerContext& context, const GroupTable& group, const GroupTable::LayerTable& layer)
      : context_(context),
        layer_(layer),
        mode_prefixes_(group.get_mode_prefixes()),
        mode_count_(context.get_mode_count()),
        chunk_count_((context.hasher.get_order() + Prefixes::kLaneCount - 1) / Prefixes::kLaneCount),
        mapper_(context.hasher.get_orbits()),
        gates_(layer.branch_codes.size()),
        hashes_(context.hasher.get_hash_count()) {}

  [[nodiscard]] const GroupTable::LayerTable& get_layer() const { return layer_; }
  // The result is valid until the next call.
  std::span<uint32_t> list_gates(std::span<const Mode> modes) {
    return layer_.masks.list_generators(modes, gates_.data());
  }

  // `modes` must stay valid during the following calls.
  void select_string(std::span<const Mode> modes) {
    modes_ = modes;
    has_prefixes_ = has_hashes_ = false;
  }

  // `label` is that of the selected string. The context has a map.
  uint32_t find_owner(matrix::Label label, uint32_t gate) {
    label ^= layer_.labels[gate];
    const matrix::TermMap& map = *context_.map;
    return map.get_owner(
        label, map.needs_fingerprint(label) ? compute_fingerprint(gate, locate_partner(gate).element) : Fingerprint{});
  }

  // The prefixes of the hashes nearly always determine the representative.
  Partner locate_partner(uint32_t gate) {
    if (!has_prefixes_) compute_prefixes();
    const Prefixes* const gate_prefixes = &layer_.hash_prefixes[gate * chunk_count_];
    const auto get_product = [&](size_t chunk) {
      return std::bit_cast<__m128i>(gate_prefixes[chunk].lanes ^ prefixes_[chunk].lanes);
    };
    __m128i least = get_product(0);
    for (size_t chunk = 1; chunk < chunk_count_; ++chunk) least = _mm_min_epi16(least, get_product(chunk));
    least = _mm_min_epi16(least, _mm_shuffle_epi32(least, 0x4e));
    least = _mm_min_epi16(least, _mm_shuffle_epi32(least, 0xb1));
    least = _mm_min_epi16(least, _mm_or_si128(_mm_slli_epi32(least, 16), _mm_srli_epi32(least, 16)));
    uint64_t matches = _mm_movemask_epi8(_mm_cmpeq_epi16(get_product(0), least));  // Two bits for each element.
    for (size_t chunk = 1; chunk < chunk_count_; ++chunk)
      matches |= static_cast<uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi16(get_product(chunk), least))) << 16 * chunk;
    const int first_bit = std::countr_zero(matches);
    if (matches >> first_bit != 3) [[unlikely]]
      return compare_fingerprints(gate, matches);
    return {static_cast<uint32_t>(first_bit / 2), 0, false};
  }

 private:
  using Prefixes = GroupTable::HashPrefixes;

  void compute_prefixes() {
    for (size_t chunk = 0; chunk < chunk_count_; ++chunk) {
      Prefixes sum{};
#pragma GCC unroll 2
      for (const Mode mode : modes_) sum.lanes ^= mode_prefixes_[chunk * mode_count_ + mode].lanes;
      prefixes_[chunk] = sum;
    }
    has_prefixes_ = true;
  }

  Fingerprint compute_fingerprint(uint32_t gate, uint32_t element) {
    if (!has_hashes_) context_.hasher.hash_images(modes_, hashes_.data());
    has_hashes_ = true;
    const uint64_t* const gate_hashes = layer_.branches.get_hashes(gate);
    const uint32_t second = context_.hasher.get_order() + element;
    return {gate_hashes[element] ^ hashes_[element], gate_hashes[second] ^ hashes_[second]};
  }

  // Among the elements with two bits in `matches`, the least first and then second hash give the representative.
  Partner compare_fingerprints(uint32_t gate, uint64_t matches) {
    const uint32_t order = context_.hasher.get_order();
    const std::span<const Mode> generator = layer_.get_generator(gate);
    ElementIndex least_element = 0;
    bool vanishes = false;
    std::pair<uint64_t, uint64_t> least_hashes(UINT64_MAX, UINT64_MAX);
    uint32_t stabilizer_order = 1;
    for (matches &= 0x5555555555555555 >> (64 - 2 * order); matches != 0; matches &= matches - 1) {
      const auto element = static_cast<ElementIndex>(std::countr_zero(matches) / 2);
      const Fingerprint fingerprint = context_.index.get_key_hasher().hash_image(
          context_.hasher.get_orbits().get_signed_images(element), generator, modes_);
      const std::pair hashes(fingerprint.first, fingerprint.second);
      if (hashes < least_hashes) {
        least_hashes = hashes;
        least_element = element;
        vanishes = false;
        stabilizer_order = 1;
      } else if (hashes == least_hashes) {
        ++stabilizer_order;
        vanishes |= have_opposite_signs(least_element, element, generator);
      }
    }
    return {least_element, context_.store->get_orbit_sizes().find_code(order / stabilizer_order), vanishes};
  }

  // Both elements map the product of `generator` and the selected string to the same modes.
  bool have_opposite_signs(ElementIndex left, ElementIndex right, std::span<const Mode> generator) {
    if (!context_.differ_by_involution(left, right)) [[unlikely]]
      return compare_product_signs(left, right, generator);
    // The images differ by exchanges of disjoint pairs, in each of which one mode has the larger image under `left`.
    const OrbitMap& orbits = context_.hasher.get_orbits();
    const uint16_t* const left_images = orbits.get_signed_images(left);
    const uint16_t* const right_images = orbits.get_signed_images(right);
    uint32_t sign = orbits.negates_observable(left) != orbits.negates_observable(right) ? 1 : 0;
    const auto add_sign = [&](Mode mode) {
      sign ^= left_images[mode] ^ right_images[mode] ^ (left_images[mode] > (right_images[mode] | 1) ? 1 : 0);
    };
    std::ranges::for_each(generator, add_sign);
    std::ranges::for_each(modes_, add_sign);
    return (sign & 1) != 0;
  }

  __attribute__((noinline)) bool compare_product_signs(ElementIndex left, ElementIndex right,
                                                       std::span<const Mode> generator) {
    return mapper_.map_product(left, generator, modes_).is_negative !=
           mapper_.map_product(right, generator, modes_).is_negative;
  }

  const LayerContext& context_;
  const GroupTable::LayerTable& layer_;
  const Prefixes* mode_prefixes_;
  size_t mode_count_;
  size_t chunk_count_;
  StringMapper mapper_;
  std::vector<uint32_t> gates_;
  std::span<const Mode> modes_;
  std::array<Prefixes, OrbitSizes::kMaxCodeCount / Prefixes::kLaneCount> prefixes_{};
  std::vector<uint64_t> hashes_;
  bool has_prefixes_ = false;
  bool has_hashes_ = false;
};

}  // namespace paulimesh::layers
