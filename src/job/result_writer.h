#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include <nlohmann/json.hpp>

#include "job/convergence.h"
#include "job/job_result.h"
#include "job/json_writer.h"
#include "job/point_expansion.h"

namespace paulimesh {

struct ResultSummary {
  std::string state;
  double seconds = 0;
  uint64_t recovery_count = 0;
  std::optional<uint64_t> peak_memory_bytes{};  // Replaces the engine's figure.
  std::optional<uint32_t> recomputed_from_arithmetic_version{};
};

// Returns the field `error` of a result whose first refused point has `point_index`.
nlohmann::ordered_json build_error_object(const CapacityError& error, size_t point_index);

// Produces the result document that users receive. It holds the runs of one observable and parameter point at a time,
// and needs neither the job's gates nor its observables' terms. The job must outlive it.
class ResultWriter {
 public:
  ResultWriter(const Job& original_job, ResultSummary summary, RunLoader load_run);

  void write_document(const TextSink& write_text) const;

  // The parts of the document. The header has all fields but `points` and `convergence`.
  [[nodiscard]] const nlohmann::ordered_json& get_header() const { return header_; }
  [[nodiscard]] size_t get_point_count() const { return count_points(job_); }
  void write_point(size_t point_index, JsonWriter& writer) const;
  [[nodiscard]] size_t count_convergence_groups() const;
  // Writes one table for each initial state.
  void write_convergence_tables(size_t group_index, JsonWriter& writer) const;

  // Returns one sentence on how far the estimates can be trusted; empty for a job without error estimates.
  [[nodiscard]] std::string describe_accuracy() const;

 private:
  [[nodiscard]] std::shared_ptr<const RunOutcome> load_outcome(size_t run_index) const;
  [[nodiscard]] CutoffGroup load_group(size_t observable, size_t parameter_point) const;
  [[nodiscard]] ErrorEstimates compute_estimates(size_t point_index, const RunResult& result) const;

  PointExpansion expansion_;
  const Job& job_;  // That of expansion_.
  nlohmann::ordered_json header_;
};

void write_result_document(const Job& job, const ResultSummary& summary, const RunLoader& load_run,
                           const TextSink& write_text);

}  // namespace paulimesh
