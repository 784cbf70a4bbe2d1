#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <optional>

#include "storage/simulated_file_system.h"
#include "worker/worker.h"

namespace paulimesh {

// For tests: workers in this process, with simulated disks and real sockets. The test acts as the leader.
class TestCluster {
 public:
  struct Node {
    SimulatedFileSystem disk;
    FileStore store{disk};
    std::optional<Worker> worker;
    WorkerAddress address;
  };

  TestCluster(size_t worker_count, const std::string& job_text) {
    const LeaderLink leader{[] {}, [job_text](const std::string&, uint64_t) { return job_text; }};
    for (size_t index = 0; index < worker_count; ++index) {
      Node& node = nodes.emplace_back();
      const WorkerSettings settings{fmt::format("worker-{}", index), "127.0.0.1:0", uint64_t{1} << 30, kTimeout};
      node.worker.emplace(settings, leader, nullptr, node.store);
      node.address = {settings.name, fmt::format("127.0.0.1:{}", node.worker->get_port())};
    }
  }

  AttemptOrder make_order(const std::vector<size_t>& indices) {
    AttemptOrder order;
    order.plan.attempt_id = order.plan.epoch = ++last_epoch;
    order.plan.job_id = "job";
    order.memory_bytes = UINT64_MAX;
    for (const size_t index : indices) order.plan.members.push_back({nodes[index].address});
    return order;
  }

  // Workers that are no members get an empty desired state.
  void send_order(const AttemptOrder& order) {
    for (Node& node : nodes) {
      DesiredState state;
      if (std::ranges::count(order.plan.members, node.address, &Member::worker) > 0) state.attempts = {order};
      node.worker->apply_desired_state(state);
    }
  }

  template <typename Predicate>
  static void wait_until(const Predicate& predicate) {
    for (const auto deadline = std::chrono::steady_clock::now() + kTimeout; !predicate();) {
      if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("wait_until timed out");
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  // Also returns the report of an attempt that has ended.
  template <typename Predicate>
  AttemptReport wait_for_report(size_t index, const Predicate& predicate) {
    AttemptReport report;
    wait_until([&] {
      report = nodes[index].worker->get_report().attempts.at(0);
      return has_ended(report.phase) || predicate(report);
    });
    return report;
  }

  AttemptReport wait_for_end(size_t index) {
    return wait_for_report(index, [](const AttemptReport&) { return false; });
  }

  // Waits for the attempt to end, and returns its last checkpoint with one copy of each file.
  CheckpointSource collect_checkpoint(const std::vector<size_t>& indices) {
    CheckpointSource checkpoint;
    for (const size_t index : indices) {
      const SavedPart part = wait_for_end(index).saved_part.value();
      checkpoint.step_index = part.step_index;
      if (part.part_index == 0) checkpoint.state_file = {part.state_file, {nodes[index].address}};
      checkpoint.term_files.push_back({part.term_file, {nodes[index].address}});
    }
    return checkpoint;
  }

  void copy_file(FileLocation& location, size_t index) {
    nodes[index].worker->apply_desired_state({{}, {location}, {}});
    wait_until([&] { return nodes[index].store.has_file(location.file.name); });
    location.holders.push_back(nodes[index].address);
  }

  std::deque<Node> nodes;
  uint64_t last_epoch = 0;

 private:
  static constexpr std::chrono::seconds kTimeout{120};
};

}  // namespace paulimesh
