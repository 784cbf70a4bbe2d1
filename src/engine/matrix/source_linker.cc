#include "engine/matrix/source_linker.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "engine/matrix/integer_codec.h"
#include "engine/matrix/prefetch_pipeline.h"
#include "engine/matrix/remote_branches.h"
#include "engine/matrix/stabilizer_filter.h"
#include "engine/matrix/term_index.h"
#include "engine/state/run_errors.h"

namespace paulimesh::matrix {
namespace {

// What the owner of a branch's string knows about it. It is the reply to a remote branch.
enum BranchFlags : uint8_t { kIsNegative = 1, kIsLeaf = 2, kIsSelected = 4, kIsVanishing = 8 };

class SourceLinker {
 public:
  SourceLinker(const MatrixContext& context, const BranchTable& branches, const TermList& terms, const TermMap* map,
               const WeightLayout& weights, RowBlockList& blocks)
      : context_(context),
        branches_(branches),
        terms_(terms),
        weights_(weights),
        blocks_(blocks),
        router_(branches, map, context.workers.get_rank()),
        stabilizers_(context, branches),
        index_(context, terms),
        links_{{}, MappedArray<BranchTotals>(context.budget, terms.source_count), {}},
        scratch_(context.pool, branches, context) {
    while (links_.block_entries.size() < blocks.get_source_block_count())
      links_.block_entries.emplace_back(context.budget);
  }

  SourceLinks link_all_sources() {
    // Rounds bound the memory of the branches in transit. Each has the same share of every worker's blocks. Those
    // are interleaved, since the branches of consecutive blocks go to the same few workers.
    constexpr size_t kMinRoundBlockCount = 32;
    constexpr size_t kUsualRoundCount = 16;
    constexpr size_t kMaxThreadBlockCount = 256;
    const size_t block_count = blocks_.get_source_block_count();
    if (context_.workers.get_size() == 1) {
      link_blocks(0, 1);
      return std::move(links_);
    }
    const size_t round_count = maximize_over_workers(
        context_.workers, 1 + std::max(std::min(block_count / kMinRoundBlockCount, kUsualRoundCount - 1),
                                       block_count / kMaxThreadBlockCount / scratch_.size()));
    // A round's branches and its replies each have the time of a round to arrive.
    std::optional<Exchange> unanswered_round;
    std::optional<Exchange> answered_round;
    for (size_t round = 0; round < round_count + 2; ++round) {
      std::optional<Exchange> new_round;
      if (round < round_count) {
        link_blocks(round, round_count);
        new_round = send_branches();
      }
      if (unanswered_round) unanswered_round->inbox = answer_branches(std::move(unanswered_round->inbox));
      if (answered_round) record_replies(*answered_round);
      answered_round = std::exchange(unanswered_round, std::move(new_round));
    }
    return std::move(links_);
  }

 private:
  // Lookups are resolved in batches of at least this many, which hides their cache misses.
  static constexpr size_t kBatchLookupCount = 2048;
  static constexpr size_t kFilterBatchSize = 128;
  static constexpr size_t kProbeBatchSize = 64;

  // The tag of a lookup is twice the index of its source, plus 1 if its orbit may vanish.
  [[nodiscard]] uint32_t make_tag(size_t source, uint32_t gate, const StabilizerFilter::HashChanges& changes) const {
    return 2 * source + (stabilizers_.may_have_stabilizer(changes, gate) ? 1 : 0);
  }

  struct Probe {
    const LocalBranch* lookup;
    FingerprintTable::Slot* slot;
  };
  struct Request {
    uint32_t source;
    uint32_t gate;
  };
  struct Exchange {
    PendingInbox inbox;                     // The branches of a round, and later their replies.
    std::vector<Buffer<Request>> requests;  // By sent section.
  };

