#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "compiler/program.h"
#include "engine/terms/linear_table.h"

namespace paulimesh {

using NoiseChannel = std::variant<CompiledPauliChannel, CompiledDamping>;

// Consecutive bits of one mask byte. Each says whether a key anticommutes with one string of a channel.
struct NoiseField {
  uint64_t bits = 0;  // The field's bits in its word.
  uint32_t shift = 0;
  // Of the field's entries in NoiseTable::values, one for each value of its bits. An entry is the channel's factor, or
  // the probability of the anticommuting errors if the channel has several fields.
  uint32_t first_value = 0;
  const CompiledPauliChannel* split_channel = nullptr;  // Set if the channel has several fields.
  const CompiledDamping* damping = nullptr;             // Bit 0 of its field is for X, and bit 1 for Z.
  uint32_t first_z_mask_word = 0;                       // Of the mask of a damping's Z, in NoiseTable::z_masks.
};

// The value of a damping's field for a string with Z on the qubit.
inline constexpr uint64_t kDampedZValue = 1;

// What the fields of one mask byte do to a coefficient of 1 whose branches are all truncated.
struct ByteEffect {
  double factor = 1;
  double branch_norm = 0;  // Squared.
  uint32_t branch_count = 0;
};

// The channels that one pass over the terms applies. Fields are in the order of application.
struct NoiseTable {
  LinearTable<uint64_t> masks;
  std::vector<NoiseField> fields;
  std::vector<std::array<uint32_t, 64>> field_of_bit;  // One element for each word that holds fields.
  std::vector<double> values;
  std::vector<uint64_t> z_masks;
  // [mask byte][its value]; empty if a channel has several fields.
  std::vector<std::vector<ByteEffect>> byte_effects;
  size_t channel_count = 0;
  double max_gamma = 0;
};

// Builds the table of a nonempty prefix of `channels` with at most `max_damping_count` dampings. It damps no qubit
// twice, since branches merge only after a table, and n dampings of k qubits would give a term (n + 1)^k of them.
// Without `max_damping_count`, nothing else ends the prefix.
NoiseTable build_noise_table(std::span<const NoiseChannel> channels, std::optional<size_t> max_damping_count,
                             const KeyFormat& format, Algebra algebra);

}  // namespace paulimesh
