#include "worker/checkpoint_writer.h"

#include <fmt/format.h>

#include "logging/log.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

// A disk holds two generations of a worker's own files and of its partner's, and operators grow.
constexpr uint64_t kAmpleDiskBytesPerMemoryByte = 16;

// Throws the first failure after export_terms has returned, and not through the engine's threads.
void write_terms(Propagation& propagation, RecordFileWriter& writer, Compression compression,
                 const std::atomic<bool>& cancelled) {
  std::atomic<bool> has_failed = false;
  std::exception_ptr failure;
  propagation.export_terms([&](std::string_view chunk) {
    if (has_failed) return;
    try {
      if (cancelled) throw Interrupted("the attempt was cancelled");
      writer.append_record(compress_record(chunk, compression));
    } catch (const std::exception&) {
      if (!has_failed.exchange(true)) failure = std::current_exception();
    }
  });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace

void CheckpointWriter::start_save(Propagation& propagation, const AttemptPlan& plan, uint32_t rank) {
  wait_for_save();
  const Progress& progress = propagation.get_progress();
  SavedPart part;
  part.epoch = plan.epoch;
  part.step_index = progress.step_index;
  part.layer = progress.layer;
  part.term_count = progress.term_count;
  part.part_index = rank;
  part.part_count = static_cast<uint32_t>(plan.members.size());
  // The order of the terms varies, so the random suffix keeps a repeated save from reusing a name.
  const std::string stem =
      fmt::format("{}e{}-s{}-r{}-{}", plan.file_prefix, plan.epoch, part.step_index, rank, generate_random_id(4));
  log_event("checkpoint_write_started", {{"job", plan.job_id}, {"layer", part.layer}, {"file", stem}});
  std::shared_ptr<RecordFileWriter> term_writer;
  std::shared_ptr<RecordFileWriter> state_writer;
  try {
    if (rank == 0) {
      state_writer = context_.store.create_file(stem + ".state");
      split_into_records(propagation.save_state(),
                         [&](const std::string& record) { state_writer->append_record(record); });
    }
    term_writer = context_.store.create_file(stem + ".terms");
    const bool has_ample_space =
        context_.store.get_free_bytes() / kAmpleDiskBytesPerMemoryByte > context_.memory.get_used_bytes();
    write_terms(propagation, *term_writer, has_ample_space ? Compression::kFastest : Compression::kFast,
                state_.get_cancellation_flag());
  } catch (const std::system_error& error) {
    publish_failure(part, error.what());
    return;
  }
  auto sync_files = [this, part, term_writer, state_writer]() mutable {
    try {
      if (state_writer) part.state_file = context_.store.commit_file(*state_writer);
      part.term_file = context_.store.commit_file(*term_writer);
      publish_part(part);
    } catch (const std::system_error& error) {
      publish_failure(part, error.what());
    }
    // An open descriptor would keep the disk space after the file is deleted.
    term_writer.reset();
    state_writer.reset();
  };
  background_sync_ = std::async(std::launch::async, std::move(sync_files));
}

bool CheckpointWriter::is_saving() const {
  return background_sync_.valid() && background_sync_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

bool CheckpointWriter::wait_for_save() {
  if (background_sync_.valid()) background_sync_.get();
  return !failed_part_;
}

void CheckpointWriter::abandon_failed_save() {
  if (is_saving() || wait_for_save() || std::exchange(is_abandoned_, true)) return;
  state_.update_report([&](AttemptReport& report) { report.saved_part = failed_part_; });
  context_.leader.request_heartbeat();
}

void CheckpointWriter::publish_part(const SavedPart& part) {
  log_event("checkpoint_written", {{"file", part.term_file.name}, {"bytes", part.term_file.size}});
  failed_part_.reset();
  state_.update_report([&](AttemptReport& report) {
    report.saved_part = part;
    report.message.clear();
  });
  context_.leader.request_heartbeat();
}

void CheckpointWriter::publish_failure(SavedPart part, const std::string& reason) {
  const std::string message =
      fmt::format("the save of layer {} is delayed by the disk of {}: {}", part.layer, context_.settings.name, reason);
  log_warning("checkpoint_write_failed", {{"message", message}});
  context_.health.record_disk_error(reason);
  part.state_file = {};
  failed_part_ = std::move(part);
  is_abandoned_ = false;
  state_.update_report([&](AttemptReport& report) { report.message = message; });
  context_.leader.request_heartbeat();
}

}  // namespace paulimesh
