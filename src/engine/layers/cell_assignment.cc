#include "engine/layers/cell_assignment.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "engine/matrix/placement/class_assignment.h"

namespace paulimesh::layers {
namespace {

using matrix::Label;

// A slice outside its cell has more ghosts, which cost more than an excess up to this ratio.
constexpr double kMaxLoadRatio = 1.02;
constexpr size_t kMaxAffinityCount = 64;

matrix::TermMap make_class_map(const matrix::LabelClasses& classes, std::span<const uint32_t> class_owners,
                               size_t rank_count) {
  matrix::ClassOwners owners{{}, std::vector<uint16_t>(rank_count)};
  std::iota(owners.cell_owners.begin(), owners.cell_owners.end(), 0);
  for (const uint32_t owner : class_owners) owners.ranges.push_back({owner, 0});
  return owners.make_map(classes);
}

// Returns the label differences with the largest affinities, each with its share of them.
std::vector<std::pair<double, Label>> list_strongest_affinities(std::span<const uint64_t> affinities) {
  const auto sum = static_cast<double>(std::reduce(affinities.begin(), affinities.end()));
  std::vector<std::pair<double, Label>> entries;
  for (Label difference = 1; difference < affinities.size(); ++difference) {
    if (affinities[difference] != 0)
      entries.emplace_back(static_cast<double>(affinities[difference]) / sum, difference);
  }
  std::ranges::sort(entries, std::greater());
  entries.resize(std::min(entries.size(), kMaxAffinityCount));
  return entries;
}

// The classes of each worker, and their share of the work.
class SliceOwners {
 public:
  SliceOwners(const matrix::LabelClasses& classes, const matrix::TermMap& map, const ClassLoads& loads,
              std::span<const double> shares, std::span<const double> worker_work)
      : classes_(classes),
        affinities_(list_strongest_affinities(loads.affinities)),
        shares_(shares),
        weights_(loads.work.begin(), loads.work.end()),
        loads_(shares.size()),
        slices_(shares.size()),
        rank_affinities_(shares.size()) {
    for (uint32_t rank = 0; rank < shares.size(); ++rank) {
      if (shares[rank] > 0) ranks_.push_back(rank);
    }
    for (uint32_t slice = 0; slice < classes.size(); ++slice) {
      owners_.push_back(map.get_owner(classes.first_labels[slice], {}));
      slices_[owners_.back()].push_back(slice);
      loads_[owners_.back()] += weights_[slice];
    }
    for (uint32_t slice = 0; slice < classes.size() && !worker_work.empty(); ++slice) {
      if (weights_[slice] != 0) weights_[slice] *= worker_work[owners_[slice]] / loads_[owners_[slice]];
    }
    const double total_work = std::max(std::reduce(weights_.begin(), weights_.end()), 1.0);
    std::ranges::fill(loads_, 0);
    for (uint32_t slice = 0; slice < classes.size(); ++slice) loads_[owners_[slice]] += weights_[slice] /= total_work;
  }

  [[nodiscard]] const std::vector<uint32_t>& get_owners() const { return owners_; }

  // Each step lowers the highest load, so the loop ends.
  void move_slices() {
    for (std::vector<uint32_t> donors = ranks_; !donors.empty();) {
      const uint32_t donor = std::ranges::max(donors, {}, [&](uint32_t rank) { return compute_ratio(rank, 0); });
      if (compute_ratio(donor, 0) <= kMaxLoadRatio) return;
      if (const std::optional<Move> move = choose_move(donor)) {
        std::erase(slices_[donor], move->slice);
        slices_[move->recipient].push_back(move->slice);
        loads_[donor] -= weights_[move->slice];
        loads_[move->recipient] += weights_[move->slice];
        owners_[move->slice] = move->recipient;
      } else {
        std::erase(donors, donor);
      }
    }
  }

 private:
  struct Move {
    double excess = 0;  // Of the recipient's ratio over kMaxLoadRatio.
    double cost = 0;
    uint32_t slice = 0;
    uint32_t recipient = 0;

    bool operator<(const Move& other) const { return std::tie(excess, cost) < std::tie(other.excess, other.cost); }
  };

