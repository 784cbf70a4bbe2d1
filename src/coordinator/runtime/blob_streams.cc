#include "coordinator/runtime/blob_streams.h"

#include <thread>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <zstd.h>

#include "coordinator/state/file_catalog.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/request_error.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxBufferedBlobBytes = 16 << 20;
constexpr size_t kFrameTextBytes = 1 << 20;
constexpr size_t kNameByteCount = 6;
// A slice is fetched whole, so a slow consumer holds no worker's connection open.
constexpr uint64_t kSliceBytes = 8 << 20;
// A holder rejects requests while it serves its limit of transfers.
constexpr int kRoundCount = 10;
constexpr std::chrono::milliseconds kRetryDelay{100};

struct BufferFull {};

// Returns nothing if the text exceeds kMaxBufferedBlobBytes.
std::optional<std::string> collect_text(const BlobStreams::TextSource& source) {
  std::string text;
  try {
    source([&](std::string_view piece) {
      if (text.size() + piece.size() > kMaxBufferedBlobBytes) throw BufferFull();
      text += piece;
    });
  } catch (const BufferFull&) {
    return std::nullopt;
  }
  return text;
}

// Passes the text to `write_frame` as consecutive zstd frames.
void compress_text(const BlobStreams::TextSource& source, const TextSink& write_frame) {
  std::string text;
  source([&](std::string_view piece) {
    while (!piece.empty()) {
      const std::string_view part = piece.substr(0, kFrameTextBytes - text.size());
      text += part;
      piece.remove_prefix(part.size());
      if (text.size() < kFrameTextBytes) continue;
      write_frame(compress_record(text));
      text.clear();
    }
  });
  write_frame(compress_record(text));
}

class Decompressor {
 public:
  explicit Decompressor(const TextSink& sink) : sink_(sink) {
    if (!context_) throw std::bad_alloc();
  }

  void add_bytes(std::string_view bytes) {
    // The library keeps the last byte of a frame unread until it has output all of the frame.
    for (ZSTD_inBuffer input{bytes.data(), bytes.size(), 0}; input.pos < input.size;) {
      ZSTD_outBuffer output{text_.data(), text_.size(), 0};
      missing_bytes_ = ZSTD_decompressStream(context_.get(), &output, &input);
      if (ZSTD_isError(missing_bytes_) != 0) throw std::runtime_error(ZSTD_getErrorName(missing_bytes_));
      sink_({text_.data(), output.pos});
    }
  }

  void check_end() const {
    if (missing_bytes_ != 0) throw std::runtime_error("a blob ends within a zstd frame");
  }

 private:
  const TextSink& sink_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::string text_ = std::string(ZSTD_DStreamOutSize(), '\0');
  size_t missing_bytes_ = 1;
};

}  // namespace

std::shared_ptr<const StagedBlob> BlobStreams::stage_blob(const JobRecord& record, std::string_view kind,
                                                          const TextSource& source) const {
  if (const auto text = collect_text(source))
    return blobs_.stage_blob(record.id, kind, *text, record.settings.copy_count);
  const std::string suffix = fmt::format("{}-{}", kind, generate_random_id(kNameByteCount));
  const std::string base_name = make_file_name(*shared_.lock_as_leader(), record.id, suffix);
  FileUpload file{.name = make_blob_file_name(*shared_.lock_as_leader(), base_name), .content = {}};
  file.produce_content = [&](const TextSink& write_frame) { compress_text(source, write_frame); };
  const auto blobs = blobs_.upload_blobs({file}, record.settings.copy_count, 1);
  return {blobs, blobs->data()};
}

void BlobStreams::read_blob(const StagedBlob& blob, const TextSink& sink) const {
  const FileReference& reference = blob.reference;
  Decompressor decompressor(sink);
  if (blob.contents) {
    decompressor.add_bytes(*blob.contents);
  } else if (is_inline(reference)) {
    decompressor.add_bytes(blobs_.read_inline_blob(reference.name));
  } else {
    read_file(reference, [&](std::string_view bytes) { decompressor.add_bytes(bytes); });
  }
  decompressor.check_end();
}

void BlobStreams::read_file(const FileReference& reference, const TextSink& sink) const {
  for (RecordRange range{0, 0}; range.end < reference.size;) {
    range.end += kSliceBytes;
    for (const std::string& record : fetch_records(reference, range)) sink(decompress_record(record));
  }
}

std::vector<std::string> BlobStreams::fetch_records(const FileReference& reference, RecordRange& range) const {
  std::vector<std::string> records;
  const RecordSink collect_record = [&](std::string record, uint64_t next_offset) {
    records.push_back(std::move(record));
    range.begin = next_offset;
  };
  std::vector<std::string> reasons;
  bool is_rejected = true;
  for (int round = 0; round < kRoundCount && std::exchange(is_rejected, false); ++round) {
    if (round > 0) std::this_thread::sleep_for(kRetryDelay);
    reasons.clear();
    const FileLocation location = locate_file(*shared_.lock_as_leader(), reference);
    for (const WorkerAddress& holder : failed_holders_.sort_holders(location.holders)) {
      try {
        blobs_.get_transfer_timeouts().run_transfer(holder.name, [&] {
          read_remote_records(tls_, holder.address, reference, range, collect_record, kDefaultFileWait);
        });
        failed_holders_.record_outcome(holder.name, false);
        return records;
      } catch (const std::runtime_error& error) {
        const bool has_answered = dynamic_cast<const RequestRejected*>(&error) != nullptr;
        is_rejected |= has_answered;
        failed_holders_.record_outcome(holder.name, !has_answered);
        reasons.push_back(fmt::format("{}: {}", holder.name, error.what()));
      }
    }
  }
  reasons.push_back(describe_missing_workers(*shared_.lock_as_leader()));
  std::erase(reasons, "");
  throw RequestError(RequestErrorKind::kUnavailable,
                     fmt::format("no live worker can supply the file {}{}", reference.name,
                                 reasons.empty() ? "" : fmt::format(" ({})", fmt::join(reasons, "; "))));
}

}  // namespace paulimesh
