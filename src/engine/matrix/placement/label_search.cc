#include "engine/matrix/placement/label_search.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "engine/matrix/placement/label_candidates.h"
#include "engine/matrix/placement/label_classes.h"

namespace paulimesh::matrix {
namespace {

constexpr size_t kEvaluationBatchSize = 8;
// Added to the share of the branches that change a bit, because bits are few. A larger value favors even splits.
constexpr double kBitCost = 0.01;
// The search ends when a term's class has this small a part of a worker's terms on average.
constexpr double kTargetClassesPerWorker = 128;
// Fewer workers have lower limits. More classes raise the bytes of some models there by as much as they lower others'.
constexpr size_t kMinFineWorkerCount = 8;
constexpr double kCoarseTargetClassesPerWorker = 32;
// Limits on the number of all classes. Their assignment takes a few microseconds for each, in each window.
constexpr size_t kMinClassLimit = 1 << 12;
constexpr size_t kMaxClassLimit = 1 << 16;
constexpr size_t kMinWorkerTermsPerClass = 128;

size_t choose_class_limit(size_t worker_count, uint64_t term_count) {
  const size_t max_classes_per_worker = worker_count < kMinFineWorkerCount ? 256 : 4096;
  return std::min(max_classes_per_worker * worker_count,
                  std::clamp(term_count / worker_count / kMinWorkerTermsPerClass, kMinClassLimit, kMaxClassLimit));
}

struct RatedCandidate {
  LabelCandidate parities;
  std::vector<uint32_t> changed_gates{};
  double entropy_bound = kMaxLabelBitCount;  // Its last gain in entropy. Gains fall as bits are added.
  double cost = 0;
  double score = 0;  // Entropy over cost; an upper bound until the candidate is evaluated.
};

struct LabelSet {
  ParitySpan span;
  std::vector<Label> mode_labels;

  // The bits must suffice.
  void add_parities(const LabelCandidate& parities) {
    for (const ModeParity& parity : parities) {
      if (span.contains_hash(parity.hash)) continue;
      const Label bit = 1U << span.size();
      for (const Mode mode : parity.modes) mode_labels[mode] |= bit;
      span.add_hash(parity.hash);
    }
  }
};

// Adds the candidate with the most entropy for each branch that it newly changes, until there are enough classes.
class LabelSearch {
 public:
  LabelSearch(const MatrixContext& context, const BranchTable& branches, const PlacementSample& sample,
              size_t worker_count, uint64_t term_count)
      : context_(context),
        sample_(sample),
        worker_count_(worker_count),
        max_class_count_(choose_class_limit(worker_count, term_count)),
        uncut_shares_(sample.get_gate_shares()),
        labels_{{}, std::vector<Label>(context.hasher.get_orbits().get_mode_count())},
        label_counts_(context.pool) {
    for (LabelCandidate& parities : list_label_candidates(context, branches, sample))
      candidates_.push_back({std::move(parities)});
    std::vector<uint32_t> used_gates;
    for (uint32_t gate = 0; gate < uncut_shares_.size(); ++gate) {
      if (uncut_shares_[gate] > 0) used_gates.push_back(gate);
    }
    context.pool.run_tasks(candidates_.size(), [&](size_t index, uint32_t) {
      LabelSet labels = labels_;
      labels.add_parities(candidates_[index].parities);
      for (const uint32_t gate : used_gates) {
        if (compute_label(labels.mode_labels, branches.get_gates()[gate].generator) != 0)
          candidates_[index].changed_gates.push_back(gate);
      }
    });
  }

  std::vector<Label> select_labels() {
    const OrbitMap& orbits = context_.hasher.get_orbits();
    const double classes_per_worker =
        worker_count_ < kMinFineWorkerCount ? kCoarseTargetClassesPerWorker : kTargetClassesPerWorker;
    const double target_entropy = std::log2(classes_per_worker * static_cast<double>(worker_count_));
    for (double class_entropy = 0; class_entropy < target_entropy;) {
      RatedCandidate* best = find_best_candidate();
      if (best == nullptr) break;
      best->entropy_bound = 0;
      LabelSet labels = labels_;
      labels.add_parities(best->parities);
      if (bound_class_count(orbits, labels.mode_labels) > max_class_count_) continue;
      // Two different parities have equal hashes with a probability of 2^-64, which must not split an orbit.
      if (!is_closed_under_group(orbits, labels.mode_labels)) continue;
      const LabelClasses classes(orbits, labels.mode_labels);
      std::vector<Label> term_labels = label_terms(labels);
      entropy_ = measure_entropy(term_labels, 0);
      for (Label& label : term_labels) label = classes.class_of_label[label];
      class_entropy = measure_entropy(term_labels, 0);
      for (const uint32_t gate : best->changed_gates) uncut_shares_[gate] = 0;
      labels_ = std::move(labels);
    }
    return labels_.mode_labels;
  }

