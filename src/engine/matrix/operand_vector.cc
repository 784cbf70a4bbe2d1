#include "engine/matrix/operand_vector.h"

namespace paulimesh::matrix {

template <typename Copy>
size_t OperandVector::copy_values(size_t count) {
  constexpr size_t kMinRangeSize = 1 << 16;
  PerThread<size_t> excess_counts(context_.pool);
  context_.pool.run_ranges(count, kMinRangeSize, [&](size_t begin, size_t end, uint32_t thread_index) {
    run_vectorized(context_.instruction_set, [&] {
      Copy* __restrict const copies = reinterpret_cast<Copy*>(copies_.data()) + begin;
      const Value* const values = values_ + begin;
      const OperandRounding rounding = rounding_;
      const size_t range_size = end - begin;
      uint32_t excess_count = 0;
      for (size_t index = 0; index < range_size; ++index) {
        const Value operand = rounding.round_value(values[index]);
        const bool fits = operand == static_cast<Copy>(operand);
        copies[index] = static_cast<Copy>(fits ? operand : std::numeric_limits<Copy>::min());
        excess_count += fits ? 0 : 1;
      }
      excess_counts[thread_index] += excess_count;
    });
  });
  return excess_counts.compute_sum();
}

OperandVector::Width OperandVector::assign_values(std::span<const Value> values, OperandRounding rounding,
                                                  Width min_width) {
  // Each value that does not fit costs a mispredicted jump for each of its entries.
  constexpr size_t kMinFittingRatio = 128;
  const size_t max_excess_count = values.size() / kMinFittingRatio;
  values_ = values.data();
  rounding_ = rounding;
  width_ = values.size() > copies_.size() ? kFull : min_width;
  if (width_ == kByte && copy_values<int8_t>(values.size()) > max_excess_count) width_ = kShort;
  if (width_ == kShort && copy_values<int16_t>(values.size()) > max_excess_count) width_ = kFull;
  return width_;
}

void OperandVector::gather_operands(std::span<const uint32_t> indices, Value* operands) const {
  visit_reader([&](const auto reader) {
    constexpr size_t kDistance = 32;
    for (size_t index = 0; index < indices.size(); ++index) {
      reader.prefetch_operand(indices[std::min(index + kDistance, indices.size() - 1)]);
      operands[index] = reader.get_operand(indices[index]);
    }
  });
}

}  // namespace paulimesh::matrix
