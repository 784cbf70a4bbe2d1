#include <memory>

#include "cli/commands.h"
#include "job/numa_nodes.h"
#include "job/system_resources.h"
#include "worker/worker_daemon.h"

namespace paulimesh {

void register_worker_command(CLI::App& app) {
  const auto options = std::make_shared<WorkerOptions>();
  CLI::App& command = *app.add_subcommand("worker", "Run the daemon that computes and stores checkpoints");
  command.add_option("--config", options->config_file, "The cluster's configuration file")->required();
  command.add_option("--data-directory", options->data_directory, "Directory for checkpoints")->required();
  command.add_option("--address", options->address, "HOST:PORT at which other daemons reach this worker")->required();
  command.add_option("--listen", options->listen_host, "Host to listen on (default: that of --address)");
  command.add_option("--name", options->name, "Unique name in the cluster (default: the host name)");
  command.add_option("--machine", options->machine, "Copies on one machine count as one (default: the host name)")
      ->take_last();
  command.add_option("--failure-domain", options->failure_domain,
                     "Shared by machines that can fail together, such as a rack; copies go to different ones");
  options->thread_count = 0;
  command.add_option("--threads", options->thread_count, "Compute threads (default: the available processors)")
      ->check(CLI::Range(1, 1024));
  const CLI::Option* memory = add_size_option(command, "--memory", options->memory_bytes,
                                              "Memory limit of the process (default: 80% of the machine or cgroup)");
  command
      .add_option("--link-timeout", options->link_timeout_seconds,
                  "Seconds without a response after which a peer is reported as unreachable")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  command
      .add_option("--index-ceiling", options->index_ceiling,
                  "Most terms of one run on this worker, whose store holds at most 4.27e9")
      ->check(CLI::Range(uint64_t{1}, uint64_t{UINT32_MAX}))
      ->capture_default_str();
  command.add_flag("--random-hash", options->use_random_hash,
                   "Partition by a random hash, for comparison; set it on all workers or on none");
  const CLI::Option* numa_node =
      command.add_option("--numa-node", "Keep threads and memory on this NUMA node; memory defaults to an equal share")
          ->type_name("UINT")
          ->check(CLI::Range(0, 1023));
  command.footer(
      "Example:\n"
      "  paulimesh worker --config /etc/paulimesh/cluster.json --address n01:7701 --data-directory "
      "/var/lib/paulimesh");
  set_action(command, [options, memory, numa_node] {
    size_t share_count = 1;
    if (numa_node->count() > 0) {
      share_count = list_numa_processors().size();
      bind_to_numa_node(numa_node->as<uint32_t>());
    }
    if (options->thread_count == 0) options->thread_count = get_default_thread_count();
    if (memory->count() == 0) options->memory_bytes = get_default_memory_bytes() / share_count;
    run_worker_daemon(*options);
    return ExitCode::kSuccess;
  });
}

}  // namespace paulimesh
