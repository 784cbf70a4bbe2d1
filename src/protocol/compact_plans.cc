#include "protocol/compact_plans.h"

#include <algorithm>

#include <zstd.h>

#include "base/base64.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxMemberTextBytes = 16 << 20;

void abbreviate_plan(AttemptPlan& plan, const std::string& worker_name) {
  const auto first = std::ranges::find_if(plan.members, [](const Member& member) { return member.share > 0; });
  if (plan.members.size() <= kMaxPlainMemberCount || first == plan.members.end() || first->worker.name == worker_name)
    return;
  std::erase_if(plan.members, [&](const Member& member) { return member.worker.name != worker_name; });
  plan.checkpoint.reset();
  plan.is_abbreviated = true;
}

}  // namespace

std::string pack_members(const std::vector<Member>& members) {
  const std::string text = dump_json(members);
  std::string bytes(ZSTD_compressBound(text.size()), '\0');
  const size_t size = ZSTD_compress(bytes.data(), bytes.size(), text.data(), text.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  bytes.resize(size);
  return convert_to_base64(bytes);
}

void unpack_members(AttemptPlan& plan) {
  if (plan.packed_members.empty()) return;
  const std::string bytes = convert_from_base64(std::exchange(plan.packed_members, {}));
  std::string text(std::min<uint64_t>(ZSTD_getFrameContentSize(bytes.data(), bytes.size()), kMaxMemberTextBytes), '\0');
  if (ZSTD_decompress(text.data(), text.size(), bytes.data(), bytes.size()) != text.size()) {
    throw std::runtime_error("packed_members is not a valid zstd frame");
  }
  nlohmann::json::parse(text).get_to(plan.members);
}

void abbreviate_plans(Registration& registration) {
  const std::string& name = registration.identity.worker.name;
  for (AttemptOrder& order : registration.orders) abbreviate_plan(order.plan, name);
  for (EndedAttempt& ended : registration.ended_attempts) abbreviate_plan(ended.order.plan, name);
}

}  // namespace paulimesh
