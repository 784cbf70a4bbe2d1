#include "engine/steps/operator_io.h"

#include <fmt/format.h>

#include "engine/orbits/string_mapper.h"
#include "engine/state/schedule.h"
#include "engine/streaming/bucket_rewriter.h"
#include "engine/terms/chunk_codec.h"
#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

constexpr char kPackedChunk = 'P';
constexpr char kRecordChunk = 'T';  // Only earlier releases write it.
constexpr char kMapChunk = 'M';
// Of a chunk's records before packing.
constexpr size_t kMaxChunkBytes = 1 << 20;
constexpr size_t kMinChunkBytes = 64 << 10;
// The records, the codec's buffers and the packed chunk, over the records.
constexpr size_t kChunkMemoryFactor = 5;

// Collects and packs the terms of one thread.
struct alignas(kCacheLineBytes) ThreadChunk {
  // Returns room for `byte_count` bytes after the records.
  char* reserve_tail(size_t byte_count) {
    if (size + byte_count > records.size()) records.resize(size + byte_count + kMinChunkBytes);
    return &records[size];
  }
  void set_end(const char* end) { size = end - records.data(); }

  std::string records;
  size_t size = 0;
  std::optional<ChunkCodec> codec;
  std::string packed;
};
struct alignas(kCacheLineBytes) ThreadDigest : std::array<uint64_t, 2> {};
struct alignas(kCacheLineBytes) ThreadNorm {
  WideFixedPoint value = 0;
};

// Each half of the digest is a sum of hashes, so it changes with any bit of any term.
void add_to_digest(uint64_t key_hash, double coefficient, std::array<uint64_t, 2>& digest) {
  const auto bits = std::bit_cast<uint64_t>(coefficient + 0.0);  // Adding zero removes the sign of a zero.
  const uint64_t first = mix_bits(key_hash + mix_bits(bits));
  digest[0] += first;
  digest[1] += mix_bits(first ^ key_hash);
}

void add_term_to_digest(const KeyFormat& format, const PackedKey& key, const double* columns,
                        std::array<uint64_t, 2>& digest) {
  add_to_digest(KeyFormat::hash_words(format.get_words(key), format.get_word_count(format.get_size_class(key))),
                columns[kCoefficientColumn], digest);
}

std::array<uint64_t, 2> sum_digests(const std::vector<ThreadDigest>& digests, std::array<uint64_t, 2> total = {}) {
  for (const ThreadDigest& digest : digests) total = {total[0] + digest[0], total[1] + digest[1]};
  return total;
}

template <typename Range>
void add_words(uint64_t& hash, const Range& words) {
  for (const uint64_t word : words) hash = mix_bits(hash + 1) ^ word;
}

// Returns the chunk size. Chunks of the smallest size fit the memory that a worker withholds from its budget for each
// thread, so a full worker can still save.
size_t reserve_chunk_memory(const WorkerOperator& state, Reservation& reservation) {
  const size_t memory_factor = kChunkMemoryFactor * state.pool.get_thread_count();
  const size_t chunk_bytes = std::min<uint64_t>(kMaxChunkBytes, state.budget.get_free_bytes() / 4 / memory_factor);
  try {
    reservation.set_bytes(memory_factor * chunk_bytes);
  } catch (const LimitExceeded&) {
    return kMinChunkBytes;
  }
  return std::max(chunk_bytes, kMinChunkBytes);
}

void import_chunk(WorkerOperator& state, std::string_view chunk, ChunkCodec& codec,
                  const std::function<void(std::string_view records)>& store_records) {
  if (chunk.starts_with(kMapChunk)) {
    state.ownership.emplace(decode_partition_map(chunk.substr(1), state.format.get_mode_count()), state.format);
  } else if (chunk.starts_with(kPackedChunk)) {
    codec.unpack_records(chunk.substr(1), store_records);
  } else if (chunk.starts_with(kRecordChunk)) {
    store_records(chunk.substr(1));
  } else {
    throw std::runtime_error("a checkpoint chunk has an unknown kind");
  }
}

void visit_chunk_records(WorkerOperator& state, const std::function<std::optional<std::string>()>& read_chunk,
                         const std::function<void(std::string_view records, uint32_t thread_index)>& visit_records) {
  std::atomic<bool> has_failed = false;
  state.pool.run_tasks(state.pool.get_thread_count(), [&](size_t, uint32_t thread_index) {
    try {
      ChunkCodec codec(state.format, state.layout.get_column_count());
      for (auto chunk = read_chunk(); chunk && !has_failed; chunk = read_chunk())
        import_chunk(state, *chunk, codec, [&](std::string_view records) { visit_records(records, thread_index); });
    } catch (const std::exception&) {
      has_failed = true;
      throw;
    }
  });
}

}  // namespace

