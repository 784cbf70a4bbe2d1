#include "worker/step_agreement.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace paulimesh {
namespace {

std::string encode_decision(const StepDecision& decision) {
  std::string message(1, static_cast<char>(decision.action));
  for (const double& share : decision.shares) message.append(reinterpret_cast<const char*>(&share), sizeof(share));
  return message;
}

StepDecision decode_decision(const std::string& message) {
  if (message.size() % sizeof(double) != 1 || static_cast<StepAction>(message[0]) > StepAction::kSuspend) {
    throw Interrupted(fmt::format("invalid step decision of {} bytes", message.size()));
  }
  StepDecision decision{static_cast<StepAction>(message[0]), std::vector<double>(message.size() / sizeof(double))};
  std::copy(message.begin() + 1, message.end(), reinterpret_cast<char*>(decision.shares.data()));
  return decision;
}

MemberStatus decode_status(const std::string& message) {
  MemberStatus status;
  if (message.size() != sizeof(status)) {
    throw Interrupted(fmt::format("a member status has {} bytes, expected {}", message.size(), sizeof(status)));
  }
  std::memcpy(&status, message.data(), sizeof(status));
  return status;
}

}  // namespace

StepAction choose_step_action(const std::vector<MemberStatus>& statuses, uint64_t epoch) {
  const auto is_set_on_any = [&](uint8_t MemberStatus::*flag) {
    return std::ranges::any_of(statuses, [&](const MemberStatus& status) { return status.*flag != 0; });
  };
  const auto has_next_epoch = [&](const MemberStatus& status) { return status.ordered_epoch > epoch; };
  // Joining members are waiting, so a resize precedes a suspension, which must reach them too.
  if (std::ranges::all_of(statuses, has_next_epoch)) return StepAction::kResize;
  if (std::ranges::any_of(statuses, has_next_epoch)) return StepAction::kWait;
  if (is_set_on_any(&MemberStatus::is_suspend_ordered)) return StepAction::kSuspend;
  if (is_set_on_any(&MemberStatus::is_save_due) &&
      std::ranges::all_of(statuses, [](const MemberStatus& status) { return status.can_save != 0; })) {
    return StepAction::kSave;
  }
  return is_set_on_any(&MemberStatus::lacks_memory) ? StepAction::kWait : StepAction::kAdvance;
}

std::string broadcast_message(Communicator* communicator, const std::function<std::string()>& get_message) {
  if (communicator != nullptr && communicator->get_rank() != 0) return communicator->receive_message(0);
  std::string message = get_message();
  for (uint32_t peer = 1; communicator != nullptr && peer < communicator->get_size(); ++peer) {
    communicator->send_message(peer, message);
  }
  return message;
}

StepDecision agree_on_step(Communicator* communicator, const MemberStatus& status,
                           const std::function<StepDecision(const std::vector<MemberStatus>&)>& decide) {
  if (communicator != nullptr && communicator->get_rank() != 0) {
    communicator->send_message(0, std::string(reinterpret_cast<const char*>(&status), sizeof(status)));
  }
  return decode_decision(broadcast_message(communicator, [&] {
    std::vector<MemberStatus> statuses{status};
    for (uint32_t peer = 1; communicator != nullptr && peer < communicator->get_size(); ++peer) {
      statuses.push_back(decode_status(communicator->receive_message(peer)));
    }
    return encode_decision(decide(statuses));
  }));
}

}  // namespace paulimesh
