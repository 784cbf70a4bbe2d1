#include "accuracy/correction/term_sample.h"

#include <algorithm>
#include <mutex>

namespace paulimesh::correction {
namespace {

constexpr size_t kMinChunkTermCount = 64;
constexpr uint64_t kMaxCopyBytesPerSlot = 8;

bool may_have_value(const Evaluator& evaluator, std::span<const Mode> modes) {
  return std::ranges::any_of(evaluator.get_checks_by_mode(), [&](const std::vector<uint64_t>& checks) {
    uint64_t parities = 0;
    for (const Mode mode : modes) parities ^= checks[mode];
    return parities == 0;
  });
}

double get_sampled_magnitude(const double* columns, uint32_t column) {
  return std::max(std::abs(columns[kCoefficientColumn]), std::abs(columns[column]));
}

}  // namespace

void TermSample::set_sampler(const TermSampler& sampler, const Evaluator* evaluator, uint32_t column) {
  column_ = column;
  sampler_ = sampler;
  evaluator_ = evaluator;
}

void TermSample::store_copy(uint64_t step_count) {
  discard_copy();
  const uint64_t max_bytes = kMaxCopyBytesPerSlot * kBlockSize * terms_.table->get_store().get_blocks().size();
  std::mutex mutex;
  bool is_complete = true;
  try {
    // Reserved in advance, since a shortage during the scan could move the terms.
    if (max_bytes > terms_.context.budget.get_free_bytes() / 2) return;
    reservation_.set_bytes(max_bytes);
  } catch (const LimitExceeded&) {
    return;
  }
  uint64_t byte_count = 0;
  visit_chunks([&](const SampleChunk& chunk) {
    SampleChunk copy = chunk;
    const std::scoped_lock lock(mutex);
    byte_count += 2 * sizeof(copy) + copy.terms.size() * sizeof(SampledTerm) + copy.modes.size() * sizeof(Mode);
    is_complete = byte_count <= max_bytes;
    if (is_complete) chunks_.push_back(std::move(copy));
    return is_complete;
  });
  if (!is_complete) return discard_copy();
  reservation_.set_bytes(byte_count);
  copy_origin_ = {step_count, terms_.context.workers.get_size()};
}

void TermSample::allow_eviction() {
  if (copy_origin_) budget_.set_evictor([this](uint64_t) { return release_copy(); });
}

void TermSample::validate_copy(uint64_t step_count) {
  budget_.set_evictor(nullptr);
  const bool is_valid = copy_origin_ == std::pair<uint64_t, size_t>(step_count, terms_.context.workers.get_size());
  std::vector<uint64_t> invalid_count = {is_valid ? 0U : 1U};
  terms_.context.workers.sum_words(invalid_count);
  if (invalid_count[0] != 0) discard_copy();
}

void TermSample::discard_copy() {
  budget_.set_evictor(nullptr);
  release_copy();
}

bool TermSample::release_copy() {
  chunks_.clear();
  reservation_.set_bytes(0);
  return std::exchange(copy_origin_, std::nullopt).has_value();
}

void TermSample::visit_chunks(const ChunkVisitor& visit_chunk) const {
  if (copy_origin_) {
    terms_.context.pool.run_tasks(chunks_.size(), [&](size_t index, uint32_t) { visit_chunk(chunks_[index]); });
    return;
  }
  terms_.table->visit_block_ranges([&](std::span<const TermId> blocks, uint32_t) {
    SampleChunk chunk;
    ModeList modes;
    for (const TermId block : blocks) {
      add_block(block, chunk, modes);
      if (chunk.terms.size() < (block == blocks.back() ? 1 : kMinChunkTermCount)) continue;
      if (!visit_chunk(chunk)) return;
      chunk.terms.clear();
      chunk.modes.clear();
    }
  });
}

// Rejects most terms of a large operator without unpacking their keys, and without a branch.
void TermSample::add_block(TermId block, SampleChunk& chunk, ModeList& modes) const {
  const TermStore& store = terms_.table->get_store();
  const size_t stride = store.get_stride(block);
  const size_t key_stride = store.get_key_stride(block);
  const double* columns = store.get_columns(block);
  const uint32_t column = column_;
  const uint64_t* keys = store.get_key_words(block);
  const TermSampler sampler = sampler_;
  std::array<TermId, kBlockSize> ids;
  size_t count = 0;
  const auto select_terms = [&](auto size_class) {
    store.visit_block(block, [&](TermId id) {
      const size_t offset = (id - block) * stride;
      const uint64_t key_hash =
          terms_.format.hash_key(KeyFormat::load_key(keys + (id - block) * key_stride, size_class));
      ids[count] = id;
      const double magnitude = sampler.raise_magnitude(get_sampled_magnitude(columns + offset, column));
      count += sampler.draw_uniform(key_hash) * sampler.get_diagonal_threshold() < magnitude ? 1 : 0;
    });
  };
  // Most keys have two words, and a constant size class halves the instructions for them.
  if (const SizeClass size_class = store.get_size_class(block); size_class == 0) {
    select_terms(std::integral_constant<SizeClass, 0>());
  } else {
    select_terms(size_class);
  }
  for (const TermId id : std::span(ids).first(count)) add_term(id, chunk, modes);
}

void TermSample::add_term(TermId id, SampleChunk& chunk, ModeList& modes) const {
  const TermStore& store = terms_.table->get_store();
  const double coefficient = store.get_columns(id)[column_];
  const double magnitude = get_sampled_magnitude(store.get_columns(id), column_);
  const PackedKey key = store.get_key(id);
  const uint64_t key_hash = terms_.format.hash_key(key);
  terms_.format.unpack_modes(key, modes);
  const Sample sample = sampler_.start_branch_sample(key_hash, modes.size());
  const bool has_value = sample.threshold > 0 && may_have_value(*evaluator_, modes);
  const double threshold =
      has_value && sampler_.has_diagonal_class() ? sampler_.get_diagonal_threshold() : sample.threshold;
  const double drawn_threshold = sampler_.draw_uniform(key_hash) * threshold;
  const double raised_magnitude = sampler_.raise_magnitude(magnitude);
  if (drawn_threshold >= raised_magnitude) return;
  chunk.terms.push_back({coefficient, magnitude, std::abs(store.get_columns(id)[kCoefficientColumn]),
                         std::max(threshold / raised_magnitude, 1.0), sample,
                         static_cast<uint32_t>(terms_.count_strings(id)), static_cast<uint32_t>(modes.size()),
                         has_value, drawn_threshold >= magnitude});
  chunk.modes.insert(chunk.modes.end(), modes.begin(), modes.end());
}

}  // namespace paulimesh::correction