void export_chunks(WorkerOperator& state, const BucketedTerms* buckets,
                   const std::function<void(std::string_view chunk)>& write_chunk) {
  if (state.ownership && state.workers.get_rank() == 0)
    write_chunk(kMapChunk + encode_partition_map(state.ownership->get_map()));
  const TermStore& store = state.table->get_store();
  const RecordCodec codec(state.format, state.layout.get_column_count());
  MemoryBudget chunk_budget(UINT64_MAX, &state.budget, MemoryUse::kCache);
  Reservation reservation(chunk_budget);
  const size_t chunk_bytes = reserve_chunk_memory(state, reservation);
  std::vector<ThreadChunk> chunks(state.pool.get_thread_count());
  const auto flush_chunk = [&](ThreadChunk& chunk) {
    if (chunk.size == 0) return;
    if (!chunk.codec) chunk.codec.emplace(state.format, state.layout.get_column_count());
    chunk.packed = kPackedChunk;
    chunk.codec->pack_records({chunk.records.data(), std::exchange(chunk.size, 0)}, chunk.packed);
    write_chunk(chunk.packed);
  };
  const auto export_term = [&](const PackedKey& key, const double* columns, uint32_t thread_index) {
    ThreadChunk& chunk = chunks[thread_index];
    chunk.set_end(codec.write_record(key, columns, chunk.reserve_tail(codec.get_max_bytes(key))));
    if (chunk.size >= chunk_bytes) flush_chunk(chunk);
  };
  const auto export_block = [&](TermId block, uint32_t thread_index) {
    ThreadChunk& chunk = chunks[thread_index];
    const size_t word_count = store.get_column_count() + state.format.get_word_count(store.get_size_class(block));
    char* output = chunk.reserve_tail(kBlockSize * (1 + sizeof(uint64_t) * word_count) + sizeof(PackedKey));
    store.visit_block(block, [&](TermId id) {
      if (state.count_strings(id) != 0) output = codec.write_record(store.get_key(id), store.get_columns(id), output);
    });
    chunk.set_end(output);
    if (chunk.size >= chunk_bytes) flush_chunk(chunk);
  };
  buckets != nullptr ? buckets->visit_terms(export_term) : state.table->visit_blocks(export_block);
  for (ThreadChunk& chunk : chunks) flush_chunk(chunk);
}

void import_chunks(WorkerOperator& state, BucketedTerms* buckets,
                   const std::function<std::optional<std::string>()>& read_chunk) {
  state.table->drop_index();
  std::optional<BucketRewriter> rewriter;
  if (buckets != nullptr) rewriter.emplace(*buckets, buckets->get_order()).keep_terms();
  visit_chunk_records(state, read_chunk, [&](std::string_view records, uint32_t thread_index) {
    if (rewriter) return rewriter->add_records(records, thread_index);
    state.store_records(records, thread_index);
  });
  if (rewriter) rewriter->finish_pass();
}

std::array<uint64_t, 2> hash_chunks(WorkerOperator& state,
                                    const std::function<std::optional<std::string>()>& read_chunk) {
  const RecordCodec codec(state.format, state.layout.get_column_count());
  std::vector<ThreadDigest> thread_digests(state.pool.get_thread_count());
  visit_chunk_records(state, read_chunk, [&](std::string_view records, uint32_t thread_index) {
    codec.visit_records(records, [&](const PackedKey& key, const double* columns) {
      add_term_to_digest(state.format, key, columns, thread_digests[thread_index]);
    });
  });
  return sum_digests(thread_digests);
}

const Basis& get_stored_basis(const Program& program, uint64_t step_index) {
  if (step_index == 0) return *program.initial_basis;
  const ScheduledStep last_step = get_scheduled_step(program, step_index - 1);
  // The number of the program's steps that are applied and not inverted.
  const size_t applied_count = last_step.program_step + (last_step.is_backward ? 0 : 1);
  return applied_count == 0 ? *program.initial_basis : *program.steps[applied_count - 1].basis;
}

std::optional<uint64_t> compute_frame_hash(const Program& program, uint64_t step_index, double scale) {
  if (program.arithmetic_version < 5) return std::nullopt;
  const Basis& basis = get_stored_basis(program, step_index);
  uint64_t hash = std::bit_cast<uint64_t>(scale) + static_cast<uint64_t>(basis.algebra);
  for (const PauliString& mode : basis.modes) {
    add_words(hash, mode.x);
    add_words(hash, mode.z);
    add_words(hash, std::array{mode.phase});
  }
  for (const ModePermutation& element : program.symmetry.elements) add_words(hash, element.images);
  return mix_bits(hash);
}

