#include "partition/cell_annealing.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <utility>

namespace paulimesh {
namespace {

constexpr size_t kMovesPerCell = 100;
constexpr size_t kMinMoveCount = 4000;
constexpr size_t kMaxMoveCount = 400000;
constexpr double kInitialTemperature = 0.3;  // Over the number of cells.

// The cells that lack a valid owner go, in their order, to the workers that have less than their part of the work.
void assign_unowned_cells(std::span<Cell> cells, std::span<const double> speeds) {
  std::vector<double> deficits(speeds.begin(), speeds.end());
  double unowned_weight = 0;
  for (Cell& cell : cells) {
    if (cell.owner >= speeds.size() || speeds[cell.owner] == 0) cell.owner = Cell::kNoOwner;
    cell.owner == Cell::kNoOwner ? unowned_weight += cell.weight : deficits[cell.owner] -= cell.weight;
  }
  std::vector<uint16_t> ranks;
  std::vector<double> cumulative_deficits;
  double total_deficit = 0;
  for (size_t rank = 0; rank < speeds.size(); ++rank) {
    if (speeds[rank] == 0) continue;
    ranks.push_back(static_cast<uint16_t>(rank));
    cumulative_deficits.push_back(total_deficit += std::max(0.0, deficits[rank]));
  }
  double assigned_weight = 0;
  size_t index = 0;
  for (Cell& cell : cells) {
    if (cell.owner != Cell::kNoOwner) continue;
    while (index + 1 < ranks.size() &&
           (assigned_weight + cell.weight / 2) * total_deficit >= cumulative_deficits[index] * unowned_weight)
      ++index;
    cell.owner = ranks[index];
    assigned_weight += cell.weight;
  }
}

// The maximum over the workers would ignore most moves, so the 4-norm of their excess loads replaces it.
class Annealer {
 public:
  Annealer(std::span<Cell> cells, const TrafficModel& model, const WorkerModel& workers, double tolerance,
           uint64_t seed)
      : cells_(cells),
        workers_(workers.shares.size()),
        moved_term_cost_(compute_movement_cost(model)),
        tolerance_(static_cast<float>(tolerance)),
        random_(seed) {
    for (size_t period = 0; period < model.periods.size(); ++period) {
      weights_[period] = static_cast<float>(model.periods[period].time_fraction);
      weights_[kMaxPeriodCount + period] = workers.keeps_owned_terms ? 3 * kMemoryCost : kMemoryCost;
      if (model.periods[period].relative_size >= 1)
        min_loads_[kMaxPeriodCount + period] = static_cast<float>(kMinLoad + workers.imbalance_margin);
      limits_[kMaxPeriodCount + period] =
          static_cast<float>(workers.free_imbalance - workers.imbalance_margin + tolerance);
    }
    for (size_t rank = 0; rank < workers_.size(); ++rank) {
      if (workers.shares[rank] == 0) continue;
      ranks_.push_back(static_cast<uint16_t>(rank));
      for (size_t period = 0; period < model.periods.size(); ++period) {
        workers_[rank].scales[period] = static_cast<float>(1 / workers.speeds[rank]);
        workers_[rank].scales[kMaxPeriodCount + period] =
            static_cast<float>(model.periods[period].relative_size / workers.shares[rank]);
      }
    }
    for (const Cell& cell : cells) {
      owners_.push_back(cell.owner);
      is_fixed_.push_back(workers.keeps_owned_terms && cell.owner == cell.current_owner);
    }
    for (const Cell& cell : cells) {
      float traffic = 0;
      for (const Cell::Edge& edge : cell.edges) traffic += owners_[edge.cell] != cell.owner ? edge.traffic : 0;
      add_loads(workers_[cell.owner].loads, cell.loads, 1, traffic);
    }
  }

  void anneal_owners() {
    const size_t move_count = std::clamp(kMovesPerCell * cells_.size(), kMinMoveCount, kMaxMoveCount);
    const double temperature_step = kInitialTemperature / static_cast<double>(cells_.size() * move_count);
    for (size_t move = 0; move < move_count; ++move) {
      if (move % cells_.size() == 0) update_limits();
      try_move(move % cells_.size(), temperature_step * static_cast<double>(move_count - move));
    }
    for (size_t cell = 0; cell < cells_.size(); ++cell) cells_[cell].owner = owners_[cell];
  }

 private:
  using PowerSums = std::array<double, 2 * kMaxPeriodCount>;
  struct Worker {
    Loads loads{};   // The work includes that of the crossing branches.
    Loads scales{};  // From a load to a time or an imbalance.
  };

  static void add_loads(Loads& loads, const Loads& cell_loads, float sign, float crossing_traffic) {
    for (size_t index = 0; index < loads.size(); ++index) loads[index] += sign * cell_loads[index];
    for (size_t period = 0; period < kMaxPeriodCount; ++period)
      loads[period] += static_cast<float>(kCrossingBranchWork / 2) * crossing_traffic;
  }

  void add_excess_powers(PowerSums& sums, const Loads& loads, const Loads& scales, float sign) const {
    for (size_t index = 0; index < loads.size(); ++index) {
      const float load = loads[index] * scales[index];
      const float excess = std::max(0.0F, std::max(load - limits_[index], min_loads_[index] - load));
      sums[index] += sign * (excess * excess) * (excess * excess);
    }
  }

