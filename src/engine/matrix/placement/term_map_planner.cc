#include "engine/matrix/placement/term_map_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/bytes.h"
#include "engine/matrix/placement/class_assignment.h"
#include "engine/matrix/placement/label_search.h"
#include "partition/shares.h"

namespace paulimesh::matrix {
namespace {

// Costs in microseconds of one core, which sends 50 MB/s. A move is spread over the windows that gain from it.
constexpr double kTermCost = 10;
constexpr double kCrossingBranchCost = 0.9;
constexpr double kMoveCost = 1.6 / 2;
// When owners are rebalanced, all wait for the worker that sends the most terms: this multiple of the mean.
constexpr double kBusiestSenderRatio = 3.5;

constexpr double kSampledSourceCount = 2048;      // And as many leaves.
constexpr size_t kMaxWeighedTermCount = 1 << 17;  // On each worker.
constexpr double kMaxImbalance = 0.02;            // Beyond the sampling error.
// Labels are searched again once the measures of a SearchRecord have changed by these amounts.
constexpr double kMaxGateCountRatio = 1.3;
constexpr double kMaxCrossingRatio = 1.1;
constexpr double kCrossingSlack = 0.01;
// Labels usually serve all windows, so their number anticipates up to this much growth.
constexpr uint64_t kMaxGrowthRatio = 128;
// Labels are not searched if the generators have more modes than this plus the terms of a worker.
constexpr size_t kMaxGeneratorModeCount = 1 << 16;

enum class MapChoice : uint8_t { kCurrentOwners, kCurrentLabels, kNewLabels };

// One call of plan_term_map. Rank 0 makes all decisions, so that no result depends on floating-point bits elsewhere.
class TermMapPlanner {
 public:
  TermMapPlanner(const MatrixContext& context, WorkerGroup& group, const BranchTable& branches, const TermList& terms,
                 std::span<const uint32_t> origins, const TermMap* current, std::span<const double> shares)
      : context_(context),
        group_(group),
        branches_(branches),
        terms_(terms),
        origins_(origins),
        current_(current),
        shares_(normalize_shares(shares)),
        worker_count_(std::ranges::count_if(shares_, [](double share) { return share > 0; })) {
    std::vector<uint64_t> counts = {terms.size(), terms.source_count};
    group.sum_words(counts);
    term_count_ = counts[0];
    source_count_ = counts[1];
  }

  std::optional<TermMap> plan_map(uint64_t min_labeled_term_count, uint64_t max_term_count) {
    if (context_.has_uniform_map || worker_count_ == 1 || source_count_ == 0 ||
        term_count_ < min_labeled_term_count * worker_count_) {
      return omit_current_map(TermMap(context_.hasher.get_orbits().get_mode_count(), shares_));
    }
    survey_terms();
    const std::string proposal = group_.broadcast_value(sample_ ? propose_labels(max_term_count) : std::string());
    ByteReader proposal_reader(proposal);
    if (proposal_reader.read_value<bool>())
      current_classes_.emplace(context_.hasher.get_orbits(), current_->get_mode_labels());
    if (!proposal_reader.is_at_end())
      new_classes_.emplace(context_.hasher.get_orbits(), proposal_reader.read_array<Label>());
    if (!current_classes_ && !new_classes_) return std::nullopt;
    const std::vector<uint64_t> class_work = measure_class_work();
    const std::string decision = group_.broadcast_value(sample_ ? choose_map(class_work) : std::string());
    return decode_map(decision);
  }

 private:
  // Returns on rank 0 the work of the old and of the new terms of each bin, and elsewhere arbitrary values.
  // `visit_bins` gets a term's modes and a function to call with each of its bins.
  template <typename BinVisitor>
  std::vector<uint64_t> sum_work(size_t bin_count, const BinVisitor& visit_bins) {
    const size_t stride = get_weighing_stride();
    PerThread<std::vector<uint64_t>> thread_sums(context_.pool, 2 * bin_count);
    constexpr size_t kMinWeighedRangeSize = 8192;
    context_.pool.run_ranges((terms_.size() + stride - 1) / stride, kMinWeighedRangeSize,
                             [&](size_t begin, size_t end, uint32_t thread_index) {
                               std::vector<uint64_t>& sums = thread_sums[thread_index];
                               for (size_t index = begin * stride; index < end * stride; index += stride) {
                                 const uint32_t work = estimate_term_work(terms_, origins_, index);
                                 const size_t offset = is_new_term(origins_, index) ? 1 : 0;
                                 visit_bins(terms_.get_modes(index),
                                            [&](size_t bin) { sums[2 * bin + offset] += work; });
                               }
                             });
    std::vector<uint64_t> sums = std::move(thread_sums[0]);
    for (size_t index = 1; index < thread_sums.size(); ++index)
      std::ranges::transform(sums, thread_sums[index], sums.begin(), std::plus());
    const auto encode_sums = [&] {
      std::string bytes;
      for (const uint64_t sum : sums) append_varint(bytes, sum);
      return bytes;
    };
    group_.reduce_to_root(encode_sums(), [&](std::string& value, std::string_view other) {
      ByteReader reader(other);
      for (uint64_t& sum : sums) sum += reader.read_varint();
      value = encode_sums();
    });
    return sums;
  }

