#include "engine/matrix/gate_lanes.h"

#include <algorithm>
#include <bit>

#include "engine/matrix/avx512_target.h"

// NOLINTBEGIN(portability-simd-intrinsics)
namespace paulimesh::matrix {
namespace {

constexpr size_t kBitmapWordCount = 64;
constexpr uint16_t kBitmapWordBitCount = 16;
// The lane of another mode has the index of its word in the bitmap, these flags, and its bit from kBitIndexShift on.
constexpr uint16_t kIsUsedLane = kBitmapWordCount;
constexpr uint16_t kIsLowerMode = 2 * kIsUsedLane;
constexpr int kBitIndexShift = 12;

constexpr std::array<uint16_t, kBitmapWordCount> kFirstWordModes = [] {
  std::array<uint16_t, kBitmapWordCount> modes{};
  for (size_t word = 0; word < modes.size(); ++word) modes[word] = word * kBitmapWordBitCount;
  return modes;
}();

}  // namespace

void GateLanes::assign_gates(std::span<const size_t> mode_offsets, std::span<const uint32_t> mode_gates,
                             size_t gate_count) {
  const size_t mode_count = mode_offsets.size() - 1;
  if (mode_count > kBitmapWordCount * kBitmapWordBitCount || gate_count > size_t{UINT16_MAX} + 1) return;
  const auto get_gates = [&](size_t mode) {
    return mode_gates.subspan(mode_offsets[mode], mode_offsets[mode + 1] - mode_offsets[mode]);
  };
  struct GateModes {
    std::array<Mode, kMaxOtherModeCount + 1> modes{};
    uint16_t count = 0;
  };
  std::vector<GateModes> gate_modes(gate_count);
  for (size_t mode = 0; mode < mode_count; ++mode) {
    for (const uint32_t gate : get_gates(mode)) {
      if (gate_modes[gate].count > kMaxOtherModeCount) return;
      gate_modes[gate].modes[gate_modes[gate].count++] = mode;
    }
  }
  for (size_t mode = 0; mode < mode_count; ++mode) {
    const std::span<const uint32_t> gates = get_gates(mode);
    modes_.push_back({static_cast<uint32_t>(rows_.size()), static_cast<uint32_t>(gates.size())});
    for (size_t index = 0; index < gates.size(); ++index) {
      if (index % kRowGateCount == 0) rows_.push_back({});
      Row& row = rows_[rows_.size() - 1];
      size_t lane = index % kRowGateCount;
      row[kMaxOtherModeCount * kRowGateCount + lane] = gates[index];
      for (const Mode other : std::span(gate_modes[gates[index]].modes).first(gate_modes[gates[index]].count)) {
        if (other == mode) continue;
        row[lane] = other / kBitmapWordBitCount | kIsUsedLane | (other < mode ? kIsLowerMode : 0) |
                    other % kBitmapWordBitCount << kBitIndexShift;
        lane += kRowGateCount;
      }
    }
  }
}

// A gate is listed with the lowest of its modes that the string has, if the string has an even number of the others.
PAULIMESH_AVX512_TARGET size_t GateLanes::list_gates(std::span<const Mode> modes, uint32_t* __restrict gates,
                                                     uint32_t* __restrict positions) const {
  const __m512i ones = _mm512_set1_epi16(1);
  __m512i low_words = _mm512_setzero_si512();
  __m512i high_words = low_words;
  for (const Mode mode : modes) {
    // A shift by 16 or more gives 0.
    const __m512i lanes = _mm512_set1_epi16(static_cast<int16_t>(mode));
    low_words |= _mm512_sllv_epi16(ones, _mm512_sub_epi16(lanes, _mm512_loadu_si512(kFirstWordModes.data())));
    high_words |=
        _mm512_sllv_epi16(ones, _mm512_sub_epi16(lanes, _mm512_loadu_si512(&kFirstWordModes[kBitmapWordCount / 2])));
  }
  const ModeRows* const mode_rows = modes_.data();
  const Row* const rows = rows_.data();
  size_t count = 0;
  int position = 0;
  for (const Mode mode : modes) {
    const Row* row = rows + mode_rows[mode].first_row;
    for (uint32_t rest_count = mode_rows[mode].gate_count; rest_count != 0; ++row) {
      const __m512i lanes = _mm512_loadu_si512(row->data());
      const __m512i bits = _mm512_srlv_epi16(_mm512_permutex2var_epi16(low_words, lanes, high_words),
                                             _mm512_srli_epi16(lanes, kBitIndexShift));
      const uint32_t present =
          _mm512_mask_test_epi16_mask(_mm512_test_epi16_mask(lanes, _mm512_set1_epi16(kIsUsedLane)), bits, ones);
      const uint32_t lower = _mm512_mask_test_epi16_mask(present, lanes, _mm512_set1_epi16(kIsLowerMode));
      const uint32_t excluded = (present ^ present >> kRowGateCount ^ present >> 2 * kRowGateCount) | lower |
                                lower >> kRowGateCount | lower >> 2 * kRowGateCount;
      const uint32_t row_count = std::min<uint32_t>(rest_count, kRowGateCount);
      const auto listed = static_cast<__mmask8>(_bzhi_u32(~excluded, row_count));
      const __m256i row_gates = _mm256_cvtepu16_epi32(_mm_loadu_epi16(&(*row)[kMaxOtherModeCount * kRowGateCount]));
      _mm256_storeu_epi32(gates + count, _mm256_maskz_compress_epi32(listed, row_gates));
      if (positions != nullptr) {
        const __m256i row_positions =
            _mm256_add_epi32(_mm256_set1_epi32(position), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
        _mm256_storeu_epi32(positions + count, _mm256_maskz_compress_epi32(listed, row_positions));
      }
      count += std::popcount(listed);
      position += static_cast<int>(row_count);
      rest_count -= row_count;
    }
  }
  return count;
}

}  // namespace paulimesh::matrix
// NOLINTEND(portability-simd-intrinsics)
