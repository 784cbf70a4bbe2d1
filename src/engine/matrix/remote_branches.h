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
                              std::vector<uint64_t>& scratch, LocalBranch* __restrict output, const TagGetter& get_tag,
                              const RemoteVisitor& visit_remote_branch) const {
    if (map_ == nullptr) {
      for (size_t index = 0; index < gates.size(); ++index) {
        locate_branch(finder, gates[index], output[index]);
        output[index].tag = get_tag(index);
      }
      return output + gates.size();
    }
    if (scratch.size() < 2 * gates.size()) scratch.resize(2 * gates.size());
    uint64_t* const local_indices = scratch.data() + gates.size();
    uint64_t* local_end = local_indices;
    uint64_t* remote_end = scratch.data();
    const Label source_label = map_->get_label(modes);
    // Few labels need a fingerprint. The owners are unpredictable, so no jump depends on them.
    for (size_t index = 0; index < gates.size(); ++index) {
      const Label label = source_label ^ gate_labels_[gates[index]];
      const uint32_t owner = map_->get_owner(
          label, map_->needs_fingerprint(label) ? finder.locate_branch(gates[index]).fingerprint : Fingerprint{});
      *local_end = index;
      *remote_end = index << 32 | owner;
      const size_t local_count = owner == rank_ ? 1 : 0;
      local_end += local_count;
      remote_end += 1 - local_count;
    }
    for (const uint64_t index : std::span(local_indices, local_end)) {
      locate_branch(finder, gates[index], *output);
      output->tag = get_tag(index);
      ++output;
    }
    for (const uint64_t remote : std::span(scratch.data(), remote_end))
      visit_remote_branch(remote >> 32, static_cast<uint32_t>(remote));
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

// Writes one section for each peer, for one thread.
class BranchWriter {
 public:
  explicit BranchWriter(const MatrixContext& context)
      : instruction_set_(context.instruction_set), peers_(context.workers.get_size()) {}

  // `modes` must stay valid until the next call. The receiver gets `source_tag` with them.
  void set_source(std::span<const Mode> modes, uint32_t source_tag) {
    modes_ = modes;
    source_tag_ = source_tag;
    ++source_number_;
  }

  // `position` is the gate's result of BranchFinder::get_positions, and ascends within a source.
  void add_branch(uint32_t peer, uint32_t position, uint32_t branch_tag = 0) {
    PeerSection& section = peers_[peer];
    if (section.source_number != source_number_) add_source(section);
    ++section.fields[kBranchCounts].back();
    section.fields[kPositionGaps].push_back(position - std::exchange(section.least_position, position + 1));
    section.fields[kBranchTags].push_back(branch_tag);
    ++branch_count_;
  }

  [[nodiscard]] size_t get_branch_count() const { return branch_count_; }

  // Completes the sections, which take_section would otherwise do.
  void encode_batches();
  // Removes the section, which is empty without a branch. The count restarts.
  Section take_section(uint32_t peer);

 private:
  struct PeerSection {
    std::string bytes;
    BranchFields fields;  // Of the batch that `bytes` lacks.
    uint64_t source_number = 0;
    uint32_t least_position = 0;
  };

  void add_source(PeerSection& section);
  void encode_batch(PeerSection& section) const;

  InstructionSet instruction_set_;
  std::vector<PeerSection> peers_;
  std::span<const Mode> modes_;
  uint32_t source_tag_ = 0;
  uint64_t source_number_ = 0;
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
  InstructionSet instruction_set_;
  const BranchTable& branches_;
  BranchFields fields_;
  ModeList modes_;
  std::vector<Source> sources_;
};

}  // namespace paulimesh::matrix
