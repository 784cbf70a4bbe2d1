#include "engine/steps/operator_io.h"

#include <fmt/format.h>

#include <cmath>

#include "engine/matrix/term_chunks.h"
#include "engine/terms/chunk_codec.h"
#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

// The digests of earlier arithmetic versions omit the frame.
constexpr uint32_t kFirstFrameHashVersion = 5;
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
  std::optional<StringMapper> mapper;
  ModeList modes;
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

// Returns the chunk size. Chunks of the smallest size fit the memory that a worker withholds from its budget for each
// thread, so a full worker can still save.
size_t reserve_chunk_memory(const ExecutionContext& context, Reservation& reservation) {
  const size_t memory_factor = kChunkMemoryFactor * context.pool.get_thread_count();
  const size_t chunk_bytes = std::min<uint64_t>(kMaxChunkBytes, context.budget.get_free_bytes() / 4 / memory_factor);
  try {
    reservation.set_bytes(memory_factor * chunk_bytes);
  } catch (const LimitExceeded&) {
    return kMinChunkBytes;
  }
  return std::max(chunk_bytes, kMinChunkBytes);
}

void unpack_term_chunk(std::string_view chunk, ChunkCodec& codec, const ChunkCodec::RecordBatchSink& sink) {
  if (chunk.starts_with(kPackedChunk)) {
    codec.unpack_records(chunk.substr(1), sink);
  } else if (chunk.starts_with(kRecordChunk)) {
    sink(chunk.substr(1));
  } else {
    throw std::runtime_error("a checkpoint chunk has an unknown kind");
  }
}

// A partition map among the chunks replaces that of `context`.
void visit_chunk_records(ExecutionContext& context, const KeyFormat& format, ColumnLayout layout,
                         const ChunkSource& read_chunk, const TermSet::RecordSink& visit_records) {
  std::atomic<bool> has_failed = false;
  context.pool.run_tasks(context.pool.get_thread_count(), [&](size_t, uint32_t thread_index) {
    try {
      ChunkCodec codec(format, layout.get_column_count());
      for (auto chunk = read_chunk(); chunk && !has_failed; chunk = read_chunk()) {
        if (chunk->starts_with(kMapChunk)) {
          context.ownership.emplace(decode_partition_map(chunk->substr(1), format.get_mode_count()), format);
        } else {
          unpack_term_chunk(*chunk, codec, [&](std::string_view records) { visit_records(records, thread_index); });
        }
      }
    } catch (const std::exception&) {
      has_failed = true;
      throw;
    }
  });
}

}  // namespace

void export_chunks(ExecutionContext& context, const TermSet& terms,
                   const std::function<void(std::string_view chunk)>& write_chunk) {
  if (context.ownership && context.workers.get_rank() == 0)
    write_chunk(kMapChunk + encode_partition_map(context.ownership->get_map()));
  const uint32_t column_count = terms.get_layout().get_column_count();
  const RecordCodec codec(terms.get_format(), column_count);
  MemoryBudget chunk_budget(UINT64_MAX, &context.budget, MemoryUse::kCache);
  Reservation reservation(chunk_budget);
  const size_t chunk_bytes = reserve_chunk_memory(context, reservation);
  std::vector<ThreadChunk> chunks(context.pool.get_thread_count());
  const auto flush_chunk = [&](ThreadChunk& chunk) {
    if (chunk.size == 0) return;
    if (!chunk.codec) chunk.codec.emplace(terms.get_format(), column_count);
    chunk.packed = kPackedChunk;
    chunk.codec->pack_records({chunk.records.data(), std::exchange(chunk.size, 0)}, chunk.packed);
    write_chunk(chunk.packed);
  };
  terms.visit_terms([&](const PackedKey& key, const double* columns, uint32_t thread_index) {
    ThreadChunk& chunk = chunks[thread_index];
    chunk.set_end(codec.write_record(key, columns, chunk.reserve_tail(codec.get_max_bytes(key))));
    if (chunk.size >= chunk_bytes) flush_chunk(chunk);
  });
  for (ThreadChunk& chunk : chunks) flush_chunk(chunk);
}

void import_chunks(ExecutionContext& context, TermSet& terms, const ChunkSource& read_chunk) {
  terms.insert_terms([&](const TermSet::RecordSink& add_records) {
    visit_chunk_records(context, terms.get_format(), terms.get_layout(), read_chunk, add_records);
  });
}

std::array<uint64_t, 2> hash_chunks(ExecutionContext& context, const KeyFormat& format, ColumnLayout layout,
                                    const ChunkSource& read_chunk) {
  const RecordCodec codec(format, layout.get_column_count());
  std::vector<ThreadDigest> thread_digests(context.pool.get_thread_count());
  visit_chunk_records(context, format, layout, read_chunk, [&](std::string_view records, uint32_t thread_index) {
    codec.visit_records(records, [&](const PackedKey& key, const double* columns) {
      add_term_to_digest(format, key, columns, thread_digests[thread_index]);
    });
  });
  return sum_digests(thread_digests);
}

