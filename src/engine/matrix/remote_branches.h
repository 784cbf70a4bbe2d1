#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "engine/matrix/branch_table.h"
#include "engine/matrix/placement/term_map.h"
#include "engine/matrix/worker_exchange.h"

// Branches whose strings belong to other workers. A source's key goes once to each of those workers, with the gates of
// its branches there. A section is a sequence of batches, each of which has the arrays of BranchField.
namespace paulimesh::matrix {

// A branch whose string belongs to this worker. It consists of words that are written one at a time, since copying a
// structure with vector loads would wait for the stores of its members.
struct LocalBranch {
  [[nodiscard]] Fingerprint get_fingerprint() const { return {location & ~kElementMask, second_hash}; }
  [[nodiscard]] ElementIndex get_element() const { return location & kElementMask; }

  uint64_t location;  // Fingerprint::first, plus OrbitLocation::element.
  uint64_t second_hash;
  uint32_t gate;
  uint32_t tag;
};

// Finds the orbits and the owners of branches.
class BranchRouter {
 public:
  // `map` is null on a single worker, and must outlive the router.
  BranchRouter(const BranchTable& branches, const TermMap* map, uint32_t rank) : map_(map), rank_(rank) {
    if (map == nullptr) return;
    for (const BranchTable::Gate& gate : branches.get_gates()) gate_labels_.push_back(map->get_label(gate.generator));
  }

  // Sets all members but the tag. `finder` has hashed the source.
  static void locate_branch(const BranchFinder& finder, uint32_t gate, LocalBranch& branch) {
    const OrbitLocation location = finder.locate_branch(gate);
    branch.location = location.fingerprint.first | location.element;
    branch.second_hash = location.fingerprint.second;
    branch.gate = gate;
  }

  // Writes the local ones among the branches of the source `modes` from `output` on, which has room for all `gates`,
  // and returns their end. Their tags are the results of `get_tag(index)`, where `index` refers to `gates`.
  // Then calls `visit_remote_branch(index, owner)` for the others, by ascending index. `scratch` is any vector, and
  // `finder` has hashed the source.
  template <typename TagGetter, typename RemoteVisitor>
  LocalBranch* route_branches(std::span<const Mode> modes, std::span<const uint32_t> gates, const BranchFinder& finder,
                              std::vector<uint32_t>& scratch, LocalBranch* __restrict output, const TagGetter& get_tag,
                              const RemoteVisitor& visit_remote_branch) const {
    if (map_ == nullptr) {
      for (size_t index = 0; index < gates.size(); ++index) {
        locate_branch(finder, gates[index], output[index]);
        output[index].tag = get_tag(index);
      }
      return output + gates.size();
    }
    if (scratch.size() < 3 * gates.size()) scratch.resize(3 * gates.size());
    uint32_t* const owners = scratch.data();
    uint32_t* const local_indices = owners + gates.size();
    uint32_t* const remote_indices = local_indices + gates.size();
    const Label source_label = map_->get_label(modes);
    // The owners and the labels that need a fingerprint are unpredictable, so no jump depends on them.
    uint32_t* hashed_end = local_indices;
    for (size_t index = 0; index < gates.size(); ++index) {
      const Label label = source_label ^ gate_labels_[gates[index]];
      const size_t hashed_count = map_->needs_fingerprint(label) ? 1 : 0;
      owners[index] = map_->get_owner(label, Fingerprint{});
      *hashed_end = index;
      hashed_end += hashed_count;
    }
    for (const uint32_t index : std::span(local_indices, hashed_end)) {
      owners[index] =
          map_->get_owner(source_label ^ gate_labels_[gates[index]], finder.locate_branch(gates[index]).fingerprint);
    }
    uint32_t* local_end = local_indices;
    uint32_t* remote_end = remote_indices;
    const uint32_t rank = rank_;
    for (size_t index = 0; index < gates.size(); ++index) {
      const size_t local_count = owners[index] == rank ? 1 : 0;
      *local_end = *remote_end = index;
      local_end += local_count;
      remote_end += 1 - local_count;
    }
    for (const uint32_t index : std::span(local_indices, local_end)) {
      locate_branch(finder, gates[index], *output);
      output->tag = get_tag(index);
      ++output;
    }
    for (const uint32_t index : std::span(remote_indices, remote_end)) visit_remote_branch(index, owners[index]);
    return output;
  }

