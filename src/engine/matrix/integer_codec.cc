#include "engine/matrix/integer_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <stdexcept>
#include <vector>

#include "base/bit_stream.h"

namespace paulimesh::matrix {
namespace {

constexpr size_t kSymbolCount = 64;
constexpr uint32_t kMaxCodeLength = 9;
constexpr uint32_t kCodeSpaceSize = 1 << kMaxCodeLength;
constexpr size_t kWordSymbolCount = kMaxBitFieldWidth / kMaxCodeLength;
constexpr uint8_t kUnusedSymbol = kMaxCodeLength + 1;
// Each code's position depends on the previous code, so a long array is decoded in this many parts at once.
constexpr size_t kPartCount = 4;
constexpr size_t kMinPartSize = 96;
// An array is sparse if at most the inverse of this of its integers are not 0.
constexpr size_t kMinSparseRatio = 8;

// By symbol. Up to the last used one, they are the header of an array.
using CodeLengths = std::array<uint8_t, kSymbolCount>;

uint8_t compute_symbol(uint32_t integer) {
  constexpr uint64_t kExponentBias = 1023;
  const uint64_t symbol = (std::bit_cast<uint64_t>(static_cast<double>(integer)) >> 51) - 2 * kExponentBias;
  return static_cast<uint8_t>(integer < 2 ? integer : symbol);
}

constexpr uint32_t count_low_bits(uint32_t symbol) { return std::max(symbol / 2, 1U) - 1; }

struct alignas(16) SymbolRange {
  uint32_t least_integer;
  uint32_t low_mask;
  uint32_t low_bit_count;
};

constexpr std::array<SymbolRange, kSymbolCount> kSymbolRanges = [] {
  std::array<SymbolRange, kSymbolCount> ranges{};
  for (uint32_t symbol = 0; symbol < kSymbolCount; ++symbol) {
    const uint32_t bit_count = count_low_bits(symbol);
    ranges[symbol] = {symbol < 2 ? symbol : (2 + symbol % 2) << bit_count, (1U << bit_count) - 1, bit_count};
  }
  return ranges;
}();

// Shortens the code that saves the most bits for its code space, for as long as one fits.
CodeLengths choose_code_lengths(std::span<const uint32_t> counts) {
  CodeLengths lengths;
  lengths.fill(kUnusedSymbol);
  std::array<uint64_t, kSymbolCount> heap{};  // The count shifted by the length, and then the symbol.
  size_t heap_size = 0;
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] == 0) continue;
    lengths[symbol] = kMaxCodeLength;
    heap[heap_size++] = (uint64_t{counts[symbol]} << kMaxCodeLength) * kSymbolCount + symbol;
  }
  size_t free_space = kCodeSpaceSize - heap_size;
  std::make_heap(heap.begin(), heap.begin() + heap_size);
  while (heap_size > 0 && free_space > 0) {
    std::pop_heap(heap.begin(), heap.begin() + heap_size);
    const size_t symbol = heap[--heap_size] % kSymbolCount;
    if (const uint32_t space = kCodeSpaceSize >> lengths[symbol]; space <= free_space) {
      free_space -= space;
      heap[heap_size++] = (uint64_t{counts[symbol]} << --lengths[symbol]) * kSymbolCount + symbol;
      std::push_heap(heap.begin(), heap.begin() + heap_size);
    }
  }
  return lengths;
}

