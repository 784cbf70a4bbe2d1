#include "coordinator/blob_store.h"

#include <algorithm>
#include <future>

#include <fmt/format.h>
#include <zstd.h>

#include "coordinator/file_catalog.h"
#include "coordinator/replication.h"
#include "coordinator/request_error.h"
#include "protocol/random_id.h"
#include "storage/file_client.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxInlineBytes = size_t{512} << 10;
constexpr uint64_t kMaxTotalInlineBytes = uint64_t{128} << 20;
constexpr size_t kMaxArchiveCount = 2000;
constexpr size_t kArchiveThreadCount = 8;

std::string compress_text(std::string_view text) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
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
    name = make_file_name(*state, job_id, fmt::format("{}-{}", kind, generate_random_id(6)));
    if (contents->size() <= kMaxInlineBytes && state->inline_blob_bytes < kMaxTotalInlineBytes) {
      return std::make_shared<const StagedBlob>(StagedBlob{{name, contents->size(), 0}, contents});
    }
  }
  return upload_blob(name, *contents, copy_count, 1);
}

std::shared_ptr<const StagedBlob> BlobStore::upload_blob(const std::string& name, std::string_view contents,
                                                         uint32_t copy_count, uint32_t min_copy_count) {
  constexpr uint32_t kSpareTargetCount = 2;
  const std::shared_ptr<StagedBlob> blob(new StagedBlob, [this, name](const StagedBlob* staged) {
    delete staged;
    const auto state = shared_.lock_state();
    state->pinned_files.erase(name);
    state->jobs_with_changed_files.insert(get_file_job_id(*state, name));
  });
  std::vector<WorkerAddress> targets;
  std::vector<std::string> reasons;
  {
    const auto state = shared_.lock_as_leader();
    state->pinned_files.insert(name);
    copy_count = std::max(min_copy_count, get_required_copy_count(*state, copy_count));
    targets = choose_upload_targets(*state, name, contents.size(), copy_count + kSpareTargetCount);
    reasons.push_back(describe_missing_workers(*state));
  }
  uint32_t stored_count = 0;
  for (size_t index = 0; stored_count < copy_count && stored_count + targets.size() - index >= copy_count; ++index) {
    try {
      blob->reference = upload_file(tls_, targets[index].address, name, contents);
    } catch (const std::runtime_error& error) {
      reasons.push_back(fmt::format("{}: {}", targets[index].name, error.what()));
      continue;
    }
    ++stored_count;
    const auto state = shared_.lock_state();
    const auto worker = state->workers.find(targets[index].name);
    if (worker != state->workers.end()) add_holder(*state, worker->second, name);
  }
  if (stored_count < copy_count) {
    throw_unavailable(
        fmt::format("a file of {} bytes needs workers on {} machines to store it", contents.size(), copy_count),
        reasons);
  }
  return blob;
}

std::string BlobStore::read_blob(const FileReference& reference) {
  std::shared_ptr<const std::string> contents;
  FileLocation location;
  std::vector<std::string> reasons;
  {
    const auto state = shared_.lock_as_leader();
    if (const auto blob = state->inline_blobs.find(reference.name); blob != state->inline_blobs.end()) {
      contents = blob->second;
    } else {
      location = locate_file(*state, reference);
      reasons.push_back(describe_missing_workers(*state));
    }
  }
  if (contents) return decompress_text(*contents);
  for (const WorkerAddress& holder : location.holders) {
    try {
      return decompress_text(download_file(tls_, holder.address, reference));
    } catch (const std::runtime_error& error) {
      reasons.push_back(fmt::format("{}: {}", holder.name, error.what()));
    }
  }
  throw_unavailable(fmt::format("no live worker can supply the file {}", reference.name), reasons);
}

void BlobStore::archive_blob(const std::string& name) {
  std::shared_ptr<const std::string> contents;
  uint32_t copy_count = 0;
  uint32_t min_copy_count = 2;
  // Returns null, and deletes the blob, if no record refers to it.
  const auto find_reference = [&](ClusterState& state) -> FileReference* {
    if (const auto job = state.jobs.find(get_file_job_id(state, name)); job != state.jobs.end()) {
      copy_count = job->second.record.settings.copy_count;
      for (FileReference* blob : list_blobs(job->second.record)) {
        if (blob->name == name) return is_active(job->second.record.state) ? nullptr : blob;
      }
    }
    delete_blob(state, name);
    return nullptr;
  };
  {
    const auto state = shared_.lock_as_leader();
    if (find_reference(*state) == nullptr) return;
    contents = state->inline_blobs.at(name);
    // On a cluster of one machine, etcd is the safer place for as long as it has room.
    if (state->inline_blob_bytes > kMaxTotalInlineBytes / 2) min_copy_count = 1;
  }
  const auto blob = upload_blob(name, *contents, copy_count, min_copy_count);
  const auto state = shared_.lock_as_leader();
  if (FileReference* reference = find_reference(*state)) {
    *reference = blob->reference;
    store_job(*state, state->jobs.at(get_file_job_id(*state, name)).record);
    delete_blob(*state, name);
  }
}

void BlobStore::archive_blobs() {
  std::multimap<uint64_t, std::pair<std::string, size_t>> blobs;  // Name and size, by the job's sequence number.
  int64_t excess_bytes = 0;
  {
    const auto state = shared_.lock_as_leader();
    const uint64_t threshold_bytes = state->options.archive_threshold_bytes;
    if (!state->has_loaded_finished_jobs || state->inline_blob_bytes <= threshold_bytes) return;
    excess_bytes = static_cast<int64_t>(state->inline_blob_bytes - threshold_bytes / 4 * 3);
    for (const auto& [name, contents] : state->inline_blobs) {
      const auto job = state->jobs.find(get_file_job_id(*state, name));
      if (job != state->jobs.end() && is_active(job->second.record.state)) continue;
      blobs.insert({job == state->jobs.end() ? 0 : job->second.record.sequence_number, {name, contents->size()}});
      if (blobs.size() > kMaxArchiveCount) blobs.erase(std::prev(blobs.end()));
    }
  }
  std::vector<std::string> names;
  for (auto blob = blobs.begin(); blob != blobs.end() && excess_bytes > 0; ++blob) {
    names.push_back(blob->second.first);
    excess_bytes -= static_cast<int64_t>(blob->second.second);
  }
  std::vector<std::future<void>> results;
  for (size_t first = 0; first < std::min(names.size(), kArchiveThreadCount); ++first) {
    results.push_back(std::async(std::launch::async, [&, first] {
      for (size_t index = first; index < names.size(); index += kArchiveThreadCount) archive_blob(names[index]);
    }));
  }
  for (std::future<void>& result : results) result.get();
}

}  // namespace paulimesh
