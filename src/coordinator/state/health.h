#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace paulimesh {

struct WorkerHealth {
  std::string isolation_reason;  // Follows "NAME is", while the worker is isolated.
  // The free space with which its disk rejected a final write. The isolation ends once there is much more.
  std::optional<uint64_t> insufficient_disk_bytes;
};

// What stalls.h knows of a run.
struct RunRecovery {
  double progressed_at = 0;  // The last time that an attempt completed a step or kept computing.
  uint64_t step_index = 0;   // At that time.
  std::optional<double> steady_since;
  double first_interrupted_at = 0;         // Since the run last passed its highest step.
  std::optional<double> unreadable_since;  // No attempt has been able to read its checkpoint since.
  std::optional<double> blocked_since;     // A member's disk has rejected the final write since.
  std::string stall_reason;                // Unless it is empty the run counts as paused, although it keeps trying.
};

}  // namespace paulimesh
