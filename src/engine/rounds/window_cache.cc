#include "engine/rounds/window_cache.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxCachedBytes = 32 << 20;

}  // namespace

WindowCache::WindowCache(const Program& program, const KeyFormat& format, MemoryBudget& budget)
    : format_(format), algebra_(program.initial_basis->algebra), reservation_(budget) {
  for (const GrowthStep& step : program.steps) ++use_counts_[step.operations.get()];
}

const Window& WindowCache::get_window(const std::vector<Operation>& operations, size_t position, bool is_inverse) {
  const std::tuple<const void*, size_t, bool> key(&operations, position, is_inverse);
  if (const auto cached = windows_.find(key); cached != windows_.end()) return cached->second;

  std::vector<RoundReference> rounds;
  for (; position < operations.size() && rounds.size() < kMaxWindowWordCount; ++position) {
    const size_t index = is_inverse ? operations.size() - 1 - position : position;
    const Round* round = std::get_if<Round>(&operations[index]);
    if (round == nullptr) break;
    rounds.push_back({round, index});
  }
  uncached_window_ = build_window(rounds, is_inverse, format_, algebra_);
  const uint64_t cached_bytes = reservation_.get_bytes() + uncached_window_.get_byte_count();
  if (use_counts_[&operations] < 2 || cached_bytes > kMaxCachedBytes) return uncached_window_;
  reservation_.set_bytes(cached_bytes);
  return windows_.emplace(key, std::move(uncached_window_)).first->second;
}

}  // namespace paulimesh
