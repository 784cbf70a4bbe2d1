#include "engine/matrix/remote_branches.h"

#include <numeric>

#include "engine/matrix/integer_codec.h"

namespace paulimesh::matrix {
namespace {

// A batch ends with the source that takes its branches or its modes to these numbers.
constexpr size_t kBatchBranchCount = 1 << 13;
constexpr size_t kBatchModeCount = 1 << 15;

// Copies `count` elements in whole groups, so that a short copy has one iteration. It reads and writes up to kGroupSize
// further elements.
template <size_t kGroupSize, typename Element>
void copy_groups(const Element* __restrict input, size_t count, uint32_t* __restrict output) {
  size_t first = 0;
  do {
    std::array<Element, kGroupSize> group;
    std::memcpy(&group, input + first, sizeof(group));
#pragma GCC unroll 1
    for (size_t offset = 0; offset < kGroupSize; ++offset) output[first + offset] = group[offset];
    first += kGroupSize;
  } while (first < count);
}

uint32_t* reserve_integers(std::vector<uint32_t>& integers, size_t count) {
  if (integers.size() < count) integers.resize(count + count / 4);
  return integers.data();
}

}  // namespace

BranchWriter::BranchWriter(const MatrixContext& context)
    : instruction_set_(context.instruction_set), sources_(context.budget) {
  while (peers_.size() < context.workers.get_size()) peers_.push_back({{}, Buffer<LoggedBranch>(context.budget)});
}

size_t BranchWriter::encode_batch(std::span<const LoggedBranch> branches, std::string& output) {
  constexpr size_t kGroupSize = 16;
  size_t branch_count = std::min(branches.size(), kBatchBranchCount);
  while (branch_count < branches.size() &&
         branches[branch_count].source_offset == branches[branch_count - 1].source_offset)
    ++branch_count;
  uint32_t* const position_gaps = reserve_integers(fields_[kPositionGaps], branch_count);
  uint32_t* const branch_tags = reserve_integers(fields_[kBranchTags], branch_count);
  // It first has the index of each source's first branch.
  uint32_t* const branch_counts = reserve_integers(fields_[kBranchCounts], branch_count + 1);
  size_t max_source_count = 0;
  LoggedBranch previous{~branches[0].source_offset, 0, 0};
  for (uint32_t index = 0; index < branch_count; ++index) {
    const LoggedBranch branch = branches[index];
    const uint32_t first_count = branch.source_offset != previous.source_offset ? 1 : 0;
    position_gaps[index] = branch.position - ((previous.position + 1) & (first_count - 1));
    branch_tags[index] = branch.tag;
    branch_counts[max_source_count] = index;
    max_source_count += first_count;
    previous = branch;
  }
  branch_counts[max_source_count] = branch_count;

  uint32_t* const key_lengths = reserve_integers(fields_[kKeyLengths], max_source_count);
  uint32_t* const source_tags = reserve_integers(fields_[kSourceTags], max_source_count);
  size_t source_count = 0;
  size_t mode_count = 0;
  for (; source_count < max_source_count && mode_count < kBatchModeCount; ++source_count) {
    const uint16_t* const entry = &sources_[branches[branch_counts[source_count]].source_offset];
    key_lengths[source_count] = entry[0];
    source_tags[source_count] = entry[1];
    branch_counts[source_count] = branch_counts[source_count + 1] - branch_counts[source_count];
    copy_groups<kGroupSize>(entry + kSourceHeaderSize, entry[0],
                            reserve_integers(fields_[kModeGaps], mode_count + entry[0] + kGroupSize) + mode_count);
    mode_count += entry[0];
  }
  branch_count = branch_counts[source_count];

  append_varint(output, source_count);
  const std::array<size_t, kBranchFieldCount> counts{source_count, source_count, source_count,
                                                     mode_count,   branch_count, branch_count};
  for (size_t field = 0; field < kBranchFieldCount; ++field)
    append_integers(instruction_set_, {fields_[field].data(), counts[field]}, output);
  return branch_count;
}

// It is not inlined into the loops that call set_source.
__attribute__((noinline)) void BranchWriter::encode_branches(PeerSection& section) {
  if (sources_.size() > UINT32_MAX)
    throw LimitExceeded("the sources of a round exceed 2^32 modes", sources_.size(), UINT32_MAX);
  for (std::span<const LoggedBranch> branches = section.branches; !branches.empty();)
    run_vectorized(instruction_set_, [&] { branches = branches.subspan(encode_batch(branches, section.bytes)); });
  section.branches.clear();
}

void BranchWriter::encode_full_batches() {
  next_flush_count_ = branch_count_ + kBatchBranchCount / 8;
  for (PeerSection& section : peers_) {
    if (section.branches.size() >= kBatchBranchCount / 2) encode_branches(section);
  }
}

void BranchWriter::encode_batches() {
  for (PeerSection& section : peers_) {
    encode_branches(section);
    section.branches.release_memory();
  }
  sources_.release_memory();
}

Section BranchWriter::take_section(uint32_t peer) {
  branch_count_ = next_flush_count_ = 0;
  return {peer, std::exchange(peers_[peer].bytes, {})};
}

std::span<const BranchReader::Source> BranchReader::read_batch(ByteReader& reader) {
  const uint32_t mode_count = branches_.get_hasher().get_orbits().get_mode_count();
  const auto read_field = [&](BranchField field, uint64_t count, uint64_t max_count) {
    if (count > max_count) throw std::runtime_error("a message has too large a batch");
    fields_[field].resize(count);
    read_integers(instruction_set_, reader, fields_[field]);
  };
  const auto sum_field = [&](BranchField field) {
    return std::accumulate(fields_[field].begin(), fields_[field].end(), uint64_t{0});
  };
  const uint64_t source_count = reader.read_varint();
  for (const BranchField field : {kKeyLengths, kSourceTags, kBranchCounts})
    read_field(field, source_count, kBatchBranchCount);
  read_field(kModeGaps, sum_field(kKeyLengths), kBatchModeCount + mode_count);
  for (const BranchField field : {kPositionGaps, kBranchTags})
    read_field(field, sum_field(kBranchCounts), kBatchBranchCount + branches_.get_gates().size());
  run_vectorized(instruction_set_, [&] { decode_sources(); });
  return sources_;
}

void BranchReader::decode_sources() {
  constexpr size_t kGroupSize = 8;
  const uint32_t mode_count = branches_.get_hasher().get_orbits().get_mode_count();
  modes_.resize(fields_[kModeGaps].size());
  sources_.resize(fields_[kKeyLengths].size());
  const uint32_t* mode_gap = fields_[kModeGaps].data();
  Mode* first_mode = modes_.data();
  size_t first_branch = 0;
  for (size_t index = 0; index < sources_.size(); ++index) {
    const std::span<Mode> modes(first_mode, fields_[kKeyLengths][index]);
    uint64_t least_mode = 0;
    uint32_t* const mode_gates = reserve_integers(mode_gates_, branches_.bound_gate_count(modes.size()) + kGroupSize);
    size_t gate_count = 0;
    for (Mode& mode : modes) {
      least_mode += *mode_gap++;
      if (least_mode >= mode_count) throw std::runtime_error("a key in a message has an invalid mode");
      mode = least_mode++;
      // The table's Buffer has padding.
      const std::span<const uint32_t> gates = branches_.get_mode_gates(mode);
      copy_groups<kGroupSize>(gates.data(), gates.size(), mode_gates + gate_count);
      gate_count += gates.size();
    }

    // The gates replace the gaps.
    const std::span gates = std::span(fields_[kPositionGaps]).subspan(first_branch, fields_[kBranchCounts][index]);
    uint64_t position = 0;
    for (uint32_t& gate : gates) {
      position += gate;
      if (position >= gate_count) throw std::runtime_error("a message has a branch with an invalid gate");
      gate = mode_gates[position++];
    }
    sources_[index] = {modes, fields_[kSourceTags][index], gates,
                       std::span(fields_[kBranchTags]).subspan(first_branch, gates.size())};
    first_mode += modes.size();
    first_branch += gates.size();
  }
}

}  // namespace paulimesh::matrix
