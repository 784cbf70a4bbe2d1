#pragma once

#include "accuracy/cumulants/fermions/cumulant_tables.h"
#include "accuracy/cumulants/fermions/lookup_kernel.h"
#include "accuracy/cumulants/fermions/partition_program.h"

// Arithmetic on all lanes at once.
namespace paulimesh::cumulants::fermions::PAULIMESH_TARGET {

using Floats = Vector<float>;
inline constexpr size_t kFloatsPerVector = kVectorBytes / sizeof(float);
inline constexpr size_t kLanePartCount = kLaneCount / kFloatsPerVector;

struct LaneVectors {
  std::array<Floats, kLanePartCount> parts;
};

PAULIMESH_INLINE void add_scaled_lanes(const LaneVectors& addend, float factor, LaneVectors& sum) {
#pragma GCC unroll 4
  for (size_t part = 0; part < kLanePartCount; ++part) sum.parts[part] += addend.parts[part] * factor;
}

// Writes the value of each row and its negative. Returns the end of the written slots.
PAULIMESH_INLINE LaneVectors* load_pairs(const Lanes* table, std::span<const SignedRow> rows, LaneVectors* slot) {
  for (const SignedRow row : rows) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kLanePartCount; ++part) {
      const auto value = load_value<Floats>(&table[row / 2].values[part * kFloatsPerVector]);
      slot[row % 2].parts[part] = value;
      slot[1 - row % 2].parts[part] = -value;
    }
    slot += 2;
  }
  return slot;
}

// Returns a vector of the lanes of a HalfLanes, divided by kHalfScale.
PAULIMESH_INLINE Floats load_halves(const int16_t* values) {
#if PAULIMESH_VECTOR_BYTES == 64
  return _mm512_maskz_cvtph_ps(UINT16_MAX, load_value<__m256i>(values));
#else
#if PAULIMESH_VECTOR_BYTES == 32
  const auto bits = Vector<uint32_t>(_mm256_cvtepi16_epi32(load_value<__m128i>(values)));
#else
  const __m128i halves = _mm_cvtsi64_si128(load_value<int64_t>(values));
  const auto bits = Vector<uint32_t>(_mm_srai_epi32(_mm_unpacklo_epi16(halves, halves), 16));
#endif
  return Floats(bits << HalfLanes::kShift & HalfLanes::kMask);
#endif
}
inline constexpr float kHalfScale = kVectorBytes == 64 ? HalfLanes::kScale / 0x1p112F : HalfLanes::kScale;

// A SignedRow in the form that takes the fewest instructions to load.
struct QuartetRow {
  uint32_t offset;  // Of the row in its table, in units of kOffsetBytes.
  float scale;      // kHalfScale with the row's sign.

  static constexpr size_t kOffsetBytes = 8;
  // Converts a vector of SignedRows.
  PAULIMESH_INLINE static Words convert_rows(Words rows) {
    return (rows >> 1) * (sizeof(HalfLanes) / kOffsetBytes) | rows << 63 |
           uint64_t{std::bit_cast<uint32_t>(kHalfScale)} << 32;
  }
  [[nodiscard]] PAULIMESH_INLINE const int16_t* get_values(const HalfLanes* table) const {
    return reinterpret_cast<const int16_t*>(reinterpret_cast<const std::byte*>(table) + offset * kOffsetBytes);
  }
};

// Returns the end of the written slots.
PAULIMESH_INLINE LaneVectors* load_quartets(const HalfLanes* table, std::span<const QuartetRow> rows,
                                            LaneVectors* slot) {
#pragma GCC unroll 4
  for (const QuartetRow& row : rows) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kLanePartCount; ++part)
      slot->parts[part] = load_halves(row.get_values(table) + part * kFloatsPerVector) * row.scale;
    ++slot;
  }
  return slot;
}

PAULIMESH_INLINE Lanes convert_lanes(const LaneVectors& vectors) {
  Lanes lanes;
  __builtin_memcpy(lanes.values.data(), &vectors, sizeof(lanes));
  return lanes;
}

// Computes the sums of `run`, `kSumCount` at a time, and returns the end of its operands. `kStepCount` is that of
// `run`, or 0 for any.
template <size_t kSumCount, uint32_t kStepCount>
PAULIMESH_INLINE const uint16_t* compute_sums(PartitionProgram::Run run, const uint16_t* operands,
                                              const LaneVectors* slots, LaneVectors* output) {
  constexpr size_t kProductOperandCount = kSumCount + 1;
  std::array<LaneVectors, kSumCount> sums;
  const auto add_step = [&](bool is_first) PAULIMESH_INLINE_LAMBDA {
    const uint64_t first_indices = load_indices<uint64_t>(operands);
    const uint64_t last_indices = kSumCount == 2 ? load_indices<uint32_t>(operands + 4) : 0;
    operands += 2 * kProductOperandCount;
#pragma GCC unroll 4
    for (size_t part = 0; part < kLanePartCount; ++part) {
      const auto load_operand = [&](size_t operand) PAULIMESH_INLINE_LAMBDA {
        constexpr size_t kIndexBytes = sizeof(LaneVectors) / PartitionProgram::kSlotScale;
        const size_t index = get_index(operand < 4 ? first_indices : last_indices, operand % 4);
        return load_value<Floats>(reinterpret_cast<const std::byte*>(slots) + index * kIndexBytes +
                                  part * kVectorBytes);
      };
      const Floats added = load_operand(0);
      const Floats subtracted = load_operand(kProductOperandCount);
#pragma GCC unroll 2
      for (size_t sum = 0; sum < kSumCount; ++sum) {
        const Floats step = added * load_operand(1 + sum) - subtracted * load_operand(kProductOperandCount + 1 + sum);
        sums[sum].parts[part] = is_first ? step : sums[sum].parts[part] + step;
      }
    }
  };
  const uint32_t step_count = kStepCount != 0 ? kStepCount : run.step_count;
  for (const LaneVectors* end = output + run.sum_count; output != end; output += kSumCount) {
    add_step(true);
#pragma GCC unroll 4
    for (size_t index = 1; index < step_count; ++index) add_step(false);
#pragma GCC unroll 8
    for (size_t index = 0; index < kSumCount * kLanePartCount; ++index)
      output[index / kLanePartCount].parts[index % kLanePartCount] =
          sums[index / kLanePartCount].parts[index % kLanePartCount];
  }
  return operands;
}

template <size_t kSumCount>
PAULIMESH_INLINE const uint16_t* compute_run(PartitionProgram::Run run, const uint16_t* operands,
                                             const LaneVectors* slots, LaneVectors* output) {
  if (run.step_count == 1) return compute_sums<kSumCount, 1>(run, operands, slots, output);
  if (run.step_count == 2) return compute_sums<kSumCount, 2>(run, operands, slots, output);
  if (run.step_count == 3) return compute_sums<kSumCount, 3>(run, operands, slots, output);
  if (run.step_count == 4) return compute_sums<kSumCount, 4>(run, operands, slots, output);
  return compute_sums<kSumCount, 0>(run, operands, slots, output);
}

// Computes the sums of `program` into the slots from `output` on.
inline void run_steps(const PartitionProgram& program, const LaneVectors* slots, LaneVectors* output) {
  const uint16_t* operands = program.operands.data();
  for (const PartitionProgram::Run run : program.runs) {
    operands = run.has_shared_factors ? compute_run<2>(run, operands, slots, output)
                                      : compute_run<1>(run, operands, slots, output);
    output += run.sum_count;
  }
}

}  // namespace paulimesh::cumulants::fermions::PAULIMESH_TARGET