// Calls `visit_code(symbol, code)` for the canonical code of each used symbol, whose first bit is the lowest.
template <typename CodeVisitor>
void visit_codes(std::span<const uint8_t> lengths, const CodeVisitor& visit_code) {
  std::array<uint32_t, kUnusedSymbol + 2> positions{};  // In the code space, by length.
  for (const uint8_t length : lengths) {
    if (length > kUnusedSymbol) throw std::runtime_error("a message has an invalid code length");
    positions[length + 1] += kCodeSpaceSize >> length;
  }
  for (size_t length = 1; length < positions.size(); ++length) positions[length] += positions[length - 1];
  if (positions.back() > kCodeSpaceSize) throw std::runtime_error("a message has an invalid prefix code");
  for (size_t symbol = 0; symbol < lengths.size(); ++symbol) {
    if (lengths[symbol] == kUnusedSymbol) continue;
    const uint32_t position = positions[lengths[symbol]];
    positions[lengths[symbol]] += kCodeSpaceSize >> lengths[symbol];
    uint32_t code = 0;
    for (uint32_t bit = 0; bit < kMaxCodeLength; ++bit) code = 2 * code + (position >> bit & 1);
    visit_code(symbol, code);
  }
}

// Calls `visit_group(first, count)` for groups that cover `total_count` elements. All but the last have kSize.
template <size_t kSize, typename GroupVisitor>
void visit_groups(size_t total_count, const GroupVisitor& visit_group) {
  size_t first = 0;
  for (; first + kSize <= total_count; first += kSize) visit_group(first, kSize);
  visit_group(first, total_count - first);
}

// The same, with groups whose low bits fit a word. `symbol_count` is not 0.
template <typename GroupVisitor>
void visit_low_bit_groups(size_t total_count, size_t symbol_count, const GroupVisitor& visit_group) {
  constexpr size_t kSize = 4;
  if (kSize * count_low_bits(symbol_count - 1) <= kMaxBitFieldWidth)
    return visit_groups<kSize>(total_count, visit_group);
  visit_groups<1>(total_count, visit_group);
}

// Returns the size of the parts of an array, or 0 if it has only one. The last part also has the rest.
size_t get_part_size(size_t integer_count) {
  const size_t size = integer_count / kPartCount / kWordSymbolCount * kWordSymbolCount;
  return size < kMinPartSize ? 0 : size;
}

// Appends the number of code lengths, those lengths, the byte counts of the codes and of the low bits, both of these
// streams, padding, and the number of code bits in each part but the last.
void append_dense_integers(std::span<const uint32_t> integers, std::string& output) {
  if (integers.empty()) return;
  std::vector<uint8_t> symbols(integers.size());
  std::ranges::transform(integers, symbols.data(), compute_symbol);
  const size_t symbol_count = std::ranges::max(symbols) + 1;
  // Several counters for each symbol shorten the chains of dependent increments.
  constexpr size_t kCounterCount = 8;
  std::array<std::array<uint32_t, kSymbolCount>, kCounterCount> partial_counts{};
  const uint8_t* const integer_symbols = symbols.data();
  visit_groups<kCounterCount>(integers.size(), [&](size_t first, size_t count) {
    for (size_t offset = 0; offset < count; ++offset) ++partial_counts[offset][integer_symbols[first + offset]];
  });
  std::array<uint32_t, kSymbolCount> counts{};
  for (size_t symbol = 0; symbol < symbol_count; ++symbol) {
    for (const auto& addends : partial_counts) counts[symbol] += addends[symbol];
  }

  const CodeLengths lengths = choose_code_lengths(std::span(counts).first(symbol_count));
  std::array<uint32_t, kSymbolCount> codes{};
  uint64_t code_bit_count = 0;
  uint64_t low_bit_count = 0;
  visit_codes(std::span(lengths).first(symbol_count), [&](size_t symbol, uint32_t code) {
    codes[symbol] = code;
    code_bit_count += uint64_t{counts[symbol]} * lengths[symbol];
    low_bit_count += uint64_t{counts[symbol]} * count_low_bits(symbol);
  });
  const size_t code_byte_count = (code_bit_count + 7) / 8;
  const size_t low_byte_count = (low_bit_count + 7) / 8;
  append_varint(output, symbol_count);
  output.append(lengths.begin(), lengths.begin() + symbol_count);
  append_varint(output, code_byte_count);
  append_varint(output, low_byte_count);
  const size_t offset = output.size();
  output.resize(offset + code_byte_count + low_byte_count + kBitStreamPadding);

  BitWriter code_writer(&output[offset]);
  // Returns the number of bits.
  const auto write_codes = [&](const uint8_t* part_symbols, size_t part_size) {
    uint64_t bit_count = 0;
    visit_groups<kWordSymbolCount>(part_size, [&](size_t first, size_t count) {
      uint64_t word = 0;
      uint32_t width = 0;
      for (size_t index = first; index < first + count; ++index) {
        word |= uint64_t{codes[part_symbols[index]]} << width;
        width += lengths[part_symbols[index]];
      }
      code_writer.write_bits(word, width);
      bit_count += width;
    });
    return bit_count;
  };
  const size_t part_size = get_part_size(integers.size());
  std::array<uint64_t, kPartCount> part_bit_counts{};
  for (size_t part = part_size == 0 ? kPartCount - 1 : 0; part < kPartCount; ++part) {
    part_bit_counts[part] = write_codes(integer_symbols + part * part_size,
                                        part + 1 < kPartCount ? part_size : integers.size() - part * part_size);
  }
  code_writer.finish_byte();
  for (size_t part = 0; part_size != 0 && part + 1 < kPartCount; ++part) append_varint(output, part_bit_counts[part]);
  if (low_bit_count == 0) return;
  BitWriter low_writer(&output[offset + code_byte_count]);
  visit_low_bit_groups(integers.size(), symbol_count, [&](size_t first, size_t count) {
    uint64_t word = 0;
    uint32_t width = 0;
    for (size_t index = first; index < first + count; ++index) {
      const SymbolRange& range = kSymbolRanges[integer_symbols[index]];
      word |= uint64_t{integers[index] - range.least_integer} << width;
      width += range.low_bit_count;
    }
    low_writer.write_bits(word, width);
  });
  low_writer.finish_byte();
}

