#include "coordinator/runtime/sliced_uploads.h"

#include <thread>
#include <vector>

#include <fmt/format.h>

#include "coordinator/state/file_catalog.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/request_error.h"
#include "protocol/backup_protocol.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

// Below the time after which a worker abandons the transfer.
constexpr std::chrono::seconds kSliceTimeout{50};
constexpr std::chrono::minutes kIdleUploadTimeout{10};

// Not a std::runtime_error, after which BlobStore would try another worker.
struct UploadAbandoned : std::exception {
  [[nodiscard]] const char* what() const noexcept override { return "the next slice of the file did not arrive"; }
};

}  // namespace

// The thread sets `expected_offset`, and a request replaces it by `slice`.
struct SlicedUploads::Upload {
  std::optional<uint64_t> expected_offset;
  std::shared_ptr<const UploadSlice> slice;
  bool has_ended = false;
  std::shared_ptr<const StagedBlob> file;  // Null after a failure.
  std::string error_message;
  std::jthread thread;
};

std::shared_ptr<const UploadSlice> SlicedUploads::wait_for_slice(Upload& upload, uint64_t offset,
                                                                 const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  upload.expected_offset = offset;
  changed_.notify_all();
  if (!changed_.wait_for(lock, stop_token, kSliceTimeout, [&] { return upload.slice != nullptr; })) {
    upload.expected_offset.reset();
    throw UploadAbandoned();
  }
  return std::move(upload.slice);
}

void SlicedUploads::run_upload(Upload& upload, const std::string& job_id, uint32_t copy_count,
                               const std::stop_token& stop_token) {
  constexpr size_t kRandomByteCount = 6;
  FileUpload file{.name = {}, .content = {}, .produces_records = true};
  file.produce_content = [&](const std::function<void(std::string_view record)>& write_record) {
    for (uint64_t offset = 0;;) {
      const auto slice = wait_for_slice(upload, offset, stop_token);
      for (const std::string_view record : split_slice(slice->records)) write_record(record);
      if (slice->is_last) return;
      offset = slice->end;
    }
  };
  std::shared_ptr<const StagedBlob> stored_file;
  std::string error_message;
  try {
    {
      const auto state = shared_.lock_as_leader();
      const std::string suffix = "restored-" + generate_random_id(kRandomByteCount);
      file.name = make_blob_file_name(*state, make_file_name(*state, job_id, suffix));
    }
    const auto blobs = blobs_.upload_blobs({file}, copy_count, 1);
    stored_file = {blobs, blobs->data()};
  } catch (const std::exception& error) {
    error_message = error.what();
  }
  const std::scoped_lock lock(mutex_);
  upload.has_ended = true;
  upload.file = std::move(stored_file);
  upload.error_message = std::move(error_message);
  changed_.notify_all();
}

std::shared_ptr<SlicedUploads::Upload> SlicedUploads::get_or_start_upload(const std::string& job_id,
                                                                          const std::string& source_name,
                                                                          uint32_t copy_count) {
  std::vector<decltype(jobs_)::node_type> idle_jobs;
  const std::scoped_lock lock(mutex_);
  jobs_[job_id].used_at = Clock::now();
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    const auto current = job++;
    if (Clock::now() - current->second.used_at > kIdleUploadTimeout) idle_jobs.push_back(jobs_.extract(current));
  }
  auto& uploads = jobs_[job_id].uploads;
  if (const auto known = uploads.find(source_name); known != uploads.end()) return known->second;
  auto upload = std::make_shared<Upload>();
  upload->thread = std::jthread([this, &target = *upload, job_id, copy_count](const std::stop_token& stop_token) {
    run_upload(target, job_id, copy_count, stop_token);
  });
  return uploads[source_name] = std::move(upload);
}

std::shared_ptr<SlicedUploads::Upload> SlicedUploads::extract_upload(const std::string& job_id,
                                                                     const std::string& source_name) {
  const std::scoped_lock lock(mutex_);
  auto node = jobs_[job_id].uploads.extract(source_name);
  return node ? std::move(node.mapped()) : nullptr;
}

std::optional<uint64_t> SlicedUploads::add_slice(const std::string& job_id, const std::string& source_name,
                                                 uint32_t copy_count, UploadSlice slice) {
  const auto shared_slice = std::make_shared<const UploadSlice>(std::move(slice));
  const std::shared_ptr<Upload> upload = get_or_start_upload(job_id, source_name, copy_count);
  std::unique_lock lock(mutex_);
  // A file of one slice gets all its copies from one request.
  while (true) {
    changed_.wait(lock, [&] { return upload->has_ended || upload->expected_offset; });
    if (upload->has_ended) break;
    if (upload->expected_offset != shared_slice->begin) return upload->expected_offset;
    upload->expected_offset.reset();
    upload->slice = shared_slice;
    changed_.notify_all();
  }
  // An ended thread keeps its stack until it is joined, and a job may have many thousands of files.
  const std::jthread ended_thread = std::move(upload->thread);
  lock.unlock();
  if (upload->file) return std::nullopt;
  extract_upload(job_id, source_name);
  shared_.check_lease();
  // After kUnavailable, the client would repeat the request, and so start the file again without a limit.
  throw RequestError(RequestErrorKind::kConflict,
                     fmt::format("cannot store {}: {}", source_name, upload->error_message));
}

std::shared_ptr<const StagedBlob> SlicedUploads::find_upload(const std::string& job_id, const std::string& source_name,
                                                             uint32_t copy_count) {
  std::shared_ptr<const StagedBlob> file;
  bool has_ended = false;
  {
    const std::scoped_lock lock(mutex_);
    const auto job = jobs_.find(job_id);
    if (job == jobs_.end() || !job->second.uploads.contains(source_name)) return nullptr;
    const Upload& upload = *job->second.uploads.at(source_name);
    file = upload.file;
    has_ended = upload.has_ended;
  }
  if (file) {
    const auto state = shared_.lock_as_leader();
    if (count_copies(*state, file->reference.name) >= get_required_copy_count(*state, copy_count)) return file;
  }
  if (has_ended) extract_upload(job_id, source_name);
  return nullptr;
}

void SlicedUploads::release_uploads(const std::string& job_id) {
  decltype(jobs_)::node_type job;
  const std::scoped_lock lock(mutex_);
  job = jobs_.extract(job_id);
}

}  // namespace paulimesh
