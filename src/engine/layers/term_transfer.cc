#include "engine/layers/term_transfer.h"

#include <algorithm>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "engine/layers/task_exchange.h"
#include "engine/matrix/chunk_streams.h"
#include "engine/matrix/placement/placement_sample.h"
#include "engine/matrix/term_chunks.h"
#include "engine/matrix/worker_exchange.h"
#include "engine/orbits/string_mapper.h"
#include "engine/terms/term_record.h"

namespace paulimesh::layers {
namespace {

// Finds the representative that PartnerLocator would, for one thread.
struct OrbitConverter {
  explicit OrbitConverter(const LayerContext& context)
      : mapper(context.hasher.get_orbits()), hashes(context.hasher.get_hash_count()) {}

  void append_term(LayerContext& context, Value value, uint32_t thread_index) {
    const uint32_t order = context.hasher.get_order();
    context.hasher.hash_images(modes, hashes.data());
    const auto get_hashes = [&](uint32_t element) { return std::pair(hashes[element], hashes[order + element]); };
    uint32_t least_element = 0;
    uint32_t stabilizer_order = 1;
    for (uint32_t element = 1; element < order; ++element) {
      if (get_hashes(element) > get_hashes(least_element)) continue;
      stabilizer_order = get_hashes(element) == get_hashes(least_element) ? stabilizer_order + 1 : 1;
      if (stabilizer_order == 1) least_element = element;
    }
    const SignedString image = mapper.map_string(least_element, modes);
    context.store->append_term(thread_index, image.modes,
                               context.store->get_orbit_sizes().find_code(order / stabilizer_order),
                               image.is_negative ? -value : value);
  }

