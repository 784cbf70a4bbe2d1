#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "engine/terms/term_record.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace paulimesh {

// Converts between term records and the packed form of chunk_codec.cc, which has a little over half their size.
//
// A key is a sequence of fields: the modes of a sparse key, or the bytes of a dense one. The terms are sorted by their
// first fields, and each omits the fields that it shares with its predecessor. Values with the same distribution form
// one byte stream, which zstd gives its own Huffman code. For one thread.
class ChunkCodec {
 public:
  using RecordBatchSink = std::function<void(std::string_view records)>;

  // An upper bound for the records of one chunk.
  static constexpr size_t kMaxRecordBytes = 4 << 20;

  ChunkCodec(const KeyFormat& format, uint32_t column_count);

  // Appends the packed form of `records` to `output`.
  void pack_records(std::string_view records, std::string& output);
  // Passes the records to `sink` in batches, in another order. Throws std::runtime_error for invalid input.
  void unpack_records(std::string_view packed, const RecordBatchSink& sink);

 private:
  // Fills `sort_entries_` and the stream of the records with long keys.
  void sort_records(std::string_view records);
  void split_records(std::string_view records);
  void merge_streams(const RecordBatchSink& sink);
  void compress_streams(std::string& output);
  void decompress_streams(std::string_view packed);

  const KeyFormat& format_;
  RecordCodec record_codec_;
  uint32_t column_count_;
  uint32_t field_bits_;
  std::vector<uint64_t> sort_entries_;  // The first bits of a key, above the offset of its record.
  std::vector<uint64_t> sort_buffer_;
  std::vector<std::string> streams_;
  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> compressor_;
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> decompressor_;
};

}  // namespace paulimesh
