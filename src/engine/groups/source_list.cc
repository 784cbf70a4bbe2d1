#include "engine/groups/source_list.h"

#include <emmintrin.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace paulimesh {
namespace {

constexpr uint32_t kMaxSourceDepth = UINT8_MAX;
constexpr size_t kMinBlocksPerRange = 4;
constexpr size_t kPrefetchDistance = 16;

// Returns one bit for each of 64 bytes.
uint64_t find_bytes_at_least(const uint8_t* bytes, uint8_t minimum) {
  uint64_t bits = 0;
  for (size_t offset = 0; offset < 64; offset += sizeof(__m128i)) {
    const __m128i values = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + offset));
    const __m128i is_at_least = _mm_cmpeq_epi8(_mm_max_epu8(values, _mm_set1_epi8(static_cast<char>(minimum))), values);
    bits |= static_cast<uint64_t>(_mm_movemask_epi8(is_at_least)) << offset;
  }
  return bits;
}

// Bounds the depths of terms by their magnitude buckets.
class DepthScale {
 public:
  DepthScale(const TermTable& table, const Truncation& truncation, double max_sine)
      : store_(table.get_store()), truncation_(truncation), max_sine_(max_sine) {
    double strength = 1;
    for (uint32_t depth = 1; depth <= kMaxSourceDepth; ++depth) {
      strength *= max_sine * (1 + 0x1p-50);  // The margin covers the rounding of a bound.
      const uint8_t bucket = table.compute_magnitude_bucket(get_selection_threshold(truncation, strength));
      if (depth <= min_buckets_.size()) min_buckets_[depth - 1] = bucket;
      if (bucket == UINT8_MAX && depth >= min_buckets_.size()) break;
      std::fill(depths_.begin() + bucket, depths_.end(), depth);
    }
  }

  // Returns the terms among the 64 from `first` that may be deeper than their marks.
  [[nodiscard]] uint64_t find_deeper_terms(TermId first, const DepthMarks::Words& marks) const {
    const uint8_t* buckets = store_.get_magnitude_bucket(first);
    uint64_t deeper = 0;
    for (uint32_t index = 0; index < min_buckets_.size(); ++index) {
      const uint64_t deep = find_bytes_at_least(buckets, min_buckets_[index]);
      if (deep == 0) break;
      deeper |= index < marks.size() ? deep & ~marks[index] : deep;
    }
    return deeper;
  }

  [[nodiscard]] uint32_t get_depth(TermId id) const {
    const uint8_t bucket = *store_.get_magnitude_bucket(id);
    if (bucket < UINT8_MAX) [[likely]]
      return depths_[bucket];
    // The last bucket has no upper bound.
    uint32_t depth = 0;
    for (double bound = std::abs(*store_.get_columns(id)); passes_branch_test(bound, max_sine_, truncation_); ++depth)
      bound *= max_sine_;
    return std::min(depth, kMaxSourceDepth);
  }

 private:
  const TermStore& store_;
  const Truncation& truncation_;
  double max_sine_;
  std::array<uint8_t, DepthMarks::kMaxDepth + 1> min_buckets_{};  // For the depths from 1 on.
  std::array<uint8_t, UINT8_MAX + 1> depths_{};
};

// After an eviction, the cache has the pairs next to the large terms, and may lack all others.
void trim_marks(TermId first, const TermStore& store, double eviction_threshold, DepthMarks::Words& marks) {
  uint64_t large_terms = 0;
  for (uint64_t bits = marks[0]; bits != 0; bits &= bits - 1)
    large_terms |= std::abs(*store.get_columns(first + std::countr_zero(bits))) > eviction_threshold ? bits & -bits : 0;
  marks = {large_terms};
}

void scan_block(TermId block, const TermStore& store, const DepthScale& scale, const GroupState& group,
                Buffer<Source>& sources) {
  DepthMarks::Words* block_marks = group.marks ? group.marks->find_words(block) : nullptr;
  for (uint32_t word = 0; word < kBlockSize / 64; ++word) {
    DepthMarks::Words no_marks{};
    DepthMarks::Words& marks = block_marks != nullptr ? block_marks[word] : no_marks;
    for (uint64_t bits = scale.find_deeper_terms(block + word * 64, marks); bits != 0; bits &= bits - 1) {
      const TermId id = block + word * 64 + std::countr_zero(bits);
      const uint32_t depth = scale.get_depth(id);
      for (uint32_t index = 0; index < marks.size(); ++index) marks[index] |= index < depth ? bits & -bits : 0;
      if (depth != 0) sources.push_back({id, 0, depth});
    }
    if (group.eviction_threshold) trim_marks(block + word * 64, store, *group.eviction_threshold, marks);
  }
}

