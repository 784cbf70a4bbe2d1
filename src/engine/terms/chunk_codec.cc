#include "engine/terms/chunk_codec.h"

#include <fmt/format.h>
#include <zstd.h>

#include <numeric>
#include <utility>

#include "base/bit_stream.h"
#include "engine/terms/column_layout.h"

// The first byte of a chunk gives its kind; engine/matrix/term_chunks.cc has the kind `B`.
//
// - `M`, the partition map: the mode labels, each label's partition and each partition's owner. Each is a 4-byte count
//   and 2-byte values.
// - `T`, terms, which is only read. A term is a length byte, that many bytes of its packed key without trailing zeros,
//   and its coefficients as doubles. Length 0 is followed by one bit for each mode, in 8-byte words.
// - `P`, packed terms, with one zstd frame for each of these byte streams:
//   1. each key's count of leading fields shared with the previous key, of at most 56 bits;
//   2. each key's field count;
//   3. a symbol for each field that is not shared;
//   4. the terms with long keys, as in `T`;
//   5. for each column, three streams: the low six bytes, the seventh and the eighth byte of each double.
//
// A dense key's fields are its bytes, which are their own symbols. A sparse key's fields are its modes plus 1,
// descending; a symbol is the previous field, at first the mode count plus 1, minus this one. A symbol below 223 is one
// byte. Others are 223 + symbol / 256, then symbol % 256.

namespace paulimesh {
namespace {

constexpr size_t kSharedCountStream = 0;
constexpr size_t kFieldCountStream = 1;
constexpr size_t kSymbolStream = 2;
constexpr size_t kLongRecordStream = 3;
// Each column has a stream for its low bytes, which are random, and one for each of its two high bytes.
constexpr size_t kFirstColumnStream = 4;
constexpr size_t kLowByteCount = 6;
constexpr size_t kStreamsPerColumn = 3;

// A symbol is a byte of a dense key, or the difference between two fields of a sparse one. Symbols from this value on
// take two bytes: this value plus their high bits, and their low bits.
constexpr uint32_t kFirstLongSymbol = 223;
static_assert(kFirstLongSymbol + 2 * kMaxQubitCount / 256 <= UINT8_MAX);
constexpr uint32_t kKeyBits = 8 * sizeof(PackedKey);
constexpr size_t kMaxFieldCount = sizeof(PackedKey);

constexpr size_t kBatchBytes = 32 << 10;
constexpr size_t kPrefetchDistance = 8;

constexpr uint32_t kOffsetBits = 24;
constexpr uint32_t kRadixBits = 10;
constexpr uint32_t kRadixPassCount = (64 - kOffsetBits) / kRadixBits;

// Matches gain about 1% on these streams. The longest minimum length and the smallest table make their search cheap.
constexpr int kMinMatchLength = 7;
constexpr int kMatchTableBits = 6;

using Columns = std::array<double, kMaxColumnCount>;
using PaddedKeyBytes = std::array<char, sizeof(PackedKey) + kBitStreamPadding>;

[[noreturn]] void throw_invalid_chunk(std::string_view cause) {
  throw std::runtime_error(fmt::format("a packed checkpoint chunk is invalid: {}", cause));
}

// For the streams whose size follows from the term count.
size_t get_bytes_per_term(size_t stream) {
  return stream >= kFirstColumnStream && (stream - kFirstColumnStream) % kStreamsPerColumn == 0 ? kLowByteCount : 1;
}

// These two access two bytes for each symbol, since a branch on its size would often be mispredicted.
char* write_symbol(char* output, uint32_t symbol) {
  const auto is_long = static_cast<uint32_t>(symbol >= kFirstLongSymbol);
  output[0] = static_cast<char>(kFirstLongSymbol + symbol / 256);
  output[is_long] = static_cast<char>(symbol);
  return output + 1 + is_long;
}

uint32_t read_symbol(const uint8_t*& input) {
  const auto is_long = static_cast<uint32_t>(input[0] >= kFirstLongSymbol);
  const uint32_t symbol = input[is_long] + is_long * 256 * (input[0] - kFirstLongSymbol);
  input += 1 + is_long;
  return symbol;
}

uint32_t get_radix_digit(uint64_t entry, uint32_t index) {
  return (entry >> (kOffsetBits + index * kRadixBits)) % (1U << kRadixBits);
}

uint32_t count_significant_bits(const PackedKey& key) {
  uint32_t last_word = 0;
  for (uint32_t word = 1; word < kPackedWordCount; ++word) last_word = key.words[word] != 0 ? word : last_word;
  return 64 * last_word + std::bit_width(key.words[last_word]);
}

}  // namespace

ChunkCodec::ChunkCodec(const KeyFormat& format, uint32_t column_count)
    : format_(format),
      record_codec_(format, column_count),
      column_count_(column_count),
      field_bits_(format.is_sparse() ? format.get_field_bits() : 8),
      streams_(kFirstColumnStream + kStreamsPerColumn * column_count),
      compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  if (!compressor_ || !decompressor_) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_minMatch, kMinMatchLength);
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_hashLog, kMatchTableBits);
}

