#pragma once

#include <vector>

#include "protocol/messages.h"
#include "storage/record.h"

namespace paulimesh {

struct RestoreSlice {
  size_t file_index = 0;
  RecordRange range;
  bool operator==(const RestoreSlice&) const = default;
};

// Returns, by rank, the slices of `files` that each member imports. Every byte is in one slice, the members' totals
// follow their shares, and a member reads from its own disk where that is possible.
std::vector<std::vector<RestoreSlice>> plan_restore(const std::vector<FileLocation>& files,
                                                    const std::vector<Member>& members);
std::vector<FileSlice> locate_slices(const std::vector<FileLocation>& files, const std::vector<RestoreSlice>& slices);

}  // namespace paulimesh
