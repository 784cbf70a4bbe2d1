#include "engine/layers/class_loads.h"

#include <algorithm>
#include <cstdlib>
#include <span>

namespace paulimesh::layers {
namespace {

using matrix::Label;

// An entry is applied where its partner is stored. A source costs its owner this much in each stage.
constexpr uint64_t kSampledEntryWork = 2;
constexpr uint64_t kSampledSourceWork = 3;
constexpr uint64_t kSampledTermWork = 2;

// For one thread.
class LoadEstimator {
 public:
  LoadEstimator(const LayerContext& context, const matrix::LabelClasses& classes)
      : context_(context),
        classes_(classes),
        loads_{std::vector<uint64_t>(classes.size()), std::vector<uint64_t>(classes.class_of_label.size())} {}

  [[nodiscard]] const ClassLoads& get_loads() const { return loads_; }

  void add_term(std::span<const Mode> modes, Value value) {
    const Label label = matrix::compute_label(classes_.mode_labels, modes);
    loads_.work[classes_.class_of_label[label]] += kSampledTermWork;
    for (const GroupTable& group : context_.groups) {
      if (std::abs(value) < group.get_min_source_magnitude()) continue;
      for (const GroupTable::LayerTable& layer : group.get_layers()) {
        gates_.resize(layer.branch_codes.size());
        labels_.assign(1, label);
        for (const uint32_t gate : layer.masks.list_generators(modes, gates_.data())) {
          labels_.push_back(label ^
                            matrix::compute_label(classes_.mode_labels, layer.branches.get_gates()[gate].generator));
          if (std::abs(value) >= group.get_branches()[layer.branch_codes[gate]].min_magnitude)
            loads_.work[classes_.class_of_label[labels_.back()]] += kSampledEntryWork;
        }
        if (labels_.size() > 1) add_source(label);
      }
    }
  }

 private:
  // `labels_` has the labels of the source and its partners. Separating one of them from all others adds one ghost.
  void add_source(Label label) {
    constexpr uint64_t kGhostWeight = 120;
    loads_.work[classes_.class_of_label[label]] += kSampledSourceWork;
    std::ranges::sort(labels_);
    labels_.erase(std::ranges::unique(labels_).begin(), labels_.end());
    for (size_t index = 1; index < labels_.size(); ++index) {
      for (const Label other : std::span(labels_).first(index))
        loads_.affinities[labels_[index] ^ other] += kGhostWeight / (labels_.size() - 1);
    }
  }

  const LayerContext& context_;
  const matrix::LabelClasses& classes_;
  ClassLoads loads_;
  std::vector<uint32_t> gates_;
  std::vector<Label> labels_;
};

}  // namespace

ClassLoads estimate_class_loads(const LayerContext& context, const matrix::TermList& terms,
                                const matrix::LabelClasses& classes) {
  constexpr size_t kMinRangeSize = 512;
  matrix::PerThread<LoadEstimator> estimators(context.pool, context, classes);
  context.pool.run_ranges(terms.size(), kMinRangeSize, [&](size_t begin, size_t end, uint32_t thread_index) {
    for (size_t index = begin; index < end; ++index)
      estimators[thread_index].add_term(terms.get_modes(index), terms.values[index]);
  });
  ClassLoads loads = estimators[0].get_loads();
  for (size_t thread = 1; thread < estimators.size(); ++thread) {
    const ClassLoads& addends = estimators[thread].get_loads();
    std::ranges::transform(loads.work, addends.work, loads.work.begin(), std::plus());
    std::ranges::transform(loads.affinities, addends.affinities, loads.affinities.begin(), std::plus());
  }
  return loads;
}

}  // namespace paulimesh::layers