 private:
  const TermMap* map_;
  uint32_t rank_;
  std::vector<Label> gate_labels_;
};

enum BranchField : uint8_t {
  kKeyLengths,  // The next three have an element for each source.
  kSourceTags,
  kBranchCounts,
  kModeGaps,      // Before each mode of a key.
  kPositionGaps,  // Before each branch's result of BranchFinder::get_positions.
  kBranchTags,
  kBranchFieldCount
};
using BranchFields = std::array<std::vector<uint32_t>, kBranchFieldCount>;

// Writes one section for each peer, for one thread. It only logs the branches until it encodes them, since their peers
// are unpredictable.
class BranchWriter {
 public:
  explicit BranchWriter(const MatrixContext& context);

  // The receiver gets `source_tag` with `modes`.
  void set_source(std::span<const Mode> modes, uint16_t source_tag) {
    if (peers_.size() == 1) return;
    if (branch_count_ >= next_flush_count_) encode_full_batches();
    source_offset_ = sources_.size();
    uint16_t* __restrict const entry = sources_.reserve_tail(kSourceHeaderSize + modes.size() + 1);
    entry[0] = modes.size();
    entry[1] = source_tag;
    if (!modes.empty()) entry[kSourceHeaderSize] = modes[0];
    for (size_t index = 1; index < modes.size(); ++index)
      entry[kSourceHeaderSize + index] = modes[index] - modes[index - 1] - 1;
    sources_.set_end(entry + kSourceHeaderSize + modes.size());
  }

  // `position` is the gate's result of BranchFinder::get_positions, and ascends within a source.
  void add_branch(uint32_t peer, uint32_t position, uint32_t branch_tag = 0) {
    peers_[peer].branches.push_back({source_offset_, position, branch_tag});
    ++branch_count_;
  }

  [[nodiscard]] size_t get_branch_count() const { return branch_count_; }

  // Completes the sections. It must precede take_section.
  void encode_batches();
  // Removes the section, which is empty without a branch. The count restarts.
  Section take_section(uint32_t peer);

 private:
  static constexpr size_t kSourceHeaderSize = 2;

  struct LoggedBranch {
    uint32_t source_offset;
    uint32_t position;
    uint32_t tag;
  };
  struct PeerSection {
    std::string bytes;
    Buffer<LoggedBranch> branches;  // Those that `bytes` lacks.
  };

  // Appends a batch with some of the first `branches`, and returns their number.
  size_t encode_batch(std::span<const LoggedBranch> branches, std::string& output);
  void encode_branches(PeerSection& section);
  void encode_full_batches();

  InstructionSet instruction_set_;
  std::vector<PeerSection> peers_;
  Buffer<uint16_t> sources_;  // For each: its length, its tag, and the gap before each mode.
  BranchFields fields_;
  uint32_t source_offset_ = 0;
  size_t next_flush_count_ = 0;  // The `branch_count_` from which set_source calls encode_full_batches.
  size_t branch_count_ = 0;
};

// Reads a section of a BranchWriter, one batch at a time. Throws std::runtime_error for invalid input.
class BranchReader {
 public:
  struct Source {
    std::span<const Mode> modes;
    uint32_t tag = 0;
    std::span<const uint32_t> gates;
    std::span<const uint32_t> branch_tags;
  };

  BranchReader(const MatrixContext& context, const BranchTable& branches)
      : instruction_set_(context.instruction_set), branches_(branches) {}

  // The result is valid until the next call.
  std::span<const Source> read_batch(ByteReader& reader);

 private:
  // Sets `sources_` from `fields_`.
  void decode_sources();

  InstructionSet instruction_set_;
  const BranchTable& branches_;
  BranchFields fields_;
  ModeList modes_;
  std::vector<uint32_t> mode_gates_;  // Those of all modes of one source.
  std::vector<Source> sources_;
};

}  // namespace paulimesh::matrix
