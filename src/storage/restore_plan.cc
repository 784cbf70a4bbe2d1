#include "storage/restore_plan.h"

#include <map>

namespace paulimesh {
namespace {

// A member exceeds its quota by up to this fraction rather than split a file.
constexpr double kQuotaTolerance = 0.1;

}  // namespace

std::vector<std::vector<RestoreSlice>> plan_restore(const std::vector<FileLocation>& files,
                                                    const std::vector<Member>& members) {
  double total_size = 0;
  for (const FileLocation& location : files) total_size += static_cast<double>(location.file.size);
  double total_share = 0;
  for (const Member& member : members) total_share += member.share;
  std::map<std::string, size_t> rank_of_name;
  std::vector<uint64_t> quotas;
  for (const Member& member : members) {
    rank_of_name[member.worker.name] = quotas.size();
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
    const uint64_t size = remaining <= free_size + tolerance ? remaining : free_size;
    slices[rank].push_back({file_index, {offsets[file_index], offsets[file_index] + size}});
    offsets[file_index] += size;
    assigned_sizes[rank] += size;
  };

  // Rank i owned the terms of file i, so with an unchanged member count they need not move again.
  for (size_t index = 0; files.size() == members.size() && index < files.size(); ++index) assign_slice(index, index);
  for (size_t index = 0; index < files.size(); ++index) {
    for (const WorkerAddress& holder : files[index].holders) {
      if (const auto found = rank_of_name.find(holder.name); found != rank_of_name.end()) {
        assign_slice(index, found->second);
      }
    }
  }
  for (size_t index = 0; index < files.size(); ++index) {
    for (size_t rank = 0; rank < members.size() && offsets[index] < files[index].file.size; ++rank) {
      assign_slice(index, rank);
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
