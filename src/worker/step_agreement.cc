#include "worker/step_agreement.h"

#include <algorithm>

#include "base/bytes.h"
#include "engine/peers/worker_group.h"

namespace paulimesh {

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

StepDecision agree_on_step(Communicator* communicator, MemberStatus status,
                           const std::function<StepDecision(const std::vector<MemberStatus>&)>& decide) {
  WorkerGroup group(communicator);
  status.rank = group.get_rank();
  std::string message;
  append_value(message, status);
  message = group.reduce_to_root(std::move(message), [](std::string& all, std::string_view other) { all += other; });
  if (group.get_rank() == 0) {
    std::vector<MemberStatus> statuses(group.get_size());
    for (ByteReader reader(message); !reader.is_at_end();) {
      const auto member_status = reader.read_value<MemberStatus>();
      statuses.at(member_status.rank) = member_status;
    }
    const StepDecision decision = decide(statuses);
    message.clear();
    append_value(message, decision.action);
    append_array(message, decision.shares);
  }
  message = group.broadcast_value(std::move(message));
  ByteReader reader(message);
  return {reader.read_value<StepAction>(), reader.read_array<double>()};
}

}  // namespace paulimesh
