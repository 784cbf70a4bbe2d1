#include "protocol/backup_protocol.h"

#include <cstring>

#include <fmt/format.h>

#include "base/invalid_input.h"

namespace paulimesh {

void append_slice_record(std::string& slice, std::string_view record) {
  const uint64_t size = record.size();
  slice.append(reinterpret_cast<const char*>(&size), sizeof(size)).append(record);
}

std::vector<std::string_view> split_slice(std::string_view slice) {
  std::vector<std::string_view> records;
  while (!slice.empty()) {
    uint64_t size = 0;
    if (slice.size() >= sizeof(size)) std::memcpy(&size, slice.data(), sizeof(size));
    if (size == 0 || size > slice.size() - sizeof(size)) {
      throw InvalidInput(fmt::format("record {} of a file's slice is empty or truncated", records.size()));
    }
    records.push_back(slice.substr(sizeof(size), size));
    slice.remove_prefix(sizeof(size) + size);
  }
  return records;
}

}  // namespace paulimesh
