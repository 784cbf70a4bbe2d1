#include <malloc.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "api/api_service.h"
#include "cli/commands.h"
#include "launcher/deleted_etcd_files.h"
#include "logging/log.h"
#include "protocol/daemon_process.h"

namespace paulimesh {
namespace {

// By default glibc raises its thresholds up to 64 MiB once a large block is freed, such as a page of etcd's records.
// Each thread's arena then keeps that much at its top, which malloc_trim does not release.
void set_allocator_thresholds() {
  constexpr int kThresholdBytes = 128 << 10;
  mallopt(M_TRIM_THRESHOLD, kThresholdBytes);
  mallopt(M_MMAP_THRESHOLD, kThresholdBytes);
  // Blocks from the fast bins would merge into that top without a trim.
  mallopt(M_MXFAST, 0);
}

// Freed memory between blocks that are still in use is only released by malloc_trim.
void trim_heap_periodically(const std::stop_token& stop_token) {
  constexpr std::chrono::seconds kTrimInterval{5};
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop_token, kTrimInterval, [&] { return stop_token.stop_requested(); })) {
    malloc_trim(0);
  }
}

struct CoordinatorArguments {
  CoordinatorOptions options;
  std::filesystem::path config_file;
  std::string listen_host;
  std::string policy = "fair";
  TlsFiles identity;
};

ExitCode run_coordinator(const CoordinatorArguments& arguments) {
  configure_daemon_process();
  set_allocator_thresholds();
  const std::jthread heap_trimmer(trim_heap_periodically);
  CoordinatorOptions options = arguments.options;
  options.config = read_cluster_config(arguments.config_file);
  if (arguments.identity.has_identity()) {
    options.config.tls.certificate_file = arguments.identity.certificate_file;
    options.config.tls.key_file = arguments.identity.key_file;
  }
  if (arguments.policy == "fifo") options.control.policy = SchedulingPolicy::kFirstInFirstOut;
  options.control.leader_url = options.url;
  const std::jthread etcd_file_holder(hold_etcd_files, arguments.config_file, options.config);
  const ApiService service(options, arguments.listen_host);
  log_event("coordinator_stopping", {{"signal", wait_for_stop_signal()}});
  return ExitCode::kSuccess;
}

}  // namespace

void register_coordinator_command(CLI::App& app) {
  const auto arguments = std::make_shared<CoordinatorArguments>();
  ControlOptions& control = arguments->options.control;
  CLI::App& command = *app.add_subcommand("coordinator", "Run the daemon that serves the API and schedules jobs");
  command.add_option("--config", arguments->config_file, "The cluster's configuration file")->required();
  command.add_option("--name", arguments->options.name, "Unique name in the cluster")->required();
  command.add_option("--url", arguments->options.url, "This coordinator's entry in the file's \"coordinators\"")
      ->required();
  command.add_option("--listen", arguments->listen_host, "Host to listen on (default: that of --url)");
  CLI::Option* key_option = command.add_option("--key-file", arguments->identity.key_file, "Replaces tls.key_file");
  command.add_option("--certificate-file", arguments->identity.certificate_file, "Replaces tls.certificate_file")
      ->needs(key_option);
  command.add_option("--policy", arguments->policy, "fair, or fifo for one run at a time on the whole cluster")
      ->check(CLI::IsMember({"fair", "fifo"}))
      ->capture_default_str();
  command
      .add_option(
          "--critical-fraction", control.critical_thread_fraction,
          "Part of the threads that one user's longest runs may take ahead of fair share; 0 for strict fair share")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command
      .add_option("--worker-timeout", control.worker_timeout_seconds,
                  "Seconds of silence after which a worker is evicted")
      ->check(CLI::Range(0.5, 3600.0))
      ->capture_default_str();
  add_size_option(command, "--archive-threshold", control.archive_threshold_bytes,
                  "Job files and results in etcd above which the oldest move to the workers (default: 16MiB)");
  command.footer(
      "Example:\n"
      "  paulimesh coordinator --config /etc/paulimesh/cluster.json --name head1 --url https://head1:7700");
  set_action(command, [arguments] { return run_coordinator(*arguments); });
}

}  // namespace paulimesh
