#pragma once

// What the leader knows about a worker's copies in its present session, besides their names.

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "protocol/messages.h"

namespace paulimesh {

struct CopyVerification {
  VerificationOrder order;
  bool is_confirmed = false;
};

enum class SurplusPhase : uint8_t {
  kPlanned,   // The other holders are verifying their copies.
  kOrdered,   // The name is in WorkerState::files_to_delete.
  kWithdrawn  // The order may still arrive, so the copy does not count until the worker has verified it.
};

struct SurplusCopy {
  FileReference file;
  SurplusPhase phase = SurplusPhase::kPlanned;
};

struct CopyTransfer {
  double started_at = 0;
  uint64_t received_bytes = 0;
};

struct CopySpeed {
  // Exponentially weighted sums since the worker last had no copy order.
  double byte_count = 0;
  double file_count = 0;
  double seconds = 0;
  double updated_at = 0;
  std::optional<double> reference_rate;  // In bytes per second, of its latest large copies.
  bool is_low = false;
};

struct WorkerCopies {
  // Both by file name; see surplus_copies.h.
  std::map<std::string, CopyVerification> verifications;
  std::map<std::string, SurplusCopy> surplus_copies;
  // See copy_speeds.h.
  std::map<std::string, CopyTransfer> transfers;  // By file name.
  CopySpeed speed;
  double slow_until = 0;  // It outlasts the session.
};

}  // namespace paulimesh
