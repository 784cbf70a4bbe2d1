#include "storage/record.h"

#include <fmt/format.h>
#include <zstd.h>
#include <zstd_errors.h>

namespace paulimesh {
namespace {

constexpr size_t kSplitRecordSize = 1 << 20;
constexpr size_t kMaxContentSize = kMaxRecordSize / 2;

}  // namespace

std::string compress_record(std::string_view content, Compression compression) {
  if (content.size() > kMaxContentSize) {
    throw std::length_error(fmt::format("a record of {} bytes exceeds {} bytes", content.size(), kMaxContentSize));
  }
  std::string record(ZSTD_compressBound(content.size()), '\0');
  const int level = compression == Compression::kCompact ? 1 : ZSTD_minCLevel();
  const size_t size = ZSTD_compress(record.data(), record.size(), content.data(), content.size(), level);
  if (ZSTD_getErrorCode(size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  if (ZSTD_isError(size) != 0) throw std::runtime_error(fmt::format("zstd: {}", ZSTD_getErrorName(size)));
  record.resize(size);
  return record;
}

std::string decompress_record(std::string_view record) {
  // The error values of this call exceed the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(record.data(), record.size());
  if (size > kMaxContentSize) throw InvalidFile("a record has an invalid content size");
  std::string content(size, '\0');
  const size_t written_size = ZSTD_decompress(content.data(), content.size(), record.data(), record.size());
  if (ZSTD_getErrorCode(written_size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  if (written_size != size) throw InvalidFile("a record is not a valid zstd frame");
  return content;
}

void split_into_records(std::string_view content, const std::function<void(std::string record)>& write_record) {
  for (size_t offset = 0; offset < content.size(); offset += kSplitRecordSize) {
    write_record(compress_record(content.substr(offset, kSplitRecordSize)));
  }
}

}  // namespace paulimesh
