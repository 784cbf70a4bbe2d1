#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/metadata/etcd_client.h"

namespace paulimesh {

struct KeyRange {
  std::string begin_key{};
  std::optional<std::string> end_key{};  // Exclusive.

  [[nodiscard]] bool contains_key(std::string_view key) const {
    return key >= begin_key && (!end_key || key < *end_key);
  }
};

// The first entries of a range of keys, in the order of the keys.
struct EtcdPage {
  std::vector<EtcdEntry> entries;
  bool has_more = false;
  bool operator==(const EtcdPage& other) const;
};

EtcdPage parse_page(const nlohmann::json& range_response);

struct PageVote {
  std::vector<EtcdEntry> entries;
  std::vector<EtcdEntry> repairs;  // Those of `entries` of which some page has a copy that is not intact.
  // By the original key: the entries whose key has the same damage in at least half of the pages.
  std::map<std::string, EtcdEntry> renamed_entries;
  std::optional<std::string> next_key;  // Where the range continues.
  std::set<size_t> damaged_indices;     // The pages with a damaged, missing or surplus entry.
  std::set<size_t> outvoted_indices;    // Of those, the ones that two other pages contradict.
};

// Combines the members' pages of one range at one revision. For each key, copies that are not intact are discarded, and
// the most frequent of the others is chosen, where the absence of the key counts as a copy unless a damaged key
// explains it. Throws EtcdError for a tie. If a page has more but no intact entry, the vote may be empty, with
// `next_key` at the start of `range`.
PageVote vote_on_pages(const std::vector<EtcdPage>& pages, const KeyRange& range = {});

}  // namespace paulimesh
