#include "engine/matrix/lane_coder.h"

#include <cstring>
#include <memory>
#include <stdexcept>

#include "engine/matrix/avx512_target.h"
#include "engine/matrix/matrix_context.h"

// The format is the number of words, the words, and the state of each lane. A group has one integer for each lane. It
// takes up to three steps of at most one word: the codes with 8 low bits, the next 16 low bits, and the rest. After
// each step, the decoder gives the next words to the lanes whose state is below kMinState, in their order. The encoder
// does the reverse, from the last group to the first.

// NOLINTBEGIN(portability-simd-intrinsics)
namespace paulimesh::matrix {
namespace {

constexpr size_t kLaneCount = 16;
// A shorter array has one lane, since each lane costs 3 bytes.
constexpr size_t kMinInterleavedCount = 384;
constexpr uint32_t kLaneWordBitCount = 16;
constexpr uint32_t kMinState = 1 << kLaneWordBitCount;
constexpr uint32_t kFirstStepBitCount = kLaneWordBitCount - kMaxCodeLength;

using LaneStates = std::array<uint32_t, kLaneCount>;

// The index of the first low bit of a step, which is not the first.
constexpr uint32_t get_step_offset(uint32_t step) { return kFirstStepBitCount + (step - 1) * kLaneWordBitCount; }

// Calls `action` with the number of steps of a group, as a constant.
template <typename Action>
void call_with_step_count(uint32_t max_symbol, const Action& action) {
  if (count_low_bits(max_symbol) <= get_step_offset(1)) return action(std::integral_constant<uint32_t, 1>());
  if (count_low_bits(max_symbol) <= get_step_offset(2)) return action(std::integral_constant<uint32_t, 2>());
  action(std::integral_constant<uint32_t, 3>());
}

uint32_t count_step_bits(uint32_t symbol, uint32_t step) {
  if (step == 0) return std::min(count_low_bits(symbol), kFirstStepBitCount);
  return std::min(std::max(count_low_bits(symbol), get_step_offset(step)) - get_step_offset(step), kLaneWordBitCount);
}

uint32_t keep_low_bits(uint32_t bits, uint32_t count) { return bits & ((1U << count) - 1); }

[[noreturn]] void throw_count_error() {
  throw std::runtime_error("a message has another number of integers than expected");
}

// Encodes one group of `count` integers. Writes its words before `words`, and returns the first. Lookups and words have
// loops of their own, so that the other loops have vector instructions.
template <uint32_t kStepCount>
uint16_t* encode_group(const EncodingTable& table, const uint32_t* integers, const uint8_t* symbols, size_t count,
                       uint32_t* __restrict states, uint16_t* words) {
  LaneStates entries;
  for (size_t lane = 0; lane < count; ++lane) entries[lane] = uint32_t{table[symbols[lane]]} << 8 | symbols[lane];
#pragma GCC unroll 3
  for (uint32_t index = 0; index < kStepCount; ++index) {
    const uint32_t step = kStepCount - 1 - index;
    LaneStates previous_states;
    LaneStates spill_counts;
#pragma GCC unroll 1
    for (size_t lane = 0; lane < count; ++lane) {
      uint32_t width = count_step_bits(entries[lane] % 256, step);
      uint32_t bits = keep_low_bits(step == 0 ? integers[lane] : integers[lane] >> get_step_offset(step), width);
      if (step == 0) {
        bits = bits << (entries[lane] >> 8) % 256 | entries[lane] >> 16;
        width += (entries[lane] >> 8) % 256;
      }
      previous_states[lane] = states[lane];
      spill_counts[lane] = states[lane] > UINT32_MAX >> width ? 1 : 0;
      states[lane] = states[lane] >> spill_counts[lane] * kLaneWordBitCount << width | bits;
    }
    for (size_t lane = count; lane-- > 0; words -= spill_counts[lane])
      words[-1] = static_cast<uint16_t>(previous_states[lane]);
  }
  return words;
}

// Decodes one group, and returns the next word. It may read one word of each lane past `end`.
template <uint32_t kStepCount>
const char* decode_group(const DecodingTable& table, const char* words, const char* end, size_t count,
                         uint32_t* __restrict states, uint32_t* __restrict integers) {
  LaneStates entries;
  for (size_t lane = 0; lane < count; ++lane) entries[lane] = table[states[lane] % kCodeSpaceSize];
#pragma GCC unroll 3
  for (uint32_t step = 0; step < kStepCount; ++step) {
    LaneStates refill_bytes;
#pragma GCC unroll 1
    for (size_t lane = 0; lane < count; ++lane) {
      const uint32_t symbol = entries[lane] / 256;
      if (step == 0) {
        states[lane] >>= entries[lane] % 256;
        integers[lane] = (symbol - 2 * count_low_bits(symbol)) << count_low_bits(symbol);
      }
      const uint32_t width = count_step_bits(symbol, step);
      integers[lane] |= keep_low_bits(states[lane], width) << (step == 0 ? 0 : get_step_offset(step));
      states[lane] >>= width;
      refill_bytes[lane] = states[lane] < kMinState ? sizeof(uint16_t) : 0;
    }
    LaneStates next_words;
    for (size_t lane = 0; lane < count; words += refill_bytes[lane++])
      std::memcpy(&next_words[lane], words, sizeof(uint32_t));
    if (words > end) throw_count_error();
#pragma GCC unroll 1
    for (size_t lane = 0; lane < count; ++lane) {
      const uint32_t width = 8 * refill_bytes[lane];
      states[lane] = states[lane] << width | keep_low_bits(next_words[lane], width);
    }
  }
  return words;
}

using LaneVector = uint32_t __attribute__((vector_size(sizeof(LaneStates))));

PAULIMESH_AVX512_TARGET __m512i to_register(LaneVector vector) { return reinterpret_cast<__m512i>(vector); }
PAULIMESH_AVX512_TARGET LaneVector to_lanes(__m512i vector) { return reinterpret_cast<LaneVector>(vector); }
PAULIMESH_AVX512_TARGET LaneVector limit_lanes(LaneVector vector, uint32_t limit) {
  return vector < limit ? vector : limit;
}
PAULIMESH_AVX512_TARGET LaneVector subtract_saturated(LaneVector vector, uint32_t amount) {
  return vector - limit_lanes(vector, amount);
}
PAULIMESH_AVX512_TARGET LaneVector keep_low_bits(LaneVector bits, LaneVector counts) {
  return bits & ~(~LaneVector{} << counts);
}
PAULIMESH_AVX512_TARGET LaneVector count_step_bits(LaneVector low_bit_counts, uint32_t step) {
  if (step == 0) return limit_lanes(low_bit_counts, kFirstStepBitCount);
  return limit_lanes(subtract_saturated(low_bit_counts, get_step_offset(step)), kLaneWordBitCount);
}
// Uses the low 6 bits of each index.
PAULIMESH_AVX512_TARGET __m512i look_up_lanes(const uint16_t* table, LaneVector indices) {
  constexpr __mmask32 kLowHalves = 0x55555555;
  return _mm512_maskz_permutex2var_epi16(kLowHalves, _mm512_loadu_si512(table), to_register(indices),
                                         _mm512_loadu_si512(table + 32));
}

// The next two equal encode_group and decode_group for `group_count` full groups.
template <uint32_t kStepCount>
__attribute__((noinline)) PAULIMESH_AVX512_TARGET uint16_t* encode_groups_avx512(
    const EncodingTable& table, const uint32_t* integers, const uint8_t* symbols, size_t group_count,
    LaneStates& lane_states, uint16_t* words) {
  constexpr __mmask16 kAllLanes = 0xffff;
  LaneVector states = to_lanes(_mm512_loadu_si512(lane_states.data()));
  for (size_t group = group_count; group-- > 0;) {
    const LaneVector values = to_lanes(_mm512_loadu_si512(integers + group * kLaneCount));
    const LaneVector lane_symbols =
        to_lanes(_mm512_maskz_cvtepu8_epi32(kAllLanes, _mm_loadu_epi8(symbols + group * kLaneCount)));
    const LaneVector low_bit_counts = subtract_saturated(lane_symbols >> 1, 1);
#pragma GCC unroll 3
    for (uint32_t index = 0; index < kStepCount; ++index) {
      const uint32_t step = kStepCount - 1 - index;
      LaneVector widths = count_step_bits(low_bit_counts, step);
      LaneVector bits = keep_low_bits(step == 0 ? values : values >> get_step_offset(step), widths);
      if (step == 0) {
        const LaneVector entries = to_lanes(look_up_lanes(table.data(), lane_symbols));
        bits = bits << (entries & 255) | entries >> 8;
        widths += entries & 255;
      }
      const __mmask16 spills = _mm512_cmpgt_epu32_mask(to_register(states), to_register(~LaneVector{} >> widths));
      const int count = std::popcount(spills);
      words -= count;
      _mm256_mask_storeu_epi16(
          words, (1U << count) - 1,
          _mm512_maskz_cvtepi32_epi16(kAllLanes, _mm512_maskz_compress_epi32(spills, to_register(states))));
      states = to_lanes(_mm512_mask_srli_epi32(to_register(states), spills, to_register(states), kLaneWordBitCount));
      states = states << widths | bits;
    }
  }
  _mm512_storeu_si512(lane_states.data(), to_register(states));
  return words;
}

template <uint32_t kStepCount>
__attribute__((noinline)) PAULIMESH_AVX512_TARGET const char* decode_groups_avx512(const DecodingTable& table,
                                                                                   const char* words, const char* end,
                                                                                   size_t group_count,
                                                                                   LaneStates& lane_states,
                                                                                   uint32_t* integers) {
  constexpr __mmask16 kAllLanes = 0xffff;
  LaneVector states = to_lanes(_mm512_loadu_si512(lane_states.data()));
  for (size_t group = 0; group < group_count; ++group) {
    const __mmask16 odd_quarters = _mm512_test_epi32_mask(to_register(states), _mm512_set1_epi32(64));
    const LaneVector entries = to_lanes(_mm512_mask_blend_epi32(
        _mm512_test_epi32_mask(to_register(states), _mm512_set1_epi32(128)),
        _mm512_mask_blend_epi32(odd_quarters, look_up_lanes(table.data(), states), look_up_lanes(&table[64], states)),
        _mm512_mask_blend_epi32(odd_quarters, look_up_lanes(&table[128], states), look_up_lanes(&table[192], states))));
    states >>= entries & 255;
    const LaneVector low_bit_counts = subtract_saturated(entries >> 9, 1);
    LaneVector values = ((entries >> 8) - 2 * low_bit_counts) << low_bit_counts;
#pragma GCC unroll 3
    for (uint32_t step = 0; step < kStepCount; ++step) {
      const LaneVector widths = count_step_bits(low_bit_counts, step);
      values |= keep_low_bits(states, widths) << (step == 0 ? 0 : get_step_offset(step));
      states >>= widths;
      const __mmask16 refills = _mm512_cmplt_epu32_mask(to_register(states), _mm512_set1_epi32(kMinState));
      const __m512i next_words = _mm512_maskz_cvtepu16_epi32(kAllLanes, _mm256_loadu_epi16(words));
      states = to_lanes(_mm512_mask_slli_epi32(to_register(states), refills, to_register(states), kLaneWordBitCount)) |
               to_lanes(_mm512_maskz_expand_epi32(refills, next_words));
      words += std::popcount(refills) * sizeof(uint16_t);
      if (words > end) throw_count_error();
    }
    _mm512_storeu_si512(integers + group * kLaneCount, to_register(values));
  }
  _mm512_storeu_si512(lane_states.data(), to_register(states));
  return words;
}

}  // namespace

void append_lanes(InstructionSet instruction_set, const EncodingTable& table, uint32_t max_symbol,
                  std::span<const uint32_t> integers, const uint8_t* symbols, std::string& output) {
  call_with_step_count(max_symbol, [&](auto step_count) {
    const size_t capacity = step_count * integers.size() + 1;
    const auto buffer = std::make_unique_for_overwrite<uint16_t[]>(capacity);  // NOLINT(*-avoid-c-arrays)
    uint16_t* const end = buffer.get() + capacity;
    uint16_t* words = end;
    LaneStates states;
    states.fill(kMinState);
    const size_t lane_count = integers.size() < kMinInterleavedCount ? 1 : kLaneCount;
    run_vectorized(instruction_set, [&] {
      const auto add_group = [&](size_t first, size_t count) {
        words = encode_group<step_count>(table, integers.data() + first, symbols + first, count, states.data(), words);
      };
      if (lane_count == 1) {
        for (size_t index = integers.size(); index-- > 0;) add_group(index, 1);
        return;
      }
      const size_t group_count = integers.size() / kLaneCount;
      add_group(group_count * kLaneCount, integers.size() % kLaneCount);
      if (instruction_set == InstructionSet::kAvx512) {
        words = encode_groups_avx512<step_count>(table, integers.data(), symbols, group_count, states, words);
      } else {
        for (size_t group = group_count; group-- > 0;) add_group(group * kLaneCount, kLaneCount);
      }
    });
    append_varint(output, end - words);
    output.append(reinterpret_cast<const char*>(words), (end - words) * sizeof(uint16_t));
    output.append(reinterpret_cast<const char*>(states.data()), lane_count * sizeof(uint32_t));
  });
}

void read_lanes(InstructionSet instruction_set, const DecodingTable& table, uint32_t max_symbol, ByteReader& reader,
                std::span<uint32_t> integers) {
  const uint64_t word_count = reader.read_varint();
  if (word_count > 3 * integers.size()) throw_count_error();
  const size_t lane_count = integers.size() < kMinInterleavedCount ? 1 : kLaneCount;
  const char* words = reader.read_bytes(word_count * sizeof(uint16_t) + lane_count * sizeof(uint32_t)).data();
  const char* const end = words + word_count * sizeof(uint16_t);
  LaneStates states;
  states.fill(kMinState);
  std::memcpy(states.data(), end, lane_count * sizeof(uint32_t));
  call_with_step_count(max_symbol, [&](auto step_count) {
    run_vectorized(instruction_set, [&] {
      const auto read_group = [&](size_t first, size_t count) {
        words = decode_group<step_count>(table, words, end, count, states.data(), integers.data() + first);
      };
      if (lane_count == 1) {
        for (size_t index = 0; index < integers.size(); ++index) read_group(index, 1);
        return;
      }
      const size_t group_count = integers.size() / kLaneCount;
      if (instruction_set == InstructionSet::kAvx512) {
        words = decode_groups_avx512<step_count>(table, words, end, group_count, states, integers.data());
      } else {
        for (size_t group = 0; group < group_count; ++group) read_group(group * kLaneCount, kLaneCount);
      }
      read_group(group_count * kLaneCount, integers.size() % kLaneCount);
    });
  });
  if (words != end || std::ranges::count(states, kMinState) != kLaneCount) throw_count_error();
}

}  // namespace paulimesh::matrix
// NOLINTEND(portability-simd-intrinsics)
