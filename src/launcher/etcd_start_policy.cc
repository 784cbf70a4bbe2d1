#include "launcher/etcd_start_policy.h"

#include <algorithm>

namespace paulimesh {

EtcdStartAction choose_etcd_start_action(size_t member_index, const EtcdStatuses& statuses, bool may_trust_disk) {
  const size_t majority = statuses.size() / 2 + 1;
  const size_t intact_count = std::ranges::count_if(statuses, [](const std::optional<EtcdMemberStatus>& status) {
    return !status || (!status->is_damaged && !status->position.is_empty());
  });
  const auto is_skipped = [&](const EtcdMemberStatus& status) { return status.is_damaged && intact_count >= majority; };
  const EtcdMemberStatus own_status = statuses[member_index].value_or(EtcdMemberStatus{});
  const LogPosition own_position = own_status.position;
  size_t reachable_count = 0;
  size_t running_count = 0;
  bool has_data = false;
  bool is_next = true;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const std::optional<EtcdMemberStatus>& status = statuses[index];
    if (!status) continue;
    ++reachable_count;
    if (status->position.is_empty()) continue;
    has_data = true;
    if (is_skipped(*status)) continue;
    if (status->is_running) {
      ++running_count;
    } else if (status->position > own_position || (status->position == own_position && index < member_index)) {
      is_next = false;
    }
  }

  const bool are_all_reachable = reachable_count == statuses.size();
  if (!has_data && are_all_reachable) return EtcdStartAction::kBootstrap;
  if (own_position.is_empty() || is_skipped(own_status) || !is_next) return EtcdStartAction::kWait;
  if (are_all_reachable && running_count < majority) return EtcdStartAction::kStartFromDisk;
  return may_trust_disk && reachable_count >= majority ? EtcdStartAction::kStartFromDisk : EtcdStartAction::kWait;
}

}  // namespace paulimesh