  struct Scratch {
    Scratch(const BranchTable& branches, const MatrixContext& context)
        : finder(branches),
          analyzer(branches.get_hasher()),
          writer(context),
          reader(context, branches),
          lookups(context.budget),
          links(context.budget) {
      while (parts.size() < 2 * branches.get_layers().size()) parts.emplace_back(context.budget);
      while (requests.size() < context.workers.get_size()) requests.emplace_back(context.budget);
    }

    BranchFinder finder;
    StabilizerFilter::HashChanges hash_changes;
    OrbitAnalyzer analyzer;
    BranchWriter writer;
    BranchReader reader;
    Buffer<LocalBranch> lookups;
    Buffer<RemoteLink> links;  // Of one section.
    // By layer: one more than the index of the last link with RemoteLink::is_first, or 0.
    std::vector<size_t> first_link_ends;
    std::vector<Probe> probes;
    std::vector<uint32_t> remote_branches;
    std::vector<uint32_t> replies;
    std::vector<Buffer<Entry>> parts;       // As in RowBlock.
    std::vector<Buffer<Request>> requests;  // By peer: the branches that `writer` has.
  };

  void hash_source(std::span<const Mode> modes, Scratch& scratch) const {
    scratch.finder.hash_source(modes);
    stabilizers_.set_source(scratch.finder.get_source_hashes(), scratch.hash_changes);
  }
  [[nodiscard]] uint32_t get_size_code(size_t term) const {
    return std::ranges::find(weights_.orbit_sizes, terms_.orbit_sizes[term]) - weights_.orbit_sizes.begin();
  }
  [[nodiscard]] uint32_t get_weight_index(uint32_t gate, uint32_t size_code, uint8_t flags) const {
    return (branches_.get_gates()[gate].angle_class * weights_.orbit_sizes.size() + size_code) * 2 +
           ((flags & kIsNegative) != 0 ? 1 : 0);
  }
  // Appends a link to those of its source, which start at `first_link`.
  void append_link(uint32_t term, uint32_t gate, uint32_t size_code, uint8_t flags, size_t first_link,
                   Scratch& scratch) const {
    const uint32_t layer = branches_.get_gates()[gate].layer;
    const bool has_leaf = (flags & kIsLeaf) != 0;
    const size_t index = scratch.links.size();
    size_t& layer_end = scratch.first_link_ends[layer];
    const bool is_first = layer_end <= first_link;
    layer_end = std::max(layer_end, (index + 1) * (is_first ? 1 : 0));
    scratch.links.push_back({term, get_weight_index(gate, size_code, flags), has_leaf, is_first, is_first, layer});
    RemoteLink link = scratch.links[layer_end - 1];
    link.has_only_leaves &= has_leaf ? 1 : 0;
    scratch.links[layer_end - 1] = link;
  }

