#include "coordinator/runtime/blob_store.h"

#include <algorithm>
#include <condition_variable>
#include <future>
#include <thread>

#include <fmt/format.h>
#include <zstd.h>

#include "coordinator/state/file_catalog.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/request_error.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxTotalInlineBytes = uint64_t{128} << 20;
constexpr size_t kMaxArchiveJobCount = 4096;
// A TLS handshake costs more than writing a small file, so this many jobs share a connection.
constexpr size_t kArchiveBatchJobCount = 32;
constexpr size_t kNameByteCount = 6;
constexpr size_t kArchiveThreadCount = 8;
constexpr double kMinReportPollSeconds = 0.001;
constexpr double kReportPollFactor = 1.3;

std::string compress_text(std::string_view text) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string bytes(ZSTD_compressBound(text.size()), '\0');
  const size_t size = ZSTD_compress2(context.get(), bytes.data(), bytes.size(), text.data(), text.size());
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  return bytes.substr(0, size);
}

std::string decompress_text(std::string_view bytes) {
  const uint64_t expected_size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (expected_size >= ZSTD_CONTENTSIZE_ERROR) throw std::runtime_error("invalid zstd frame header");
  std::string text(expected_size, '\0');
  const size_t size = ZSTD_decompress(text.data(), text.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  return text;
}

[[noreturn]] void throw_unavailable(const std::string& message, const std::vector<std::string>& reasons) {
  std::vector<std::string> details = reasons;
  std::erase(details, "");
  throw RequestError(RequestErrorKind::kUnavailable,
                     details.empty() ? message : fmt::format("{} ({})", message, fmt::join(details, "; ")));
}

}  // namespace

std::shared_ptr<const StagedBlob> BlobStore::stage_blob(const std::string& job_id, std::string_view kind,
                                                        std::string_view text, uint32_t copy_count) {
  auto contents = std::make_shared<const std::string>(compress_text(text));
  std::string name;
  {
    const auto state = shared_.lock_as_leader();
    name = make_file_name(*state, job_id, fmt::format("{}-{}", kind, generate_random_id(kNameByteCount)));
    if (contents->size() <= kMaxInlineBytes && state->inline_blob_bytes < kMaxTotalInlineBytes) {
      return std::make_shared<const StagedBlob>(StagedBlob{{name + kInlineSuffix, contents->size(), 0}, contents});
    }
    name = make_blob_file_name(*state, name);
  }
  const auto blobs = upload_blobs({{name, *contents}}, copy_count, 1);
  return {blobs, blobs->data()};
}

std::shared_ptr<const std::vector<StagedBlob>> BlobStore::upload_blobs(const std::vector<FileUpload>& files,
                                                                       uint32_t copy_count, uint32_t min_copy_count,
                                                                       bool is_optional) {
  constexpr uint32_t kSpareTargetCount = 2;
  const std::shared_ptr<std::vector<StagedBlob>> blobs(new std::vector<StagedBlob>, [this](const auto* staged) {
    const auto state = shared_.lock_state();
    for (const StagedBlob& blob : *staged) {
      state->pinned_files.erase(blob.reference.name);
      state->jobs_with_changed_files.insert(get_file_job_id(*state, blob.reference.name));
    }
    delete staged;
  });
  size_t byte_count = 0;
  std::vector<WorkerAddress> targets;
  std::vector<std::string> reasons;
  {
    const auto state = shared_.lock_as_leader();
    for (const FileUpload& file : files) {
      blobs->emplace_back().reference.name = *state->pinned_files.insert(file.name).first;
      byte_count += file.content.size();
    }
    copy_count = std::max(min_copy_count, get_required_copy_count(*state, copy_count));
    targets =
        choose_upload_targets(*state, files.front().name, byte_count, copy_count + kSpareTargetCount, is_optional);
    reasons.push_back(describe_missing_workers(*state));
  }
  // Only the workers' heartbeats count, since a target may have lost its disk or begun to drain after its upload.
  const auto count_stored_copies = [&] {
    const auto state = shared_.lock_as_leader();
    const bool includes_draining_workers =
        !is_optional && std::ranges::all_of(targets, [&](const WorkerAddress& target) {
          const auto worker = state->workers.find(target.name);
          return worker == state->workers.end() || !worker->second.record.is_draining ||
                 is_indispensable(*state, worker->second);
        });
    uint32_t count = copy_count;
    for (const FileUpload& file : files)
      count = std::min(count, count_copies(*state, file.name, includes_draining_workers));
    return count;
  };
  for (size_t index = 0;; ++index) {
    const uint32_t stored_count = count_stored_copies();
    if (stored_count == copy_count && blobs->front().reference.size > 0) return blobs;
    if (index == targets.size() || stored_count + targets.size() - index < copy_count) break;
    try {
      std::vector<FileReference> references;
      transfer_timeouts_.run_transfer(targets[index].name,
                                      [&] { references = upload_to_worker(targets[index], files); });
      for (size_t blob_index = 0; blob_index < files.size(); ++blob_index)
        (*blobs)[blob_index].reference = references[blob_index];
    } catch (const std::runtime_error& error) {
      reasons.push_back(fmt::format("{}: {}", targets[index].name, error.what()));
    }
  }
  throw_unavailable(fmt::format("a file of {} bytes needs workers on {} machines to store it", byte_count, copy_count),
                    reasons);
}

