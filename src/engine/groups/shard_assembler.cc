#include "engine/groups/shard_assembler.h"

#include <algorithm>
#include <numeric>

#include "engine/support/bytes.h"

namespace paulimesh {
namespace {

// Where the values of one worker are among those of the shard.
struct ValueRange {
  uint32_t rank;
  uint32_t offset;
  uint32_t count;
};

// The members that one worker found for the requests of another.
struct Answers {
  uint64_t ranks;  // The requesting worker in the high half, and the serving one in the low half.
  const ValueRange* range;
  ByteReader members;
};

void check_section(bool is_valid) {
  if (!is_valid) throw std::runtime_error("the messages about a shard do not fit each other");
}

const ValueRange& find_range(std::span<const ValueRange> ranges, uint32_t rank) {
  const auto range = std::ranges::lower_bound(ranges, rank, {}, &ValueRange::rank);
  check_section(range != ranges.end() && range->rank == rank);
  return *range;
}

uint32_t get_value_index(const ValueRange& range, uint64_t member) {
  check_section(member < range.count);
  return range.offset + static_cast<uint32_t>(member);
}

// Members are only appended, so the indices in the shard's pairs shift when a worker of lower rank has gained some.
void update_contributions(std::span<const ValueRange> ranges, OwnedShard& shard, ShardWorkspace& workspace) {
  Buffer<uint32_t>& new_indices = workspace.indices;
  new_indices.clear();
  bool has_shifted = false;
  for (const OwnedShard::Contribution& contribution : shard.contributions) {
    const ValueRange& range = find_range(ranges, contribution.rank);
    check_section(range.count >= contribution.member_count);
    has_shifted |= range.offset != new_indices.size();
    uint32_t* indices = new_indices.reserve_tail(contribution.member_count);
    std::iota(indices, indices + contribution.member_count, range.offset);
    new_indices.set_end(indices + contribution.member_count);
  }
  if (has_shifted) shard.pairs.renumber_values(new_indices, static_cast<uint32_t>(workspace.values.size()));
  std::ranges::transform(ranges, shard.contributions.reset_size(ranges.size()), [](const ValueRange& range) {
    return OwnedShard::Contribution{range.rank, range.count};
  });
}

void decode_pairs(const ShardSection& section, const ValueRange& sender, std::span<Answers> answers,
                  WeightDictionary& weights, ShardWorkspace& workspace) {
  ByteReader reader(section.bytes);
  Buffer<uint32_t>& requested = workspace.indices;
  requested.clear();
  for (uint64_t count = reader.read_varint(); count > 0; --count) {
    const uint64_t ranks = uint64_t{section.sender} << 32 | reader.read_varint();
    const auto found = std::ranges::lower_bound(answers, ranks, {}, &Answers::ranks);
    check_section(found != answers.end() && found->ranks == ranks);
    requested.push_back(get_value_index(*found->range, found->members.read_varint()));
  }
  const auto read_string = [&] {
    const uint64_t reference = reader.read_varint();
    if (reference % 2 == 0) return get_value_index(sender, reference / 2);
    check_section(reference / 2 < requested.size());
    return requested[reference / 2];
  };
  std::vector<uint32_t> codes;
  while (!reader.is_at_end()) {
    NewPair pair{};
    pair.first = read_string();
    pair.second = read_string();
    pair.sub_round = static_cast<uint32_t>(reader.read_varint());
    const uint64_t number = reader.read_varint();
    if (number == codes.size())
      codes.push_back(
          weights.encode_weights({reader.read_value<int64_t>(), reader.read_varint()}, workspace.thread_index));
    check_section(number < codes.size() && pair.sub_round < kMaxScalingSpanWordCount * kMaxRoundGateCount);
    pair.weights = codes[number];
    workspace.pairs.push_back(pair);
  }
}

}  // namespace

void encode_pairs(const Expander& expander, const WeightDictionary& weights, FlatMap<IndexKey>& codes,
                  std::string& section) {
  constexpr size_t kMaxPairBytes = 6 * kMaxVarintBytes;
  const std::span<const RequestList::Request> requests = expander.get_requests().get_requests();
  section.clear();
  append_varint(section, requests.size());
  for (const RequestList::Request& request : requests) append_varint(section, request.owner);
  codes.reset_entries(0);
  uint32_t code_count = 0;
  size_t size = section.size();
  for (const NewPair& pair : expander.get_pairs()) {
    if (size + kMaxPairBytes > section.size()) section.resize(size + 64 * kMaxPairBytes);
    const uint32_t number = codes.find_or_add({pair.weights}, [&] { return code_count; });
    // Rotating moves kRequestBit to the lowest bit, which keeps the varint short.
    char* output = write_varint(&section[size], std::rotl(pair.first, 1));
    output = write_varint(output, std::rotl(pair.second, 1));
    output = write_varint(output, pair.sub_round);
    output = write_varint(output, number);
    if (number == code_count) {
      ++code_count;
      const WeightKey& key = weights.get_weights()[pair.weights].key;
      std::memcpy(output, &key.attenuation_change, sizeof(key.attenuation_change));
      output = write_varint(output + sizeof(key.attenuation_change), key.angle_index);
    }
    size = output - section.data();
  }
  section.resize(size);
}

uint32_t assemble_shard(std::span<const ShardSection> value_sections, std::span<const ShardSection> pair_sections,
                        uint32_t rank, OwnedShard& shard, WeightDictionary& weights, ShardWorkspace& workspace) {
  Buffer<double>& values = workspace.values;
  values.clear();
  std::vector<ValueRange> ranges;
  ranges.reserve(value_sections.size());
  std::vector<Answers> answers;
  uint32_t own_offset = 0;
  for (const ShardSection& section : value_sections) {
    ByteReader reader(section.bytes);
    const auto count = static_cast<uint32_t>(reader.read_varint());
    ranges.push_back({section.sender, static_cast<uint32_t>(values.size()), count});
    if (section.sender == rank) own_offset = ranges.back().offset;
    const std::string_view bytes = reader.read_bytes(section.sender == rank ? 0 : count * sizeof(double));
    bytes.copy(reinterpret_cast<char*>(values.reserve_tail(count)), bytes.size());
    values.set_end(values.end() + count);
    while (!reader.is_at_end()) {
      const uint64_t ranks = reader.read_varint() << 32 | section.sender;
      answers.push_back({ranks, &ranges.back(), ByteReader(reader.read_bytes(reader.read_varint()))});
    }
  }
  std::ranges::sort(answers, {}, &Answers::ranks);
  update_contributions(ranges, shard, workspace);
  workspace.pairs.clear();
  for (const ShardSection& section : pair_sections)
    decode_pairs(section, find_range(ranges, section.sender), answers, weights, workspace);
  shard.pairs.add_pairs(workspace.pairs, static_cast<uint32_t>(values.size()), workspace.scratch);
  return own_offset;
}

}  // namespace paulimesh
