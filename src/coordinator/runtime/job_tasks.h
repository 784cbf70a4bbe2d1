#pragma once

// The work on an active job that needs I/O: loading and storing its runs' outcomes, and storing its result.

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "coordinator/runtime/memory_gate.h"
#include "coordinator/runtime/outcome_batches.h"
#include "job/result_writer.h"

namespace paulimesh {

// To be run without the lock. It does not throw; a task that fails is due again later.
struct JobTask {
  std::function<void(TransferTimeouts::TransferObserver observer)> run_task{};
  std::set<std::string> source_workers{};  // Those from which it will probably read.
  bool is_large = false;                   // Such tasks run one at a time, apart from the others.
  bool is_inline = false;  // It probably needs only etcd. Such tasks do not wait for those that workers delay.
};

std::vector<JobTask> take_job_tasks(ClusterState& state, SharedState& shared, const BlobStreams& streams);

// A longer text takes a ticket of its own. Callers bound the number of shorter ones.
inline constexpr uint64_t kMaxShortTextBytes = 4 << 20;

struct JobText {
  MemoryGate::Ticket ticket;  // Only a few long texts exist at a time.
  std::string text;
};

JobText read_job_text(const BlobStreams& streams, const JobRecord& record);
// Returns ParsedJob::description, which is cached for an active job.
std::shared_ptr<const Job> load_job_description(SharedState& shared, const BlobStreams& streams,
                                                const JobRecord& record);
// Returns the memory that a ResultWriter may take besides the runs that it reads.
uint64_t estimate_writer_bytes(const Job& description);
// `description` and `reader` must outlive the result.
ResultWriter make_result_writer(const Job& description, const JobRecord& record, JobState state, OutcomeReader& reader,
                                double now);

}  // namespace paulimesh
