#include "coordinator/runtime/outcome_batches.h"

#include <fmt/format.h>

#include "coordinator/state/request_error.h"
#include "engine/state/result_codec.h"
#include "logging/json_text.h"

// A batch holds finished runs of an unfinished or refused job. Its first line is `{"version":2}`. Each run follows as a
// line of JSON (`index`, `revision`, `statistics`, `error`, `term_count`, `result_bytes`) and its encoded result. A
// refused run counts only in its `revision`, so `resume` repeats it. Version 1 is one JSON object with `runs`. Once a
// job has 38 batches, a save replaces the last one by a longer one, up to 4 MiB, so that the job's record stays small.
// A batch with over 256 KiB in etcd is not extended.
//
// A job's input, batches and result document are stored as one zstd frame each, or above 16 MiB as one for each MiB.

namespace paulimesh {
namespace {

constexpr uint32_t kBatchVersion = 2;

// Receives a run's header, and its result unless results are skipped.
using RunVisitor = std::function<void(const nlohmann::json& header, RunResult result)>;

// A batch is a line with its version, and then for each run a line with its header and the bytes of its result.
class BatchParser {
 public:
  BatchParser(RunVisitor visit_run, bool skips_results)
      : visit_run_(std::move(visit_run)), skips_results_(skips_results) {}

  void add_text(std::string_view text) {
    while (!text.empty()) text.remove_prefix(missing_bytes_ > 0 ? add_result_bytes(text) : add_line_bytes(text));
  }

  void finish_batch() {
    if (!has_version_) return parse_first_version();
    if (missing_bytes_ > 0 || !bytes_.empty()) throw std::runtime_error("a batch of outcomes is truncated");
  }

 private:
  size_t add_line_bytes(std::string_view text) {
    const size_t end = text.find('\n');
    bytes_ += text.substr(0, end);
    if (end == std::string_view::npos) return text.size();
    header_ = nlohmann::json::parse(std::exchange(bytes_, {}));
    if (std::exchange(has_version_, true)) {
      missing_bytes_ = header_.at("result_bytes");
      if (!skips_results_) bytes_.reserve(missing_bytes_);
    } else if (header_.at("version") != kBatchVersion) {
      throw std::runtime_error(
          fmt::format("a batch of outcomes has version {}; expected {}", header_["version"].dump(), kBatchVersion));
    }
    return end + 1;
  }

  size_t add_result_bytes(std::string_view text) {
    text = text.substr(0, missing_bytes_);
    if (!skips_results_) bytes_ += text;
    missing_bytes_ -= text.size();
    if (missing_bytes_ == 0)
      visit_run_(header_, skips_results_ ? RunResult() : decode_run_result(std::exchange(bytes_, {})));
    return text.size();
  }

  // Version 1 is one JSON document without a line break.
  void parse_first_version() {
    nlohmann::json batch = nlohmann::json::parse(bytes_);
    for (nlohmann::json& header : batch.at("runs")) {
      RunResult result = header.at("result");
      header["result_bytes"] = count_result_bytes(result);
      header["term_count"] = result.steps.empty() ? 0 : result.steps.back().term_count;
      header["error"] = nullptr;
      visit_run_(header, std::move(result));
    }
  }

