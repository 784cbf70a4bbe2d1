#include "launcher/etcd_learner_check.h"

#include <algorithm>

#include "coordinator/metadata/page_vote.h"
#include "coordinator/metadata/record_checksum.h"

namespace paulimesh {
namespace {

bool has_damaged_entry(const EtcdPage& page) {
  return !std::ranges::all_of(page.entries,
                              [](const EtcdEntry& entry) { return is_intact_value(entry.key, entry.value); });
}

// `revision` must have been read before the call, so that a linearizable read includes every write up to it.
bool exceeds_voter_revisions(int64_t revision, const std::vector<EtcdConnection*>& voters) {
  return std::ranges::all_of(voters, [&](EtcdConnection* voter) {
    const auto state = voter->read_quorum_state(EtcdConnection::kLongTimeout);
    return state && state->revision < revision;
  });
}

// A learner that has applied a voter's whole log must have its revision.
LearnerState compare_revisions(EtcdConnection& learner, const std::vector<EtcdConnection*>& voters) {
  EtcdConnection& voter = *voters.front();
  const auto quorum = voter.read_quorum_state(EtcdConnection::kLongTimeout);
  const auto voter_status = voter.call_method("maintenance/status", nlohmann::json::object());
  const auto learner_status = learner.call_method("maintenance/status", nlohmann::json::object());
  if (!quorum || !voter_status || !learner_status) return LearnerState::kBehind;
  // The header of a status is older than its index.
  const auto range = learner.call_method("kv/range", {{"key", convert_to_base64("absent")}, {"serializable", true}});
  if (!range) return LearnerState::kBehind;
  const int64_t revision = get_etcd_integer(range->at("header"), "revision");
  if (revision > quorum->revision && exceeds_voter_revisions(revision, voters)) return LearnerState::kDifferent;
  if (revision >= quorum->revision) return LearnerState::kEqual;
  return get_etcd_integer(*learner_status, "raftAppliedIndex") >= get_etcd_integer(*voter_status, "raftIndex")
             ? LearnerState::kDifferent
             : LearnerState::kBehind;
}

// `request` names the revision of `page`. Where every voter's page is damaged, none is a reference.
LearnerState compare_page(const EtcdPage& page, const nlohmann::json& request,
                          const std::vector<EtcdConnection*>& voters) {
  size_t damaged_count = 0;
  size_t response_count = 0;
  for (EtcdConnection* voter : voters) {
    const std::optional<nlohmann::json> response = voter->call_method("kv/range", request);
    if (!response) continue;
    const EtcdPage voter_page = parse_page(*response);
    if (voter_page == page) return LearnerState::kEqual;
    ++response_count;
    if (has_damaged_entry(voter_page)) ++damaged_count;
  }
  if (damaged_count == voters.size()) return LearnerState::kEqual;
  return response_count == voters.size() ? LearnerState::kDifferent : LearnerState::kBehind;
}

}  // namespace

LearnerState compare_learner(EtcdConnection& learner, const std::vector<EtcdConnection*>& voters) {
  constexpr size_t kMaxLimit = 2000;
  constexpr size_t kPageBytes = size_t{2} << 20;
  LearnerState state = compare_revisions(learner, voters);
  const std::string unbounded_key(1, '\0');
  size_t limit = 16;
  for (std::optional<std::string> start_key = unbounded_key; start_key && state == LearnerState::kEqual;) {
    nlohmann::json request = {{"key", convert_to_base64(*start_key)},
                              {"range_end", convert_to_base64(unbounded_key)},
                              {"limit", limit},
                              {"serializable", true}};
    const std::optional<nlohmann::json> response = learner.call_method("kv/range", request);
    if (!response && limit == 1) return LearnerState::kBehind;
    if (!response) {  // The page may have exceeded the gateway's message size.
      limit = std::max<size_t>(1, limit / 8);
      continue;
    }
    const EtcdPage page = parse_page(*response);
    request["serializable"] = false;
    request["revision"] = response->at("header").at("revision");
    state = compare_page(page, request, voters);
    const std::optional<std::string> next_key = vote_on_pages({page}, {*start_key}).next_key;
    size_t byte_count = 1;
    for (const EtcdEntry& entry : page.entries) byte_count += entry.value.size();
    limit = next_key == start_key
                ? 2 * limit
                : std::clamp<size_t>(kPageBytes * limit / byte_count, 1, std::min(4 * limit, kMaxLimit));
    start_key = next_key;
  }
  return state;
}

}  // namespace paulimesh
