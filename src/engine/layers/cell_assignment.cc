#include "engine/layers/cell_assignment.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <vector>

namespace paulimesh::layers {
namespace {

// A slice outside its cell has more ghosts, which cost more than an excess up to this ratio.
constexpr double kMaxLoadRatio = 1.03;

// The classes of each worker, and their share of the work.
class SliceOwners {
 public:
  SliceOwners(std::span<const uint64_t> class_work, std::span<const double> shares)
      : class_work_(class_work),
        total_work_(static_cast<double>(std::max<uint64_t>(std::reduce(class_work.begin(), class_work.end()), 1))),
        shares_(shares),
        loads_(shares.size()),
        classes_(shares.size()) {
    for (uint32_t rank = 0; rank < shares.size(); ++rank) {
      if (shares[rank] > 0) ranks_.push_back(rank);
    }
  }

  // The cells' owners follow only the ranks and the shares, so that a later map with the same labels moves few terms.
  void distribute_cells(const matrix::LabelClasses& classes, uint32_t cell_bit_count) {
    std::map<std::pair<int, matrix::Label>, std::vector<uint32_t>> cells;  // By descending size.
    for (uint32_t index = 0; index < classes.size(); ++index)
      cells[{-classes.label_counts[index], classes.first_labels[index] % (1U << cell_bit_count)}].push_back(index);
    // Shares that are nearly equal count as equal.
    const auto rank_count = static_cast<double>(ranks_.size());
    std::vector<double> deficits(shares_.size());
    for (const uint32_t rank : ranks_) deficits[rank] = std::exp2(std::round(std::log2(shares_[rank] * rank_count)));
    const double label_weight =
        std::reduce(deficits.begin(), deficits.end()) / static_cast<double>(classes.class_of_label.size());
    for (auto& [key, members] : cells) {
      // The last slices leave first, so the lowest bit is the most significant.
      std::ranges::sort(members, [&](uint32_t left, uint32_t right) {
        const matrix::Label difference = classes.first_labels[left] ^ classes.first_labels[right];
        return (difference & -difference & classes.first_labels[right]) != 0;
      });
      const uint32_t owner = std::ranges::max(ranks_, {}, [&](uint32_t rank) { return deficits[rank]; });
      for (const uint32_t index : members) {
        deficits[owner] -= label_weight * classes.label_counts[index];
        append_class(owner, index);
      }
    }
  }

  // Each donor keeps a recipient while that has room, so that neighboring slices stay together.
  void move_slices() {
    std::vector<uint32_t> donors = ranks_;
    std::ranges::stable_sort(donors, std::greater(), [&](uint32_t rank) { return compute_ratio(rank, 0); });
    for (const uint32_t donor : donors) {
      uint32_t recipient = donor;
      while (compute_ratio(donor, 0) > kMaxLoadRatio) {
        const uint32_t index = classes_[donor].back();
        const double weight = get_weight(index);
        if (compute_ratio(recipient, weight) > kMaxLoadRatio)
          recipient = std::ranges::min(ranks_, {}, [&](uint32_t rank) { return compute_ratio(rank, weight); });
        if (compute_ratio(recipient, weight) >= compute_ratio(donor, 0)) break;
        classes_[donor].pop_back();
        loads_[donor] -= weight;
        append_class(recipient, index);
      }
    }
  }

  [[nodiscard]] matrix::ClassOwners list_owners() const {
    matrix::ClassOwners owners{std::vector<matrix::TermMap::CellRange>(class_work_.size()),
                               std::vector<uint16_t>(shares_.size())};
    std::iota(owners.cell_owners.begin(), owners.cell_owners.end(), 0);
    for (const uint32_t rank : ranks_) {
      for (const uint32_t index : classes_[rank]) owners.ranges[index] = {rank, 0};
    }
    return owners;
  }

 private:
  [[nodiscard]] double get_weight(uint32_t index) const {
    return static_cast<double>(class_work_[index]) / total_work_;
  }
  [[nodiscard]] double compute_ratio(uint32_t rank, double added_weight) const {
    return classes_[rank].empty() && added_weight == 0 ? 0 : (loads_[rank] + added_weight) / shares_[rank];
  }
  void append_class(uint32_t rank, uint32_t index) {
    classes_[rank].push_back(index);
    loads_[rank] += get_weight(index);
  }

  std::span<const uint64_t> class_work_;
  double total_work_;
  std::span<const double> shares_;
  std::vector<uint32_t> ranks_;  // Those with a positive share.
  std::vector<double> loads_;
  std::vector<std::vector<uint32_t>> classes_;
};

}  // namespace

matrix::ClassOwners assign_cells(const matrix::LabelClasses& classes, uint32_t cell_bit_count,
                                 std::span<const uint64_t> class_work, std::span<const double> shares) {
  SliceOwners owners(class_work, shares);
  owners.distribute_cells(classes, cell_bit_count);
  owners.move_slices();
  return owners.list_owners();
}

}  // namespace paulimesh::layers
