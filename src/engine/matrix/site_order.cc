#include "engine/matrix/site_order.h"

#include <algorithm>
#include <array>
#include <utility>

namespace paulimesh::matrix {

SiteOrder::SiteOrder(const OrbitMap& orbits, std::span<const ModeSite> mode_sites) : site_bits_(mode_sites.size()) {
  constexpr uint32_t kNumberCount = (1 << kNumberBitCount) - 1;
  uint32_t orbit_count = 0;
  for (size_t mode = 0; mode < mode_sites.size(); ++mode) {
    const Mode site = mode_sites[mode].first_mode;
    if (site_bits_[site] == 0) {
      const __uint128_t bit = __uint128_t{2} << orbit_count++ % kNumberCount;
      for (uint32_t element = 0; element < orbits.get_order(); ++element)
        site_bits_[mode_sites[orbits.get_signed_images(element)[site] / 2].first_mode] = bit;
    }
    site_bits_[mode] = site_bits_[site];
  }
}

// A radix sort from the lowest digit on.
void sort_by_high_bits(const MatrixContext& context, int first_bit, MappedArray<uint64_t>& items) {
  constexpr int kDigitBitCount = 10;
  constexpr size_t kDigitCount = 1 << kDigitBitCount;
  constexpr size_t kMinTaskItemCount = 1 << 14;
  const size_t task_count =
      std::clamp<size_t>(items.size() / kMinTaskItemCount, 1, size_t{2} * context.pool.get_thread_count());
  MappedArray<uint64_t> sorted_items(context.budget, items.size());
  std::vector<std::array<size_t, kDigitCount>> positions(task_count);
  for (int shift = first_bit; shift < 64; shift += kDigitBitCount) {
    // Calls `visit_item(position, item)` with the task's element of `positions` for the item's digit.
    const auto visit_items = [&](const auto& visit_item) {
      context.pool.run_tasks(task_count, [&, shift](size_t task, uint32_t) {
        size_t* const task_positions = positions[task].data();
        for (const uint64_t item : std::span(items.data() + items.size() * task / task_count,
                                             items.data() + items.size() * (task + 1) / task_count))
          visit_item(task_positions[(item >> shift) % kDigitCount], item);
      });
    };
    for (auto& counts : positions) counts.fill(0);
    visit_items([](size_t& count, uint64_t) { ++count; });
    size_t item_count = 0;
    for (size_t digit = 0; digit < kDigitCount; ++digit) {
      for (auto& counts : positions) item_count += std::exchange(counts[digit], item_count);
    }
    visit_items([output = sorted_items.data()](size_t& position, uint64_t item) { output[position++] = item; });
    std::swap(items, sorted_items);
  }
}

}  // namespace paulimesh::matrix
