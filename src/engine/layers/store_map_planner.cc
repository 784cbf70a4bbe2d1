#include "engine/layers/store_map_planner.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <random>
#include <string>

#include "base/bytes.h"
#include "engine/layers/cell_assignment.h"
#include "engine/matrix/placement/term_map_planner.h"
#include "engine/matrix/worker_exchange.h"
#include "partition/shares.h"

namespace paulimesh::layers {
namespace {

// Uniform labels are searched on this many terms of the operator, and as many random ones.
constexpr size_t kPartSize = 12'288;

// For each worker.
constexpr double kSampledSourceCount = 12'000;
constexpr double kSampledLeafCount = 4 * kSampledSourceCount;

// `sample` becomes the slots of the result.
matrix::TermList sample_terms(const LayerContext& context, std::vector<Slot>& sample) {
  const SlotStore& store = *context.store;
  int32_t min_source_magnitude = INT32_MAX;
  for (const GroupTable& group : context.groups)
    min_source_magnitude = std::min(min_source_magnitude, group.get_min_source_magnitude());
  using Counts = std::array<uint64_t, 2>;  // Of sources and of leaves.
  const auto get_kind = [&](Value value) { return std::abs(value) >= min_source_magnitude ? 0 : 1; };
  matrix::PerThread<Counts> thread_counts(context.pool);
  visit_terms(context, store,
              [&](Slot, Value value, uint32_t thread_index) { ++thread_counts[thread_index][get_kind(value)]; });
  Counts counts{};
  for (size_t thread = 0; thread < thread_counts.size(); ++thread) add_fields(counts, thread_counts[thread]);
  counts = matrix::sum_over_workers(context.workers, counts);

  const double fraction =
      std::min({1.0, kSampledSourceCount * context.workers.get_size() / static_cast<double>(counts[0] + 1)});
  const std::array fractions = {
      fraction, std::min(1.0, fraction * static_cast<double>(counts[0] + 1) *
                                  (kSampledLeafCount / kSampledSourceCount) / static_cast<double>(counts[1] + 1))};
  const std::array limits = {static_cast<uint64_t>(fractions[0] * 0x1p32),
                             static_cast<uint64_t>(fractions[1] * 0x1p32)};
  matrix::PerThread<std::array<std::vector<Slot>, 2>> slots(context.pool);
  visit_terms(context, store, [&](Slot slot, Value value, uint32_t thread_index) {
    constexpr uint32_t kGoldenRatio = 0x9e3779b9;
    if (const uint32_t hash = slot * kGoldenRatio; hash < limits[get_kind(value)])
      slots[thread_index][get_kind(value)].push_back(slot);
  });

  size_t source_count = 0;
  for (const int kind : {0, 1}) {
    source_count = sample.size();
    for (size_t thread = 0; thread < slots.size(); ++thread)
      sample.insert(sample.end(), slots[thread][kind].begin(), slots[thread][kind].end());
  }
  size_t mode_count = 0;
  for (const Slot slot : sample) mode_count += store.get_block(slot).length;
  matrix::TermList terms(context.budget, sample.size(), mode_count);
  terms.source_count = source_count;
  for (size_t index = 0; index < sample.size(); ++index) {
    const KeyView key = store.get_key(sample[index]);
    store.get_packer().unpack_modes(key, terms.key_modes.data() + terms.key_offsets[index]);
    terms.key_offsets[index + 1] = terms.key_offsets[index] + key.length;
  }
  return terms;
}

// The operator will spread. These products of random generators stand for terms anywhere on the lattice.
std::string encode_random_terms(const matrix::BranchTable& branches, size_t count) {
  constexpr int kFactorCount = 16;
  constexpr size_t kSourceInterval = 32;
  std::mt19937_64 random(count);
  std::string encoded_terms;
  ModeList modes;
  ModeList product;
  for (size_t index = 0; index < count; ++index) {
    modes.clear();
    for (int factor = 0; factor < kFactorCount; ++factor) {
      product.clear();
      std::ranges::set_symmetric_difference(
          modes, branches.get_gates()[random() % branches.get_gates().size()].generator, std::back_inserter(product));
      modes.swap(product);
    }
    matrix::PlacementSample::encode_term(modes, index % kSourceInterval == 0, encoded_terms);
  }
  return encoded_terms;
}

std::optional<UniformLabels> search_labels(const LayerContext& context, const matrix::BranchTable& branches,
                                           const std::string& encoded_terms, size_t worker_count) {
  const matrix::PlacementSample sample(branches, encoded_terms);
  if (sample.get_branches_per_source() == 0) return std::nullopt;
  try {
    const matrix::PlacementSample parts(branches,
                                        encoded_terms + encode_random_terms(branches, sample.get_terms().size()));
    return search_uniform_labels(context, branches, parts, 2, worker_count);
  } catch (const LimitExceeded&) {
    // The other planner needs less memory.
    return std::nullopt;
  }
}

// An entry is applied where its partner is stored. The sample has fewer of the leaves than of the sources.
std::vector<uint64_t> estimate_class_work(const matrix::BranchTable& branches, const matrix::TermList& terms,
                                          const matrix::LabelClasses& classes) {
  constexpr uint64_t kEntryWork = 1;
  constexpr uint64_t kSourceWork = 6;
  constexpr uint64_t kLeafWork = 2;
  std::vector<matrix::Label> gate_labels;
  gate_labels.reserve(branches.get_gates().size());
  for (const matrix::BranchTable::Gate& gate : branches.get_gates())
    gate_labels.push_back(matrix::compute_label(classes.mode_labels, gate.generator));
  std::vector<uint64_t> work(classes.size());
  matrix::BranchFinder finder(branches);
  for (size_t index = 0; index < terms.size(); ++index) {
    const matrix::Label label = matrix::compute_label(classes.mode_labels, terms.get_modes(index));
    work[classes.class_of_label[label]] += index < terms.source_count ? kSourceWork : kLeafWork;
    if (index >= terms.source_count) continue;
    for (const uint32_t gate : finder.list_gates(terms.get_modes(index)))
      work[classes.class_of_label[label ^ gate_labels[gate]]] += kEntryWork;
  }
  return work;
}

}  // namespace

std::optional<matrix::TermMap> StoreMapPlanner::plan_map(std::span<const double> shares, uint64_t first_new_slot) {
  WorkerGroup& workers = context_.workers;
  const matrix::BranchTable branches(context_, matrix::sum_layers(context_.period_layers));
  std::vector<Slot> origins;
  const matrix::TermList terms = sample_terms(context_, origins);
  const auto worker_count = static_cast<size_t>(std::ranges::count_if(shares, [](double share) { return share > 0; }));
  if (worker_count > 1 && prepare_labels(branches, terms, worker_count)) {
    const matrix::LabelClasses classes(context_.hasher.get_orbits(), labels_.mode_labels);
    std::vector<uint64_t> work = estimate_class_work(branches, terms, classes);
    workers.sum_words(work);
    return assign_cells(classes, labels_.cell_bit_count, work, normalize_shares(shares)).make_map(classes);
  }
  std::ranges::replace_if(
      origins, [&](Slot slot) { return slot >= first_new_slot; }, matrix::kNewTerm);
  return matrix::plan_term_map(context_, workers, branches, terms, origins, context_.map ? &*context_.map : nullptr,
                               shares, 1);
}

bool StoreMapPlanner::prepare_labels(const matrix::BranchTable& branches, const matrix::TermList& terms,
                                     size_t worker_count) {
  WorkerGroup& workers = context_.workers;
  const bool is_root = workers.get_rank() == 0;
  // A worker that has just joined has no labels, so those of rank 0 count.
  const auto [term_count, source_count, labeled_count] = matrix::sum_over_workers(
      workers, std::array<uint64_t, 3>{terms.size(), terms.source_count, is_root ? labeled_worker_count_ : 0});
  if (term_count < kPartSize / 2 || source_count == 0) return false;
  labeled_worker_count_ = labeled_count;
  if (2 * worker_count > 3 * labeled_count || 3 * worker_count < 2 * labeled_count) {
    // Most of the work is on the sources and their partners, whose labels are less uniform than those of the leaves.
    const double source_fraction = static_cast<double>(kPartSize) / static_cast<double>(source_count);
    const double leaf_fraction = static_cast<double>(kPartSize - std::min<uint64_t>(source_count, kPartSize - 1)) /
                                 static_cast<double>(term_count);
    const std::string encoded_terms = workers.reduce_to_root(
        matrix::PlacementSample::encode_terms(terms, source_fraction, leaf_fraction, workers.get_rank()),
        [](std::string& value, std::string_view other) { value += other; });
    labeled_worker_count_ = worker_count;
    if (is_root) labels_ = search_labels(context_, branches, encoded_terms, worker_count).value_or(UniformLabels());
  }
  std::string bytes;
  append_value(bytes, labels_.cell_bit_count);
  append_array(bytes, labels_.mode_labels);
  bytes = workers.broadcast_value(std::move(bytes));
  ByteReader reader(bytes);
  labels_.cell_bit_count = reader.read_value<uint32_t>();
  labels_.mode_labels = reader.read_array<matrix::Label>();
  return !labels_.mode_labels.empty();
}

}  // namespace paulimesh::layers