WideFixedPoint compute_squared_norm(ExecutionContext& context, const TermSet& terms, const OrbitMap* orbits) {
  std::vector<ThreadNorm> thread_norms(context.pool.get_thread_count());
  terms.visit_terms([&](const PackedKey& key, const double* columns, uint32_t thread_index) {
    ThreadNorm& norm = thread_norms[thread_index];
    uint64_t orbit_size = 1;
    if (orbits != nullptr) {
      if (!norm.mapper) norm.mapper.emplace(*orbits);
      terms.get_format().unpack_modes(key, norm.modes);
      orbit_size = orbits->get_orbit_size(norm.mapper->find_orbit_code(norm.modes));
    }
    norm.value += orbit_size * convert_to_wide_fixed_point(columns[kCoefficientColumn] * columns[kCoefficientColumn]);
  });
  WideFixedPoint norm = 0;
  for (const ThreadNorm& thread_norm : thread_norms) norm += thread_norm.value;
  std::vector<uint64_t> words(kWideWordCount);
  split_into_words(norm, words.data());
  context.workers.sum_words(words);
  return join_words(words.data());
}

std::string compute_operator_digest(ExecutionContext& context, const TermSet& terms, const OperatorFrame& frame,
                                    uint32_t arithmetic_version, const std::array<uint64_t, 2>& chunk_hash) {
  const KeyFormat& format = terms.get_format();
  std::vector<ThreadDigest> thread_digests(context.pool.get_thread_count());
  terms.visit_terms([&](const PackedKey& key, const double* columns, uint32_t thread_index) {
    add_term_to_digest(format, key, columns, thread_digests[thread_index]);
  });
  if (context.workers.get_rank() == 0) {
    add_to_digest(0, frame.identity_coefficient, thread_digests[0]);
    if (arithmetic_version >= kFirstFrameHashVersion)
      add_to_digest(compute_signed_frame_hash(frame), 1, thread_digests[0]);
    LongKeyWords long_words;
    for (const CompiledTerm& term : frame.conserved_terms)
      add_term_to_digest(format, format.pack_modes(term.modes, long_words.data()), &term.coefficient,
                         thread_digests[0]);
  }
  const std::array<uint64_t, 2> local_sum = sum_digests(thread_digests, chunk_hash);
  std::vector<uint64_t> total(local_sum.begin(), local_sum.end());
  context.workers.sum_words(total);
  return fmt::format("{:016x}{:016x}", total[0], total[1]);
}

void visit_pauli_terms(const TermSet& terms, const OperatorFrame& frame, uint32_t rank,
                       const PauliTermVisitor& visit_term) {
  PauliTermDecoder decoder(frame, visit_term);
  if (rank == 0) decoder.visit_unstored_terms();
  ModeList modes;
  terms.visit_terms_serially([&](const PackedKey& key, const double* columns, uint32_t /*thread_index*/) {
    terms.get_format().unpack_modes(key, modes);
    decoder.visit_orbit(modes, columns[kCoefficientColumn]);
  });
}

void visit_chunk_pauli_terms(const ChunkSource& read_chunk, const OperatorFrame& frame,
                             const PauliTermVisitor& visit_term) {
  const KeyFormat format(static_cast<uint32_t>(frame.basis->modes.size()), frame.basis->algebra);
  const RecordCodec record_codec(format, frame.layout.get_column_count());
  ChunkCodec chunk_codec(format, frame.layout.get_column_count());
  PauliTermDecoder decoder(frame, visit_term);
  decoder.visit_unstored_terms();
  matrix::TermRecord record;
  const auto visit_records = [&](std::string_view records) {
    record_codec.visit_records(records, [&](const PackedKey& key, const double* columns) {
      if (frame.layout.get_magnitude(columns) == 0) return;
      format.unpack_modes(key, record.modes);
      decoder.visit_orbit(record.modes, columns[kCoefficientColumn]);
    });
  };
  const auto visit_budget_chunk = [&](const matrix::TermChunk& chunk) {
    for (ByteReader reader(chunk.records); !reader.is_at_end();) {
      matrix::read_term_record(reader, format.get_mode_count(), record);
      if (record.value != 0) decoder.visit_orbit(record.modes, std::ldexp(record.value, chunk.unit_exponent));
    }
  };
  while (const std::optional<std::string> chunk = read_chunk()) {
    if (chunk->starts_with(matrix::kBudgetChunk)) {
      visit_budget_chunk(matrix::parse_term_chunk(*chunk));
    } else if (!chunk->starts_with(kMapChunk)) {
      unpack_term_chunk(*chunk, chunk_codec, visit_records);
    }
  }
}

}  // namespace paulimesh