void ChunkCodec::pack_records(std::string_view records, std::string& output) {
  if (records.size() > kMaxRecordBytes)
    throw std::length_error(fmt::format("records has {} bytes, expected at most {}", records.size(), kMaxRecordBytes));
  sort_records(records);
  split_records(records);
  compress_streams(output);
}

void ChunkCodec::unpack_records(std::string_view packed, const RecordBatchSink& sink) {
  decompress_streams(packed);
  merge_streams(sink);
  sink(streams_[kLongRecordStream]);
}

void ChunkCodec::sort_records(std::string_view records) {
  sort_entries_.clear();
  streams_[kLongRecordStream].clear();
  std::pmr::monotonic_buffer_resource long_keys;
  std::array<std::array<uint32_t, 1U << kRadixBits>, kRadixPassCount> digit_offsets{};
  const char* end = records.data() + records.size();
  for (const char* input = records.data(); input != end;) {
    PackedKey key;
    Columns columns;
    const char* record = input;
    input = record_codec_.read_record(record, end, key, columns.data(), long_keys);
    if (format_.is_long(key)) [[unlikely]] {
      streams_[kLongRecordStream].append(record, input);
      continue;
    }
    const uint64_t entry = key.words[0] << kOffsetBits | (record - records.data());
    sort_entries_.push_back(entry);
    for (uint32_t pass = 0; pass < kRadixPassCount; ++pass) ++digit_offsets[pass][get_radix_digit(entry, pass)];
  }
  sort_buffer_.resize(sort_entries_.size());
  for (uint32_t pass = kRadixPassCount; pass-- > 0;) {
    auto& offsets = digit_offsets[pass];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const uint64_t entry : sort_entries_) sort_buffer_[offsets[get_radix_digit(entry, pass)]++] = entry;
    sort_entries_.swap(sort_buffer_);
  }
}

void ChunkCodec::split_records(std::string_view records) {
  const size_t term_count = sort_entries_.size();
  std::array<char*, kFirstColumnStream + kStreamsPerColumn * kMaxColumnCount> outputs{};
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    if (stream == kLongRecordStream) continue;
    // A key has at most one field for each of its bytes.
    const size_t key_bytes = records.size() - term_count * (1 + column_count_ * sizeof(double));
    streams_[stream].resize(stream == kSymbolStream ? 2 * key_bytes : term_count * get_bytes_per_term(stream));
    outputs[stream] = streams_[stream].data();
  }
  const uint32_t field_bits = field_bits_;
  const bool is_sparse = format_.is_sparse();
  char* symbols = outputs[kSymbolStream];
  const auto get_record = [&](size_t index) { return records.data() + sort_entries_[index] % (1U << kOffsetBits); };
  std::pmr::memory_resource& no_long_keys = *std::pmr::null_memory_resource();
  uint64_t previous_word = 0;
  for (size_t index = 0; index < term_count; ++index) {
    PackedKey key;
    Columns columns;
    __builtin_prefetch(get_record(std::min(index + kPrefetchDistance, term_count - 1)));
    __builtin_prefetch(get_record(std::min(index + kPrefetchDistance, term_count - 1)) + sizeof(key));
    record_codec_.read_record(get_record(index), records.data() + records.size(), key, columns.data(), no_long_keys);
    PaddedKeyBytes key_bytes{};
    std::memcpy(key_bytes.data(), &key, sizeof(key));
    const auto get_field = [&](uint32_t field_index) {
      uint32_t bits = 0;
      std::memcpy(&bits, &key_bytes[field_index * field_bits / 8], sizeof(bits));
      return (bits >> (field_index * field_bits % 8)) & ((1U << field_bits) - 1);
    };
    const uint32_t field_count = (count_significant_bits(key) + field_bits - 1) / field_bits;
    const uint32_t shared_bits = std::countr_zero((key.words[0] ^ previous_word) | uint64_t{1} << kMaxBitFieldWidth);
    const uint32_t shared_count = std::min(shared_bits / field_bits, field_count);
    previous_word = key.words[0];
    outputs[kSharedCountStream][index] = static_cast<char>(shared_count);
    outputs[kFieldCountStream][index] = static_cast<char>(field_count);
    uint32_t previous_field = shared_count > 0 ? get_field(shared_count - 1) : format_.get_mode_count() + 1;
    for (uint32_t field_index = shared_count; field_index < field_count; ++field_index) {
      const uint32_t field = get_field(field_index);
      symbols = write_symbol(symbols, is_sparse ? previous_field - field : field);
      previous_field = field;
    }
    for (uint32_t column = 0; column < column_count_; ++column) {
      const auto bytes = std::bit_cast<std::array<char, sizeof(double)>>(columns[column]);
      char* const* column_outputs = &outputs[kFirstColumnStream + kStreamsPerColumn * column];
      std::memcpy(column_outputs[0] + kLowByteCount * index, bytes.data(), kLowByteCount);
      column_outputs[1][index] = bytes[kLowByteCount];
      column_outputs[2][index] = bytes[kLowByteCount + 1];
    }
  }
  streams_[kSymbolStream].resize(symbols - outputs[kSymbolStream]);
}

