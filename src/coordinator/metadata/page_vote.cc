#include "coordinator/metadata/page_vote.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"

namespace paulimesh {
namespace {

// One key's entry in each page, or null.
using Copies = std::vector<const EtcdEntry*>;

bool is_same_copy(const EtcdEntry* first, const EtcdEntry* second) {
  return first == nullptr || second == nullptr ? first == second : *first == *second;
}

// `damaged_values` are those of all entries that are not intact.
void vote_on_key(std::string_view key, const Copies& copies, const std::set<std::string_view>& damaged_values,
                 PageVote& vote) {
  const auto count_votes = [&](const EtcdEntry* copy) {
    return std::ranges::count_if(copies, [&](const EtcdEntry* other) { return is_same_copy(copy, other); });
  };
  const auto is_intact = [&](const EtcdEntry* copy) { return copy == nullptr || is_intact_value(key, copy->value); };
  Copies candidates;
  for (auto copy = copies.begin(); copy != copies.end(); ++copy) {
    const bool is_repeated = std::any_of(copies.begin(), copy, [&](auto* other) { return is_same_copy(*copy, other); });
    if (!is_repeated && is_intact(*copy)) candidates.push_back(*copy);
  }
  // A checksum covers the key, so an equal value that is not intact is this record under a damaged key.
  if (std::ranges::any_of(candidates,
                          [&](auto* copy) { return copy != nullptr && damaged_values.contains(copy->value); })) {
    std::erase(candidates, nullptr);
  }
  if (candidates.empty()) {
    vote.entries.emplace_back(*copies.front()).is_damaged = true;
    return;
  }
  std::ranges::sort(candidates, std::greater(), count_votes);
  const EtcdEntry* winner = candidates.front();
  if (candidates.size() > 1 && count_votes(candidates[1]) == count_votes(winner)) {
    throw EtcdError(fmt::format("the members disagree on the key {}, and no majority of them is available", key));
  }
  if (winner != nullptr) vote.entries.push_back(*winner);
  if (winner != nullptr && !std::ranges::all_of(copies, is_intact)) vote.repairs.push_back(*winner);
  for (size_t index = 0; index < copies.size(); ++index) {
    if (is_same_copy(copies[index], winner)) continue;
    vote.damaged_indices.insert(index);
    if (count_votes(winner) > 1) vote.outvoted_indices.insert(index);
  }
}

void add_renamed_entry(const Copies& copies, PageVote& vote) {
  const auto is_damaged = [](const EtcdEntry* copy) {
    return copy != nullptr && !is_intact_value(copy->key, copy->value);
  };
  const size_t damaged_count = std::ranges::count_if(copies, is_damaged);
  if (2 * damaged_count < copies.size()) return;
  EtcdEntry entry = **std::ranges::find_if(copies, is_damaged);
  entry.is_damaged = damaged_count == copies.size();
  if (const auto key = find_original_key(entry.key, entry.value); key && !is_fencing_key(*key))
    vote.renamed_entries[*key] = std::move(entry);
}

}  // namespace

PageVote vote_on_pages(const std::vector<EtcdPage>& pages) {
  std::optional<std::string_view> last_key;  // Beyond it, some page says nothing.
  std::map<std::string_view, Copies> copies_by_key;
  std::set<std::string_view> damaged_values;
  for (size_t index = 0; index < pages.size(); ++index) {
    const EtcdPage& page = pages[index];
    for (const EtcdEntry& entry : page.entries) {
      copies_by_key.try_emplace(entry.key, pages.size(), nullptr).first->second[index] = &entry;
      if (!is_intact_value(entry.key, entry.value)) damaged_values.insert(entry.value);
    }
    if (page.has_more && !page.entries.empty() && (!last_key || page.entries.back().key < *last_key)) {
      last_key = page.entries.back().key;
    }
  }
  PageVote vote;
  for (const auto& [key, copies] : copies_by_key) {
    if (!damaged_values.empty()) add_renamed_entry(copies, vote);
    if (!last_key || key <= *last_key) vote_on_key(key, copies, damaged_values, vote);
  }
  if (last_key) vote.next_key = std::string(*last_key) + '\0';
  return vote;
}

}  // namespace paulimesh