 private:
  [[nodiscard]] std::vector<Label> label_terms(const LabelSet& labels) const {
    std::vector<Label> term_labels(sample_.get_terms().size());
    std::ranges::transform(sample_.get_terms(), term_labels.begin(),
                           [&](std::span<const Mode> modes) { return compute_label(labels.mode_labels, modes); });
    return term_labels;
  }

  // Returns the collision entropy in bits, which a small sample estimates well and which heavy labels dominate.
  double measure_entropy(std::span<const Label> term_labels, uint32_t thread_index) {
    std::vector<uint16_t>& counts = label_counts_[thread_index];
    counts.resize(std::max<size_t>(counts.size(), std::bit_ceil(std::ranges::max(term_labels) + 1)));
    uint64_t equal_pair_count = 0;
    for (const Label label : term_labels) equal_pair_count += counts[label]++;
    for (const Label label : term_labels) counts[label] = 0;
    const auto term_count = static_cast<double>(term_labels.size());
    return std::log2((term_count * (term_count - 1) / 2 + 1) / static_cast<double>(equal_pair_count + 1));
  }

  void evaluate_candidate(RatedCandidate& candidate, uint32_t thread_index) {
    LabelSet labels = labels_;
    labels.add_parities(candidate.parities);
    candidate.entropy_bound = measure_entropy(label_terms(labels), thread_index) - entropy_;
    candidate.score = candidate.entropy_bound / candidate.cost;
  }

  // Sets the cost, and the score to its upper bound.
  void bound_score(RatedCandidate& candidate) const {
    candidate.score = 0;
    ParitySpan span = labels_.span;
    for (const ModeParity& parity : candidate.parities) {
      if (span.contains_hash(parity.hash)) continue;
      if (span.size() == kMaxLabelBitCount) return;
      span.add_hash(parity.hash);
    }
    const auto bit_count = static_cast<double>(span.size() - labels_.span.size());
    if (bit_count == 0) return;
    candidate.cost = kBitCost * bit_count;
    for (const uint32_t gate : candidate.changed_gates) candidate.cost += uncut_shares_[gate];
    candidate.score = std::min(candidate.entropy_bound, bit_count) / candidate.cost;
  }

  // Returns null if no candidate is better than a bit of a hash, which half of the branches change.
  RatedCandidate* find_best_candidate() {
    constexpr double kHashScore = 2;
    for (RatedCandidate& candidate : candidates_) bound_score(candidate);
    std::erase_if(candidates_, [](const RatedCandidate& candidate) { return candidate.score <= 0; });
    std::ranges::stable_sort(candidates_, std::greater(), &RatedCandidate::score);
    RatedCandidate* best = nullptr;
    double best_score = kHashScore;
    for (size_t begin = 0; begin < candidates_.size() && candidates_[begin].score > best_score;
         begin += kEvaluationBatchSize) {
      const auto batch =
          std::span(candidates_).subspan(begin, std::min(kEvaluationBatchSize, candidates_.size() - begin));
      context_.pool.run_tasks(
          batch.size(), [&](size_t index, uint32_t thread_index) { evaluate_candidate(batch[index], thread_index); });
      for (RatedCandidate& candidate : batch) {
        if (candidate.score <= best_score) continue;
        best = &candidate;
        best_score = candidate.score;
      }
    }
    return best;
  }

  const MatrixContext& context_;
  const PlacementSample& sample_;
  size_t worker_count_;
  size_t max_class_count_;
  std::vector<float> uncut_shares_;  // By gate; 0 if it changes a selected bit.
  LabelSet labels_;
  double entropy_ = 0;  // Of the sample's labels.
  std::vector<RatedCandidate> candidates_;
  PerThread<std::vector<uint16_t>> label_counts_;  // All 0 between measurements.
};

}  // namespace

std::vector<Label> search_mode_labels(const MatrixContext& context, const BranchTable& branches,
                                      const PlacementSample& sample, size_t worker_count, uint64_t term_count) {
  return LabelSearch(context, branches, sample, worker_count, term_count).select_labels();
}

}  // namespace paulimesh::matrix