void ChunkCodec::merge_streams(const RecordBatchSink& sink) {
  const size_t term_count = streams_[kFieldCountStream].size();
  std::array<const uint8_t*, kFirstColumnStream + kStreamsPerColumn * kMaxColumnCount> inputs{};
  // The padding lets the loop check the end of the symbols only once for each term.
  const size_t symbol_bytes = streams_[kSymbolStream].size();
  streams_[kSymbolStream].append(2 * kMaxFieldCount, '\0');
  for (size_t stream = 0; stream < streams_.size(); ++stream) {
    const size_t expected_bytes = term_count * get_bytes_per_term(stream);
    if (stream != kSymbolStream && stream != kLongRecordStream && streams_[stream].size() != expected_bytes)
      throw_invalid_chunk(
          fmt::format("stream {} has {} bytes, expected {}", stream, streams_[stream].size(), expected_bytes));
    inputs[stream] = reinterpret_cast<const uint8_t*>(streams_[stream].data());
  }
  const uint32_t field_bits = field_bits_;
  const bool is_sparse = format_.is_sparse();
  const uint8_t* symbols = inputs[kSymbolStream];
  const uint8_t* symbols_end = symbols + symbol_bytes;
  std::string batch(kBatchBytes + 1 + sizeof(PackedKey) + sizeof(Columns), '\0');
  char* output = batch.data();
  uint64_t previous_word = 0;
  for (size_t index = 0; index < term_count; ++index) {
    const uint32_t shared_count = inputs[kSharedCountStream][index];
    const uint32_t field_count = inputs[kFieldCountStream][index];
    const uint32_t shared_bits = shared_count * field_bits;
    if (shared_bits > kMaxBitFieldWidth || field_count * field_bits > kKeyBits)
      throw_invalid_chunk(fmt::format("a key shares {} of {} fields", shared_count, field_count));
    const uint64_t prefix = previous_word & ((uint64_t{1} << shared_bits) - 1);
    PaddedKeyBytes key_bytes{};
    BitWriter key_writer(key_bytes.data());
    key_writer.write_bits(prefix, shared_bits);
    uint32_t field = shared_count > 0 ? prefix >> (shared_bits - field_bits) : format_.get_mode_count() + 1;
    for (uint32_t field_index = shared_count; field_index < field_count; ++field_index) {
      const uint32_t symbol = read_symbol(symbols);
      field = (is_sparse ? field - symbol : symbol) & ((1U << field_bits) - 1);
      key_writer.write_bits(field, field_bits);
    }
    Columns columns{};
    for (uint32_t column = 0; column < column_count_; ++column) {
      const uint8_t* const* column_inputs = &inputs[kFirstColumnStream + kStreamsPerColumn * column];
      std::array<uint8_t, sizeof(double)> bytes;
      std::memcpy(bytes.data(), column_inputs[0] + kLowByteCount * index, kLowByteCount);
      bytes[kLowByteCount] = column_inputs[1][index];
      bytes[kLowByteCount + 1] = column_inputs[2][index];
      columns[column] = std::bit_cast<double>(bytes);
    }
    PackedKey key;
    std::memcpy(&key, key_bytes.data(), sizeof(key));
    if (symbols > symbols_end || format_.is_long(key) || count_significant_bits(key) == 0)
      throw_invalid_chunk("a key lacks symbols");
    output = record_codec_.write_record(key, columns.data(), output);
    previous_word = key.words[0];
    if (output >= &batch[kBatchBytes]) sink({batch.data(), std::exchange(output, batch.data())});
  }
  if (symbols != symbols_end) throw_invalid_chunk(fmt::format("{} bytes of symbols are unused", symbols_end - symbols));
  sink({batch.data(), output});
}

void ChunkCodec::compress_streams(std::string& output) {
  for (const std::string& stream : streams_) {
    const size_t offset = output.size();
    output.resize(offset + ZSTD_compressBound(stream.size()));
    const size_t size =
        ZSTD_compress2(compressor_.get(), &output[offset], output.size() - offset, stream.data(), stream.size());
    // With this capacity, only an allocation can fail.
    if (ZSTD_isError(size) != 0) throw std::bad_alloc();
    output.resize(offset + size);
  }
}

void ChunkCodec::decompress_streams(std::string_view packed) {
  for (std::string& stream : streams_) {
    // The error values of these calls exceed the limits too.
    const size_t frame_size = ZSTD_findFrameCompressedSize(packed.data(), packed.size());
    const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
    if (frame_size > packed.size() || size > 2 * kMaxRecordBytes) throw_invalid_chunk("a stream is truncated");
    stream.resize(size);
    if (ZSTD_decompressDCtx(decompressor_.get(), stream.data(), size, packed.data(), frame_size) != size)
      throw_invalid_chunk("a stream is not a valid zstd frame");
    packed.remove_prefix(frame_size);
  }
  if (!packed.empty()) throw_invalid_chunk(fmt::format("{} bytes follow the last stream", packed.size()));
}

}  // namespace paulimesh