  StringMapper mapper;
  std::vector<uint64_t> hashes;
  ModeList modes;
};

constexpr uint32_t kTransferBlockCount = 32;  // Of one task.
constexpr uint32_t kTransferTaskCount = kSlabBlockCount / kTransferBlockCount;

// Calls `visit_term(term, slot)` for the nonzero terms of `block_count` blocks, as far as they exist.
template <typename Visitor>
void visit_task_terms(const SlotStore& store, size_t first_block, size_t block_count, const Visitor& visit_term) {
  const size_t end_slot = std::min<size_t>(first_block + block_count, store.get_block_count()) * kBlockSize;
  for (size_t slot = first_block * kBlockSize; slot < end_slot; ++slot) {
    if (store.get_value(slot) != 0)
      visit_term(PackedTerm{store.get_key(slot), store.get_block(slot).orbit_code, store.get_value(slot)}, slot);
  }
}

// Writes the terms of these blocks that `map` assigns to other workers to `sections`, and returns their number. Calls
// `visit_term(term, slot, is_sent)` for each term.
template <typename Visitor>
uint64_t route_terms(const LayerContext& context, const std::optional<matrix::TermMap>& map, size_t first_block,
                     size_t block_count, TaskSectionWriter& sections, const Visitor& visit_term) {
  const SlotStore& store = *context.store;
  const uint32_t rank = context.workers.get_rank();
  std::vector<ByteWriter> writers(context.workers.get_size());
  ModeList modes(context.get_mode_count());
  uint64_t sent_count = 0;
  visit_task_terms(store, first_block, block_count, [&](const PackedTerm& term, Slot slot) {
    const uint32_t owner =
        map ? matrix::find_term_owner(*map, context.hasher, store.get_packer().unpack_modes(term.key, modes.data()))
            : rank;
    if (owner != rank) {
      write_packed_term(store, term, writers[owner]);
      ++sent_count;
    }
    visit_term(term, slot, owner != rank);
  });
  for (uint32_t peer = 0; peer < writers.size(); ++peer) {
    if (!writers[peer].get_bytes().empty()) sections.write_section(peer, {writers[peer].get_bytes()});
  }
  return sent_count;
}

// Collective. Calls `route_batch(index, sections)` and `receive_batch(exchange)` for each batch of kTransferTaskCount
// tasks. One batch is in transit while the next is routed.
template <typename Router, typename Receiver>
void exchange_batches(const LayerContext& context, uint64_t batch_count, const Router& route_batch,
                      const Receiver& receive_batch) {
  const std::vector<bool> all_workers(context.workers.get_size(), true);
  std::deque<TaskExchange> exchanges;
  for (uint64_t batch = 0; batch <= batch_count; ++batch) {
    if (batch < batch_count) {
      TaskSectionWriters sections(context.pool, context.workers.get_size());
      route_batch(batch, sections);
      exchanges.emplace_back(context, kTransferTaskCount, std::move(sections), all_workers, all_workers);
    }
    if (batch == 0) continue;
    exchanges.front().receive_sections();
    receive_batch(exchanges.front());
    exchanges.pop_front();
  }
}

// A term may return to its old slot, so repeating a call changes nothing.
void insert_section_terms(const LayerContext& context, std::string_view section, uint32_t thread_index) {
  constexpr size_t kInsertionBatchSize = 64;
  SlotStore& store = *context.store;
  ModeList modes(context.get_mode_count());
  std::vector<std::pair<PackedTerm, uint64_t>> terms;
  for (ByteReader reader(section); !reader.is_at_end(); terms.clear()) {
    while (!reader.is_at_end() && terms.size() < kInsertionBatchSize) {
      const PackedTerm term = read_packed_term(store, reader, modes);
      terms.emplace_back(term, SlotIndex::hash_bytes(term.key.bytes, store.get_packer().count_bytes(term.key.length)));
      context.index.prefetch_bucket(terms.back().second);
    }
    for (const auto& [term, hash] : terms) {
      const auto has_key = [&, key = term.key](Slot candidate) { return store.has_key(candidate, key); };
      if (const std::optional<Slot> slot = context.index.find_slot(hash, has_key)) {
        store.get_value(*slot) = term.value;
      } else {
        context.index.insert_slot(hash, store.append_term(thread_index, term.key, term.orbit_code, term.value));
      }
    }
  }
}

}  // namespace

void append_table_terms(LayerContext& context, const ThreadPool& pool, const TermSet& terms, double factor) {
  context.store->reserve_threads(pool.get_thread_count());
  matrix::PerThread<OrbitConverter> converters(pool, context);
  terms.visit_terms([&](const PackedKey& key, const double* columns, uint32_t thread_index) {
    const auto value = static_cast<Value>(matrix::round_to_integer(columns[kCoefficientColumn] * factor));
    if (value == 0) return;
    terms.get_format().unpack_modes(key, converters[thread_index].modes);
    converters[thread_index].append_term(context, value, thread_index);
  });
}

void move_terms_to_table(LayerContext& context, ThreadPool& pool, TermSet& terms, double factor) {
  SlotStore& store = *context.store;
  const KeyFormat& format = terms.get_format();
  const RecordCodec codec(format, 1);
  terms.insert_terms([&](const TermSet::RecordSink& add_records) {
    for (size_t slab = 0; slab * kSlabBlockCount < store.get_block_count(); ++slab) {
      pool.run_tasks(kTransferTaskCount, [&](size_t task, uint32_t thread_index) {
        StringMapper mapper(context.hasher.get_orbits());
        ModeList modes(context.get_mode_count());
        LongKeyWords long_words;
        std::string records;
        visit_task_terms(store, slab * kSlabBlockCount + task * kTransferBlockCount, kTransferBlockCount,
                         [&](const PackedTerm& term, Slot) {
                           const Representative image =
                               mapper.find_representative(store.get_packer().unpack_modes(term.key, modes.data()));
                           const double coefficient = (image.is_negative ? -factor : factor) * term.value;
                           codec.append_record(format.pack_modes(image.modes, long_words.data()), &coefficient,
                                               records);
                         });
        add_records(records, thread_index);
      });
      store.release_slab(slab);
    }
  });
}

uint64_t rebuild_store(LayerContext& context, const std::optional<matrix::TermMap>& map) {
  std::unique_ptr<SlotStore> target = context.create_store();
  const uint32_t slab_count = (context.store->get_block_count() + kSlabBlockCount - 1) / kSlabBlockCount;
  const uint64_t batch_count = matrix::maximize_over_workers(context.workers, slab_count);
  matrix::PerThread<uint64_t> sent_counts(context.pool);
  const auto route_slab = [&](uint64_t slab, TaskSectionWriters& sections) {
    context.pool.run_tasks(kTransferTaskCount, [&](size_t task, uint32_t thread_index) {
      const auto copy_own_term = [&](const PackedTerm& term, Slot, bool is_sent) {
        if (!is_sent) target->append_term(thread_index, term.key, term.orbit_code, term.value);
      };
      sections[thread_index].select_task(task);
      sent_counts[thread_index] += route_terms(context, map, slab * kSlabBlockCount + task * kTransferBlockCount,
                                               kTransferBlockCount, sections[thread_index], copy_own_term);
    });
    if (slab < slab_count) context.store->release_slab(slab);
  };
  exchange_batches(context, batch_count, route_slab, [&](const TaskExchange& exchange) {
    context.pool.run_tasks(kTransferTaskCount, [&](size_t task, uint32_t thread_index) {
      ModeList modes(context.get_mode_count());
      for (const PeerSectionView& section : exchange.get_sections(task)) {
        for (ByteReader reader(section.bytes); !reader.is_at_end();) {
          const PackedTerm term = read_packed_term(*target, reader, modes);
          target->append_term(thread_index, term.key, term.orbit_code, term.value);
        }
      }
    });
  });
  context.store = std::move(target);
  return sent_counts.compute_sum();
}

uint64_t transfer_foreign_terms(LayerContext& context, bool is_donor, uint64_t max_slot_count,
                                uint64_t batch_slab_count, const std::function<void()>& enlarge_index) {
  const uint64_t task_block_count = batch_slab_count * kTransferBlockCount;
  matrix::PerThread<uint64_t> sent_counts(context.pool);
  const auto erase_sent_term = [&](const PackedTerm&, Slot slot, bool is_sent) {
    if (is_sent) context.store->get_value(slot) = 0;
  };
  const auto route_batch = [&](uint64_t batch, TaskSectionWriters& sections) {
    if (!is_donor) return;
    context.pool.run_tasks(kTransferTaskCount, [&](size_t task, uint32_t thread_index) {
      sections[thread_index].select_task(task);
      sent_counts[thread_index] +=
          route_terms(context, context.map, (batch * kTransferTaskCount + task) * task_block_count, task_block_count,
                      sections[thread_index], erase_sent_term);
    });
  };
  const auto receive_batch = [&](const TaskExchange& exchange) {
    const auto insert_task_terms = [&](size_t task, uint32_t thread_index) {
      for (const PeerSectionView& section : exchange.get_sections(task))
        insert_section_terms(context, section.bytes, thread_index);
    };
    retry_with_larger_index([&] { context.pool.run_tasks(kTransferTaskCount, insert_task_terms); }, enlarge_index);
  };
  exchange_batches(context, max_slot_count / (batch_slab_count * kSlabSize) + 1, route_batch, receive_batch);
  return sent_counts.compute_sum();
}

void retry_with_larger_index(const std::function<void()>& action, const std::function<void()>& enlarge_index) {
  while (true) {
    try {
      return action();
    } catch (const BlockLimitReached&) {
      enlarge_index();
    }
  }
}

void write_store_chunks(const LayerContext& context, const std::function<void(std::string_view chunk)>& write_chunk) {
  constexpr size_t kMinBlockCount = 32;
  const SlotStore& store = *context.store;
  context.pool.run_ranges(store.get_block_count(), kMinBlockCount, [&](size_t begin, size_t end, uint32_t) {
    matrix::TermChunkWriter writer(context.plan.unit_exponent, write_chunk);
    ModeList modes(context.get_mode_count());
    for (size_t slot = begin * kBlockSize; slot < end * kBlockSize; ++slot) {
      if (store.get_value(slot) == 0) continue;
      writer.append_record(store.get_packer().unpack_modes(store.get_key(slot), modes.data()), store.get_value(slot),
                           store.get_orbit_sizes().get_size(store.get_block(slot).orbit_code));
    }
    writer.flush_chunk();
  });
}

void append_chunk_terms(LayerContext& context, std::string_view chunk, uint32_t thread_index) {
  const matrix::TermChunk terms = matrix::parse_term_chunk(chunk);
  if (terms.unit_exponent != context.plan.unit_exponent)
    throw std::runtime_error("a checkpoint chunk has another unit than this job");
  matrix::TermRecord record;
  for (ByteReader reader(terms.records); !reader.is_at_end();) {
    matrix::read_term_record(reader, context.get_mode_count(), record);
    context.store->append_term(thread_index, record.modes,
                               context.store->get_orbit_sizes().find_code(record.orbit_size), record.value);
  }
}

matrix::DigestSum hash_store_terms(const LayerContext& context) {
  const SlotStore& store = *context.store;
  matrix::PerThread<matrix::DigestSum> sums(context.pool);
  visit_terms(context, store, [&](Slot slot, Value value, uint32_t thread_index) {
    matrix::add_term_hash(context.index.hash_key(store.get_key(slot)), value, sums[thread_index]);
  });
  matrix::DigestSum total{};
  for (size_t thread = 0; thread < sums.size(); ++thread)
    total = {total[0] + sums[thread][0], total[1] + sums[thread][1]};
  return total;
}

}  // namespace paulimesh::layers
