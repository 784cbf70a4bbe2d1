#include "coordinator/runtime/worker_probes.h"

#include <future>

#include "coordinator/state/membership.h"
#include "net/port_probe.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kWorkerProbeInterval{150};
// With more silent workers, most are late instead of lost.
constexpr size_t kMaxProbedWorkerCount = 16;

}  // namespace

void run_worker_probes(SharedState& shared, const std::atomic<bool>& is_ready, const std::stop_token& stop_token) {
  while (sleep_until_stop(std::chrono::steady_clock::now() + kWorkerProbeInterval, stop_token)) {
    if (!is_ready || !shared.has_lease()) continue;
    const std::vector<WorkerAddress> workers = list_silent_workers(*shared.lock_state());
    if (workers.size() > kMaxProbedWorkerCount) continue;
    std::vector<std::future<PortState>> results;
    results.reserve(workers.size());
    // With the default policy, a probe for which there is no thread runs on this one.
    for (const WorkerAddress& worker : workers) results.push_back(std::async(probe_port, worker.address, stop_token));
    for (size_t index = 0; index < workers.size(); ++index) {
      const PortState port_state = results[index].get();
      if (port_state != PortState::kClosed && port_state != PortState::kUnreachable) continue;
      auto state = shared.lock_state();
      record_failed_probe(*state, workers[index].name, port_state == PortState::kClosed);
      state.request_update();
    }
  }
}

}  // namespace paulimesh
