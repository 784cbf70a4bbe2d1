#include "worker/job_cache.h"

#include <set>

#include "circuit/job_file/job_reader.h"
#include "job/job_result.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kUnusedLifetime{2};
// The JSON document and the Job that is built from it, for each byte of text.
constexpr uint64_t kParsingBytesPerTextByte = 16;
constexpr uint64_t kAllocationOverhead = 24;

template <typename Element>
uint64_t get_heap_bytes(const std::vector<Element>& elements) {
  return elements.empty() ? 0 : elements.capacity() * sizeof(Element) + kAllocationOverhead;
}

uint64_t estimate_gate_bytes(const Gate& gate) {
  uint64_t bytes = 0;
  if (const auto* unitary = std::get_if<UnitaryGate>(&gate)) {
    bytes += get_heap_bytes(unitary->rotations);
    for (const Rotation& rotation : unitary->rotations) {
      bytes += get_heap_bytes(rotation.generator) + get_heap_bytes(rotation.parameter_terms);
    }
  } else if (const auto* channel = std::get_if<PauliChannel>(&gate)) {
    bytes += get_heap_bytes(channel->errors);
    for (const auto& error : channel->errors) bytes += get_heap_bytes(error.pauli);
  }
  return bytes;
}

uint64_t estimate_job_bytes(const ParsedJob& parsed) {
  const Job& job = parsed.job;
  uint64_t bytes = get_heap_bytes(parsed.runs) + job.initial_states.size() * job.qubit_count;
  for (const auto& layer : job.circuit.layers) {
    bytes += get_heap_bytes(layer);
    for (const Gate& gate : layer) bytes += estimate_gate_bytes(gate);
  }
  for (const Observable& observable : job.observables) {
    bytes += get_heap_bytes(observable.terms);
    for (const ObservableTerm& term : observable.terms) bytes += get_heap_bytes(term.pauli);
  }
  for (const auto& point : job.parameter_points) bytes += get_heap_bytes(point);
  return bytes;
}

uint64_t estimate_operation_bytes(const Operation& operation) {
  const auto* round = std::get_if<Round>(&operation);
  if (round == nullptr) return 0;
  uint64_t bytes = get_heap_bytes(round->gates);
  for (const CompiledGate& gate : round->gates) {
    bytes += get_heap_bytes(gate.generator) + get_heap_bytes(gate.derivatives);
  }
  return bytes;
}

}  // namespace

std::shared_ptr<const ParsedJob> JobCache::load_job(const std::string& job_id, uint64_t job_revision,
                                                    uint32_t arithmetic_version) {
  std::shared_ptr<Entry> entry;
  {
    const std::scoped_lock lock(mutex_);
    auto& slot = entries_[{job_id, job_revision, arithmetic_version}];
    if (!slot) slot = std::make_shared<Entry>();
    entry = slot;
  }
  const std::scoped_lock lock(entry->load_mutex);
  if (!entry->parsed) {
    std::string text;
    try {
      text = context_.leader.fetch_job(job_id, job_revision);
    } catch (const std::runtime_error& error) {
      throw Interrupted(error.what());
    }
    entry->reservation.emplace(context_.memory, text.size() * kParsingBytesPerTextByte);
    ParsedJob parsed{parse_job(text, job_id), {}};
    parsed.job.arithmetic_version = arithmetic_version;
    parsed.runs = list_runs(parsed.job);
    entry->reservation.emplace(context_.memory, estimate_job_bytes(parsed));
    entry->parsed = std::move(parsed);
  }
  return {entry, &*entry->parsed};
}

void JobCache::remove_unused_jobs() {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  for (auto& [key, entry] : entries_) {
    if (entry.use_count() > 1) entry->last_use_time = now;
  }
  std::erase_if(entries_, [&](const auto& entry) { return now - entry.second->last_use_time > kUnusedLifetime; });
}

uint64_t estimate_program_bytes(const Program& program) {
  uint64_t bytes = get_heap_bytes(program.observable) + get_heap_bytes(program.steps);
  for (const CompiledTerm& term : program.observable) bytes += get_heap_bytes(term.modes);
  std::set<const std::vector<Operation>*> counted_lists;
  for (const GrowthStep& step : program.steps) {
    if (!counted_lists.insert(step.operations.get()).second) continue;
    bytes += get_heap_bytes(*step.operations);
    for (const Operation& operation : *step.operations) bytes += estimate_operation_bytes(operation);
  }
  return bytes;
}

}  // namespace paulimesh
