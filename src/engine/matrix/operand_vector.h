#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "engine/matrix/row_block.h"

namespace paulimesh::matrix {

// The rounded operands of a product, for random access. That access is limited by the caches, and most rounded operands
// are small. So it reads a copy of one or two bytes each, whose least number refers to the original.
class OperandVector {
 public:
  enum Width : uint8_t { kByte = 1, kShort = 2, kFull = 4 };

  // More values than `capacity` are always read directly.
  OperandVector(const MatrixContext& context, size_t capacity) : context_(context), copies_(context.budget, capacity) {}

  // `values` must not change while they are used. Returns the width that it uses: the first from `min_width` on that
  // few of them exceed.
  Width assign_values(std::span<const Value> values, OperandRounding rounding, Width min_width);

  // Adds the products of `entries` to `sums`, modulo 2^64.
  void add_products(std::span<const Entry> entries, const int64_t* weights, uint64_t* sums) const {
    visit_reader([&](const auto& reader) { add_entry_products(entries, weights, reader, sums); });
  }
  void gather_operands(std::span<const uint32_t> indices, Value* operands) const;

 private:
  template <typename Copy>
  struct Reader {
    void prefetch_operand(size_t index) const { prefetch_into_l2(&copies[index]); }
    [[nodiscard]] Value get_operand(size_t index) const {
      if (sizeof(Copy) < sizeof(Value) && copies[index] != std::numeric_limits<Copy>::min()) [[likely]]
        return copies[index];
      return rounding.round_value(values[index]);
    }

    const Copy* copies;
    const Value* values;
    OperandRounding rounding;
  };

  template <typename ReaderVisitor>
  void visit_reader(const ReaderVisitor& visit) const {
    if (width_ == kByte) return visit(Reader<int8_t>{reinterpret_cast<int8_t*>(copies_.data()), values_, rounding_});
    if (width_ == kShort) return visit(Reader<int16_t>{copies_.data(), values_, rounding_});
    visit(Reader<Value>{values_, values_, rounding_});
  }

  template <typename Copy>
  static void add_entry_products(std::span<const Entry> entries, const int64_t* weights, const Reader<Copy> reader,
                                 uint64_t* __restrict sums) {
    constexpr size_t kOperandDistance = 32;
    constexpr size_t kEntryDistance = 256;
    constexpr size_t kLineEntryCount = kCacheLineBytes / sizeof(Entry);
    const auto add_product = [&](const Entry& entry) {
      sums[entry.row] +=
          static_cast<uint64_t>(weights[entry.weight_index]) * static_cast<uint64_t>(reader.get_operand(entry.column));
    };
    for (const Entry& entry : entries.first(std::min(kOperandDistance, entries.size())))
      reader.prefetch_operand(entry.column);
    size_t index = 0;
    for (; index + kOperandDistance + kLineEntryCount <= entries.size(); index += kLineEntryCount) {
      prefetch_into_l2(&entries[std::min(index + kEntryDistance, entries.size() - 1)]);
#pragma GCC unroll 8
      for (size_t offset = 0; offset < kLineEntryCount; ++offset)
        reader.prefetch_operand(entries[index + kOperandDistance + offset].column);
#pragma GCC unroll 8
      for (size_t offset = 0; offset < kLineEntryCount; ++offset) add_product(entries[index + offset]);
    }
    for (; index < entries.size(); ++index) add_product(entries[index]);
  }

  // Returns the number of values that do not fit.
  template <typename Copy>
  size_t copy_values(size_t count);

  MatrixContext context_;
  MappedArray<int16_t> copies_;
  const Value* values_ = nullptr;
  OperandRounding rounding_;
  Width width_ = kFull;
};

}  // namespace paulimesh::matrix