void read_dense_integers(ByteReader& reader, std::span<uint32_t> integers) {
  if (integers.empty()) return;
  const std::string_view header = reader.read_bytes(reader.read_varint());
  if (header.empty() || header.size() > kSymbolCount)
    throw std::runtime_error("a message has an invalid number of symbols");
  CodeLengths lengths{};
  std::ranges::copy(header, lengths.begin());
  // By the next bits: the symbol times 256, plus the length of its code.
  std::array<uint16_t, kCodeSpaceSize> entries{};
  visit_codes(std::span(lengths).first(header.size()), [&](size_t symbol, uint32_t code) {
    for (; code < kCodeSpaceSize; code += 1U << lengths[symbol]) entries[code] = symbol << 8 | lengths[symbol];
  });
  const uint64_t code_byte_count = reader.read_varint();
  const uint64_t low_byte_count = reader.read_varint();
  BitReader code_reader(reader.read_bytes(code_byte_count));
  BitReader low_reader(reader.read_bytes(low_byte_count));
  reader.read_bytes(kBitStreamPadding);

  // The symbols precede their integers in `integers`.
  const auto read_symbols = [&](BitReader& part_reader, uint32_t* symbols, size_t count) {
    uint64_t word = part_reader.peek_bits();
    uint32_t entry_sum = 0;
    for (size_t index = 0; index < count; ++index) {
      const uint32_t entry = entries[word % kCodeSpaceSize];
      word >>= entry % 64;
      entry_sum += entry;
      symbols[index] = entry >> 8;
    }
    part_reader.skip_bits(entry_sum % 256);
  };
  const size_t part_size = get_part_size(integers.size());
  if (part_size != 0) {
    std::array<BitReader, kPartCount> part_readers{code_reader, code_reader, code_reader, code_reader};
    for (size_t part = 1; part < kPartCount; ++part) {
      part_readers[part] = part_readers[part - 1];
      part_readers[part].skip_bits(reader.read_varint());
    }
    for (size_t first = 0; first < part_size; first += kWordSymbolCount) {
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part)
        read_symbols(part_readers[part], &integers[part * part_size + first], kWordSymbolCount);
    }
    code_reader = part_readers.back();
  }
  const std::span<uint32_t> rest = integers.subspan(kPartCount * part_size);
  visit_groups<kWordSymbolCount>(
      rest.size(), [&](size_t first, size_t count) { read_symbols(code_reader, rest.data() + first, count); });
  if (count_low_bits(header.size() - 1) != 0) {
    visit_low_bit_groups(integers.size(), header.size(), [&](size_t first, size_t count) {
      const uint64_t word = low_reader.peek_bits();
      uint32_t width = 0;
      for (size_t index = first; index < first + count; ++index) {
        const SymbolRange& range = kSymbolRanges[integers[index]];
        integers[index] = range.least_integer + (word >> width & range.low_mask);
        width += range.low_bit_count;
      }
      low_reader.skip_bits(width);
    });
  }
  if (!code_reader.is_in_last_byte() || !low_reader.is_in_last_byte())
    throw std::runtime_error("a message has another number of integers than expected");
}