  RunVisitor visit_run_;
  bool skips_results_;
  bool has_version_ = false;
  nlohmann::json header_;
  uint64_t missing_bytes_ = 0;
  std::string bytes_;
};

void read_batch(const BlobStreams& streams, const StagedBlob& batch, bool skips_results, RunVisitor visit_run) {
  BatchParser parser(std::move(visit_run), skips_results);
  streams.read_blob(batch, [&](std::string_view text) { parser.add_text(text); });
  parser.finish_batch();
}

}  // namespace

std::shared_ptr<const StagedBlob> stage_outcome_batch(const BlobStreams& streams, const JobRecord& record,
                                                      const UnsavedRuns& runs, bool extends_last_batch) {
  return streams.stage_blob(record, "outcomes", [&](const TextSink& write_text) {
    if (extends_last_batch) {
      streams.read_blob(record.outcome_batches.back(), write_text);
    } else {
      write_text(dump_json({{"version", kBatchVersion}}) + '\n');
    }
    for (const auto& [run_index, run] : runs) {
      const std::string result = run.file ? "" : encode_run_result(*run.result);
      const nlohmann::json header = {{"index", run_index},
                                     {"revision", record.revision},
                                     {"statistics", run.statistics},
                                     {"error", run.error},
                                     {"term_count", get_term_count(run)},
                                     {"result_bytes", run.file ? run.file->content_bytes : result.size()}};
      write_text(dump_json(header) + '\n' + result);
      if (run.file) streams.read_file(run.file->file, write_text);
    }
  });
}

std::vector<OutcomeSummary> summarize_outcome_batch(const BlobStreams& streams, const JobRecord& record,
                                                    uint32_t batch_index) {
  std::vector<OutcomeSummary> summaries;
  read_batch(streams, {record.outcome_batches.at(batch_index), nullptr}, true,
             [&](const nlohmann::json& header, const RunResult&) {
               const auto error = header.at("error").get<std::optional<CapacityError>>();
               if (error && header.at("revision") != record.revision) return;
               summaries.push_back(
                   {header.at("index"), batch_index, header.at("result_bytes"), header.at("term_count"), error});
             });
  return summaries;
}

uint64_t OutcomeReader::estimate_peak_bytes(const JobResults& results, size_t cutoff_count) {
  const uint64_t cached_bytes = count_cached_files(cutoff_count) * (kBatchBytes + results.max_run_bytes);
  return 2 * std::min(results.total_bytes, cached_bytes);
}

std::shared_ptr<const RunOutcome> OutcomeReader::load_run(uint32_t run_index) {
  if (const auto entry = snapshot_.unsaved_runs.find(run_index); entry != snapshot_.unsaved_runs.end()) {
    const UnsavedRun& run = entry->second;
    if (!run.file) return read_unsaved_run(run);
    return load_file(run.file->file.name, [&] { return Outcomes{{run_index, read_unsaved_run(run)}}; }).at(run_index);
  }
  if (run_index >= snapshot_.batch_indices.size() || snapshot_.batch_indices[run_index] == kNoBatch) return nullptr;
  const StagedBlob& batch = snapshot_.batches.at(snapshot_.batch_indices[run_index]);
  const auto read_outcomes = [&] {
    Outcomes outcomes;
    read_batch(streams_, batch, false, [&](const nlohmann::json& header, RunResult result) {
      outcomes[header.at("index")] = std::make_shared<const RunOutcome>(RunOutcome{
          std::move(result), header.at("statistics"), header.at("error").get<std::optional<CapacityError>>()});
    });
    return outcomes;
  };
  return load_file(batch.reference.name, read_outcomes).at(run_index);
}

const OutcomeReader::Outcomes& OutcomeReader::load_file(const std::string& name,
                                                        const std::function<Outcomes()>& read_outcomes) {
  const auto entry = std::ranges::find(cache_, name, [](const auto& item) { return item.first; });
  if (entry != cache_.end()) {
    cache_.splice(cache_.begin(), cache_, entry);
  } else {
    if (cache_.size() == max_cached_count_) cache_.pop_back();
    cache_.emplace_front(name, read_outcomes());
  }
  return cache_.front().second;
}

std::shared_ptr<const RunOutcome> OutcomeReader::read_unsaved_run(const UnsavedRun& run) const {
  RunOutcome outcome{*run.result, run.statistics, run.error};
  try {
    if (run.file) {
      std::string bytes;
      bytes.reserve(run.file->content_bytes);
      streams_.read_file(run.file->file, [&](std::string_view piece) { bytes += piece; });
      outcome.result = decode_run_result(bytes);
    }
  } catch (const RequestError&) {
    // The first repetitions of an unfinished run are known without its file.
    if (run.has_ended) throw;
  }
  if (!run.has_ended) outcome.result.operator_digest.clear();
  return std::make_shared<const RunOutcome>(std::move(outcome));
}

}  // namespace paulimesh
