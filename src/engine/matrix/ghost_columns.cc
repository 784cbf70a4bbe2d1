#include "engine/matrix/ghost_columns.h"

#include <fmt/format.h>

#include "engine/matrix/integer_codec.h"
#include "engine/state/run_errors.h"

namespace paulimesh::matrix {

// A row's entries with remote sources are the negated transposes of the branches that those sources have sent. So the
// worker of a source needs only the entries with leaves from its own branches.
template <typename OperandVisitor, typename EntryVisitor>
void GhostColumns::visit_links(const RemoteLinkList& list, std::vector<Positions>& positions,
                               const OperandVisitor& visit_operand, const EntryVisitor& visit_entry) {
  std::vector<size_t> source_columns(positions.size());
  for (const RemoteLink link : list.links) {
    auto& [sent, received] = positions[link.layer];
    if (list.has_local_sources) {
      if (link.is_first) visit_operand(sent[link.has_only_leaves]++, link.term);
      if (link.has_leaf) visit_entry(link.term, 2 * link.layer + 1, received[kLeaf]++, link.weight_index);
    } else {
      // The flags are unpredictable, so few jumps depend on them.
      size_t& source_column = source_columns[link.layer];
      source_column ^= (source_column ^ received[link.has_only_leaves]) & -size_t{link.is_first};
      received[link.has_only_leaves] += link.is_first;
      if (link.has_leaf) visit_operand(sent[kLeaf]++, link.term);
      visit_entry(link.term, 2 * link.layer, source_column, link.weight_index ^ 1U);
    }
  }
}

Buffer<GhostColumns::Positions> GhostColumns::compute_layout(std::span<const RemoteLinkList> link_lists) {
  Buffer<Positions> list_positions(context_.budget);
  list_positions.assign_zeros(link_lists.size() * layers_.size());
  context_.pool.run_tasks(link_lists.size(), [&](size_t list, uint32_t) {
    std::vector<Positions> counts(layers_.size());
    const Direction source_direction = link_lists[list].has_local_sources ? kSent : kReceived;
    for (const RemoteLink link : link_lists[list].links) {
      counts[link.layer][source_direction][link.has_only_leaves] += link.is_first;
      counts[link.layer][1 - source_direction][kLeaf] += link.has_leaf;
    }
    std::ranges::copy(counts, &list_positions[list * layers_.size()]);
  });
  // Calls `visit_position` with each element of `list_positions`, and with the count and the first index of its peer.
  const auto visit_positions = [&](const auto& visit_position) {
    for (size_t index = 0; index < list_positions.size(); ++index) {
      PeerLayout& peer = layers_[index % layers_.size()].peers[link_lists[index / layers_.size()].peer];
      for (const Direction direction : {kSent, kReceived}) {
        for (size_t kind = 0; kind < kKindCount; ++kind)
          visit_position(list_positions[index][direction][kind], peer.counts[direction][kind],
                         peer.firsts[direction][kind]);
      }
    }
  };
  visit_positions([](size_t& position, size_t& count, size_t) { count += std::exchange(position, count); });
  size_t sent_count = 0;
  size_t max_ghost_count = 0;
  for (LayerLayout& layer : layers_) {
    for (size_t kind = 0; kind < kKindCount; ++kind) {
      for (PeerLayout& peer : layer.peers) {
        peer.firsts[kSent][kind] = std::exchange(sent_count, sent_count + peer.counts[kSent][kind]);
        peer.firsts[kReceived][kind] =
            std::exchange(layer.ghost_count, layer.ghost_count + peer.counts[kReceived][kind]);
      }
      if (kind == kSourceOfSources) layer.source_pair_ghost_count = layer.ghost_count;
    }
    max_ghost_count = std::max(max_ghost_count, layer.ghost_count);
  }
  visit_positions([](size_t& position, size_t, size_t first) { position += first; });
  if (max_ghost_count > UINT32_MAX)
    throw LimitExceeded("a layer has over 2^32 operands of other workers", max_ghost_count, UINT32_MAX);
  sent_terms_.assign_zeros(sent_count);
  operands_.assign_zeros(max_ghost_count);
  return list_positions;
}

GhostColumns::GhostColumns(const MatrixContext& context, const TermList& terms, size_t layer_count,
                           std::vector<RemoteLinkList> link_lists)
    : context_(context),
      blocks_(context.budget, terms, layer_count),
      layers_(layer_count, {std::vector<PeerLayout>(context.workers.get_size())}),
      sent_terms_(context.budget),
      operands_(context.budget) {
  const Buffer<Positions> list_positions = compute_layout(link_lists);
  const size_t task_count = std::min<size_t>(context.pool.get_thread_count(), link_lists.size());
  blocks_.distribute_entries(context, 0, task_count, [&](size_t task, const auto& add_entry) {
    for (size_t list = task; list < link_lists.size(); list += task_count) {
      std::vector positions(&list_positions[list * layer_count], &list_positions[(list + 1) * layer_count]);
      visit_links(
          link_lists[list], positions, [&](size_t position, uint32_t term) { sent_terms_[position] = term; },
          add_entry);
    }
  });
  for (size_t block = 0; block < blocks_.size(); ++block) {
    for (size_t layer = 0; layer < layer_count; ++layer)
      layers_[layer].entry_count += blocks_[block].get_entries(layer).size();
  }
}

std::vector<GhostColumns::Range> GhostColumns::list_ranges(Subset subset, Direction direction) const {
  std::vector<Range> ranges;
  for (uint32_t peer = 0; peer < context_.workers.get_size(); ++peer) {
    const PeerLayout& layout = layers_[subset.layer].peers[peer];
    for (size_t kind = 0; kind < (subset.is_between_sources ? kSourceOfLeaves : kKindCount); ++kind) {
      const size_t count = layout.counts[direction][kind];
      for (size_t offset = 0; offset < count; offset += kMaxRangeSize)
        ranges.push_back({peer, layout.firsts[direction][kind] + offset, std::min(kMaxRangeSize, count - offset)});
    }
  }
  return ranges;
}

PendingInbox GhostColumns::send_ranges(Subset subset, const RangeEncoder& encode_range,
                                       std::span<const uint64_t> words) const {
  const std::vector<Range> ranges = list_ranges(subset, kSent);
  std::vector<Section> sections(ranges.size());
  context_.pool.run_tasks(ranges.size(), [&](size_t task, uint32_t) {
    sections[task] = {ranges[task].peer, encode_range({&sent_terms_[ranges[task].first], ranges[task].count})};
  });
  return {context_, std::move(sections), 0, words};
}

void GhostColumns::receive_ranges(Subset subset, PendingInbox pending, const RangeDecoder& decode_range,
                                  std::span<uint64_t> words) const {
  const Inbox inbox(context_, std::move(pending));
  std::ranges::copy(inbox.get_sums(), words.begin());
  const std::vector<Range> ranges = list_ranges(subset, kReceived);
  if (!std::ranges::equal(inbox.get_sections(), ranges, {}, &Inbox::SectionView::peer, &Range::peer)) {
    throw AccountingError(fmt::format("the other workers have sent {} sections of operands; expected {}",
                                      inbox.get_sections().size(), ranges.size()));
  }
  context_.pool.run_tasks(ranges.size(), [&](size_t task, uint32_t) {
    decode_range(inbox.get_sections()[task].bytes, ranges[task].first, ranges[task].count);
  });
}

std::span<const Value> GhostColumns::exchange_operands(Subset subset, const OperandGatherer& gather_operands,
                                                       std::span<uint64_t> words) {
  const auto encode_range = [&](std::span<const uint32_t> terms) {
    std::array<Value, kMaxRangeSize> operands;
    gather_operands(terms, operands.data());
    std::string bytes;
    append_operands(context_.instruction_set, {operands.data(), terms.size()}, bytes);
    return bytes;
  };
  const auto decode_range = [&](std::string_view bytes, size_t first_column, size_t count) {
    ByteReader reader(bytes);
    read_operands(context_.instruction_set, reader, {&operands_[first_column], count});
  };
  receive_ranges(subset, send_ranges(subset, encode_range, words), decode_range, words);
  const LayerLayout& layer = layers_[subset.layer];
  return {operands_.data(), subset.is_between_sources ? layer.source_pair_ghost_count : layer.ghost_count};
}

}  // namespace paulimesh::matrix
