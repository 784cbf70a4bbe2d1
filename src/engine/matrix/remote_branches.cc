#include "engine/matrix/remote_branches.h"

#include <numeric>

#include "engine/matrix/integer_codec.h"

namespace paulimesh::matrix {
namespace {

// A batch ends with the source that takes its modes and branches past its share of this, within the next two limits.
// That bounds the open batches of a thread. The codes of a batch cost as much as about 3,000 of its integers.
constexpr size_t kOpenIntegerCount = 1 << 19;
constexpr size_t kMinBatchIntegerCount = 1 << 9;
constexpr size_t kMaxBatchIntegerCount = 1 << 13;

}  // namespace

void BranchWriter::add_source(PeerSection& section) {
  BranchFields& fields = section.fields;
  if (fields[kModeGaps].size() + fields[kPositionGaps].size() >=
      std::clamp(kOpenIntegerCount / peers_.size(), kMinBatchIntegerCount, kMaxBatchIntegerCount))
    encode_batch(section);
  section.source_number = source_number_;
  section.least_position = 0;
  fields[kKeyLengths].push_back(modes_.size());
  fields[kSourceTags].push_back(source_tag_);
  fields[kBranchCounts].push_back(0);
  uint32_t least_mode = 0;
  for (const Mode mode : modes_) fields[kModeGaps].push_back(mode - std::exchange(least_mode, mode + 1));
}

void BranchWriter::encode_batch(PeerSection& section) const {
  if (section.fields[kKeyLengths].empty()) return;
  append_varint(section.bytes, section.fields[kKeyLengths].size());
  for (std::vector<uint32_t>& field : section.fields) {
    append_integers(instruction_set_, field, section.bytes);
    field.clear();
  }
}

void BranchWriter::encode_batches() {
  for (PeerSection& section : peers_) encode_batch(section);
}

Section BranchWriter::take_section(uint32_t peer) {
  encode_batch(peers_[peer]);
  branch_count_ = 0;
  return {peer, std::exchange(peers_[peer].bytes, {})};
}

std::span<const BranchReader::Source> BranchReader::read_batch(ByteReader& reader) {
  const uint32_t mode_count = branches_.get_hasher().get_orbits().get_mode_count();
  const auto read_field = [&](BranchField field, uint64_t count, uint64_t last_source_count) {
    if (count > kMaxBatchIntegerCount + last_source_count) throw std::runtime_error("a message has too large a batch");
    fields_[field].resize(count);
    read_integers(instruction_set_, reader, fields_[field]);
  };
  const auto sum_field = [&](BranchField field) {
    return std::accumulate(fields_[field].begin(), fields_[field].end(), uint64_t{0});
  };
  const uint64_t source_count = reader.read_varint();
  for (const BranchField field : {kKeyLengths, kSourceTags, kBranchCounts}) read_field(field, source_count, 1);
  read_field(kModeGaps, sum_field(kKeyLengths), mode_count);
  for (const BranchField field : {kPositionGaps, kBranchTags})
    read_field(field, sum_field(kBranchCounts), branches_.get_gates().size());

  modes_.resize(fields_[kModeGaps].size());
  sources_.resize(source_count);
  size_t first_mode = 0;
  size_t first_branch = 0;
  for (size_t index = 0; index < source_count; ++index) {
    const std::span<Mode> modes(modes_.data() + first_mode, fields_[kKeyLengths][index]);
    uint64_t least_mode = 0;
    for (Mode& mode : modes) {
      least_mode += fields_[kModeGaps][first_mode++];
      mode = least_mode++;
    }
    if (least_mode > mode_count) throw std::runtime_error("a key in a message has an invalid mode");

    // The gates replace the gaps.
    const std::span gates = std::span(fields_[kPositionGaps]).subspan(first_branch, fields_[kBranchCounts][index]);
    std::span<const uint32_t> later_gates;  // Of the mode before `next_mode`.
    auto next_mode = modes.begin();
    for (uint32_t& gate : gates) {
      size_t gap = gate;
      while (gap >= later_gates.size()) {
        if (next_mode == modes.end()) throw std::runtime_error("a message has a branch with an invalid gate");
        gap -= std::exchange(later_gates, branches_.get_mode_gates(*next_mode++)).size();
      }
      gate = later_gates[gap];
      later_gates = later_gates.subspan(gap + 1);
    }
    sources_[index] = {modes, fields_[kSourceTags][index], gates,
                       std::span(fields_[kBranchTags]).subspan(first_branch, gates.size())};
    first_branch += gates.size();
  }
  return sources_;
}

}  // namespace paulimesh::matrix