  // Returns the move that adds the fewest ghosts. A recipient with much room is preferred, since the neighbors of the
  // slice can then follow it.
  std::optional<Move> choose_move(uint32_t donor) {
    constexpr double kMinRatioGain = 0.005;
    const auto compute_room = [&](uint32_t rank) { return 1 - compute_ratio(rank, 0); };
    const uint32_t emptiest_rank = std::ranges::max(ranks_, {}, compute_room);
    std::optional<Move> best_move;
    std::vector<uint32_t> recipients;
    for (const uint32_t slice : slices_[donor]) {
      if (weights_[slice] == 0) continue;
      recipients.assign(1, emptiest_rank);
      for (const auto& [affinity, difference] : affinities_) {
        const uint32_t neighbor = classes_.class_of_label[classes_.first_labels[slice] ^ difference];
        if (neighbor == slice) continue;
        if (rank_affinities_[owners_[neighbor]] == 0) recipients.push_back(owners_[neighbor]);
        rank_affinities_[owners_[neighbor]] += affinity;
      }
      for (const uint32_t recipient : recipients) {
        const double ratio = compute_ratio(recipient, weights_[slice]);
        if (ratio > compute_ratio(donor, 0) - kMinRatioGain) continue;
        const double room = std::min(compute_room(recipient), -compute_room(donor));
        const Move move{std::max(ratio - kMaxLoadRatio, 0.0),
                        rank_affinities_[donor] - rank_affinities_[recipient] - room, slice, recipient};
        if (!best_move || move < *best_move) best_move = move;
      }
      for (const uint32_t recipient : recipients) rank_affinities_[recipient] = 0;
    }
    return best_move;
  }

  [[nodiscard]] double compute_ratio(uint32_t rank, double added_weight) const {
    return (loads_[rank] + added_weight) / shares_[rank];
  }

  const matrix::LabelClasses& classes_;
  std::vector<std::pair<double, Label>> affinities_;
  std::span<const double> shares_;
  std::vector<uint32_t> ranks_;  // Those with a positive share.
  std::vector<double> weights_;  // By class.
  std::vector<uint32_t> owners_;
  std::vector<double> loads_;  // By rank, as are the next two.
  std::vector<std::vector<uint32_t>> slices_;
  std::vector<double> rank_affinities_;  // To one slice, and otherwise 0.
};

}  // namespace

// The cells' owners follow only the ranks and the shares, so that a later map with the same labels moves few terms.
matrix::TermMap assign_cells(const matrix::LabelClasses& classes, uint32_t cell_bit_count,
                             std::span<const double> shares) {
  std::map<std::pair<int, Label>, std::vector<uint32_t>> cells;  // By descending size.
  for (uint32_t index = 0; index < classes.size(); ++index)
    cells[{-classes.label_counts[index], classes.first_labels[index] % (1U << cell_bit_count)}].push_back(index);
  std::vector<uint32_t> ranks;
  for (uint32_t rank = 0; rank < shares.size(); ++rank) {
    if (shares[rank] > 0) ranks.push_back(rank);
  }
  // Shares that are nearly equal count as equal.
  std::vector<double> deficits(shares.size());
  for (const uint32_t rank : ranks)
    deficits[rank] = std::exp2(std::round(std::log2(shares[rank] * static_cast<double>(ranks.size()))));
  const double label_weight =
      std::reduce(deficits.begin(), deficits.end()) / static_cast<double>(classes.class_of_label.size());
  std::vector<uint32_t> owners(classes.size());
  for (const auto& [key, members] : cells) {
    const uint32_t owner = std::ranges::max(ranks, {}, [&](uint32_t rank) { return deficits[rank]; });
    for (const uint32_t index : members) {
      deficits[owner] -= label_weight * classes.label_counts[index];
      owners[index] = owner;
    }
  }
  return make_class_map(classes, owners, shares.size());
}

matrix::TermMap balance_slices(const matrix::LabelClasses& classes, const matrix::TermMap& map, const ClassLoads& loads,
                               std::span<const double> shares, std::span<const double> worker_work) {
  SliceOwners owners(classes, map, loads, shares, worker_work);
  owners.move_slices();
  return make_class_map(classes, owners.get_owners(), shares.size());
}

}  // namespace paulimesh::layers
