#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/metadata/etcd_client.h"
#include "coordinator/metadata/page_vote.h"

namespace paulimesh {

// Only one of several voters has responded, and its response cannot be trusted alone.
class SecondResponseMissing : public EtcdError {
 public:
  using EtcdError::EtcdError;
};

// Reads from all etcd members and compares, since each member answers from its own database, which has no checksums. A
// member that two others contradict is removed from etcd, whereupon its supervisor lets it rejoin with an empty disk.
// Where no member can be removed, a damaged record is written again from an intact copy. A record whose key has a
// flipped bit on most members is moved back to the key that its checksum identifies. A member that has skipped a write
// is ignored and removed, even against the majority. Thread-safe. Methods throw EtcdError.
class VerifiedReader {
 public:
  static constexpr std::chrono::seconds kDefaultSecondResponseTimeout{10};

  explicit VerifiedReader(EtcdClient& etcd,
                          std::chrono::milliseconds second_response_timeout = kDefaultSecondResponseTimeout)
      : etcd_(etcd), second_response_timeout_(second_response_timeout) {}

  std::optional<EtcdEntry> read_entry(std::string_view key);
  // Reads in pages, in the order of the keys, and repeats a page that fails until `is_cancelled` returns true. Throws
  // SecondResponseMissing if a page has lacked a second response for `second_response_timeout`.
  void read_range(const std::string& begin_key, const std::string& end_key,
                  const std::function<void(std::vector<EtcdEntry> page)>& visit_page,
                  const std::function<bool()>& is_cancelled);
  void read_prefix(std::string_view prefix, const std::function<void(std::vector<EtcdEntry> page)>& visit_page,
                   const std::function<bool()>& is_cancelled);
  // Moves `renamed_entry`, whose key is damaged, back to `key` on all members.
  void restore_key(const std::string& key, const EtcdEntry& renamed_entry);
  // Whether every page so far has come from at least two members.
  [[nodiscard]] bool has_compared_all_pages() const { return uncompared_page_count_ == 0; }
  [[nodiscard]] uint64_t get_uncompared_page_count() const { return uncompared_page_count_; }
  // If true, earlier reads may have missed a record.
  [[nodiscard]] bool has_restored_key() const { return has_restored_key_; }

 private:
  PageVote read_page(const nlohmann::json& request, const KeyRange& range);
  bool has_other_voter();
  bool exclude_diverged_members();
  void remove_excluded_member(const std::vector<nlohmann::json>& responses);
  void replace_diverged_member(int64_t committed_revision);
  void repair_damage(const PageVote& vote, const std::vector<nlohmann::json>& responses);
  // Returns whether the member was removed.
  bool remove_member(const std::string& member_id);

  EtcdClient& etcd_;
  const std::chrono::milliseconds second_response_timeout_;
  std::atomic<bool> has_compared_members_ = false;
  std::atomic<uint64_t> uncompared_page_count_ = 0;
  std::atomic<bool> has_restored_key_ = false;
  std::atomic<EtcdClient::Clock::time_point> next_removal_time_;
  Mutex mutex_;
  std::set<std::string> diverged_member_ids_ PAULIMESH_GUARDED_BY(mutex_);  // Excluded, but perhaps not removed.
};

}  // namespace paulimesh