  // Calls `visit_branch(source, lookup, flags, column)` for those of the scratch's lookups whose flags are not 0, in
  // order, and removes all. `get_modes(source)` returns a key.
  template <typename KeyGetter, typename BranchVisitor>
  void resolve_lookups(Scratch& scratch, const KeyGetter& get_modes, const BranchVisitor& visit_branch) const {
    const FingerprintTable& table = index_.get_table();
    const std::span<const LocalBranch> lookups = scratch.lookups;
    if (scratch.probes.size() < lookups.size()) scratch.probes.resize(lookups.size());
    Probe* end = scratch.probes.data();
    visit_prefetched<kFilterBatchSize>(
        lookups,
        [&](auto batch) {
          prefetch_each_into_l2(batch,
                                [&](const LocalBranch& lookup) { return index_.get_filter_word(lookup.second_hash); });
        },
        [&](const LocalBranch& lookup) {
          end->lookup = &lookup;
          end += (index_.may_contain(lookup.second_hash) ? 1U : 0U) | lookup.tag % 2;
        });
    const auto prefetch_slots = [&](std::span<Probe> batch) {
      for (Probe& probe : batch) probe.slot = table.get_first_slot(probe.lookup->get_fingerprint());
      prefetch_each_into_l2(batch, [](const Probe& probe) { return probe.slot; });
      // A probe sequence may reach the next cache line.
      prefetch_each_into_l2(batch,
                            [](const Probe& probe) { return probe.slot + FingerprintTable::kNearSlotCount - 1; });
    };

    BranchFinder& finder = scratch.finder;
    size_t signed_source = SIZE_MAX;
    visit_prefetched<kProbeBatchSize>(std::span(scratch.probes.data(), end), prefetch_slots, [&](const Probe& probe) {
      const auto [lookup, slot] = probe;
      const size_t source = lookup->tag / 2;
      const std::span<const Mode> modes = get_modes(source);
      const uint32_t column = table.find_index(lookup->get_fingerprint(), slot);
      if (column != FingerprintTable::kAbsent) {
        if (std::exchange(signed_source, source) != source) finder.compute_source_signs(modes);
        // The source gives its branch the signed angle, and receives the negative.
        const bool is_negative = finder.is_branch_negative(modes, lookup->gate, lookup->get_element()) ==
                                 branches_.get_gates()[lookup->gate].is_negated;
        visit_branch(source, *lookup,
                     kIsSelected | (column < terms_.source_count ? 0 : kIsLeaf) | (is_negative ? kIsNegative : 0),
                     column);
      } else if (lookup->tag % 2 != 0 && scratch.analyzer.compute_orbit_size(
                                             finder.map_branch(modes, lookup->gate, lookup->get_element())) == 0U) {
        visit_branch(source, *lookup, kIsVanishing, column);
      }
    });
    scratch.lookups.clear();
  }

  void link_block(const RowBlock& block, Scratch& scratch) const {
    BranchFinder& finder = scratch.finder;
    std::array<uint32_t, kSourceBlockRowCount> size_codes;
    const auto get_modes = [&](size_t row) { return terms_.get_modes(block.first_row + row); };
    for (uint32_t row = 0; row < block.row_count; ++row) {
      const auto term = static_cast<uint32_t>(block.first_row + row);
      const std::span<const uint32_t> gates = finder.list_gates<true>(get_modes(row));
      links_.branch_totals[term] = sum_branches(weights_.gate_angles, gates);
      size_codes[row] = get_size_code(term);
      scratch.writer.set_source(get_modes(row), size_codes[row]);
      hash_source(get_modes(row), scratch);
      scratch.lookups.set_end(router_.route_branches(
          get_modes(row), gates, finder, scratch.remote_branches, scratch.lookups.reserve_tail(gates.size()),
          [&](size_t index) { return make_tag(row, gates[index], scratch.hash_changes); },
          [&](size_t index, uint32_t owner) {
            scratch.writer.add_branch(owner, finder.get_positions()[index]);
            scratch.requests[owner].push_back({term, gates[index]});
          }));
      if (scratch.lookups.size() < kBatchLookupCount && row + 1 < block.row_count) continue;
      resolve_lookups(
          scratch, get_modes, [&](uint32_t source, const LocalBranch& lookup, uint8_t flags, uint32_t column) {
            if (flags == kIsVanishing) {
              links_.branch_totals[block.first_row + source].effective_angles.add_multiple(
                  weights_.gate_angles[lookup.gate], -1);
            } else {
              scratch.parts[2 * branches_.get_gates()[lookup.gate].layer + ((flags & kIsLeaf) != 0 ? 1 : 0)].push_back(
                  {column, source, get_weight_index(lookup.gate, size_codes[source], flags)});
            }
          });
    }
  }

