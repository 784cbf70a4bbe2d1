#include "worker/worker_daemon.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <fstream>
#include <optional>

#include "base/resident_memory.h"
#include "forecast/machine_speed.h"
#include "logging/log.h"
#include "protocol/daemon_process.h"
#include "worker/catalog_witness.h"
#include "worker/crash_record.h"
#include "worker/disk_watchdog.h"
#include "worker/worker.h"

namespace paulimesh {
namespace {

// Memory outside the budget: code and libraries, file transfers, compression on each engine thread, and a fraction
// for the allocator's fragmentation and the kernel's socket buffers.
constexpr uint64_t kProcessOverheadBytes = 24 << 20;
constexpr uint64_t kThreadOverheadBytes = 3 << 20;
constexpr uint64_t kSlackDivisor = 16;
constexpr uint64_t kMinAttemptBytes = 8 << 20;
// Of the overhead: what the process may allocate between two checks of its resident memory.
constexpr uint64_t kUncheckedBytes = 8 << 20;
// The same while no peer sends messages. The service threads count as one.
constexpr uint64_t kUncheckedBytesPerThread = 2 << 20;

// Code and the uncounted heap take about 23 MiB. With few threads that exceeds the overhead less kUncheckedBytes, and
// the resident size, which varies between processes, would decide a refusal instead of the budget.
uint64_t compute_limit_extension(const DesiredState& state, uint32_t thread_count) {
  if (std::ranges::any_of(state.attempts, [](const AttemptOrder& order) { return order.plan.members.size() > 1; }))
    return 0;
  return kUncheckedBytes - std::min(kUncheckedBytesPerThread * (uint64_t{thread_count} + 1), kUncheckedBytes);
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

uint64_t read_machine_available_bytes() {
  constexpr std::string_view kLabel = "MemAvailable:";
  std::ifstream file("/proc/meminfo");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kLabel)) return std::stoull(line.substr(kLabel.size())) << 10;
  }
  return 0;
}

WorkerSettings make_settings(const WorkerOptions& options) {
  const size_t separator = options.address.rfind(':');
  if (separator == std::string::npos) {
    throw InvalidInput(fmt::format("--address is '{}', expected HOST:PORT", options.address));
  }
  return {.name = options.name.empty() ? get_host_name() : options.name,
          .listen_address =
              options.listen_host.empty() ? options.address : options.listen_host + options.address.substr(separator),
          .memory_bytes = compute_attempt_memory_bytes(options.memory_bytes, options.thread_count),
          .link_timeout = std::chrono::milliseconds(static_cast<int64_t>(options.link_timeout_seconds * 1000)),
          .index_ceiling = options.index_ceiling,
          .use_random_hash = options.use_random_hash,
          .thread_count = options.thread_count,
          .machine_speed = measure_machine_speed()};
}

// Lets the session exist before and after the worker, whose threads call it.
class DelegateProxy final : public WorkerDelegate {
 public:
  DelegateProxy(const DiskWatchdog& watchdog, const CrashRecorder& recorder, uint32_t thread_count,
                CatalogWitness& witness)
      : watchdog_(watchdog), recorder_(recorder), thread_count_(thread_count), witness_(witness) {}

  WorkerReport get_report() override {
    WorkerReport report = worker->get_report();
    report.machine_available_bytes = read_machine_available_bytes();
    watchdog_.add_stall_to_report(report);
    report.previous_crash = recorder_.get_previous_crash();
    return report;
  }
  void apply_desired_state(const DesiredState& state) override {
    set_resident_limit_extension(compute_limit_extension(state, thread_count_));
    worker->apply_desired_state(state);
  }
  CatalogVersions get_catalog_versions() override { return witness_.get_versions(); }
  void record_catalog_version(const std::string& store_id, const CatalogVersion& version) override {
    witness_.record_version(store_id, version);
  }

  Worker* worker = nullptr;

 private:
  const DiskWatchdog& watchdog_;
  const CrashRecorder& recorder_;
  uint32_t thread_count_;
  CatalogWitness& witness_;
};

}  // namespace

uint64_t compute_attempt_memory_bytes(uint64_t memory_bytes, uint32_t thread_count) {
  const uint64_t overhead = kProcessOverheadBytes + kThreadOverheadBytes * thread_count + memory_bytes / kSlackDivisor;
  if (memory_bytes < overhead + kMinAttemptBytes) {
    throw InvalidInput(fmt::format("--memory is {} MiB, but a worker with --threads {} needs more than {} MiB",
                                   memory_bytes >> 20, thread_count, (overhead + kMinAttemptBytes) >> 20));
  }
  return memory_bytes - overhead;
}

void run_worker_daemon(const WorkerOptions& options) {
  configure_daemon_process();
  const WorkerSettings settings = make_settings(options);
  limit_resident_memory(options.memory_bytes - kUncheckedBytes, options.thread_count);
  const ClusterConfig config = read_cluster_config(options.config_file);
  std::optional<TlsContext> tls;
  if (config.tls.has_identity()) tls.emplace(config.tls.ca_file, config.tls.certificate_file, config.tls.key_file);
  const auto file_system = open_posix_file_system(options.data_directory / "files");
  const CrashRecorder crash_recorder(options.data_directory / "crash-record");
  WatchedFileSystem watched_file_system(*file_system);
  FileStore store(watched_file_system);
  const DiskWatchdog watchdog(watched_file_system, store);

  const WorkerIdentity identity{.worker = {settings.name, options.address},
                                .machine = options.machine.empty() ? get_host_name() : options.machine,
                                .disk_id = store.get_disk_id(),
                                .arithmetic_version = kArithmeticVersion,
                                .thread_count = options.thread_count,
                                .memory_bytes = settings.memory_bytes,
                                .source_digest = PAULIMESH_SOURCE_DIGEST,
                                .machine_speed = settings.machine_speed,
                                .failure_domain = options.failure_domain,
                                .index_ceiling = options.index_ceiling};
  CatalogWitness witness(watched_file_system);
  DelegateProxy delegate(watchdog, crash_recorder, options.thread_count, witness);
  WorkerSession session(config, identity, store.list_file_names(), delegate);
  store.set_inventory_observer([&](const std::string& name, bool is_present) {
    if (is_present) {
      session.add_file(name);
    } else {
      session.remove_file(name);
    }
  });
  const LeaderLink leader{
      [&] { session.request_heartbeat(); },
      [&](const std::string& job_id, uint64_t job_revision) { return session.fetch_job(job_id, job_revision); }};
  Worker worker(settings, leader, tls ? &*tls : nullptr, store);
  delegate.worker = &worker;
  session.start_threads();
  log_event("worker_started", {{"name", settings.name},
                               {"address", options.address},
                               {"disk_id", identity.disk_id},
                               {"thread_count", identity.thread_count},
                               {"memory_bytes", identity.memory_bytes}});
  const int signal_number = wait_for_stop_signal();
  log_event("worker_stopping", {{"signal", signal_number}});
  if (signal_number == SIGTERM) log_event("worker_stopped", {{"is_released", session.wait_for_release()}});
  session.stop_threads();
}

}  // namespace paulimesh
