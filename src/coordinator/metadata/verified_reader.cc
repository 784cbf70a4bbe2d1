#include "coordinator/metadata/verified_reader.h"

#include <algorithm>
#include <thread>

#include <fmt/format.h>

#include "coordinator/metadata/diverged_members.h"
#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"
#include "logging/log.h"

// etcd's own corruption checks stop the whole cluster, so they are off, and every record has a checksum. A disk that
// fails the check before a start counts as empty (`etcd_disk_damaged`). The leader compares all members' records when
// it starts, when a member joins and hourly, and a job file or result when it reads it. It discards wrong checksums and
// takes the majority, waiting for the third member if necessary. Its first read, and that of a damaged record, need two
// members (`etcd_read_failed`); a leader that reaches only one for 10 s resigns. A contradicted member is replaced
// (`etcd_member_damaged`) if the quorum does not need it, or the record is rewritten (`record_repaired`). A record
// whose key has one flipped bit on most members moves back to the key that its checksum identifies, unless that could
// revive a token or a finished job. Such damage on all members can undo a drain.
//
// A member with a damaged `leader` or `transaction` record skips later writes. It is replaced, even if it is in the
// majority, and never supplies the database of a joining member. A damaged compaction revision raises a member's
// revision above the others'. That fails the disk check, and a member that receives such a database as a snapshot is
// replaced.