  // `first_block` is below `stride`.
  void link_blocks(size_t first_block, size_t stride) {
    const size_t task_count = (blocks_.get_source_block_count() + stride - 1 - first_block) / stride;
    context_.pool.run_tasks(task_count, [&](size_t task, uint32_t thread_index) {
      check_cancellation(context_.pool.get_cancellation_flag());
      Scratch& scratch = scratch_[thread_index];
      RowBlock& block = blocks_[first_block + task * stride];
      run_vectorized(context_.instruction_set, [&] { link_block(block, scratch); });
      for (size_t part = 0; part < scratch.parts.size(); ++part)
        block.offsets[part + 1] = block.offsets[part] + scratch.parts[part].size();
      Buffer<Entry>& entries = links_.block_entries[first_block + task * stride];
      entries.assign_zeros(block.offsets[scratch.parts.size()]);
      block.entries = entries.data();
      for (size_t part = 0; part < scratch.parts.size(); ++part) {
        std::ranges::copy(scratch.parts[part], block.entries + block.offsets[part]);
        scratch.parts[part].clear();
      }
    });
  }

  // Appends the BranchFlags of each branch to the replies.
  void answer_sources(std::span<const BranchReader::Source> sources, Scratch& scratch) const {
    BranchFinder& finder = scratch.finder;
    size_t linked_source = SIZE_MAX;
    size_t first_link = 0;
    for (size_t index = 0; index < sources.size(); ++index) {
      if (sources[index].tag >= weights_.orbit_sizes.size())
        throw std::runtime_error("a message has an invalid orbit size");
      hash_source(sources[index].modes, scratch);
      LocalBranch* end = scratch.lookups.reserve_tail(sources[index].gates.size());
      for (const uint32_t gate : sources[index].gates) {
        BranchRouter::locate_branch(finder, gate, *end);
        end->tag = make_tag(index, gate, scratch.hash_changes);
        ++end;
      }
      scratch.lookups.set_end(end);
      if (scratch.lookups.size() < kBatchLookupCount && index + 1 < sources.size()) continue;
      const size_t first_reply = scratch.replies.size();
      scratch.replies.resize(first_reply + scratch.lookups.size());
      resolve_lookups(
          scratch, [&](size_t source) { return sources[source].modes; },
          [&](size_t source, const LocalBranch& lookup, uint8_t flags, uint32_t column) {
            scratch.replies[first_reply + (&lookup - scratch.lookups.data())] = flags;
            if (std::exchange(linked_source, source) != source) first_link = scratch.links.size();
            if (flags != kIsVanishing)
              append_link(column, lookup.gate, sources[source].tag, flags, first_link, scratch);
          });
    }
  }

  void record_reply(const Inbox::SectionView& reply, std::span<Request> requests, Scratch& scratch) {
    ByteReader reader(reply.bytes);
    if (const uint64_t count = reader.read_varint(); count != requests.size()) {
      throw AccountingError(
          fmt::format("worker {} has answered {} branches; expected {}", reply.peer, count, requests.size()));
    }
    scratch.replies.resize(requests.size());
    read_integers(context_.instruction_set, reader, scratch.replies);
    // The flags are unpredictable, so no jump depends on whether they are 0.
    size_t known_count = 0;
    for (size_t index = 0; index < requests.size(); ++index) {
      const uint32_t flags = scratch.replies[index];
      requests[known_count] = requests[index];
      scratch.replies[known_count] = flags;
      known_count += flags != 0 ? 1 : 0;
    }
    Buffer<RemoteLink>& links = scratch.links;
    size_t first_link = 0;
    for (size_t index = 0; index < known_count; ++index) {
      const auto [source, gate] = requests[index];
      const auto flags = static_cast<uint8_t>(scratch.replies[index]);
      first_link = std::max(first_link, links.size() * (index > 0 && source != requests[index - 1].source ? 1 : 0));
      if ((flags & kIsSelected) != 0) append_link(source, gate, get_size_code(source), flags, first_link, scratch);
      if (flags != kIsVanishing) continue;
      // The replies of several peers may name one source.
      AngleSums& angles = links_.branch_totals[source].effective_angles;
      std::atomic_ref(angles.squares) -= weights_.gate_angles[gate].squares;
      std::atomic_ref(angles.magnitudes) -= weights_.gate_angles[gate].magnitudes;
    }
    RemoteLink* end = links.data();
    for (const RemoteLink link : links) {
      *end = link;
      end += link.is_first | link.has_leaf;
    }
    links.set_end(end);
  }