  [[nodiscard]] std::optional<TermMap> omit_current_map(TermMap map) const {
    return current_ != nullptr && *current_ == map ? std::nullopt : std::optional(std::move(map));
  }

  [[nodiscard]] size_t get_weighing_stride() const { return 1 + term_count_ / (worker_count_ * kMaxWeighedTermCount); }

  // Gathers the sample, and rates the current map.
  void survey_terms() {
    const auto source_count = static_cast<double>(source_count_);
    const double leaf_count = std::max(1.0, static_cast<double>(term_count_) - source_count);
    const std::string encoded_terms =
        group_.reduce_to_root(PlacementSample::encode_terms(terms_, kSampledSourceCount / source_count,
                                                            kSampledSourceCount / leaf_count, group_.get_rank()),
                              [](std::string& value, std::string_view other) { value += other; });
    std::vector<uint64_t> loads;
    if (current_ != nullptr) {
      loads = sum_work(shares_.size(), [&](std::span<const Mode> modes, const auto& add_to_bin) {
        add_to_bin(find_term_owner(*current_, context_.hasher, modes));
      });
    }
    if (group_.get_rank() != 0) return;
    sample_.emplace(branches_, encoded_terms);
    if (current_ == nullptr) return;
    current_crossing_share_ = measure_crossing_share(context_, branches_, *current_, sample_->get_sources());
    const auto total = static_cast<double>(std::accumulate(loads.begin(), loads.end(), uint64_t{0}));
    // No other map removes the statistical error of the weighing, or that of the hash within divided classes.
    const auto hashed_count = std::ranges::count_if(sample_->get_terms(), [&](std::span<const Mode> modes) {
      return current_->needs_fingerprint(current_->get_label(modes));
    });
    const double variance = (static_cast<double>(get_weighing_stride() - 1) +
                             static_cast<double>(hashed_count) / static_cast<double>(sample_->get_terms().size())) /
                            static_cast<double>(term_count_);
    for (size_t rank = 0; rank < shares_.size(); ++rank) {
      if (shares_[rank] == 0) continue;
      constexpr double kDeviationCount = 3;
      const double error = kDeviationCount * std::sqrt(variance / shares_[rank]);
      current_imbalance_ =
          std::max(current_imbalance_,
                   static_cast<double>(loads[2 * rank] + loads[2 * rank + 1]) / total / shares_[rank] - 1 - error);
    }
  }