// Appends 0 for a dense array, or else one more than the number of its nonzero integers.
void append_any_integers(std::span<const uint32_t> integers, std::string& output) {
  uint32_t nonzero_count = 0;
  for (const uint32_t integer : integers) nonzero_count += integer != 0 ? 1 : 0;
  if (nonzero_count * kMinSparseRatio > integers.size()) {
    append_varint(output, 0);
    return append_dense_integers(integers, output);
  }
  append_varint(output, nonzero_count + 1);
  std::vector<uint32_t> gaps(nonzero_count);
  std::vector<uint32_t> nonzeros(nonzero_count);
  for (size_t index = 0, count = 0; count < nonzero_count; ++index) {
    gaps[count] = index;
    count += integers[index] != 0 ? 1 : 0;
  }
  uint32_t least_index = 0;
  for (size_t position = 0; position < nonzero_count; ++position) {
    nonzeros[position] = integers[gaps[position]] - 1;
    gaps[position] -= std::exchange(least_index, gaps[position] + 1);
  }
  append_dense_integers(gaps, output);
  append_dense_integers(nonzeros, output);
}

void read_any_integers(ByteReader& reader, std::span<uint32_t> integers) {
  const uint64_t code = reader.read_varint();
  if (code == 0) return read_dense_integers(reader, integers);
  if (code - 1 > integers.size()) throw std::runtime_error("a message has more integers than expected");
  std::vector<uint32_t> gaps(code - 1);
  std::vector<uint32_t> nonzeros(code - 1);
  read_dense_integers(reader, gaps);
  read_dense_integers(reader, nonzeros);
  std::ranges::fill(integers, 0);
  size_t index = 0;
  for (size_t position = 0; position < gaps.size(); ++position) {
    index += gaps[position];
    if (index >= integers.size()) throw std::runtime_error("a message has more integers than expected");
    integers[index++] = nonzeros[position] + 1;
  }
}

std::span<uint32_t> view_as_unsigned(std::span<Value> operands) {
  return {reinterpret_cast<uint32_t*>(operands.data()), operands.size()};
}

}  // namespace

void append_integers(InstructionSet instruction_set, std::span<const uint32_t> integers, std::string& output) {
  run_vectorized(instruction_set, [&] { append_any_integers(integers, output); });
}

void read_integers(InstructionSet instruction_set, ByteReader& reader, std::span<uint32_t> integers) {
  run_vectorized(instruction_set, [&] { read_any_integers(reader, integers); });
}

void append_operands(InstructionSet instruction_set, std::span<Value> operands, std::string& output) {
  std::ranges::transform(operands, view_as_unsigned(operands).begin(), fold_sign);
  append_integers(instruction_set, view_as_unsigned(operands), output);
}

void read_operands(InstructionSet instruction_set, ByteReader& reader, std::span<Value> operands) {
  read_integers(instruction_set, reader, view_as_unsigned(operands));
  std::ranges::transform(view_as_unsigned(operands), operands.begin(), unfold_sign);
}

}  // namespace paulimesh::matrix