void assign_shards(std::span<Source> sources, const GroupState& group, const WorkerOperator& terms, ModeList& modes) {
  if (sources.empty()) return;
  const TermStore& store = terms.table->get_store();
  const ImageHashes& frame_hashes = group.table.get_frame_hashes();
  std::vector<ShortVector> hashes(frame_hashes.get_vector_count());
  std::vector<ElementIndex> frames(terms.orbits->get_order());
  for (size_t index = 0; index < sources.size(); ++index) {
    __builtin_prefetch(store.get_key_words(sources[std::min(index + kPrefetchDistance, sources.size() - 1)].id));
    terms.format.unpack_modes(store.get_key(sources[index].id), modes);
    frame_hashes.hash_product(modes, nullptr, hashes.data());
    const uint32_t frame_count = frame_hashes.find_least(hashes.data(), frames.data());
    // By a collision of their short hashes, the frames may lead to different cosets. Those share a shard.
    uint64_t hash = UINT64_MAX;
    for (const ElementIndex frame : std::span(frames).first(frame_count))
      hash = std::min(hash, group.table.hash_coset(modes, terms.orbits->get_signed_images(frame)));
    const uint32_t owner = group.layout.worker_count > 1 ? terms.ownership->get_owner(static_cast<Label>(hash)) : 0;
    sources[index].shard = group.layout.choose_shard(owner, hash, frame_count > 1);
  }
}

}  // namespace

void SourceList::find_sources(GroupState& group) {
  while (parts_.size() < terms_.pool.get_thread_count()) parts_.emplace_back(terms_.budget);
  for (Part& part : parts_) part.found.clear();
  const TermStore& store = terms_.table->get_store();
  if (group.marks) group.marks->add_blocks(store);
  const DepthScale scale(*terms_.table, group.truncation, group.table.get_max_sine());
  const std::vector<TermId>& blocks = store.get_blocks();
  // Blocks of similar age have similar numbers of sources, so each task takes blocks of all ages.
  const size_t task_count =
      std::clamp<size_t>(blocks.size() / kMinBlocksPerRange, 1, size_t{4} * terms_.pool.get_thread_count());
  terms_.pool.run_tasks(task_count, [&](size_t task, uint32_t thread_index) {
    Buffer<Source>& found = parts_[thread_index].found;
    const size_t begin = found.size();
    for (size_t first = task * kMinBlocksPerRange; first < blocks.size(); first += task_count * kMinBlocksPerRange) {
      for (size_t index = first; index < std::min(first + kMinBlocksPerRange, blocks.size()); ++index)
        scan_block(blocks[index], store, scale, group, found);
    }
    assign_shards({found.begin() + begin, found.end()}, group, terms_, terms_.workspaces[thread_index].modes);
  });

  filled_parts_.clear();
  size_ = 0;
  for (Part& part : parts_) {
    if (!part.found.empty()) filled_parts_.push_back(&part);
    size_ += part.found.size();
  }
  const uint32_t shard_count = group.layout.get_shard_count();
  terms_.pool.run_tasks(filled_parts_.size(), [&](size_t index, uint32_t) {
    Part& part = *filled_parts_[index];
    uint32_t* ends = part.ends.reset_size(shard_count);
    std::fill_n(ends, shard_count, 0);
    for (const Source& source : part.found) ++ends[source.shard];
    std::exclusive_scan(ends, ends + shard_count, ends, 0U);
    Source* sorted = part.sorted.reset_size(part.found.size());
    for (const Source& source : part.found) sorted[ends[source.shard]++] = source;
  });
}

void SourceList::copy_sources(uint32_t shard, Buffer<Source>& sources) const {
  sources.clear();
  for (const Part* part : filled_parts_) {
    const uint32_t begin = shard == 0 ? 0 : part->ends[shard - 1];
    const uint32_t count = part->ends[shard] - begin;
    if (count != 0) sources.set_end(std::copy_n(&part->sorted[begin], count, sources.reserve_tail(count)));
  }
}

void SourceList::trim_memory() {
  constexpr size_t kMinTrimmedBytes = 256 << 10;
  for (Part& part : parts_) {
    if (part.found.get_byte_count() < std::max(kMinTrimmedBytes, 8 * sizeof(Source) * size_ / parts_.size())) continue;
    part.found.release_memory();
    part.sorted.release_memory();
  }
  filled_parts_.clear();
}

}  // namespace paulimesh
