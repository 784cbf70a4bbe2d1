#include "engine/matrix/operator_digest.h"

#include <fmt/format.h>

#include "base/arithmetic.h"
#include "engine/matrix/term_chunks.h"
#include "engine/matrix/worker_exchange.h"

namespace paulimesh::matrix {

void add_term_hash(const Fingerprint& fingerprint, uint64_t bits, DigestSum& sum) {
  const uint64_t hash = mix_bits(fingerprint.second + mix_bits(bits));
  sum[0] += hash;
  sum[1] += mix_bits(hash ^ fingerprint.first);
}

void add_chunk_to_digest(const OrbitHasher& hasher, std::string_view chunk, DigestSum& sum) {
  TermRecord record;
  for (ByteReader reader(parse_term_chunk(chunk).records); !reader.is_at_end();) {
    read_term_record(reader, hasher.get_orbits().get_mode_count(), record);
    if (record.value != 0) add_term_hash(hasher.hash_string(record.modes), record.value, sum);
  }
}

std::string compute_digest(const MatrixContext& context, const Program& program, const Basis& basis,
                           const TermList& terms, int unit_exponent, DigestSum chunk_sum) {
  constexpr size_t kMinRangeSize = 4096;
  PerThread<DigestSum> thread_sums(context.pool);
  context.pool.run_ranges(terms.size(), kMinRangeSize, [&](size_t begin, size_t end, uint32_t thread_index) {
    for (size_t index = begin; index < end; ++index) {
      if (terms.values[index] != 0)
        add_term_hash(context.hasher.hash_string(terms.get_modes(index)), terms.values[index],
                      thread_sums[thread_index]);
    }
  });
  for (size_t thread = 0; thread < thread_sums.size(); ++thread)
    chunk_sum = {chunk_sum[0] + thread_sums[thread][0], chunk_sum[1] + thread_sums[thread][1]};
  DigestSum sum = sum_over_workers(context.workers, chunk_sum);
  add_term_hash({}, std::bit_cast<uint64_t>(program.identity_coefficient + 0.0), sum);
  for (const CompiledTerm& term : program.conserved_terms)
    add_term_hash(context.hasher.hash_string(term.modes), std::bit_cast<uint64_t>(term.coefficient), sum);

  // What gives the keys and the values their meaning.
  uint64_t frame_hash = 2 * static_cast<uint64_t>(unit_exponent) + static_cast<uint64_t>(basis.algebra);
  const auto add_words = [&](const auto&... ranges) {
    (std::ranges::for_each(ranges, [&](uint64_t word) { frame_hash = mix_bits(frame_hash + 1) ^ word; }), ...);
  };
  for (const PauliString& mode : basis.modes) add_words(mode.x, mode.z, std::array{mode.phase});
  for (const ModePermutation& element : program.symmetry.elements)
    add_words(element.images, element.is_negated, std::array{element.negates_observable});
  add_term_hash({0, 1}, frame_hash, sum);
  return fmt::format("{:016x}{:016x}", sum[0], sum[1]);
}

}  // namespace paulimesh::matrix
