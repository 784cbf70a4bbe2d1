#include "worker/checkpoint_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/thread_start.h"
#include "logging/log.h"
#include "protocol/file_names.h"
#include "protocol/random_id.h"

namespace paulimesh {

void CheckpointWriter::start_save(Propagation& propagation, const AttemptPlan& plan, uint32_t rank,
                                  bool is_series_state) {
  wait_for_save();
  const Progress& progress = propagation.get_progress();
  SavedPart part;
  part.epoch = plan.epoch;
  part.step_index = progress.step_index;
  part.layer = progress.layer;
  part.term_count = progress.term_count;
  part.part_index = rank;
  part.part_count = is_series_state ? 1 : static_cast<uint32_t>(plan.members.size());
  part.is_series_state = is_series_state;
  const bool is_last_step = propagation.is_finished() || plan.stop_step_index == part.step_index;
  // The order of the terms varies, so the random suffix keeps a repeated save from reusing a name.
  const std::string stem = fmt::format("{}e{}-s{}-r{}-{}{}", plan.file_prefix, plan.epoch, part.step_index, rank,
                                       generate_random_id(4), is_last_step ? "" : kIntermediateSaveSuffix);
  log_event("checkpoint_write_started", {{"job", plan.job_id}, {"layer", part.layer}, {"file", stem}});
  std::shared_ptr<RecordFileWriter> term_writer;
  std::shared_ptr<RecordFileWriter> state_writer;
  const auto term_count = static_cast<double>(progress.stored_term_count) / static_cast<double>(plan.members.size());
  // Such a save would only fill the disk again, and make the writes of other runs fail.
  if (!is_last_step && min_bytes_per_term_ * term_count > static_cast<double>(context_.store.get_free_bytes())) {
    return publish_failure(
        part, fmt::format("the disk of {}: {}", context_.settings.name, std::generic_category().message(ENOSPC)));
  }
  std::atomic<uint64_t> byte_count = 0;
  try {
    if (rank == 0) {
      state_writer = context_.store.create_file(stem + ".state");
      split_into_records(propagation.save_state(),
                         [&](const std::string& record) { state_writer->append_record(record); });
    }
    if (!is_series_state) {
      term_writer = context_.store.create_file(stem + std::string(kTermFileExtension));
      propagation.export_terms([&](std::string_view chunk) {
        state_.check_cancellation();
        const std::string record = compress_record(chunk, Compression::kFastest);
        byte_count += record.size();
        term_writer->append_record(record);
      });
    }
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_space_on_device)
      min_bytes_per_term_ = static_cast<double>(byte_count) / std::max(term_count, 1.0);
    return publish_disk_failure(part, error);
  } catch (const std::bad_alloc&) {
    // The memory of a run that has ended would never shrink.
    if (is_last_step && !is_series_state) throw;
    return publish_failure(part, fmt::format("the memory limit of {}", context_.settings.name));
  }
  auto sync_files = [this, part, term_writer, state_writer]() mutable {
    try {
      if (state_writer) part.state_file = context_.store.commit_file(*state_writer);
      if (term_writer) part.term_file = context_.store.commit_file(*term_writer);
      publish_part(part);
    } catch (const std::system_error& error) {
      publish_disk_failure(part, error);
    }
    // An open descriptor would keep the disk space after the file is deleted.
    term_writer.reset();
    state_writer.reset();
  };
  background_sync_ = start_async_task(sync_files);
}

bool CheckpointWriter::is_saving() const {
  return background_sync_.valid() && background_sync_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

bool CheckpointWriter::wait_for_save() {
  if (background_sync_.valid()) state_.run_sync_wait([this] { background_sync_.get(); });
  return !failed_part_;
}

void CheckpointWriter::abandon_failed_save() {
  if (is_saving() || wait_for_save() || std::exchange(is_abandoned_, true)) return;
  state_.update_report([&](AttemptReport& report) { report.saved_part = failed_part_; });
  context_.leader.request_heartbeat();
}

void CheckpointWriter::publish_part(const SavedPart& part) {
  const FileReference& file = part.is_series_state ? part.state_file : part.term_file;
  log_event("checkpoint_written", {{"file", file.name}, {"bytes", file.size}});
  failed_part_.reset();
  min_bytes_per_term_ = 0;
  state_.update_report([&](AttemptReport& report) {
    report.saved_part = part;
    report.message.clear();
  });
  context_.leader.request_heartbeat();
}

void CheckpointWriter::publish_disk_failure(const SavedPart& part, const std::system_error& error) {
  context_.health.record_disk_error(error.what());
  state_.record_write_error(error);
  publish_failure(part, fmt::format("the disk of {}: {}", context_.settings.name, error.what()));
}

void CheckpointWriter::publish_failure(SavedPart part, const std::string& cause) {
  const std::string message = fmt::format("the save of layer {} is delayed by {}", part.layer, cause);
  log_warning("checkpoint_write_failed", {{"message", message}});
  part.state_file = {};
  failed_part_ = std::move(part);
  is_abandoned_ = false;
  state_.update_report([&](AttemptReport& report) { report.message = message; });
  context_.leader.request_heartbeat();
}

}  // namespace paulimesh
