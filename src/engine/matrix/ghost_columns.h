#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "engine/matrix/row_block.h"
#include "engine/matrix/worker_exchange.h"

namespace paulimesh::matrix {

// One end of a pair of a source and a selected string on another worker. The links of one source with one peer are
// consecutive. It is a single word, so that no read of a member waits for a store of another width.
struct RemoteLink {
  uint64_t term : 32;                       // On this worker.
  uint64_t weight_index : kWeightBitCount;  // Of the entry in the source's row.
  uint64_t has_leaf : 1;                    // The other string is a leaf.
  uint64_t is_first : 1;                    // Of its source, peer and layer.
  uint64_t has_only_leaves : 1;             // For a first link: all those links have a leaf.
  uint64_t layer : 29 - kWeightBitCount;
};

// The links that one section of branches has found. Both workers list those sections, and their links, in equal order.
struct RemoteLinkList {
  Buffer<RemoteLink> links;
  uint32_t peer = 0;
  bool has_local_sources = false;  // This worker has sent the branches.
};

// The entries whose columns are terms of other workers, the ghosts. Before a product, each worker sends the operand of
// a source once to each peer that has an entry with it, and that of a leaf once for each entry. Both ends know the
// order, so a product takes one message phase.
class GhostColumns {
 public:
  // The ghosts of one layer, or only those that have entries between two sources.
  struct Subset {
    size_t layer = 0;
    bool is_between_sources = false;
  };
  // Consecutive ghosts of one peer, which travel in one section.
  struct Range {
    uint32_t peer = 0;
    size_t first = 0;  // The index among the sent terms, or the receiver's column.
    size_t count = 0;
  };
  static constexpr size_t kMaxRangeSize = 8192;

  GhostColumns(const MatrixContext& context, const TermList& terms, size_t layer_count,
               std::vector<RemoteLinkList> link_lists);

  // They have the rows of the matrix's blocks. A column is an index into the ghosts of its layer.
  [[nodiscard]] const RowBlockList& get_blocks() const { return blocks_; }
  [[nodiscard]] uint64_t get_entry_count(size_t layer) const { return layers_[layer].entry_count; }
  [[nodiscard]] size_t get_ghost_count(size_t layer) const { return layers_[layer].ghost_count; }
  [[nodiscard]] size_t get_max_ghost_count() const { return operands_.size(); }

  // The next two are collective, as PendingInbox and Inbox are. They call their function concurrently for each Range.
  // The workers also sum their equally long `words`, modulo 2^64, in the same messages.
  using RangeEncoder = std::function<std::string(std::span<const uint32_t> terms)>;
  using RangeDecoder = std::function<void(std::string_view bytes, size_t first_column, size_t count)>;
  [[nodiscard]] PendingInbox send_ranges(Subset subset, const RangeEncoder& encode_range,
                                         std::span<const uint64_t> words = {}) const;
  void receive_ranges(Subset subset, PendingInbox pending, const RangeDecoder& decode_range,
                      std::span<uint64_t> words = {}) const;

  // Both of those for one Value of each ghost. `gather_operands` writes one for each of `terms`. The result is valid
  // until the next call.
  using OperandGatherer = std::function<void(std::span<const uint32_t> terms, Value* operands)>;
  std::span<const Value> exchange_operands(Subset subset, const OperandGatherer& gather_operands,
                                           std::span<uint64_t> words = {});

 private:
  // A message has the operands of these kinds of its sender's terms, in this order.
  enum Kind : uint8_t { kSourceOfSources, kSourceOfLeaves, kLeaf, kKindCount };
  enum Direction : uint8_t { kSent, kReceived, kDirectionCount };
  // One index for each Direction and Kind.
  using Positions = std::array<std::array<size_t, kKindCount>, kDirectionCount>;

  struct PeerLayout {
    Positions counts{};
    Positions firsts{};  // In `sent_terms_`, or as columns.
  };
  struct LayerLayout {
    std::vector<PeerLayout> peers;
    size_t ghost_count = 0;
    size_t source_pair_ghost_count = 0;  // They come first.
    size_t entry_count = 0;
  };

  // Advances `positions`, by layer, past the ghosts of `list`. Calls `visit_operand(position, term)` for each operand
  // that this worker sends, and `visit_entry(term, part, column, weight_index)` for each of its entries.
  template <typename OperandVisitor, typename EntryVisitor>
  static void visit_links(const RemoteLinkList& list, std::vector<Positions>& positions,
                          const OperandVisitor& visit_operand, const EntryVisitor& visit_entry);
  // Returns the positions of each list's first ghosts, as [list][layer].
  Buffer<Positions> compute_layout(std::span<const RemoteLinkList> link_lists);
  [[nodiscard]] std::vector<Range> list_ranges(Subset subset, Direction direction) const;

  MatrixContext context_;
  RowBlockList blocks_;
  std::vector<LayerLayout> layers_;
  MappedArray<uint32_t> sent_terms_;
  MappedArray<Value> operands_;
};

}  // namespace paulimesh::matrix