  [[nodiscard]] double compute_balance_cost(const PowerSums& sums) const {
    Loads costs;
    for (size_t index = 0; index < sums.size(); ++index)
      costs[index] = weights_[index] * std::sqrt(std::sqrt(std::max(0.0F, static_cast<float>(sums[index]))));
    return std::reduce(costs.begin(), costs.end(), 0.0);
  }

  // The time of a perfect division follows the crossing fraction.
  void update_limits() {
    float total_work = 0;
    for (const Worker& worker : workers_) total_work += worker.loads[0];
    std::fill_n(limits_.begin(), kMaxPeriodCount, total_work * (1 + tolerance_));
    power_sums_ = {};
    for (const uint16_t rank : ranks_) add_excess_powers(power_sums_, workers_[rank].loads, workers_[rank].scales, 1);
    balance_cost_ = compute_balance_cost(power_sums_);
  }

  // Returns the change of the costs of crossing branches and moved terms.
  double move_cell(size_t index, uint16_t new_owner, Loads& old_owner_loads, Loads& new_owner_loads) {
    const Cell& cell = cells_[index];
    const uint16_t old_owner = std::exchange(owners_[index], new_owner);
    float old_traffic = 0;
    float new_traffic = 0;
    for (const Cell::Edge& edge : cell.edges) {
      old_traffic += static_cast<float>(owners_[edge.cell] != old_owner) * edge.traffic;
      new_traffic += static_cast<float>(owners_[edge.cell] != new_owner) * edge.traffic;
    }
    add_loads(old_owner_loads, cell.loads, -1, cell.traffic - 2 * old_traffic);
    add_loads(new_owner_loads, cell.loads, 1, 2 * new_traffic - cell.traffic);
    const int moved_change = (old_owner == cell.current_owner ? 1 : 0) - (new_owner == cell.current_owner ? 1 : 0);
    return 2 * kCrossingBranchWork * (new_traffic - old_traffic) +
           moved_term_cost_ * moved_change * cell.loads[kMaxPeriodCount];
  }

  [[nodiscard]] size_t draw_index(size_t count) { return (random_() >> 32) * count >> 32; }

  [[nodiscard]] size_t draw_neighbor(size_t cell) {
    const std::vector<Cell::Edge>& edges = cells_[cell].edges;
    if (edges.empty()) return draw_index(cells_.size());
    // The heavier of two edges is more likely to lead to a good owner.
    return std::ranges::max({edges[draw_index(edges.size())], edges[draw_index(edges.size())]}, {},
                            &Cell::Edge::traffic)
        .cell;
  }

  // A move gives the cell to a neighbor's owner or to any worker, or exchanges the owners of two nearby cells.
  void try_move(size_t cell, double temperature) {
    const size_t kind = draw_index(8);
    const bool exchanges = kind >= 5;
    const size_t neighbor = draw_neighbor(cell);
    const size_t other_cell = kind >= 6 ? draw_neighbor(neighbor) : neighbor;
    const uint16_t old_owner = owners_[cell];
    const uint16_t new_owner = kind == 0 ? ranks_[draw_index(ranks_.size())] : owners_[other_cell];
    if (new_owner == old_owner || is_fixed_[cell] || (exchanges && is_fixed_[other_cell])) return;
    Worker& sender = workers_[old_owner];
    Worker& receiver = workers_[new_owner];
    Loads sender_loads = sender.loads;
    Loads receiver_loads = receiver.loads;
    double change = move_cell(cell, new_owner, sender_loads, receiver_loads);
    if (exchanges) change += move_cell(other_cell, old_owner, receiver_loads, sender_loads);
    PowerSums sums = power_sums_;
    add_excess_powers(sums, sender.loads, sender.scales, -1);
    add_excess_powers(sums, receiver.loads, receiver.scales, -1);
    add_excess_powers(sums, sender_loads, sender.scales, 1);
    add_excess_powers(sums, receiver_loads, receiver.scales, 1);
    const double balance_cost = compute_balance_cost(sums);
    if (change + balance_cost - balance_cost_ < -temperature * std::log(0x1p-64 * static_cast<double>(random_() | 1))) {
      sender.loads = sender_loads;
      receiver.loads = receiver_loads;
      power_sums_ = sums;
      balance_cost_ = balance_cost;
      return;
    }
    owners_[cell] = old_owner;
    if (exchanges) owners_[other_cell] = new_owner;
  }

  std::span<Cell> cells_;
  std::vector<uint16_t> owners_;  // By cell.
  std::vector<bool> is_fixed_;
  std::vector<Worker> workers_;
  std::vector<uint16_t> ranks_;  // Those with a positive share.
  double moved_term_cost_;       // Of all terms.
  float tolerance_;
  Loads weights_{};
  Loads limits_{};
  Loads min_loads_{};
  PowerSums power_sums_{};
  double balance_cost_ = 0;
  std::mt19937_64 random_;
};

}  // namespace

void anneal_owners(std::span<Cell> cells, const TrafficModel& model, const WorkerModel& workers, double tolerance,
                   uint64_t seed) {
  assign_unowned_cells(cells, workers.speeds);
  Annealer(cells, model, workers, tolerance, seed).anneal_owners();
}

}  // namespace paulimesh
