#include "coordinator/runtime/coordinator.h"

#include <fmt/format.h>

#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kElectionInterval{200};

}  // namespace

Coordinator::Coordinator(CoordinatorOptions options, EventSink event_sink)
    : options_(std::move(options)),
      event_sink_(std::move(event_sink)),
      election_(options_.config, options_.name, options_.url) {
  leadership_.message = "the coordinator is starting";
}

Coordinator::~Coordinator() { stop_election(); }

void Coordinator::start_election(std::function<void()> on_leader_change) {
  on_leader_change_ = std::move(on_leader_change);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      update_leadership();
      std::unique_lock lock(mutex_);
      stop_requested_.wait_for(lock, stop_token, kElectionInterval, [] { return false; });
    }
    replace_term(nullptr);
    election_.resign_leadership();
  });
}

void Coordinator::stop_election() { thread_ = {}; }

Leadership Coordinator::get_leadership() {
  const std::scoped_lock lock(mutex_);
  Leadership leadership = leadership_;
  if (leadership.term && !(leadership.term->is_ready() && leadership.term->get_shared_state().has_lease())) {
    leadership.term.reset();
  }
  if (leadership.message.empty() && leadership.leader->is_self && !leadership.term) {
    leadership.message = "the leader is loading its state, or etcd has not renewed its lease in time";
  }
  return leadership;
}

void Coordinator::replace_term(std::shared_ptr<Leader> term) {
  const std::scoped_lock lock(mutex_);
  std::swap(leadership_.term, term);
  if (!term) return;
  term->get_shared_state().end_term();
  ended_terms_.push_back(std::move(term));
}

void Coordinator::update_leadership() {
  std::erase_if(ended_terms_, [](const auto& term) { return term.use_count() == 1; });
  monitor_.set_leading(leadership_.term != nullptr);
  monitor_.set_lacks_workers(leadership_.term && leadership_.term->has_lost_other_machines());
  if (monitor_.take_failure() && leadership_.term) {
    log_warning("leader_unreachable", {{"message", "the other coordinators cannot connect to " + options_.url}});
    is_unreachable_ = true;
    leadership_.term->get_shared_state().end_term();
  }
  if (leadership_.term && leadership_.term->get_shared_state().has_ended()) {
    lacks_second_member_ = leadership_.term->lacks_second_member();
    replace_term(nullptr);
    election_.resign_leadership();
  }
  std::optional<LeaderInfo> leader;
  std::string message;
  try {
    leader = election_.update_leader(is_unreachable_ || lacks_second_member_);
    if (std::exchange(leader_revision_, leader->revision) != leader->revision) {
      log_event("leader_changed", {{"leader", leader->name}});
      lacks_second_member_ = false;
      replace_term(nullptr);
      on_leader_change_();
    }
    if (leader->is_self && !leadership_.term) {
      replace_term(std::make_shared<Leader>(options_.config, options_.control, leader->revision, event_sink_));
    }
    if (leader->is_self) leadership_.term->get_shared_state().set_lease_deadline(leader->lease_deadline);
  } catch (const std::exception& error) {
    // The term goes on, since the lease may outlast the outage; it serves nothing beyond the lease's deadline.
    leader.reset();
    message = fmt::format("no coordinator is known to lead: {}", error.what());
    if (leadership_.leader) log_warning("etcd_unavailable", {{"message", error.what()}});
  }
  {
    const std::scoped_lock lock(mutex_);
    leadership_.leader = leader;
    leadership_.message = message;
  }
  if (leader) check_leader_port(*leader);
}

void Coordinator::check_leader_port(const LeaderInfo& leader) {
  const PortState port_state = probe_.follow_leader(leader);
  if (port_state != PortState::kClosed && port_state != PortState::kUnreachable) return;
  try {
    election_.revoke_abandoned_lease(leader, port_state == PortState::kClosed);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the lease expires by itself.
  }
}

}  // namespace paulimesh
