#include "engine/matrix/integer_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <stdexcept>
#include <vector>

#include "engine/matrix/lane_coder.h"

namespace paulimesh::matrix {
namespace {

constexpr uint8_t kUnusedSymbol = kMaxCodeLength + 1;
// The code of a longer array follows a sample of at least this many integers.
constexpr size_t kMinSampleSize = 512;
// An array is sparse if at most the inverse of this of its integers are not 0.
constexpr size_t kMinSparseRatio = 8;

// By symbol. Up to the last used one, they are the header of an array.
using CodeLengths = std::array<uint8_t, kSymbolCount>;
using SymbolCounts = std::array<uint32_t, kSymbolCount>;

// Writes the symbol of each integer, and returns a mask with a bit for each symbol that occurs.
uint64_t compute_symbols(std::span<const uint32_t> integers, uint8_t* __restrict symbols) {
  uint32_t low_mask = 0;
  uint32_t high_mask = 0;
  for (size_t index = 0; index < integers.size(); ++index) {
    const uint32_t symbol = compute_symbol(integers[index]);
    symbols[index] = static_cast<uint8_t>(symbol);
    low_mask |= (1 - symbol / 32) << symbol % 32;
    high_mask |= symbol / 32 << symbol % 32;
  }
  return uint64_t{high_mask} << 32 | low_mask;
}

// Each of `used_symbols` gets a positive count.
SymbolCounts sample_symbols(std::span<const uint8_t> symbols, uint64_t used_symbols) {
  SymbolCounts counts{};
  const size_t stride = symbols.size() / kMinSampleSize / 2 * 2 + 1;
  for (size_t index = 0; index < symbols.size(); index += stride) ++counts[symbols[index]];
  for (; used_symbols != 0; used_symbols &= used_symbols - 1) {
    uint32_t& count = counts[std::countr_zero(used_symbols)];
    count = std::max(count, 1U);
  }
  return counts;
}

// Starts from a Shannon code that leaves room for the rare symbols. It then shortens the code that saves the most bits
// for its code space, for as long as one fits.
CodeLengths choose_code_lengths(const SymbolCounts& counts) {
  const uint32_t total_count = std::accumulate(counts.begin(), counts.end(), 0U);
  const uint32_t shared_space = kCodeSpaceSize - kSymbolCount + std::ranges::count(counts, 0U);
  const float scale = static_cast<float>(shared_space) / static_cast<float>(total_count + 1);
  std::array<uint32_t, kSymbolCount> spaces{};
  std::array<uint32_t, kSymbolCount> gains{};  // The count over the space, and then the symbol.
  uint32_t free_space = kCodeSpaceSize;
  CodeLengths lengths;
  lengths.fill(kUnusedSymbol);
  for (uint32_t symbol = 0; symbol < kSymbolCount; ++symbol) {
    if (counts[symbol] == 0) continue;
    spaces[symbol] = std::bit_floor(static_cast<uint32_t>(static_cast<float>(counts[symbol]) * scale) | 1);
    lengths[symbol] = kMaxCodeLength - std::countr_zero(spaces[symbol]);
    gains[symbol] = (counts[symbol] << lengths[symbol]) * kSymbolCount + symbol;
    free_space -= spaces[symbol];
  }
  while (true) {
    uint32_t best_gain = 0;
    // The sign bit selects the codes that fit, since a conditional expression would prevent vector instructions.
    for (size_t symbol = 0; symbol < kSymbolCount; ++symbol)
      best_gain = std::max(best_gain, gains[symbol] & -((spaces[symbol] - free_space - 1) >> 31));
    if (best_gain == 0) return lengths;
    const uint32_t symbol = best_gain % kSymbolCount;
    free_space -= std::exchange(spaces[symbol], 2 * spaces[symbol]);
    gains[symbol] = (counts[symbol] << --lengths[symbol]) * kSymbolCount + symbol;
  }
}

constexpr std::array<uint8_t, kCodeSpaceSize> kReversedCodes = [] {
  std::array<uint8_t, kCodeSpaceSize> codes{};
  for (uint32_t code = 1; code < kCodeSpaceSize; ++code)
    codes[code] = codes[code / 2] / 2 | code << (kMaxCodeLength - 1);
  return codes;
}();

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
    visit_code(symbol, kReversedCodes[positions[lengths[symbol]]]);
    positions[lengths[symbol]] += kCodeSpaceSize >> lengths[symbol];
  }
}

// Appends the largest symbol, the code lengths up to it in 4 bits each, and the result of append_lanes.
void append_dense_integers(InstructionSet instruction_set, std::span<const uint32_t> integers, std::string& output) {
  if (integers.empty()) return;
  std::vector<uint8_t> symbols(integers.size());
  const uint64_t used_symbols = compute_symbols(integers, symbols.data());
  const auto max_symbol = static_cast<uint32_t>(std::bit_width(used_symbols) - 1);
  const CodeLengths lengths = choose_code_lengths(sample_symbols(symbols, used_symbols));
  append_varint(output, max_symbol);
  for (size_t symbol = 0; symbol <= max_symbol; symbol += 2)
    output += static_cast<char>(lengths[symbol] | lengths[symbol + 1] << 4);
  EncodingTable table{};
  visit_codes(std::span(lengths).first(max_symbol + 1),
              [&](size_t symbol, uint32_t code) { table[symbol] = code << 8 | lengths[symbol]; });
  append_lanes(instruction_set, table, max_symbol, integers, symbols.data(), output);
}