WideFixedPoint compute_squared_norm(WorkerOperator& state, const BucketedTerms* buckets) {
  const TermStore& store = state.table->get_store();
  std::vector<ThreadNorm> thread_norms(state.pool.get_thread_count());
  const auto add_term = [&](const PackedKey& /*key*/, const double* columns, uint32_t thread_index) {
    thread_norms[thread_index].value +=
        convert_to_wide_fixed_point(columns[kCoefficientColumn] * columns[kCoefficientColumn]);
  };
  const auto add_block = [&](TermId block, uint32_t thread_index) {
    store.visit_block(block, [&](TermId id) { add_term({}, store.get_columns(id), thread_index); });
  };
  buckets != nullptr ? buckets->visit_terms(add_term) : state.table->visit_blocks(add_block);
  WideFixedPoint norm = 0;
  for (const ThreadNorm& thread_norm : thread_norms) norm += thread_norm.value;
  std::vector<uint64_t> words(kWideWordCount);
  split_into_words(norm, words.data());
  state.workers.sum_words(words);
  return join_words(words.data());
}

std::string compute_operator_digest(WorkerOperator& state, const BucketedTerms* buckets, const SymmetryGroup& symmetry,
                                    std::optional<uint64_t> frame_hash, const std::array<uint64_t, 2>& chunk_hash) {
  const TermStore& store = state.table->get_store();
  std::vector<ThreadDigest> thread_digests(state.pool.get_thread_count());
  const auto add_term = [&](const PackedKey& key, const double* columns, uint32_t thread_index) {
    add_term_to_digest(state.format, key, columns, thread_digests[thread_index]);
  };
  const auto add_block = [&](TermId block, uint32_t thread_index) {
    ThreadDigest digest = thread_digests[thread_index];
    store.visit_block(block, [&](TermId id) {
      if (state.count_strings(id) == 0) return;
      add_to_digest(
          KeyFormat::hash_words(store.get_key_words(id), state.format.get_word_count(store.get_size_class(id))),
          store.get_columns(id)[kCoefficientColumn], digest);
    });
    thread_digests[thread_index] = digest;
  };
  buckets != nullptr ? buckets->visit_terms(add_term) : state.table->visit_blocks(add_block);
  if (state.workers.get_rank() == 0) {
    add_to_digest(0, state.identity_coefficient, thread_digests[0]);
    if (frame_hash) {
      for (const ModePermutation& element : symmetry.elements) {
        add_words(*frame_hash, element.is_negated);
        add_words(*frame_hash, std::array{element.negates_observable});
      }
      add_to_digest(mix_bits(*frame_hash), 1, thread_digests[0]);
    }
    LongKeyWords long_words;
    for (const CompiledTerm& term : state.conserved_terms)
      add_term(state.format.pack_modes(term.modes, long_words.data()), &term.coefficient, 0);
  }
  const std::array<uint64_t, 2> local_sum = sum_digests(thread_digests, chunk_hash);
  std::vector<uint64_t> total(local_sum.begin(), local_sum.end());
  state.workers.sum_words(total);
  return fmt::format("{:016x}{:016x}", total[0], total[1]);
}

void visit_pauli_terms(const WorkerOperator& state, const BucketedTerms* buckets, const Basis& basis, double scale,
                       const std::function<void(const SparsePauli& pauli, double coefficient)>& visit_term) {
  if (state.workers.get_rank() == 0 && state.identity_coefficient != 0)
    visit_term({}, state.identity_coefficient / scale);
  const TermStore& store = state.table->get_store();
  ModeList modes;
  PauliString product;
  const auto visit_string = [&](const ModeList& string, double coefficient) {
    basis.multiply_modes(string, product);
    visit_term(product.list_factors(), coefficient / (product.phase == 0 ? scale : -scale));
  };
  if (state.workers.get_rank() == 0) {
    for (const CompiledTerm& term : state.conserved_terms) visit_string(term.modes, term.coefficient * scale);
  }
  std::optional<StringMapper> mapper;
  if (state.orbits) mapper.emplace(*state.orbits);
  const auto visit_orbit = [&](const PackedKey& key, const double* columns, uint32_t /*thread_index*/) {
    state.format.unpack_modes(key, modes);
    const double coefficient = columns[kCoefficientColumn];
    if (!mapper) return visit_string(modes, coefficient);
    for (const auto& [image, is_negative] : mapper->list_orbit(modes))
      visit_string(image, is_negative ? -coefficient : coefficient);
  };
  if (buckets != nullptr) return buckets->visit_terms_serially(visit_orbit);
  for (const TermId block : store.get_blocks()) {
    store.visit_block(block, [&](TermId id) {
      if (state.count_strings(id) != 0) visit_orbit(store.get_key(id), store.get_columns(id), 0);
    });
  }
}

}  // namespace paulimesh
