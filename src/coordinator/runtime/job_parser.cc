#include "coordinator/runtime/job_parser.h"

#include "base/buffer.h"
#include "circuit/job_file/job_reader.h"
#include "coordinator/runtime/memory_gate.h"
#include "job/job_result.h"

namespace paulimesh {
namespace {

constexpr uint64_t kUsualParsingBytes = 64 << 20;
constexpr uint64_t kConcurrentParsingBytes = 8 * kUsualParsingBytes;
constexpr uint64_t kMaxJobBytes = uint64_t{2} << 30;
// The JSON parser needs this for the densest text.
constexpr uint64_t kParserBytesPerTextByte = 15;
constexpr uint64_t kDescriptionCacheBytes = 256 << 20;

MemoryGate& get_parsing_gate() {
  static MemoryGate gate("parsing jobs", kConcurrentParsingBytes);
  return gate;
}

ParsedJob summarize_job(Job job) {
  const size_t run_count = count_runs(job);
  const uint64_t pass_count = job.circuit.has_layers ? (job.gradient ? 2 : 1) : 0;
  ParsedJob parsed;
  parsed.settings = {.name = job.name,
                     .run_count = static_cast<uint32_t>(run_count),
                     .repeat = job.circuit.repeat,
                     .has_gradient = job.gradient,
                     .worker_count = job.resources.workers,
                     .partition_capacity = job.resources.partition_capacity,
                     .copy_count = job.checkpoint.copies.value_or(2),
                     .restart_timeout_seconds = job.checkpoint.restart_timeout_seconds,
                     .keep_operator = job.checkpoint.keep_operator,
                     .point_count = static_cast<uint32_t>(count_points(job))};
  if (job.accuracy) parsed.settings.accuracy = summarize_accuracy(*job.accuracy);
  parsed.priority = job.priority;
  parsed.layer_count = pass_count * job.circuit.layers.size() * job.circuit.repeat;
  job.circuit.layers = decltype(job.circuit.layers)();
  for (Observable& observable : job.observables) {
    observable.terms = std::vector<ObservableTerm>();
    observable.point_terms.reset();
  }
  parsed.description = std::make_shared<const Job>(std::move(job));
  return parsed;
}

// Returns null if the cache is full.
std::shared_ptr<const Job> charge_cache(const std::shared_ptr<const Job>& description, uint64_t byte_count) {
  static MemoryBudget budget(kDescriptionCacheBytes);
  const auto charged =
      std::make_shared<std::pair<Reservation, std::shared_ptr<const Job>>>(Reservation(budget), description);
  try {
    charged->first.set_bytes(byte_count);
  } catch (const LimitExceeded&) {
    return nullptr;
  }
  return {charged, description.get()};
}

}  // namespace

AccuracySettings summarize_accuracy(const AccuracyTarget& target) {
  const bool has_term_limit = target.max_term_count == target.max_term_budget;
  return {target.tolerance, has_term_limit ? std::optional(target.max_term_count) : std::nullopt, target.max_work,
          target.max_seconds};
}

uint64_t get_max_parsing_bytes(std::string_view text) { return kMaxJobBytes + kParserBytesPerTextByte * text.size(); }

ParsedJob parse_job_text(std::string_view text, uint32_t arithmetic_version) {
  const ParseOptions options{.arithmetic_version = arithmetic_version, .stores_qasm_gates = false};
  ParsedJob parsed;
  uint64_t description_bytes = 0;
  get_parsing_gate().run_limited(
      kUsualParsingBytes, get_max_parsing_bytes(text), [&] { parsed = summarize_job(parse_job(text, "job", options)); },
      description_bytes);
  parsed.cacheable_description = charge_cache(parsed.description, description_bytes);
  return parsed;
}

CircuitProfile profile_job_text(std::string_view text) {
  CircuitProfile profile;
  uint64_t retained_bytes = 0;
  get_parsing_gate().run_limited(
      kUsualParsingBytes, get_max_parsing_bytes(text), [&] { profile = profile_circuit(parse_job(text, "job")); },
      retained_bytes);
  return profile;
}

}  // namespace paulimesh