  // Calls `fill_links(section index, scratch)` for each section, and stores the scratch's links as a new list.
  template <typename LinkFiller>
  void add_link_lists(const Inbox& inbox, bool has_local_sources, const LinkFiller& fill_links) {
    const size_t first_list = links_.remote_links.size();
    for (const Inbox::SectionView& section : inbox.get_sections())
      links_.remote_links.push_back({Buffer<RemoteLink>(context_.budget), section.peer, has_local_sources});
    context_.pool.run_tasks(inbox.get_sections().size(), [&](size_t section, uint32_t thread_index) {
      Scratch& scratch = scratch_[thread_index];
      Buffer<RemoteLink>& links = scratch.links;
      links.clear();
      scratch.first_link_ends.assign(branches_.get_layers().size(), 0);
      fill_links(section, scratch);
      Buffer<RemoteLink>& stored_links = links_.remote_links[first_list + section].links;
      stored_links.assign_zeros(links.size());
      std::ranges::copy(links, stored_links.begin());
    });
  }

  Exchange send_branches() {
    context_.pool.run_tasks(scratch_.size(),
                            [&](size_t thread, uint32_t) { scratch_[thread].writer.encode_batches(); });
    std::vector<Section> sections;
    std::vector<Buffer<Request>> requests;
    for (uint32_t peer = 0; peer < context_.workers.get_size(); ++peer) {
      for (size_t thread = 0; thread < scratch_.size(); ++thread) {
        if (scratch_[thread].requests[peer].empty()) continue;
        sections.push_back(scratch_[thread].writer.take_section(peer));
        requests.push_back(std::exchange(scratch_[thread].requests[peer], Buffer<Request>(context_.budget)));
      }
    }
    return {PendingInbox(context_, std::move(sections)), std::move(requests)};
  }

  // Returns the exchange of the replies.
  PendingInbox answer_branches(PendingInbox pending) {
    const Inbox inbox(context_, std::move(pending));
    std::vector<Section> replies(inbox.get_sections().size());
    add_link_lists(inbox, false, [&](size_t index, Scratch& scratch) {
      scratch.replies.clear();
      for (ByteReader reader(inbox.get_sections()[index].bytes); !reader.is_at_end();) {
        const std::span<const BranchReader::Source> sources = scratch.reader.read_batch(reader);
        run_vectorized(context_.instruction_set, [&] { answer_sources(sources, scratch); });
      }
      replies[index].peer = inbox.get_sections()[index].peer;
      append_varint(replies[index].bytes, scratch.replies.size());
      append_integers(context_.instruction_set, scratch.replies, replies[index].bytes);
    });
    return {context_, std::move(replies)};
  }

  void record_replies(Exchange& exchange) {
    const Inbox inbox(context_, std::move(exchange.inbox));
    if (inbox.get_sections().size() != exchange.requests.size()) {
      throw AccountingError(fmt::format("the other workers have answered {} sections of branches; expected {}",
                                        inbox.get_sections().size(), exchange.requests.size()));
    }
    add_link_lists(inbox, true, [&](size_t index, Scratch& scratch) {
      record_reply(inbox.get_sections()[index], exchange.requests[index], scratch);
    });
  }

  const MatrixContext& context_;
  const BranchTable& branches_;
  const TermList& terms_;
  WeightLayout weights_;
  RowBlockList& blocks_;
  BranchRouter router_;
  StabilizerFilter stabilizers_;
  TermIndex index_;
  SourceLinks links_;
  PerThread<Scratch> scratch_;
};

}  // namespace

SourceLinks link_sources(const MatrixContext& context, const BranchTable& branches, const TermList& terms,
                         const TermMap* map, const WeightLayout& weights, RowBlockList& blocks) {
  const Phase phase("linking", terms.source_count);
  return SourceLinker(context, branches, terms, map, weights, blocks).link_all_sources();
}

}  // namespace paulimesh::matrix
