#include "engine/layers/store_map_planner.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <random>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "engine/layers/cell_assignment.h"
#include "engine/matrix/placement/term_map_planner.h"
#include "engine/matrix/worker_exchange.h"
#include "partition/shares.h"

namespace paulimesh::layers {
namespace {

// Uniform labels are searched on this many terms of the operator, and as many random ones.
constexpr size_t kPartSize = 8192;
constexpr size_t kMinLabeledTermCount = 6144;
constexpr uint32_t kMaxSearcherCount = 16;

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
    terms.values[index] = store.get_value(sample[index]);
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

// Returns these fractions of the sources and leaves. Each record is the value of a source or 0, and the encoded term.
std::string encode_valued_terms(const matrix::TermList& terms, double source_fraction, double leaf_fraction) {
  std::string records;
  std::string encoded_term;
  double credit = 0;
  for (size_t index = 0; index < terms.size(); ++index) {
    const bool is_source = index < terms.source_count;
    credit += std::min(is_source ? source_fraction : leaf_fraction, 1.0);
    if (credit < 1) continue;
    --credit;
    encoded_term.clear();
    matrix::PlacementSample::encode_term(terms.get_modes(index), is_source, encoded_term);
    append_value<Value>(records, is_source ? terms.values[index] : 0);
    append_varint(records, encoded_term.size());
    records += encoded_term;
  }
  return records;
}

// Returns the result of this worker's part of the search, for the `records` of encode_valued_terms.
UniformLabels search_labels(const LayerContext& context, const matrix::BranchTable& branches, std::string_view records,
                            size_t worker_count, uint32_t search_index, size_t searcher_count) {
  // The threads of all searching workers share the steps.
  constexpr size_t kMaxAttemptCount = 8;
  constexpr size_t kTotalStepCount = 40'000;
  constexpr size_t kMinStepCount = 2000;
  constexpr size_t kMaxStepCount = 8000;
  std::vector<std::pair<Value, std::string_view>> terms;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const auto value = reader.read_value<Value>();
    terms.emplace_back(value, reader.read_bytes(reader.read_varint()));
  }
  std::ranges::shuffle(terms, std::mt19937_64(terms.size()));
  std::string encoded_terms;
  std::vector<Value> source_values;
  for (const auto& [value, encoded_term] : terms) {
    encoded_terms += encoded_term;
    if (value != 0) source_values.push_back(value);
  }
  if (matrix::PlacementSample(branches, encoded_terms).get_branches_per_source() == 0) return {};
  const size_t attempt_count = std::min<size_t>(context.pool.get_thread_count(), kMaxAttemptCount);
  const size_t step_count =
      std::clamp(kTotalStepCount / (searcher_count * attempt_count), kMinStepCount, kMaxStepCount);
  try {
    const matrix::PlacementSample parts(branches, encoded_terms + encode_random_terms(branches, terms.size()));
    return search_uniform_labels(context, {branches, parts, 2, source_values, worker_count, search_index, attempt_count,
                                           static_cast<int>(step_count)});
  } catch (const LimitExceeded&) {
    // The other planner needs less memory.
    return {};
  }
}

std::string encode_labels(const UniformLabels& labels) {
  std::string bytes;
  append_value(bytes, labels.cost);
  append_value(bytes, labels.cell_bit_count);
  append_array(bytes, labels.mode_labels);
  return bytes;
}

UniformLabels decode_labels(std::string_view bytes) {
  ByteReader reader(bytes);
  UniformLabels labels;
  labels.cost = reader.read_value<double>();
  labels.cell_bit_count = reader.read_value<uint32_t>();
  labels.mode_labels = reader.read_array<matrix::Label>();
  return labels;
}

}  // namespace