std::vector<FileReference> BlobStore::upload_to_worker(const WorkerAddress& target,
                                                       const std::vector<FileUpload>& files) {
  const auto find_worker = [&](const ClusterState& state) {
    const auto worker = state.workers.find(target.name);
    const bool is_live =
        worker != state.workers.end() && worker->second.is_up && worker->second.isolated_until <= state.now;
    return is_live ? &worker->second : nullptr;
  };
  // A slow disk may take long, so a paused or hung worker is recognized by its heartbeats.
  std::atomic<bool> is_unusable = false;
  const std::jthread watcher([&](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (
        !stopped.wait_for(lock, stop_token, kCancellationPollInterval, [&] { return stop_token.stop_requested(); })) {
      if (shared_.has_ended() || find_worker(*shared_.lock_state()) == nullptr) is_unusable = true;
    }
  });
  std::vector<FileReference> references =
      upload_files(tls_, target.address, files, {kDefaultFileWait.timeout, &is_unusable});
  // The worker sends a heartbeat for each new file at once.
  double waited_seconds = 0;
  for (double seconds = kMinReportPollSeconds; shared_.sleep_for(seconds); seconds *= kReportPollFactor) {
    const auto state = shared_.lock_state();
    const WorkerState* worker = find_worker(*state);
    waited_seconds += seconds;
    if (worker == nullptr || waited_seconds > state->options.worker_timeout_seconds) break;
    if (std::ranges::all_of(files, [&](const FileUpload& file) { return worker->file_names.contains(file.name); })) {
      return references;
    }
  }
  throw NetworkError("it has not reported the stored file");
}

std::string BlobStore::read_inline_blob(const std::string& name) {
  {
    const auto state = shared_.lock_as_leader();
    if (const auto blob = state->cached_blobs.find(name); blob != state->cached_blobs.end()) return *blob->second;
  }
  try {
    return metadata_.read_blob(name);
  } catch (const EtcdError& error) {
    throw_unavailable("etcd cannot supply a blob", {error.what()});
  }
}

std::string BlobStore::read_blob(const FileReference& reference) {
  if (is_inline(reference)) return decompress_text(read_inline_blob(reference.name));
  const FileLocation location = locate_file(*shared_.lock_as_leader(), reference);
  std::vector<std::string> reasons;
  for (const WorkerAddress& holder : location.holders) {
    try {
      return decompress_text(download_file(tls_, holder.address, reference));
    } catch (const std::runtime_error& error) {
      reasons.push_back(fmt::format("{}: {}", holder.name, error.what()));
    }
  }
  reasons.push_back(describe_missing_workers(*shared_.lock_as_leader()));
  throw_unavailable(fmt::format("no live worker can supply the file {}", reference.name), reasons);
}

void BlobStore::archive_jobs(std::span<const std::string> job_ids) {
  std::map<std::string, size_t> file_indices;  // By the name of the inline blob.
  uint32_t copy_count = 2;
  uint32_t min_copy_count = 2;
  {
    const auto state = shared_.lock_as_leader();
    for (const std::string& job_id : job_ids) {
      const auto job = state->jobs.find(job_id);
      if (job == state->jobs.end()) continue;
      copy_count = std::max(copy_count, job->second.record.settings.copy_count);
      for (const FileReference* blob : list_blobs(job->second.record)) {
        if (is_inline(*blob)) file_indices[blob->name] = 0;
      }
    }
    // On a cluster of one machine, etcd is the safer place for as long as it has room.
    if (state->inline_blob_bytes > kMaxTotalInlineBytes / 2) min_copy_count = 1;
  }
  std::vector<FileUpload> files;
  for (auto& [name, file_index] : file_indices) {
    file_index = files.size();
    // A new name, since the files of an earlier, failed try may be about to be deleted.
    const std::string base_name = name.substr(0, name.rfind('-') + 1) + generate_random_id(kNameByteCount);
    std::string file_name = make_blob_file_name(*shared_.lock_as_leader(), base_name);
    files.push_back({std::move(file_name), read_inline_blob(name)});
  }
  if (files.empty()) return;
  const auto uploads = upload_blobs(files, copy_count, min_copy_count, true);
  const auto state = shared_.lock_as_leader();
  for (const std::string& job_id : job_ids) {
    const auto job = state->jobs.find(job_id);
    if (job == state->jobs.end() || is_active(job->second.record.state)) continue;
    JobRecord record = job->second.record;
    for (FileReference* blob : list_blobs(record)) {
      if (file_indices.contains(blob->name)) *blob = uploads->at(file_indices.at(blob->name)).reference;
    }
    replace_record(*state, job->second.record, std::move(record));
  }
}

void BlobStore::archive_blobs() {
  std::vector<std::string> job_ids;
  {
    const auto state = shared_.lock_as_leader();
    uint64_t byte_count = state->inline_blob_bytes;
    for (const auto& [sequence_number, job_id] : state->archive_queue) {
      if (byte_count <= state->options.archive_threshold_bytes || job_ids.size() == kMaxArchiveJobCount) break;
      job_ids.push_back(job_id);
      for (const auto& [name, size] : list_inline_blobs(state->jobs.at(job_id).record)) byte_count -= size;
    }
  }
  std::vector<std::future<void>> results;
  for (size_t thread_index = 0;
       thread_index < kArchiveThreadCount && thread_index * kArchiveBatchJobCount < job_ids.size(); ++thread_index) {
    results.push_back(std::async(std::launch::async, [&, thread_index] {
      for (size_t index = thread_index * kArchiveBatchJobCount; index < job_ids.size();
           index += kArchiveThreadCount * kArchiveBatchJobCount) {
        archive_jobs(std::span(job_ids).subspan(index, std::min(kArchiveBatchJobCount, job_ids.size() - index)));
      }
    }));
  }
  for (std::future<void>& result : results) result.get();
}

}  // namespace paulimesh
