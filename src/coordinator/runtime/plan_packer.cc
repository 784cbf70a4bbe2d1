#include "coordinator/runtime/plan_packer.h"

#include "protocol/compact_plans.h"
#include "storage/restore_plan.h"

namespace paulimesh {

void PlanPacker::complete_orders(DesiredState& desired, const LargePlans& plans, const std::string& worker_name) {
  for (AttemptOrder& order : desired.attempts) {
    const auto plan = plans.find(order.plan.epoch);
    if (plan == plans.end()) continue;
    const auto packed = get_packed_plan(plan->second);
    order.plan = packed->common_part;
    if (!order.plan.checkpoint) continue;
    // The first member returns the whole plan to a new leader.
    if (plan->second->members.front().worker.name == worker_name) order.plan.checkpoint = plan->second->checkpoint;
    order.plan.checkpoint->own_slices = packed->slices.at(worker_name);
  }
}

std::shared_ptr<const PlanPacker::PackedPlan> PlanPacker::get_packed_plan(
    const std::shared_ptr<const AttemptPlan>& plan) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(packed_plans_, [](const auto& entry) { return entry.second->source.expired(); });
  if (const auto known = packed_plans_.find(plan->epoch); known != packed_plans_.end()) return known->second;
  PackedPlan packed{plan, *plan, {}};
  AttemptPlan& common_part = packed.common_part;
  common_part.packed_members = pack_members(std::exchange(common_part.members, {}));
  if (common_part.checkpoint) {
    const std::vector<FileLocation> files = std::exchange(common_part.checkpoint->term_files, {});
    const auto slices = plan_restore(files, plan->members);
    for (size_t rank = 0; rank < slices.size(); ++rank) {
      packed.slices[plan->members[rank].worker.name] = locate_slices(files, slices[rank]);
    }
  }
  return packed_plans_[plan->epoch] = std::make_shared<const PackedPlan>(std::move(packed));
}

}  // namespace paulimesh