  // Whether the current map gives a class to a worker without a share, even a class that has no terms yet.
  [[nodiscard]] bool has_idle_owner() const {
    std::vector<uint8_t> is_visited(current_->get_cell_owners().size());
    for (const TermMap::CellRange range : current_->get_label_ranges()) {
      if (std::exchange(is_visited[range.first_cell], 1) != 0) continue;
      for (size_t cell = 0; cell < size_t{1} << range.hash_bit_count; ++cell) {
        if (shares_.at(current_->get_cell_owners()[range.first_cell + cell]) == 0) return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool can_search_labels() const {
    size_t mode_count = 0;
    for (const BranchTable::Gate& gate : branches_.get_gates()) mode_count += gate.generator.size();
    return sample_->get_branches_per_source() > 0 && mode_count <= kMaxGeneratorModeCount + term_count_ / worker_count_;
  }

  [[nodiscard]] bool has_outdated_labels() const {
    const SearchRecord& record = current_->get_search_record();
    const auto [low, high] = std::minmax({record.effective_gate_count, sample_->compute_effective_gate_count()});
    return high > kMaxGateCountRatio * low ||
           current_crossing_share_ > kMaxCrossingRatio * record.crossing_share + kCrossingSlack;
  }

  // Encodes whether to assign the current classes again, and any new labels.
  [[nodiscard]] std::string propose_labels(uint64_t max_term_count) const {
    const bool searches_labels = can_search_labels() && (current_ == nullptr || has_outdated_labels());
    std::string bytes;
    append_value(bytes,
                 current_ != nullptr && (searches_labels || current_imbalance_ > kMaxImbalance || has_idle_owner()));
    if (searches_labels) {
      const uint64_t later_count = std::clamp(max_term_count, term_count_, kMaxGrowthRatio * term_count_);
      append_array(bytes, search_mode_labels(context_, branches_, *sample_, worker_count_, later_count));
    } else if (current_ == nullptr) {
      append_array(bytes, std::vector<Label>(context_.hasher.get_orbits().get_mode_count()));
    }
    return bytes;
  }

  // Returns the work of the current classes, and then of the new ones.
  std::vector<uint64_t> measure_class_work() {
    const size_t current_count = current_classes_ ? current_classes_->size() : 0;
    return sum_work(current_count + (new_classes_ ? new_classes_->size() : 0),
                    [&](std::span<const Mode> modes, const auto& add_to_bin) {
                      if (current_classes_) add_to_bin(current_classes_->find_class(modes));
                      if (new_classes_) add_to_bin(current_count + new_classes_->find_class(modes));
                    });
  }

  [[nodiscard]] double measure_moved_share(const TermMap& map) const {
    if (current_ == nullptr) return 1;
    const auto moved_count = std::ranges::count_if(sample_->get_terms(), [&](std::span<const Mode> modes) {
      return find_term_owner(map, context_.hasher, modes) != find_term_owner(*current_, context_.hasher, modes);
    });
    return static_cast<double>(moved_count) / static_cast<double>(sample_->get_terms().size());
  }

  // Encodes the choice with the least time for each term, the search record, and any new owners.
  [[nodiscard]] std::string choose_map(std::span<const uint64_t> class_work) const {
    const double crossing_cost = kCrossingBranchCost * sample_->get_branches_per_source() *
                                 static_cast<double>(source_count_) / static_cast<double>(term_count_);
    MapChoice choice = MapChoice::kCurrentOwners;
    ClassOwners best_owners;
    double best_crossing_share = current_crossing_share_;
    double best_cost = current_ == nullptr || has_idle_owner()
                           ? INFINITY
                           : (kTermCost + crossing_cost * current_crossing_share_) * (1 + current_imbalance_);
    const auto rate_choice = [&](MapChoice candidate, const LabelClasses& classes, std::span<const uint64_t> work,
                                 const TermMap* previous) {
      ClassOwners owners = assign_classes(
          context_.pool, {classes, work, branches_, *sample_, shares_, previous,
                          kBusiestSenderRatio * kMoveCost / std::max(crossing_cost, kBusiestSenderRatio * kMoveCost)});
      const TermMap map = owners.make_map(classes);
      const double crossing_share = measure_crossing_share(context_, branches_, map, sample_->get_sources());
      const double cost = kTermCost + crossing_cost * crossing_share + kMoveCost * measure_moved_share(map);
      if (cost >= best_cost) return;
      best_cost = cost;
      best_crossing_share = crossing_share;
      best_owners = std::move(owners);
      choice = candidate;
    };
    if (current_classes_)
      rate_choice(MapChoice::kCurrentLabels, *current_classes_, class_work.first(2 * current_classes_->size()),
                  current_);
    if (new_classes_)
      rate_choice(MapChoice::kNewLabels, *new_classes_, class_work.last(2 * new_classes_->size()), nullptr);
    std::string bytes;
    append_value(bytes, choice);
    append_value(bytes, new_classes_ ? SearchRecord{sample_->compute_effective_gate_count(),
                                                    static_cast<float>(best_crossing_share)}
                                     : current_->get_search_record());
    append_array(bytes, best_owners.ranges);
    append_array(bytes, best_owners.cell_owners);
    return bytes;
  }

  [[nodiscard]] std::optional<TermMap> decode_map(std::string_view bytes) const {
    ByteReader reader(bytes);
    const auto choice = reader.read_value<MapChoice>();
    const auto record = reader.read_value<SearchRecord>();
    const ClassOwners owners{reader.read_array<TermMap::CellRange>(), reader.read_array<uint16_t>()};
    TermMap map = choice == MapChoice::kCurrentOwners
                      ? *current_
                      : owners.make_map((choice == MapChoice::kNewLabels ? new_classes_ : current_classes_).value());
    // A search that has found nothing better must still be recorded, or each window would repeat it.
    map.set_search_record(record);
    return omit_current_map(std::move(map));
  }

  const MatrixContext& context_;
  WorkerGroup& group_;
  const BranchTable& branches_;
  const TermList& terms_;
  std::span<const uint32_t> origins_;
  const TermMap* current_;
  std::vector<double> shares_;
  size_t worker_count_;  // With a positive share.
  uint64_t term_count_ = 0;
  uint64_t source_count_ = 0;
  std::optional<LabelClasses> current_classes_;
  std::optional<LabelClasses> new_classes_;
  // Only rank 0 has these.
  std::optional<PlacementSample> sample_;
  double current_crossing_share_ = 0;
  double current_imbalance_ = 0;
};

}  // namespace

std::optional<TermMap> plan_term_map(const MatrixContext& context, WorkerGroup& group, const BranchTable& branches,
                                     const TermList& local_terms, std::span<const uint32_t> origins,
                                     const TermMap* current, std::span<const double> shares,
                                     uint64_t min_labeled_term_count, uint64_t max_term_count) {
  return TermMapPlanner(context, group, branches, local_terms, origins, current, shares)
      .plan_map(min_labeled_term_count, max_term_count);
}

}  // namespace paulimesh::matrix
