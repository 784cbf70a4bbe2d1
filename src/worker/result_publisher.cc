#include "worker/result_publisher.h"

#include <fmt/format.h>

#include "engine/state/result_codec.h"
#include "logging/log.h"
#include "protocol/file_names.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

// As JSON it is about three times as large, and a heartbeat carries one for each attempt.
constexpr uint64_t kMaxReportedResultBytes = 32 << 10;
constexpr int kIntervalPerCost = 50;

}  // namespace

void ResultPublisher::publish_partial_result(const RunResult& result, bool precedes_save) {
  if (count_result_bytes(result) <= kMaxReportedResultBytes) {
    return state_.update_report([&](AttemptReport& report) {
      report.result = result;
      // A gradient's backward pass follows the digest, and only a final result has one.
      report.result->operator_digest.clear();
    });
  }
  const auto start_time = Clock::now();
  if (start_time < next_time_ && !precedes_save) return;
  try {
    publish_result(result, false);
  } catch (const std::system_error& error) {
    log_warning("result_write_failed", {{"message", error.what()}});
  }
  next_time_ = Clock::now() + std::max<Clock::duration>(kMinInterval, kIntervalPerCost * (Clock::now() - start_time));
}

void ResultPublisher::publish_final_result(const RunResult& result, const std::string& operator_digest) {
  RunResult final_result = result;
  final_result.operator_digest = operator_digest;
  publish_result(std::move(final_result), true);
}

void ResultPublisher::publish_result(RunResult result, bool is_final) {
  const auto order = state_.get_order();
  if (count_result_bytes(result) <= kMaxReportedResultBytes) {
    return state_.update_report([&](AttemptReport& report) {
      report.result = std::move(result);
      report.result_file.reset();
    });
  }
  const uint64_t term_count = result.steps.empty() ? 0 : result.steps.back().term_count;
  const std::string bytes = encode_run_result(std::move(result));
  const auto writer = context_.store.create_file(
      fmt::format("{}{}{}", order->plan.file_prefix, generate_random_id(8), kRunResultExtension));
  split_into_records(bytes, [&](const std::string& record) { writer->append_record(record); });
  ResultFile file{{}, bytes.size(), term_count, is_final};
  state_.run_sync_wait([&] { file.file = context_.store.commit_file(*writer); });
  state_.update_report([&](AttemptReport& report) { report.result_file = file; });
}

}  // namespace paulimesh
