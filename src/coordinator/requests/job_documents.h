#pragma once

// The requests for a job's documents, which may be of any size. Concurrent ones together take bounded memory. They
// report only what is durable, and throw RequestError.

#include <memory>
#include <optional>
#include <string>

#include "coordinator/runtime/leader.h"
#include "coordinator/runtime/memory_gate.h"
#include "coordinator/state/accounts.h"

namespace paulimesh {

// One of a job's previous results. Without `index` it is the default one; see previous_result.h.
struct PreviousSelection {
  std::optional<uint32_t> index;
};

struct KeptOperator {
  MemoryGate::Ticket ticket;  // For the export.
  uint32_t qubit_count = 0;
  std::shared_ptr<const Program> program;  // Null if the checkpoint describes itself.
  CheckpointSource checkpoint;
};

void write_job_input(Leader& leader, const Principal& principal, const std::string& job_id, const TextSink& sink);
// Writes the text of an active job for a worker.
void write_job_text(Leader& leader, const JobTextRequest& request, const TextSink& sink);
// Writes the result document of a job that has one, and otherwise a document with the repetitions so far. A
// job that has ended without a finished run has those of its previous result.
void write_job_progress(Leader& leader, const Principal& principal, const std::string& job_id, const TextSink& sink);
void write_job_result(Leader& leader, const Principal& principal, const std::string& job_id, const TextSink& sink);
void write_previous_result(Leader& leader, const Principal& principal, const std::string& job_id,
                           PreviousSelection previous, const TextSink& sink);
// Without `previous`, a job that has been restarted has no operator until it has a new result.
// `holds_many_terms` is set for an export that is large whatever the program's size.
KeptOperator load_kept_operator(Leader& leader, const Principal& principal, const std::string& job_id,
                                uint32_t point_index, std::optional<PreviousSelection> previous, bool holds_many_terms);

}  // namespace paulimesh
