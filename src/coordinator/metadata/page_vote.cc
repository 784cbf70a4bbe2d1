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

// Ignores the creation revision, which is later on the members that lacked a restored key. Only the leader's
// transactions depend on it, and those show which member is wrong, whereas a majority may have copied the damage.
bool is_same_entry(const EtcdEntry& first, const EtcdEntry& second) {
  return first.key == second.key && first.value == second.value && first.mod_revision == second.mod_revision &&
         first.lease == second.lease;
}

bool is_same_copy(const EtcdEntry* first, const EtcdEntry* second) {
  return first == nullptr || second == nullptr ? first == second : is_same_entry(*first, *second);
}

// etcd selects entries by an index in memory, but returns the keys of its database, so a damaged key can be anywhere.
bool is_intact_entry(const EtcdEntry& entry, const KeyRange& range) {
  return range.contains_key(entry.key) && is_intact_value(entry.key, entry.value);
}

// `damaged_values` are those of all entries that are not intact.
void vote_on_key(std::string_view key, const Copies& copies, const std::set<std::string_view>& damaged_values,
                 const KeyRange& range, PageVote& vote) {
  const auto count_votes = [&](const EtcdEntry* copy) {
    return std::ranges::count_if(copies, [&](const EtcdEntry* other) { return is_same_copy(copy, other); });
  };
  const auto is_intact = [&](const EtcdEntry* copy) { return copy == nullptr || is_intact_entry(*copy, range); };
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

// `copies` are the damaged entries with one key. `intact_keys` has the key of each value with a valid checksum.
void add_renamed_entry(const Copies& copies, size_t page_count,
                       const std::map<std::string_view, std::string>& intact_keys, PageVote& vote) {
  if (2 * copies.size() < page_count) return;
  EtcdEntry entry = *copies.front();
  entry.is_damaged = copies.size() >= page_count;
  const auto intact = intact_keys.find(entry.value);
  const auto key = intact != intact_keys.end() ? intact->second : find_original_key(entry.key, entry.value);
  if (key && *key != entry.key && !is_fencing_key(*key)) vote.renamed_entries[*key] = std::move(entry);
}

// Returns the key beyond which some page says nothing, which is empty if such a page has no intact entry.
std::optional<std::string_view> find_last_key(const std::vector<EtcdPage>& pages, const KeyRange& range) {
  std::optional<std::string_view> last_key;
  for (const EtcdPage& page : pages) {
    if (!page.has_more) continue;
    const auto entry = std::find_if(page.entries.rbegin(), page.entries.rend(),
                                    [&](const EtcdEntry& candidate) { return is_intact_entry(candidate, range); });
    const std::string_view key = entry == page.entries.rend() ? std::string_view() : entry->key;
    if (!last_key || key < *last_key) last_key = key;
  }
  return last_key;
}

}  // namespace

bool EtcdPage::operator==(const EtcdPage& other) const {
  return has_more == other.has_more && std::ranges::equal(entries, other.entries, is_same_entry);
}

EtcdPage parse_page(const nlohmann::json& range_response) {
  return {parse_entries(range_response), range_response.value("more", false)};
}

PageVote vote_on_pages(const std::vector<EtcdPage>& pages, const KeyRange& range) {
  const std::optional<std::string_view> last_key = find_last_key(pages, range);
  PageVote vote;
  if (last_key) vote.next_key = last_key->empty() ? range.begin_key : std::string(*last_key) + '\0';
  if (last_key && last_key->empty()) return vote;
  const KeyRange covered_range{range.begin_key, last_key ? vote.next_key : range.end_key};
  std::map<std::string_view, Copies> copies_by_key;
  std::map<std::string_view, Copies> damaged_copies_by_key;
  std::set<std::string_view> damaged_values;
  std::set<std::string_view> passed_keys;  // The damaged keys of entries that the next page does not repeat.
  for (size_t index = 0; index < pages.size(); ++index) {
    bool is_passed = !last_key;
    for (auto entry = pages[index].entries.rbegin(); entry != pages[index].entries.rend(); ++entry) {
      // A damaged key may equal that of another record.
      const EtcdEntry*& copy = copies_by_key.try_emplace(entry->key, pages.size(), nullptr).first->second[index];
      if (is_intact_entry(*entry, range)) {
        copy = &*entry;
        is_passed = is_passed || covered_range.contains_key(entry->key);
        continue;
      }
      if (copy == nullptr) copy = &*entry;
      damaged_copies_by_key[entry->key].push_back(&*entry);
      damaged_values.insert(entry->value);
      if (is_passed) passed_keys.insert(entry->key);
    }
  }
  std::map<std::string_view, std::string> intact_keys;
  for (const EtcdPage& page : pages) {
    for (const EtcdEntry& entry : page.entries) {
      if (damaged_values.contains(entry.value) && has_checksum(entry.key, entry.value) && is_intact_entry(entry, range))
        intact_keys[entry.value] = entry.key;
    }
  }
  for (const auto& [key, copies] : copies_by_key) {
    if (covered_range.contains_key(key) || passed_keys.contains(key))
      vote_on_key(key, copies, damaged_values, range, vote);
  }
  for (const auto& [key, copies] : damaged_copies_by_key) {
    add_renamed_entry(copies, pages.size(), intact_keys, vote);
    // No other page reveals that the record behind this entry is missing.
    if (pages.size() == 1 && passed_keys.contains(key) && copies_by_key.at(key).front() != copies.front())
      vote.entries.emplace_back(*copies.front()).is_damaged = true;
  }
  return vote;
}

}  // namespace paulimesh
