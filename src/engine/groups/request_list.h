#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "engine/groups/member_list.h"
#include "engine/support/bytes.h"
#include "engine/support/flat_map.h"
#include "engine/terms/term_record.h"

namespace paulimesh {

// The distinct strings of one shard that an expansion has reached and that other workers own.
// A request's bytes are a term record without columns and, in a symmetric shard, an OrbitPosition.
class RequestList {
 public:
  struct Request {
    uint32_t offset;
    uint16_t byte_count;
    uint16_t owner;
  };

  RequestList(const KeyFormat& format, MemoryBudget& budget)
      : format_(format), codec_(format, 0), requests_(budget), bytes_(budget), indices_(budget) {}

  void reset_requests(bool is_symmetric, size_t expected_count) {
    is_symmetric_ = is_symmetric;
    requests_.clear();
    bytes_.clear();
    indices_.reset_entries(expected_count);
  }

  [[nodiscard]] std::span<const Request> get_requests() const { return {requests_.data(), requests_.size()}; }
  [[nodiscard]] std::string_view get_bytes(const Request& request) const {
    return {&bytes_[request.offset], request.byte_count};
  }

  // Returns the index of the request.
  uint32_t find_or_add_request(const PackedKey& key, OrbitPosition position, uint32_t owner) {
    constexpr double kNoColumns = 0;
    char* const begin = bytes_.reserve_tail(codec_.get_max_bytes(key) + sizeof(position));
    char* end = codec_.write_record(key, &kNoColumns, begin);
    if (is_symmetric_) end = std::copy_n(reinterpret_cast<const char*>(&position), sizeof(position), end);
    const auto next_index = static_cast<uint32_t>(requests_.size());
    const uint32_t index = indices_.find_or_add({format_.hash_key(key) + position.element}, [&] { return next_index; });
    // After a collision of hashes a string may be requested twice, which its owner resolves to one member.
    if (index != next_index && get_bytes(requests_[index]) == std::string_view(begin, end)) return index;
    requests_.push_back(
        {static_cast<uint32_t>(bytes_.size()), static_cast<uint16_t>(end - begin), static_cast<uint16_t>(owner)});
    bytes_.set_end(end);
    return next_index;
  }

  // Returns the end of the request at `input`. The words of a long key are allocated from `long_keys`.
  const char* read_request(const char* input, const char* end, bool is_symmetric, PackedKey& key,
                           OrbitPosition& position, std::pmr::memory_resource& long_keys) const {
    double no_columns = 0;
    input = codec_.read_record(input, end, key, &no_columns, long_keys);
    position = {};
    if (!is_symmetric) return input;
    position = ByteReader(std::string_view(input, end)).read_value<OrbitPosition>();
    return input + sizeof(position);
  }

 private:
  struct Key {
    uint64_t hash;
    bool operator==(const Key&) const = default;
    [[nodiscard]] uint64_t get_hash() const { return hash * 0x9e3779b97f4a7c15; }
  };

  const KeyFormat& format_;
  RecordCodec codec_;
  bool is_symmetric_ = false;
  Buffer<Request> requests_;
  Buffer<char> bytes_;
  FlatMap<Key> indices_;
};

}  // namespace paulimesh