void read_dense_integers(InstructionSet instruction_set, ByteReader& reader, std::span<uint32_t> integers) {
  if (integers.empty()) return;
  const uint64_t max_symbol = reader.read_varint();
  if (max_symbol >= kSymbolCount) throw std::runtime_error("a message has an invalid number of symbols");
  const std::string_view header = reader.read_bytes(max_symbol / 2 + 1);
  CodeLengths lengths{};
  for (size_t symbol = 0; symbol <= max_symbol; ++symbol)
    lengths[symbol] = static_cast<uint8_t>(header[symbol / 2]) >> symbol % 2 * 4 & 15;
  DecodingTable table{};
  visit_codes(std::span(lengths).first(max_symbol + 1), [&](size_t symbol, uint32_t code) {
    const uint32_t length = lengths[symbol];
    for (; code < kCodeSpaceSize; code += 1U << length) table[code] = symbol << 8 | length;
  });
  read_lanes(instruction_set, table, max_symbol, reader, integers);
}

// Writes the indices of the `nonzero_count` nonzero `integers`.
void list_nonzero_indices(std::span<const uint32_t> integers, size_t nonzero_count, uint32_t* indices) {
  constexpr uint32_t kGroupSize = 32;
  const uint32_t* const end = indices + nonzero_count;
  for (size_t first = 0; indices != end; first += kGroupSize) {
    uint32_t mask = 0;
    const auto add_bits = [&](uint32_t count) {
#pragma GCC unroll 1
      for (uint32_t offset = 0; offset < count; ++offset) mask |= (integers[first + offset] != 0 ? 1U : 0U) << offset;
    };
    if (first + kGroupSize <= integers.size()) {
      add_bits(kGroupSize);
    } else {
      add_bits(integers.size() - first);
    }
    for (; mask != 0; mask &= mask - 1) *indices++ = first + std::countr_zero(mask);
  }
}

// Appends 0 for a dense array, or else one more than the number of its nonzero integers.
void append_any_integers(InstructionSet instruction_set, std::span<const uint32_t> integers, std::string& output) {
  uint32_t nonzero_count = 0;
  for (const uint32_t integer : integers) nonzero_count += integer != 0 ? 1 : 0;
  if (nonzero_count * kMinSparseRatio > integers.size()) {
    append_varint(output, 0);
    return append_dense_integers(instruction_set, integers, output);
  }
  append_varint(output, nonzero_count + 1);
  std::vector<uint32_t> gaps(nonzero_count);
  std::vector<uint32_t> nonzeros(nonzero_count);
  list_nonzero_indices(integers, nonzero_count, gaps.data());
  uint32_t least_index = 0;
  for (size_t position = 0; position < nonzero_count; ++position) {
    nonzeros[position] = integers[gaps[position]] - 1;
    gaps[position] -= std::exchange(least_index, gaps[position] + 1);
  }
  append_dense_integers(instruction_set, gaps, output);
  append_dense_integers(instruction_set, nonzeros, output);
}

void read_any_integers(InstructionSet instruction_set, ByteReader& reader, std::span<uint32_t> integers) {
  const uint64_t code = reader.read_varint();
  if (code == 0) return read_dense_integers(instruction_set, reader, integers);
  if (code - 1 > integers.size()) throw std::runtime_error("a message has more integers than expected");
  std::vector<uint32_t> gaps(code - 1);
  std::vector<uint32_t> nonzeros(code - 1);
  read_dense_integers(instruction_set, reader, gaps);
  read_dense_integers(instruction_set, reader, nonzeros);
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

// The next two are not inlined into callers of run_vectorized, which would each get a copy.
__attribute__((noinline)) void append_integers(InstructionSet instruction_set, std::span<const uint32_t> integers,
                                               std::string& output) {
  run_vectorized(instruction_set, [&] { append_any_integers(instruction_set, integers, output); });
}

__attribute__((noinline)) void read_integers(InstructionSet instruction_set, ByteReader& reader,
                                             std::span<uint32_t> integers) {
  run_vectorized(instruction_set, [&] { read_any_integers(instruction_set, reader, integers); });
}

void append_operands(InstructionSet instruction_set, std::span<Value> operands, std::string& output) {
  run_vectorized(instruction_set, [&] {
    for (Value& operand : operands) operand = static_cast<Value>(fold_sign(operand));
  });
  append_integers(instruction_set, view_as_unsigned(operands), output);
}

void read_operands(InstructionSet instruction_set, ByteReader& reader, std::span<Value> operands) {
  read_integers(instruction_set, reader, view_as_unsigned(operands));
  run_vectorized(instruction_set, [&] {
    for (Value& operand : operands) operand = unfold_sign(operand);
  });
}

}  // namespace paulimesh::matrix