namespace paulimesh {
namespace {

constexpr size_t kMaxPageEntryCount = 2000;
constexpr size_t kInitialPageEntryCount = 64;
constexpr size_t kTargetPageBytes = size_t{2} << 20;
constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr std::chrono::minutes kRemovalInterval{10};

std::vector<EtcdPage> parse_pages(const std::vector<nlohmann::json>& responses) {
  std::vector<EtcdPage> pages(responses.size());
  std::ranges::transform(responses, pages.begin(), parse_page);
  return pages;
}

bool are_pages_equal(const std::vector<EtcdPage>& pages) {
  return std::ranges::adjacent_find(pages, std::not_equal_to()) == pages.end();
}

// The condition holds on every member, with or without the key, unless that was written after `last_revision`.
nlohmann::json make_guarded_put(const std::string& key, std::string_view value, int64_t last_revision) {
  nlohmann::json transaction;
  transaction["compare"].push_back({{"key", convert_to_base64(key)},
                                    {"target", "MOD"},
                                    {"result", "LESS"},
                                    {"mod_revision", std::to_string(last_revision + 1)}});
  transaction["success"].push_back(make_put_operation(key, value));
  return {{"request_txn", transaction}};
}

// The revisions in ascending order.
std::vector<int64_t> list_revisions(const std::vector<nlohmann::json>& responses) {
  std::vector<int64_t> revisions;
  revisions.reserve(responses.size());
  for (const nlohmann::json& response : responses)
    revisions.push_back(get_etcd_integer(response.at("header"), "revision"));
  std::ranges::sort(revisions);
  return revisions;
}

}  // namespace

PageVote VerifiedReader::read_page(const nlohmann::json& request, const KeyRange& range) {
  std::vector<nlohmann::json> responses = etcd_.call_all_members("kv/range", request);
  std::vector<EtcdPage> pages = parse_pages(responses);
  if (pages.size() == 1) ++uncompared_page_count_;
  if (!are_pages_equal(pages)) {
    // A write may have come between the members' reads.
    const std::vector<int64_t> revisions = list_revisions(responses);
    // The median, so that one damaged member of three can neither raise nor lower it.
    const int64_t revision = revisions[revisions.size() / 2];
    nlohmann::json repeated_request = request;
    repeated_request["revision"] = std::to_string(revision);
    responses = etcd_.call_all_members("kv/range", repeated_request);
    const bool lacks_response = responses.size() < pages.size();
    pages = parse_pages(responses);
    if ((lacks_response || list_revisions(responses).front() < revisions.back() || !are_pages_equal(pages)) &&
        exclude_diverged_members()) {
      return read_page(request, range);
    }
    if (responses.size() == 1) throw EtcdError("the members disagree, and only one has repeated its response");
    if (lacks_response) replace_diverged_member(revision);
  }
  remove_excluded_member(responses);
  PageVote vote = vote_on_pages(pages, range);
  if (pages.size() > 1 && !vote.renamed_entries.empty()) {
    for (const auto& [key, entry] : vote.renamed_entries) restore_key(key, entry);
    throw EtcdError("a damaged key has been repaired since the read");
  }
  // A member that has skipped writes has intact but outdated records, which only a comparison reveals.
  if (pages.size() > 1) {
    has_compared_members_ = true;
  } else if (const bool is_damaged = std::ranges::any_of(vote.entries, &EtcdEntry::is_damaged);
             (is_damaged || !has_compared_members_) && has_other_voter()) {
    throw SecondResponseMissing(fmt::format("a record is {} on one member, and no second member has responded",
                                            is_damaged ? "damaged" : "unverified"));
  }
  repair_damage(vote, responses);
  return vote;
}

// A linearizable read needs a quorum, so with several voters another one is alive.
bool VerifiedReader::has_other_voter() {
  if (etcd_.get_endpoint_count() == 1) return false;  // A supervisor examines each member separately.
  const nlohmann::json listing = etcd_.call_method("cluster/member/list", nlohmann::json::object());
  return std::ranges::count(listing.at("members"), false,
                            [](const nlohmann::json& member) { return member.value("isLearner", false); }) > 1;
}

// A member with a damaged fencing key skips the leader's transactions, so it lacks revisions for good. One with a
// damaged compaction revision has higher ones, so its conditions on the leader key have other outcomes.
void VerifiedReader::replace_diverged_member(int64_t committed_revision) {
  if (const std::optional<std::string> member_id = find_member_with_excess_revision(etcd_)) {
    log_warning("etcd_member_damaged", {{"member_id", *member_id}});
    remove_member(*member_id);
    return;
  }
  for (const nlohmann::json& response : etcd_.call_all_members("kv/range", {{"key", convert_to_base64(kLeaderKey)}})) {
    if (get_etcd_integer(response.at("header"), "revision") >= committed_revision) continue;
    log_warning("etcd_member_damaged", {{"member_id", get_member_id(response)}});
    remove_member(get_member_id(response));
  }
}

// Returns whether there were any.
bool VerifiedReader::exclude_diverged_members() {
  const DivergedMembers diverged = find_diverged_members(etcd_);
  for (const std::string& member_id : diverged.member_ids) {
    log_warning("etcd_member_damaged", {{"member_id", member_id}});
    etcd_.exclude_member(member_id);
    const MutexLock lock(mutex_);
    diverged_member_ids_.insert(member_id);
  }
  if (diverged.member_ids.empty()) return false;
  has_compared_members_ = true;
  // With fewer responses, the quorum needs the member.
  if (diverged.response_count > 2) remove_member(*diverged.member_ids.begin());
  return true;
}

// The member serves no reads of this leader, so this need not wait for kRemovalInterval.
void VerifiedReader::remove_excluded_member(const std::vector<nlohmann::json>& responses) {
  std::string member_id;
  {
    const MutexLock lock(mutex_);
    if (diverged_member_ids_.empty()) return;
    size_t complete_count = 0;
    for (const nlohmann::json& response : responses) {
      if (!diverged_member_ids_.contains(get_member_id(response))) ++complete_count;
    }
    if (complete_count < 2) return;
    member_id = diverged_member_ids_.extract(diverged_member_ids_.begin()).value();
  }
  try {
    check_quorum_without_member(etcd_, member_id);
    etcd_.call_method("cluster/member/remove", {{"ID", member_id}});
  } catch (const EtcdError& error) {
    if (error.has_text("member not found")) return;
    log_warning("etcd_member_not_removed", {{"member_id", member_id}, {"message", error.what()}});
    const MutexLock lock(mutex_);
    diverged_member_ids_.insert(member_id);
  }
}

void VerifiedReader::restore_key(const std::string& key, const EtcdEntry& renamed_entry) {
  const auto exists_on_any_member = [&](const std::string& other_key) {
    return std::ranges::any_of(etcd_.call_all_members("kv/range", {{"key", convert_to_base64(other_key)}}),
                               [](const nlohmann::json& response) { return response.contains("kvs"); });
  };
  // A deletion misses the renamed entry. If all members have that, none can tell whether the record was deleted since,
  // and it is restored unless that would revive a revoked token or a finished job.
  const bool may_be_obsolete =
      key.starts_with(kTokenPrefix) ||
      (key.starts_with(kActiveJobPrefix) && exists_on_any_member(kFinishedJobPrefix + key.substr(key.rfind('/') + 1)));
  const bool is_restored = exists_on_any_member(key) || (renamed_entry.is_damaged && !may_be_obsolete);
  const std::vector<EtcdPage> pages =
      parse_pages(etcd_.call_all_members("kv/range", {{"key", convert_to_base64(renamed_entry.key)}}));
  // The damaged key may be that of another record, which is then written again instead of being deleted.
  const EtcdEntry* other_record = nullptr;
  for (const EtcdPage& page : pages) {
    for (const EtcdEntry& entry : page.entries) {
      if (entry.key == renamed_entry.key && entry.value != renamed_entry.value &&
          (other_record == nullptr || is_intact_value(entry.key, entry.value)))
        other_record = &entry;
    }
  }
  const EtcdEntry& kept_entry = other_record != nullptr ? *other_record : renamed_entry;
  nlohmann::json transaction;
  // This advances the revision on every member.
  transaction["success"].push_back(
      make_put_operation(kRepairKey, append_checksum(kRepairKey, nlohmann::json{{"key", key}}.dump())));
  // A member that was damaged while it ran has the damaged key in its database, but not in its index. Without this put
  // it would store no deletion, and the key would appear in its snapshots.
  if (other_record != nullptr ||
      std::ranges::any_of(pages, [](const EtcdPage& page) { return page.entries.empty(); })) {
    transaction["success"].push_back(make_guarded_put(kept_entry.key, kept_entry.value,
                                                      std::max(kept_entry.mod_revision, renamed_entry.mod_revision)));
  }
  if (is_restored) {
    transaction["success"].push_back(make_guarded_put(key, renamed_entry.value, renamed_entry.mod_revision));
    has_restored_key_ = true;
  }
  etcd_.call_method("kv/txn", transaction);
  if (other_record == nullptr) {
    nlohmann::json deletion;
    deletion["compare"].push_back({{"key", convert_to_base64(renamed_entry.key)},
                                   {"target", "VALUE"},
                                   {"value", convert_to_base64(renamed_entry.value)}});
    deletion["success"] = {transaction["success"].front(),
                           make_range_operation("request_delete_range", renamed_entry.key)};
    deletion["failure"].push_back(transaction["success"].front());
    etcd_.call_method("kv/txn", deletion);
  }
  log_event("record_repaired", {{"key", key}});
}

void VerifiedReader::repair_damage(const PageVote& vote, const std::vector<nlohmann::json>& responses) {
  for (const size_t index : vote.damaged_indices) {
    const std::string member_id = get_member_id(responses[index]);
    log_warning("etcd_member_damaged", {{"member_id", member_id}});
    // If several are damaged, each may hold the only intact copy of some record.
    if (vote.damaged_indices.size() == 1 && vote.outvoted_indices.contains(index) && remove_member(member_id)) return;
  }
  for (const EtcdEntry& entry : vote.repairs) {
    if (is_fencing_key(entry.key)) continue;
    try {
      etcd_.rewrite_entry(entry);
      log_event("record_repaired", {{"key", entry.key}});
    } catch (const EtcdError& error) {
      log_warning("record_not_repaired", {{"key", entry.key}, {"message", error.what()}});
    }
  }
}

bool VerifiedReader::remove_member(const std::string& member_id) {
  // Threads that read other pages must not remove a second member before the first has rejoined.
  const EtcdClient::Clock::time_point now = EtcdClient::Clock::now();
  EtcdClient::Clock::time_point removal_time = next_removal_time_;
  if (now < removal_time || !next_removal_time_.compare_exchange_strong(removal_time, now + kRemovalInterval))
    return false;
  etcd_.exclude_member(member_id);
  try {
    check_quorum_without_member(etcd_, member_id);
    etcd_.call_method("cluster/member/remove", {{"ID", member_id}});
  } catch (const EtcdError& error) {
    log_warning("etcd_member_not_removed", {{"member_id", member_id}, {"message", error.what()}});
    return false;
  }
  return true;
}

std::optional<EtcdEntry> VerifiedReader::read_entry(std::string_view key) {
  PageVote vote = read_page({{"key", convert_to_base64(key)}}, {std::string(key), std::string(key) + '\0'});
  return vote.entries.empty() ? std::nullopt : std::optional(std::move(vote.entries.front()));
}

void VerifiedReader::read_prefix(std::string_view prefix, const std::function<void(std::vector<EtcdEntry>)>& visit_page,
                                 const std::function<bool()>& is_cancelled) {
  std::string end_key(prefix);
  ++end_key.back();
  read_range(std::string(prefix), end_key, visit_page, is_cancelled);
}

void VerifiedReader::read_range(const std::string& begin_key, const std::string& end_key,
                                const std::function<void(std::vector<EtcdEntry>)>& visit_page,
                                const std::function<bool()>& is_cancelled) {
  size_t limit = kInitialPageEntryCount;
  std::string last_message;
  EtcdClient::Clock::time_point deadline = EtcdClient::Clock::time_point::max();  // For a second response.
  const bool is_unbounded = end_key == std::string(1, '\0');
  for (std::optional<std::string> start_key(begin_key); start_key;) {
    if (is_cancelled()) throw EtcdError(fmt::format("reading {} was cancelled", begin_key));
    PageVote vote;
    try {
      vote = read_page(
          {{"key", convert_to_base64(*start_key)}, {"range_end", convert_to_base64(end_key)}, {"limit", limit}},
          {*start_key, is_unbounded ? std::nullopt : std::optional(end_key)});
    } catch (const EtcdError& error) {
      if (std::exchange(last_message, error.what()) != error.what() && !is_cancelled()) {
        log_warning("etcd_read_failed", {{"prefix", begin_key}, {"message", error.what()}});
      }
      if (dynamic_cast<const SecondResponseMissing*>(&error) != nullptr) {
        const EtcdClient::Clock::time_point now = EtcdClient::Clock::now();
        deadline = std::min(deadline, now + second_response_timeout_);
        if (now >= deadline) throw;
      }
      // A slow member may return a smaller page in time.
      limit = std::max<size_t>(1, limit / 4);
      std::this_thread::sleep_for(kRetryDelay);
      continue;
    }
    deadline = EtcdClient::Clock::time_point::max();
    if (vote.next_key == start_key) {  // Only an intact entry shows where the range continues.
      limit *= 2;
      continue;
    }
    size_t byte_count = 1;
    for (const EtcdEntry& entry : vote.entries) byte_count += entry.value.size();
    limit = std::clamp<size_t>(kTargetPageBytes * vote.entries.size() / byte_count, 1,
                               std::min(4 * limit, kMaxPageEntryCount));
    start_key = std::move(vote.next_key);
    if (!vote.entries.empty()) visit_page(std::move(vote.entries));
  }
}

}  // namespace paulimesh
