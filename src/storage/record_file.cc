#include "storage/record_file.h"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <vector>

#include "net/checksum.h"

// A file has `PMRF`, a 4-byte version, its records, and an 8-byte file checksum. Each record follows a header of three
// 8-byte fields:
// 1. its size, at most 64 MiB;
// 2. its XXH3;
// 3. the XXH3 of these two and the header's 8-byte offset, seeded with the XXH3 of the file name.
//
// The file checksum starts at 0 and is replaced, for each record header in turn, by the XXH3 of that header seeded with
// the previous value. A worker compares the size and all headers with the reference before it uses any record, and
// keeps that value for every 16 MiB, so that a read repeats the comparison only for its part. It checks each record
// before it passes it on. This detects a torn file, a flipped bit, a record at another offset, and a file of another
// name or generation.
//
// A record is one zstd frame with at most 32 MiB of content.
//
// The content of a state file, a job input or a result is the concatenation of its records' contents. In a term file,
// each record holds one chunk.

namespace paulimesh {
namespace {

// The last four bytes are the format version.
constexpr std::string_view kFileHeader{"PMRF\1\0\0\0", 8};
constexpr size_t kMagicSize = 4;
constexpr uint64_t kSegmentBytes = 16 << 20;

struct RecordHeader {
  uint64_t size = 0;
  uint64_t record_checksum = 0;
  uint64_t header_checksum = 0;
};

// Binds a record to its file and offset, and lets a reader skip it without reading it.
uint64_t compute_header_checksum(const RecordHeader& header, const std::string& name, uint64_t offset) {
  const std::array fields{header.size, header.record_checksum, offset};
  return compute_checksum(get_object_bytes(fields), compute_checksum(name));
}

uint64_t extend_file_checksum(uint64_t checksum, const RecordHeader& header) {
  return compute_checksum(get_object_bytes(header), checksum);
}

template <typename Value>
Value read_object(File& file, const std::string& name, uint64_t offset) {
  const std::string bytes = file.read_bytes(offset, sizeof(Value));
  if (bytes.size() != sizeof(Value)) throw InvalidFile(fmt::format("file {} is truncated at offset {}", name, offset));
  Value value;
  std::memcpy(&value, bytes.data(), sizeof(Value));
  return value;
}

void extend_index(RecordIndex& index, RecordBoundary boundary) {
  if (boundary.offset >= (index.empty() ? 0 : index.back().offset) + kSegmentBytes) index.push_back(boundary);
}

// Returns the boundary at the trailer.
RecordBoundary check_reference(File& file, const FileReference& reference) {
  if (const FileReference actual = read_file_reference(file, reference.name); actual != reference) {
    throw InvalidFile(fmt::format("file {} has size {} and checksum {:x}, expected {} and {:x}", reference.name,
                                  actual.size, actual.checksum, reference.size, reference.checksum));
  }
  return {reference.size - sizeof(reference.checksum), reference.checksum};
}

// Passes each header from `begin` on to `visit_header`, and then checks that they lead to `end`.
void scan_headers(File& file, const std::string& name, RecordBoundary begin, RecordBoundary end,
                  const std::function<void(RecordBoundary boundary, const RecordHeader& header)>& visit_header) {
  while (begin.offset < end.offset) {
    const auto header = read_object<RecordHeader>(file, name, begin.offset);
    if (header.header_checksum != compute_header_checksum(header, name, begin.offset) || header.size > kMaxRecordSize) {
      throw InvalidFile(fmt::format("file {} has an invalid record header at offset {}", name, begin.offset));
    }
    visit_header(begin, header);
    begin = {begin.offset + sizeof(header) + header.size, extend_file_checksum(begin.checksum, header)};
  }
  if (begin.offset != end.offset || begin.checksum != end.checksum) {
    throw InvalidFile(
        fmt::format("file {} has a checksum mismatch in the record headers before offset {}", name, end.offset));
  }
}

}  // namespace

RecordFileWriter::RecordFileWriter(FileSystem& file_system, std::string name, std::string temporary_name,
                                   std::function<void(const std::string& name)> remove_file)
    : file_system_(file_system),
      name_(std::move(name)),
      temporary_name_(std::move(temporary_name)),
      remove_file_(std::move(remove_file)),
      file_(file_system.create_file(temporary_name_)),
      size_(kFileHeader.size()) {}

RecordFileWriter::~RecordFileWriter() {
  if (!temporary_name_.empty()) remove_file_(temporary_name_);
}

void RecordFileWriter::append_record(std::string_view record) {
  RecordHeader header{.size = record.size(), .record_checksum = compute_checksum(record)};
  const std::scoped_lock lock(mutex_);
  header.header_checksum = compute_header_checksum(header, name_, size_);
  if (size_ == kFileHeader.size()) file_->append_bytes(kFileHeader);
  file_->append_bytes(get_object_bytes(header));
  file_->append_bytes(record);
  extend_index(index_, {size_, checksum_});
  size_ += sizeof(header) + record.size();
  checksum_ = extend_file_checksum(checksum_, header);
}

FileReference RecordFileWriter::get_reference() const { return {name_, size_ + sizeof(checksum_), checksum_}; }

FileStatus RecordFileWriter::commit_file(const std::function<void()>& report_progress) {
  if (size_ == kFileHeader.size()) file_->append_bytes(kFileHeader);
  file_->append_bytes(get_object_bytes(checksum_));
  while (file_->write_back_slice()) {
    if (report_progress) report_progress();
  }
  file_->sync_contents();
  const FileStatus status{get_reference().size, file_->get_status().modification_time};
  file_system_.rename_file(temporary_name_, name_);
  temporary_name_.clear();
  file_system_.sync_directory();
  // The directory may have been deleted, or replaced by a copy, since the file was created.
  const std::unique_ptr<File> linked_file = file_system_.open_file(name_);
  if (!linked_file || linked_file->get_status() != file_->get_status()) {
    throw std::system_error(ESTALE, std::generic_category(),
                            fmt::format("file {} was unlinked before its sync ended", name_));
  }
  return status;
}

FileReference read_file_reference(File& file, const std::string& name) {
  const uint64_t size = file.get_status().size;
  const std::string header = file.read_bytes(0, kFileHeader.size());
  if (size < kFileHeader.size() + sizeof(uint64_t) || !header.starts_with(kFileHeader.substr(0, kMagicSize))) {
    throw InvalidFile(fmt::format("file {} has no valid header", name));
  }
  if (header != kFileHeader) {
    throw UnreadableFile(
        fmt::format("file {} has format version {}, expected 1", name, read_object<uint32_t>(file, name, kMagicSize)));
  }
  return {name, size, read_object<uint64_t>(file, name, size - sizeof(uint64_t))};
}

RecordIndex build_record_index(File& file, const FileReference& reference) {
  const RecordBoundary end = check_reference(file, reference);
  RecordIndex index;
  if (reference.size <= kSegmentBytes) return index;
  scan_headers(file, reference.name, {kFileHeader.size(), 0}, end,
               [&](RecordBoundary boundary, const RecordHeader&) { extend_index(index, boundary); });
  return index;
}

void read_record_file(File& file, const FileReference& reference, const RecordIndex& index, RecordRange range,
                      const RecordSink& sink) {
  const std::string& name = reference.name;
  const RecordBoundary trailer = check_reference(file, reference);
  for (size_t segment = 0; segment <= index.size(); ++segment) {
    const RecordBoundary begin = segment == 0 ? RecordBoundary{kFileHeader.size(), 0} : index[segment - 1];
    const RecordBoundary end = segment == index.size() ? trailer : index[segment];
    if (end.offset < range.begin || range.end <= begin.offset) continue;
    // The segment's headers are checked before any of its records is used.
    std::vector<std::pair<uint64_t, RecordHeader>> selected;
    scan_headers(file, name, begin, end, [&](RecordBoundary boundary, const RecordHeader& header) {
      if (range.begin <= boundary.offset && boundary.offset < range.end) {
        selected.emplace_back(boundary.offset + sizeof(header), header);
      }
    });
    for (const auto& [offset, header] : selected) {
      std::string record = file.read_bytes(offset, header.size);
      if (compute_checksum(record) != header.record_checksum) {
        throw InvalidFile(fmt::format("file {} has a checksum mismatch in the record at offset {}", name, offset));
      }
      sink(std::move(record), offset + header.size);
    }
  }
}

}  // namespace paulimesh