std::optional<matrix::TermMap> StoreMapPlanner::plan_map(std::span<const double> shares, uint64_t first_new_slot) {
  WorkerGroup& workers = context_.workers;
  const matrix::BranchTable branches(context_, matrix::sum_layers(context_.period_layers));
  std::vector<Slot> origins;
  const matrix::TermList terms = sample_terms(context_, origins);
  const auto worker_count = static_cast<size_t>(std::ranges::count_if(shares, [](double share) { return share > 0; }));
  if (worker_count > 1 && !context_.has_uniform_map && prepare_labels(branches, terms, worker_count)) {
    const matrix::LabelClasses classes(context_.hasher.get_orbits(), labels_.mode_labels);
    const std::vector<double> fractions = normalize_shares(shares);
    return balance_slices(classes, assign_cells(classes, labels_.cell_bit_count, fractions),
                          gather_class_loads(terms, classes), fractions);
  }
  if (!std::exchange(labels_, {}).mode_labels.empty()) discard_labels();
  std::ranges::replace_if(
      origins, [&](Slot slot) { return slot >= first_new_slot; }, matrix::kNewTerm);
  return matrix::plan_term_map(context_, workers, branches, terms, origins, context_.map ? &*context_.map : nullptr,
                               shares, 1);
}

matrix::TermMap StoreMapPlanner::plan_slice_move(std::span<const double> shares,
                                                 std::span<const double> worker_work) const {
  std::vector<Slot> origins;
  const matrix::LabelClasses classes(context_.hasher.get_orbits(), labels_.mode_labels);
  return balance_slices(classes, context_.map.value(), gather_class_loads(sample_terms(context_, origins), classes),
                        normalize_shares(shares), worker_work);
}

ClassLoads StoreMapPlanner::gather_class_loads(const matrix::TermList& terms,
                                               const matrix::LabelClasses& classes) const {
  ClassLoads loads = estimate_class_loads(context_, terms, classes);
  loads.work.insert(loads.work.end(), loads.affinities.begin(), loads.affinities.end());
  context_.workers.sum_words(loads.work);
  std::ranges::copy(std::span(loads.work).subspan(classes.size()), loads.affinities.begin());
  loads.work.resize(classes.size());
  return loads;
}

bool StoreMapPlanner::prepare_labels(const matrix::BranchTable& branches, const matrix::TermList& terms,
                                     size_t worker_count) {
  WorkerGroup& workers = context_.workers;
  const bool is_root = workers.get_rank() == 0;
  // A worker that has just joined has no labels, so those of rank 0 count.
  const auto [term_count, source_count, labeled_count] = matrix::sum_over_workers(
      workers, std::array<uint64_t, 3>{terms.size(), terms.source_count, is_root ? labeled_worker_count_ : 0});
  if (term_count < kMinLabeledTermCount || source_count == 0) return false;
  labeled_worker_count_ = labeled_count;
  if (2 * worker_count > 3 * labeled_count || 3 * worker_count < 2 * labeled_count) {
    // Most of the work is on the sources and their partners, whose labels are less uniform than those of the leaves.
    const double source_fraction = static_cast<double>(kPartSize) / static_cast<double>(source_count);
    const double leaf_fraction = static_cast<double>(kPartSize - std::min<uint64_t>(source_count, kPartSize - 1)) /
                                 static_cast<double>(term_count);
    const std::string records = workers.broadcast_value(
        workers.reduce_to_root(encode_valued_terms(terms, source_fraction, leaf_fraction),
                               [](std::string& value, std::string_view other) { value += other; }));
    labeled_worker_count_ = worker_count;
    const uint32_t searcher_count = std::min(workers.get_size(), kMaxSearcherCount);
    const UniformLabels own_labels =
        workers.get_rank() < searcher_count
            ? search_labels(context_, branches, records, worker_count, workers.get_rank(), searcher_count)
            : UniformLabels();
    const std::string best_labels =
        workers.reduce_to_root(encode_labels(own_labels), [](std::string& value, std::string_view other) {
          if (decode_labels(other).cost < decode_labels(value).cost) value = other;
        });
    if (is_root) labels_ = decode_labels(best_labels);
  }
  labels_ = decode_labels(workers.broadcast_value(encode_labels(labels_)));
  return !labels_.mode_labels.empty();
}

}  // namespace paulimesh::layers
