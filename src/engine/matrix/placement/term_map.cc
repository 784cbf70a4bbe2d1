#include "engine/matrix/placement/term_map.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "partition/shares.h"

namespace paulimesh::matrix {

TermMap::TermMap(uint32_t mode_count, std::span<const double> shares) : mode_labels_(mode_count) {
  constexpr size_t kCellsPerWorker = 128;
  const std::vector<double> fractions = normalize_shares(shares);
  const size_t cell_count = std::bit_ceil(kCellsPerWorker * fractions.size());
  label_ranges_.push_back({0, static_cast<uint32_t>(std::countr_zero(cell_count))});
  double fraction_sum = 0;
  for (size_t rank = 0; rank < fractions.size(); ++rank) {
    fraction_sum += fractions[rank];
    cell_owners_.resize(std::llround(fraction_sum * static_cast<double>(cell_count)), static_cast<uint16_t>(rank));
  }
}

TermMap::TermMap(std::vector<Label> mode_labels, std::vector<CellRange> label_ranges, std::vector<uint16_t> cell_owners)
    : mode_labels_(std::move(mode_labels)),
      label_ranges_(std::move(label_ranges)),
      cell_owners_(std::move(cell_owners)) {}

}  // namespace paulimesh::matrix
