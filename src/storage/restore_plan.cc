#include "storage/restore_plan.h"

#include <map>
#include <numeric>
#include <queue>

namespace paulimesh {
namespace {

// A member exceeds its quota by up to this fraction rather than split a file. It is also the least that a member reads
// of a file, which bounds the readers of each.
constexpr double kQuotaTolerance = 0.1;

// Gives as many files as possible to different members that hold them: a maximum bipartite matching.
class HolderMatching {
 public:
  HolderMatching(const std::vector<FileLocation>& files, const std::vector<Member>& members)
      : holder_ranks_(files.size()), file_of_rank_(members.size()) {
    std::map<std::string, size_t> rank_of_name;
    for (size_t rank = 0; rank < members.size(); ++rank) rank_of_name[members[rank].worker.name] = rank;
    for (size_t file_index = 0; file_index < files.size(); ++file_index) {
      for (const WorkerAddress& holder : files[file_index].holders) {
        if (rank_of_name.contains(holder.name)) holder_ranks_[file_index].push_back(rank_of_name[holder.name]);
      }
    }
    // A file's first holder is usually its writer, whose share the file fits, unless the file has lost a holder.
    std::vector<size_t> unmatched_indices;
    for (const bool has_one_holder : {false, true}) {
      for (size_t file_index = 0; file_index < files.size(); ++file_index) {
        if ((files[file_index].holders.size() == 1) == has_one_holder && !match_free_holder(file_index))
          unmatched_indices.push_back(file_index);
      }
    }
    for (const size_t file_index : unmatched_indices) {
      is_visited_.assign(members.size(), false);
      displace_other_file(file_index);
    }
  }

  [[nodiscard]] std::optional<size_t> get_file_index(size_t rank) const { return file_of_rank_[rank]; }

 private:
  bool match_free_holder(size_t file_index) {
    const std::vector<size_t>& ranks = holder_ranks_[file_index];
    const auto free_rank = std::ranges::find_if(ranks, [&](size_t rank) { return !file_of_rank_[rank]; });
    if (free_rank != ranks.end()) file_of_rank_[*free_rank] = file_index;
    return free_rank != ranks.end();
  }

  bool displace_other_file(size_t file_index) {
    for (const size_t rank : holder_ranks_[file_index]) {
      if (is_visited_[rank]) continue;
      is_visited_[rank] = true;
      const size_t other_index = file_of_rank_[rank].value_or(0);
      if (!match_free_holder(other_index) && !displace_other_file(other_index)) continue;
      file_of_rank_[rank] = file_index;
      return true;
    }
    return false;
  }

  std::vector<std::vector<size_t>> holder_ranks_;
  std::vector<std::optional<size_t>> file_of_rank_;
  std::vector<bool> is_visited_;
};

}  // namespace

std::vector<std::vector<RestoreSlice>> plan_restore(const std::vector<FileLocation>& files,
                                                    const std::vector<Member>& members) {
  double total_size = 0;
  for (const FileLocation& location : files) total_size += static_cast<double>(location.file.size);
  double total_share = 0;
  for (const Member& member : members) total_share += member.share;
  std::vector<uint64_t> quotas;
  quotas.reserve(members.size());
  for (const Member& member : members) {
    // Rounding up makes the quotas cover all files.
    quotas.push_back(member.share > 0 ? static_cast<uint64_t>(total_size * member.share / total_share) + 2 : 0);
  }

  std::vector<std::vector<RestoreSlice>> slices(members.size());
  std::vector<uint64_t> assigned_sizes(members.size());
  std::vector<uint64_t> offsets(files.size());
  const auto assign_slice = [&](size_t file_index, size_t rank) {
    const uint64_t remaining = files[file_index].file.size - offsets[file_index];
    if (remaining == 0 || assigned_sizes[rank] >= quotas[rank]) return;
    const uint64_t free_size = quotas[rank] - assigned_sizes[rank];
    const auto tolerance = static_cast<uint64_t>(kQuotaTolerance * static_cast<double>(quotas[rank]));
    const uint64_t size = remaining <= free_size + tolerance ? remaining : std::max(free_size, tolerance);
    slices[rank].push_back({file_index, {offsets[file_index], offsets[file_index] + size}});
    offsets[file_index] += size;
    assigned_sizes[rank] += size;
  };

  // A file has whole partitions. They stay with the member that imports it, whatever its rank was.
  const HolderMatching matching(files, members);
  for (size_t rank = 0; rank < members.size(); ++rank) {
    if (const auto index = matching.get_file_index(rank)) assign_slice(*index, rank);
  }
  std::vector<size_t> file_indices(files.size());
  std::iota(file_indices.begin(), file_indices.end(), 0);
  const auto get_remaining_size = [&](size_t index) { return files[index].file.size - offsets[index]; };
  std::ranges::stable_sort(file_indices, std::greater(), get_remaining_size);
  // The largest rest goes to the member with the most room, so a new member takes the file of a lost one whole.
  std::priority_queue<std::pair<uint64_t, size_t>> free_sizes;
  const auto offer_member = [&](size_t rank) {
    if (assigned_sizes[rank] < quotas[rank]) free_sizes.emplace(quotas[rank] - assigned_sizes[rank], rank);
  };
  for (size_t rank = 0; rank < members.size(); ++rank) offer_member(rank);
  for (const size_t index : file_indices) {
    while (get_remaining_size(index) > 0 && !free_sizes.empty()) {
      const size_t rank = free_sizes.top().second;
      free_sizes.pop();
      assign_slice(index, rank);
      offer_member(rank);
    }
  }
  return slices;
}

std::vector<FileSlice> locate_slices(const std::vector<FileLocation>& files, const std::vector<RestoreSlice>& slices) {
  std::vector<FileSlice> located;
  located.reserve(slices.size());
  for (const RestoreSlice& slice : slices)
    located.push_back({files[slice.file_index], slice.range.begin, slice.range.end});
  return located;
}

}  // namespace paulimesh
