#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "coordinator/metadata/election.h"
#include "coordinator/runtime/leader.h"
#include "coordinator/runtime/leader_probe.h"
#include "coordinator/runtime/reachability.h"

namespace paulimesh {

struct CoordinatorOptions {
  ClusterConfig config;
  std::string name;
  std::string url;
  ControlOptions control;
};

struct Leadership {
  std::optional<LeaderInfo> leader;  // Empty if it is unknown.
  std::shared_ptr<Leader> term;      // Set if this coordinator leads and can serve requests.
  std::string message;               // Why requests cannot be served.
};

// Takes part in elections, and runs a Leader for as long as it has won one.
class Coordinator {
 public:
  Coordinator(CoordinatorOptions options, EventSink event_sink);
  ~Coordinator();
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

  // Calls `on_leader_change` from its thread whenever another term begins.
  void start_election(std::function<void()> on_leader_change);
  // Resigns, and wakes the requests that wait.
  void stop_election();

  [[nodiscard]] const CoordinatorOptions& get_options() const { return options_; }
  Leadership get_leadership();
  // Another coordinator has opened a connection to this one, which therefore campaigns without delay again.
  void confirm_reachability() { is_unreachable_ = false; }

 private:
  void update_leadership();
  void check_leader_port(const LeaderInfo& leader);
  void replace_term(std::shared_ptr<Leader> term);

  const CoordinatorOptions options_;
  const EventSink event_sink_;
  Election election_;
  ReachabilityMonitor monitor_{options_.config, options_.url};
  LeaderProbe probe_{options_.config, options_.url};
  std::atomic<bool> is_unreachable_ = false;  // It has resigned, since the others could not connect to it.
  bool lacks_second_member_ = false;          // It has resigned, since it reached only one etcd member.
  std::function<void()> on_leader_change_;
  int64_t leader_revision_ = 0;
  std::mutex mutex_;
  std::condition_variable_any stop_requested_;
  Leadership leadership_;
  std::vector<std::shared_ptr<Leader>> ended_terms_;  // Until no request uses them.
  std::jthread thread_;
};

}  // namespace paulimesh
