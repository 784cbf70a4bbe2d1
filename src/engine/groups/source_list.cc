#include "engine/groups/source_list.h"

#include <emmintrin.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {
namespace {

constexpr uint32_t kMaxSourceDepth = UINT8_MAX;
constexpr size_t kMinBlocksPerRange = 4;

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

// Finds the terms that are deeper than their marks. Magnitude buckets rule out nearly all others.
class SourceScanner {
 public:
  SourceScanner(const TermTable& table, const GroupState& group) : store_(table.get_store()), group_(group) {
    double strength = 1;
    for (uint8_t& bucket : min_buckets_) {
      strength *= group.table.get_max_sine() * (1 + 0x1p-50);  // The margin covers the rounding of a bound.
      bucket = table.compute_magnitude_bucket(get_selection_threshold(group.truncation, strength));
    }
  }

  // Appends the sources of `blocks`, without their shards, and updates the marks.
  void scan_blocks(std::span<const TermId> blocks, Buffer<Source>& sources) const {
    const size_t begin = sources.size();
    for (const TermId block : blocks) append_candidates(block, sources);
    Source* end = sources.begin() + begin;
    for (Source& source : std::span(end, sources.end())) {
      const uint32_t depth = compute_depth(*store_.get_columns(source.id));
      const bool is_deeper = depth > source.depth;
      *end = {source.id, 0, depth};
      end += is_deeper ? 1 : 0;
    }
    sources.set_end(end);
    if (!group_.marks) return;
    for (const Source& source : std::span(sources.begin() + begin, end)) {
      DepthMarks::Words& marks = *group_.marks->find_words(source.id);
      for (uint32_t index = 0; index < marks.size(); ++index)
        marks[index] |= static_cast<uint64_t>(index < source.depth) << source.id % 64;
    }
    if (!group_.eviction_threshold) return;
    for (const TermId block : blocks) trim_marks(block);
  }

 private:
  // A candidate's depth is that of its mark.
  void append_candidates(TermId block, Buffer<Source>& sources) const {
    const DepthMarks::Words* block_marks = group_.marks ? group_.marks->find_words(block) : nullptr;
    Source* output = sources.reserve_tail(kBlockSize);
    for (uint32_t word = 0; word < kBlockSize / 64; ++word) {
      const DepthMarks::Words marks = block_marks != nullptr ? block_marks[word] : DepthMarks::Words();
      const uint8_t* buckets = store_.get_magnitude_bucket(block + word * 64);
      uint64_t candidates = 0;
      for (uint32_t index = 0; index < min_buckets_.size(); ++index) {
        const uint64_t deep = find_bytes_at_least(buckets, min_buckets_[index]);
        if (deep == 0) break;
        candidates |= index < marks.size() ? deep & ~marks[index] : deep;
      }
      for (; candidates != 0; candidates &= candidates - 1) {
        const int bit = std::countr_zero(candidates);
        uint32_t marked_depth = 0;
        for (const uint64_t bits : marks) marked_depth += bits >> bit & 1;
        __builtin_prefetch(store_.get_columns(block + word * 64 + bit));
        *output++ = {block + word * 64 + bit, 0, marked_depth};
      }
    }
    sources.set_end(output);
  }

  [[nodiscard]] uint32_t compute_depth(double value) const {
    const double sine = group_.table.get_max_sine();
    double bound = std::abs(value);
    uint32_t depth = passes_branch_test(bound, sine, group_.truncation) ? 1 : 0;
    while (passes_branch_test(bound *= sine, sine, group_.truncation)) ++depth;
    return std::min(depth, kMaxSourceDepth);
  }

  // After an eviction, the cache has the pairs next to the large terms, and may lack all others.
  void trim_marks(TermId block) const {
    const double* values = store_.get_columns(block);
    const size_t stride = store_.get_stride(block);
    for (DepthMarks::Words& marks : std::span(group_.marks->find_words(block), kBlockSize / 64)) {
      uint64_t large_terms = 0;
      for (uint64_t bits = marks[0]; bits != 0; bits &= bits - 1) {
        const int bit = std::countr_zero(bits);
        large_terms |= static_cast<uint64_t>(std::abs(values[bit * stride]) > *group_.eviction_threshold) << bit;
      }
      marks = {large_terms};
      values += 64 * stride;
    }
  }

  const TermStore& store_;
  const GroupState& group_;
  std::array<uint8_t, DepthMarks::kMaxDepth + 1> min_buckets_{};  // For the depths from 1 on.
};

void assign_shards(std::span<Source> sources, const GroupState& group, const WorkerOperator& terms, ModeList& modes) {
  if (sources.empty()) return;
  const TermStore& store = terms.table->get_store();
  const ImageHashes& frame_hashes = group.table.get_frame_hashes();
  std::array<ShortVector, kMaxSymmetryOrder / kShortVectorLength> hashes;
  std::array<ElementIndex, kMaxSymmetryOrder> frames;
  for (size_t index = 0; index < sources.size(); ++index) {
    terms.format.unpack_modes(store.get_key(sources[index].id), modes);
    frame_hashes.hash_product(modes, nullptr, hashes.data());
    const uint32_t frame_count = frame_hashes.find_least(hashes.data(), frames.data());
    // By a collision of their short hashes, the frames may lead to different cosets. Those share a shard.
    uint64_t hash = UINT64_MAX;
    for (const ElementIndex frame : std::span(frames).first(frame_count))
      hash = std::min(hash, group.table.get_coset_hash().hash_coset(modes, terms.orbits->get_signed_images(frame)));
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
  const SourceScanner scanner(*terms_.table, group);
  const std::vector<TermId>& blocks = store.get_blocks();
  // Blocks of similar age have similar numbers of sources, so each task takes blocks of all ages.
  const size_t task_count =
      std::clamp<size_t>(blocks.size() / kMinBlocksPerRange, 1, size_t{4} * terms_.pool.get_thread_count());
  terms_.pool.run_tasks(task_count, [&](size_t task, uint32_t thread_index) {
    Buffer<Source>& found = parts_[thread_index].found;
    for (size_t first = task * kMinBlocksPerRange; first < blocks.size(); first += task_count * kMinBlocksPerRange) {
      const size_t begin = found.size();
      scanner.scan_blocks(std::span(blocks).subspan(first, std::min(kMinBlocksPerRange, blocks.size() - first)), found);
      assign_shards({found.begin() + begin, found.end()}, group, terms_, terms_.workspaces[thread_index].modes);
    }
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
