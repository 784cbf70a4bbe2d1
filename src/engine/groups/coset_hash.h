#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/rounds/scaling_span.h"
#include "partition/partition_map.h"

namespace paulimesh {

// Gates connect only strings of one coset of the span of their generators. This hash is constant on such a coset, and
// also names one of the coset's strings by its label. The owner of that label rotates the coset's pairs, so a coset
// whose strings are all on one worker needs no message.
class CosetHash {
 public:
  // `map` is null on a single worker, and the labels are then 0.
  CosetHash(std::span<const RoundTable> rounds, uint32_t mode_count, const PartitionMap* map);

  // Returns the hash of the image of `modes` under `images`; see OrbitMap::get_signed_images. Its low bits are the
  // label.
  [[nodiscard]] uint64_t hash_coset(std::span<const Mode> modes, const uint16_t* images) const {
    uint64_t hash = 0;
    for (const Mode mode : modes) hash ^= hashes_[images[mode] / 2];
    if (labels_.empty()) return hash;
    const Label* labels = &labels_[mix_bits(hash) % kVariantCount * hashes_.size()];
    for (const Mode mode : modes) hash ^= labels[images[mode] / 2];
    return hash;
  }
  // Returns the highest 16 bits of each mode's hash.
  [[nodiscard]] std::vector<uint16_t> list_short_hashes() const;
  [[nodiscard]] size_t get_byte_count() const {
    return hashes_.size() * sizeof(uint64_t) + labels_.size() * sizeof(Label);
  }

 private:
  // One choice of a string for all cosets would give a few workers most of them. So the hash selects among choices.
  static constexpr uint32_t kVariantCount = 32;

  std::vector<uint64_t> hashes_;  // By mode.
  std::vector<Label> labels_;     // [variant][mode]
};

}  // namespace paulimesh
