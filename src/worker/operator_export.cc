#include "worker/operator_export.h"

#include <algorithm>
#include <deque>
#include <stdexcept>
#include <string>

#include "accuracy/saved_frame.h"
#include "engine/steps/operator_io.h"
#include "worker/file_fetcher.h"

namespace paulimesh {
namespace {

constexpr uint64_t kSliceSize = 16 << 20;

// The earlier holders come last. One that is only evicted may still supply the file.
FileLocation update_location(const FileLocation& location, const HolderLookup& list_holders) {
  if (!list_holders) return location;
  FileLocation updated{location.file, list_holders(location.file)};
  for (const WorkerAddress& holder : location.holders) {
    if (std::ranges::count(updated.holders, holder.name, &WorkerAddress::name) == 0) updated.holders.push_back(holder);
  }
  return updated;
}

OperatorFrame load_frame(const FileFetcher& fetcher, const std::shared_ptr<const Program>& program,
                         const FileLocation& state_file) {
  const std::string state = fetcher.read_content(state_file);
  if (std::optional<OperatorFrame> frame = find_saved_frame(state)) return std::move(*frame);
  if (!program) throw std::invalid_argument("program is null, and the checkpoint has no frame");
  return derive_saved_frame(program, state);
}

// Returns the chunks of a checkpoint in turn. Each slice of a file is read completely before its first chunk is
// returned, so a slow consumer holds no connection open.
class SlicedChunkReader {
 public:
  SlicedChunkReader(const FileFetcher& fetcher, const CheckpointSource& checkpoint, const HolderLookup& list_holders)
      : fetcher_(fetcher), files_(checkpoint.term_files), list_holders_(list_holders) {}

  std::optional<std::string> read_chunk() {
    while (records_.empty() && file_index_ < files_.size()) read_slice();
    if (records_.empty()) return std::nullopt;
    std::string chunk = decompress_record(records_.front());
    records_.pop_front();
    return chunk;
  }

 private:
  void read_slice() {
    const FileLocation location = update_location(files_[file_index_], list_holders_);
    fetcher_.read_records(location, {offset_, offset_ + kSliceSize},
                          [&](std::string record) { records_.push_back(std::move(record)); });
    offset_ += kSliceSize;
    if (offset_ < location.file.size) return;
    ++file_index_;
    offset_ = 0;
  }

  const FileFetcher& fetcher_;
  const std::vector<FileLocation>& files_;
  const HolderLookup& list_holders_;
  size_t file_index_ = 0;
  uint64_t offset_ = 0;
  std::deque<std::string> records_;
};

}  // namespace

std::optional<uint32_t> find_saved_qubit_count(const TlsContext* tls, const CheckpointSource& checkpoint) {
  const FileFetcher fetcher{.tls = tls};
  const std::optional<OperatorFrame> frame = find_saved_frame(fetcher.read_content(checkpoint.state_file));
  return frame ? std::optional(frame->basis->get_qubit_count()) : std::nullopt;
}

void visit_saved_terms(const TlsContext* tls, const std::shared_ptr<const Program>& program,
                       const CheckpointSource& checkpoint, const Propagator::TermVisitor& visit_term,
                       const HolderLookup& list_holders) {
  const FileFetcher fetcher{.tls = tls};
  SlicedChunkReader reader(fetcher, checkpoint, list_holders);
  visit_chunk_pauli_terms([&] { return reader.read_chunk(); },
                          load_frame(fetcher, program, update_location(checkpoint.state_file, list_holders)),
                          visit_term);
}

}  // namespace paulimesh
