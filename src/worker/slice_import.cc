#include "worker/slice_import.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/thread_start.h"

namespace paulimesh {
namespace {

// Enough to use the local disk and the network at the same time.
constexpr size_t kMaxReaderCount = 3;
constexpr size_t kMaxQueuedRecordCount = 2;

// Passes records from the reading threads to the importing ones. After fail_queue, pushes and pops throw.
class RecordQueue {
 public:
  explicit RecordQueue(size_t slice_count) : unread_slice_count_(slice_count) {}

  void push_record(std::string record) {
    std::unique_lock lock(mutex_);
    has_room_.wait(lock, [&] { return error_ || records_.size() < kMaxQueuedRecordCount; });
    if (error_) throw Interrupted("the import has failed");
    records_.push_back(std::move(record));
    has_record_.notify_one();
  }

  // Returns nothing once all slices are read.
  std::optional<std::string> pop_record() {
    std::unique_lock lock(mutex_);
    has_record_.wait(lock, [&] { return error_ || !records_.empty() || unread_slice_count_ == 0; });
    if (error_) std::rethrow_exception(error_);
    if (records_.empty()) return std::nullopt;
    std::string record = std::move(records_.front());
    records_.pop_front();
    has_room_.notify_one();
    return record;
  }

  void finish_slice() {
    const std::scoped_lock lock(mutex_);
    if (--unread_slice_count_ == 0) has_record_.notify_all();
  }

  void fail_queue(const std::exception_ptr& error) {
    const std::scoped_lock lock(mutex_);
    if (!error_) error_ = error;
    has_room_.notify_all();
    has_record_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_room_;
  std::condition_variable has_record_;
  std::deque<std::string> records_;
  size_t unread_slice_count_;
  std::exception_ptr error_;
};

// Divides each large file that this worker downloads whole. A file with several readers fills its holder's link anyway.
std::vector<FileSlice> split_remote_files(const FileFetcher& fetcher, const std::vector<FileSlice>& slices) {
  std::vector<FileSlice> parts;
  for (const FileSlice& slice : slices) {
    const FileReference& file = slice.location.file;
    const bool is_split = slice.begin == 0 && slice.end >= file.size && file.size >= kMinParallelReadBytes &&
                          (fetcher.local_store == nullptr || !fetcher.local_store->has_file(file.name));
    parts.push_back(slice);
    for (size_t index = 1; is_split && index < kParallelReadCount; ++index) {
      parts.back().end = file.size * index / kParallelReadCount;
      parts.push_back({slice.location, parts.back().end, slice.end});
    }
  }
  return parts;
}

}  // namespace

void read_slice_chunks(const FileFetcher& fetcher, const std::vector<FileSlice>& file_slices,
                       const std::function<void(const ChunkReader& read_chunk)>& consume_chunks) {
  const std::vector<FileSlice> slices = split_remote_files(fetcher, file_slices);
  RecordQueue queue(slices.size());
  std::atomic<size_t> next_index = 0;
  const auto read_slices = [&] {
    try {
      for (size_t index = next_index++; index < slices.size(); index = next_index++) {
        fetcher.read_records(slices[index].location, {slices[index].begin, slices[index].end},
                             [&](std::string record) { queue.push_record(std::move(record)); });
        queue.finish_slice();
      }
    } catch (const std::exception&) {
      queue.fail_queue(std::current_exception());
    }
  };
  std::vector<std::jthread> readers;
  readers.reserve(kMaxReaderCount);
  try {
    while (readers.size() < std::min(slices.size(), kMaxReaderCount))
      readers.push_back(start_attempt_thread<std::jthread>(read_slices));
    consume_chunks([&] {
      const std::optional<std::string> record = queue.pop_record();
      return record ? std::optional(decompress_record(*record)) : std::nullopt;
    });
  } catch (const std::exception&) {
    queue.fail_queue(std::current_exception());
    throw;
  }
}

void import_slices(Propagation& propagation, const FileFetcher& fetcher, const std::vector<FileSlice>& slices) {
  read_slice_chunks(fetcher, slices, [&](const ChunkReader& read_chunk) { propagation.import_terms(read_chunk); });
}

}  // namespace paulimesh
