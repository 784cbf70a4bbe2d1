#include "engine/layers/uniform_labels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <random>
#include <utility>

#include "engine/layers/layer_parities.h"
#include "engine/matrix/placement/label_candidates.h"
#include "engine/matrix/placement/label_classes.h"

namespace paulimesh::layers {
namespace {

using matrix::Label;

constexpr uint32_t kMaxCellBitCount = 12;
constexpr uint32_t kMaxSliceBitCount = 5;
constexpr uint32_t kMaxSearchedBitCount = 16;
constexpr size_t kMaxImageCount = 4;
constexpr size_t kGhostSourceCount = 1024;
constexpr double kMaxDeviation = 0.25;
// Relative times, as in journal/layer-map.md: those of one ghost for each source, and of the relative deviation of the
// labels' loads.
constexpr double kLocalGhostCost = 0.3;
constexpr double kRemoteGhostCost = 0.6;
constexpr double kCellDeviationCost = 3;
constexpr double kSliceDeviationCost = 3;
constexpr int kSliceStepCount = 250;

// For each element of the group, the index of its image of a set of modes among the distinct ones.
using ImagePattern = std::vector<uint8_t>;

// A set of modes, with its images under one element of each part of an ImagePattern.
struct Cut {
  std::vector<Label> mode_bits;
  std::vector<uint16_t> term_bits;
  std::vector<std::pair<uint32_t, uint16_t>> gate_bits;  // Of the gates that change some.
};

ImagePattern find_image_pattern(const matrix::OrbitHasher& hasher, const ModeList& modes) {
  std::vector<uint64_t> hashes(hasher.get_hash_count());
  hasher.hash_images(modes, hashes.data());
  std::map<uint64_t, uint8_t> indices;
  ImagePattern pattern(hasher.get_order());
  for (size_t element = 0; element < pattern.size(); ++element)
    pattern[element] = indices.try_emplace(hashes[element], indices.size()).first->second;
  return pattern;
}

size_t count_images(const ImagePattern& pattern) { return std::ranges::max(pattern) + 1; }
size_t find_first_element(const ImagePattern& pattern, size_t image) {
  return std::ranges::find(pattern, image) - pattern.begin();
}

// Whether all elements with one image in `pattern` have one image in `other`.
bool determines_pattern(const ImagePattern& pattern, const ImagePattern& other) {
  for (size_t element = 0; element < pattern.size(); ++element) {
    if (other[element] != other[find_first_element(pattern, pattern[element])]) return false;
  }
  return true;
}

// One bit for each sampled source.
struct alignas(64) SourceMask {
  std::array<uint64_t, kGhostSourceCount / 64> words{};
};

// The gates of a period, each with the sampled sources that anticommute with it.
struct GateSample {
  GateSample(const LayerContext& context, std::span<const std::span<const Mode>> sources,
             std::span<const Value> values) {
    const size_t count = std::min(values.size(), kGhostSourceCount);
    std::vector<uint32_t> layer_gates;
    for (const GroupTable& group : context.groups) {
      for (const GroupTable::LayerTable& layer : group.get_layers()) {
        layer_gates.resize(layer.branch_codes.size());
        std::vector<SourceMask> masks(layer_gates.size());
        for (size_t index = 0; index < count; ++index) {
          if (std::abs(values[index]) < group.get_min_source_magnitude()) continue;
          const std::span<const uint32_t> gates = layer.masks.list_generators(sources[index], layer_gates.data());
          for (const uint32_t gate : gates) masks[gate].words[index / 64] |= uint64_t{1} << index % 64;
          active_source_count += gates.empty() ? 0 : 1;
        }
        for (size_t gate = 0; gate < masks.size(); ++gate) {
          if (masks[gate].words == SourceMask().words) continue;
          generators.push_back(layer.branches.get_gates()[gate].generator);
          source_masks.push_back(masks[gate]);
        }
        layer_offsets.push_back(generators.size());
      }
    }
  }

  std::vector<std::span<const Mode>> generators;
  std::vector<SourceMask> source_masks;
  std::vector<uint32_t> layer_offsets = {0};
  size_t active_source_count = 0;  // Those with a gate, summed over the layers.
};

// A symmetric cut has a single bit, the exclusive or of those of the images.
Cut make_cut(const OrbitMap& orbits, const matrix::PlacementSample& sample, const GateSample& gates,
             const ImagePattern& pattern, const ModeList& modes, bool is_symmetric) {
  Cut cut{std::vector<Label>(orbits.get_mode_count()), std::vector<uint16_t>(sample.get_terms().size()), {}};
  for (size_t image = 0; image < count_images(pattern); ++image) {
    const uint16_t* const signed_images = orbits.get_signed_images(find_first_element(pattern, image));
    for (const Mode mode : modes) cut.mode_bits[signed_images[mode] / 2] ^= is_symmetric ? 1U : 1U << image;
  }
  std::ranges::transform(sample.get_terms(), cut.term_bits.begin(),
                         [&](std::span<const Mode> term) { return matrix::compute_label(cut.mode_bits, term); });
  for (uint32_t gate = 0; gate < gates.generators.size(); ++gate) {
    if (const Label bits = matrix::compute_label(cut.mode_bits, gates.generators[gate]); bits != 0)
      cut.gate_bits.emplace_back(gate, bits);
  }
  return cut;
}

// A label consists of fields, each of which is the exclusive or of some cuts.
class LabelAnnealer {
 public:
  struct Field {
    std::span<const Cut> cuts;
    uint32_t bit_count = 0;
  };

  LabelAnnealer(const GateSample& gates, const Cut& cut, size_t part_count, uint64_t seed)
      : gates_(gates),
        part_count_(part_count),
        random_(seed),
        mode_labels_(cut.mode_bits.size()),
        term_labels_(cut.term_bits.size()),
        gate_labels_(gates.generators.size()) {}

  [[nodiscard]] const std::vector<Label>& get_mode_labels() const { return mode_labels_; }

  // Chooses the cuts of further fields above the present ones, and returns the cost of the whole label.
  double append_fields(std::span<const Field> fields, double deviation_cost, int step_count) {
    constexpr double kFirstTemperature = 0.02;
    constexpr double kLastTemperature = 0.0005;
    std::vector<uint32_t> shifts;
    for (const Field& field : fields) {
      shifts.push_back(std::countr_zero(counts_.size()));
      counts_.resize(counts_.size() << field.bit_count);
    }
    std::vector<Choice> choices;
    const auto toggle_choice = [&](const Choice& choice) {
      if (std::erase(choices, choice) == 0) choices.push_back(choice);
      toggle_cut(fields[choice.field].cuts[choice.cut], shifts[choice.field]);
    };
    double cost = compute_cost(deviation_cost, INFINITY);
    std::vector<Choice> changes;
    for (int step = 0; step < step_count; ++step) {
      // A step adds a cut, removes one, replaces one, or repeats one in another field, where it is nearly free.
      const uint64_t kind = choices.empty() ? 0 : random_() % 4;
      const Choice old_choice = choices.empty() ? Choice{} : choices[random_() % choices.size()];
      const size_t field = kind == 2 ? old_choice.field : random_() % fields.size();
      const std::span<const Cut> cuts = fields[field].cuts;
      const bool is_repeated = kind == 3 && cuts.data() == fields[old_choice.field].cuts.data();
      changes.clear();
      if (kind == 1 || kind == 2) changes.push_back(old_choice);
      if (kind != 1) changes.push_back({field, is_repeated ? old_choice.cut : random_() % cuts.size()});
      for (const Choice& change : changes) toggle_choice(change);
      const double temperature =
          kFirstTemperature * std::pow(kLastTemperature / kFirstTemperature, static_cast<double>(step) / step_count);
      const double max_cost = cost - temperature * std::log(std::generate_canonical<double, 32>(random_));
      if (const double new_cost = compute_cost(deviation_cost, max_cost); new_cost < max_cost) {
        cost = new_cost;
      } else {
        for (const Choice& change : changes) toggle_choice(change);
      }
    }
    for (const auto& [field, cut] : choices) {
      for (size_t mode = 0; mode < mode_labels_.size(); ++mode)
        mode_labels_[mode] ^= fields[field].cuts[cut].mode_bits[mode] << shifts[field];
    }
    return cost;
  }

  // The relative standard deviation of the loads of the labels. Below the sample's noise, the search would only fit
  // that.
  double compute_deviation() { return std::sqrt(std::max(estimate_variance(1), 0.0) + compute_noise(1)); }

 private:
  static constexpr uint32_t kLabelMaskCount = 62;

  struct Choice {
    size_t field = 0;
    size_t cut = 0;
    bool operator==(const Choice&) const = default;
  };

  // Returns infinity as soon as the cost evidently exceeds `max_cost`, as it does in most steps.
  double compute_cost(double deviation_cost, double max_cost) {
    constexpr size_t kScreeningDivisor = 8;
    const double ghost_cost = compute_ghost_cost();
    const double max_deviation = (max_cost - ghost_cost) / deviation_cost;
    if (max_deviation < std::sqrt(compute_noise(1))) return INFINITY;
    if (estimate_variance(kScreeningDivisor) >
        1.5 * max_deviation * max_deviation + 2 * compute_noise(kScreeningDivisor))
      return INFINITY;
    return ghost_cost + deviation_cost * compute_deviation();
  }

  // The relative variance of the loads of the labels, from 1 / `divisor` of each part.
  double estimate_variance(size_t divisor) {
    const size_t part_size = term_labels_.size() / part_count_;
    const size_t count = part_size / divisor;
    uint64_t pair_count = 0;
    for (size_t part = 0; part < part_count_; ++part) {
      std::ranges::fill(counts_, 0);
      for (const uint16_t label : std::span(term_labels_).subspan(part * part_size, count))
        pair_count += counts_[label]++;
    }
    return 2.0 * static_cast<double>(pair_count * counts_.size()) /
               static_cast<double>(part_count_ * count * (count - 1)) -
           1;
  }

  // The standard error of estimate_variance for one uniform part.
  [[nodiscard]] double compute_noise(size_t divisor) const {
    return std::sqrt(2.0 * static_cast<double>(counts_.size())) * static_cast<double>(part_count_ * divisor) /
           static_cast<double>(term_labels_.size());
  }

  // A source has a ghost for each label among its partners in a layer. Returns their mean cost.
  double compute_ghost_cost() {
    uint64_t local_count = 0;
    uint64_t remote_count = 0;
    for (size_t layer = 1; layer < gates_.layer_offsets.size(); ++layer) {
      uint64_t used_indices = 0;
      for (uint32_t gate = gates_.layer_offsets[layer - 1]; gate < gates_.layer_offsets[layer]; ++gate) {
        // A layer has few distinct labels, so their indices rarely coincide. The index 0 is the source's own label.
        const uint32_t index = gate_labels_[gate] == 0 ? 0 : 1 + gate_labels_[gate] % (kLabelMaskCount - 1);
        used_indices |= uint64_t{1} << index;
        SourceMask mask = gates_.source_masks[gate];
        for (size_t word = 0; word < mask.words.size(); ++word) mask.words[word] |= label_masks_[index].words[word];
        label_masks_[index] = mask;
      }
      for (; used_indices != 0; used_indices &= used_indices - 1) {
        const int index = std::countr_zero(used_indices);
        uint64_t count = 0;
        for (uint64_t& word : label_masks_[index].words) count += std::popcount(std::exchange(word, 0));
        (index == 0 ? local_count : remote_count) += count;
      }
    }
    return (kLocalGhostCost * static_cast<double>(local_count) + kRemoteGhostCost * static_cast<double>(remote_count)) /
           static_cast<double>(gates_.active_source_count + 1);
  }

  void toggle_cut(const Cut& cut, uint32_t shift) {
    const auto factor = static_cast<uint16_t>(1U << shift);
    std::ranges::transform(term_labels_, cut.term_bits, term_labels_.begin(),
                           [=](uint16_t label, uint16_t bits) { return static_cast<uint16_t>(label ^ bits * factor); });
    for (const auto& [gate, bits] : cut.gate_bits) gate_labels_[gate] ^= bits * factor;
  }

  const GateSample& gates_;
  size_t part_count_;
  std::mt19937_64 random_;
  std::vector<Label> mode_labels_;
  std::vector<uint16_t> term_labels_;
  std::vector<uint16_t> gate_labels_;
  std::array<SourceMask, kLabelMaskCount> label_masks_;  // Zero between calls of compute_ghost_cost.
  std::vector<uint32_t> counts_ = {0};                   // By label.
};

using CutCandidate = std::pair<ModeList, ImagePattern>;

// Returns the images that the fields of a search have. Most searches take those of the most frequent kind of candidate.
// The others have only symmetric cuts, which suit a lattice whose candidates are of many kinds.
ImagePattern choose_field_pattern(const std::map<ImagePattern, size_t>& pattern_counts, uint32_t search_index) {
  const ImagePattern& pattern =
      std::ranges::max_element(pattern_counts, {}, [](const auto& entry) { return entry.second; })->first;
  return search_index % 3 == 1 ? ImagePattern(pattern.size()) : pattern;
}

}  // namespace

UniformLabels search_uniform_labels(const LayerContext& context, const LabelSearchInput& input) {
  const OrbitMap& orbits = context.hasher.get_orbits();
  const matrix::PlacementSample& sample = input.sample;
  // Each candidate has a symmetric cut, and each of its images may have a cut with the images of the fields.
  std::vector<CutCandidate> symmetric_candidates;
  std::vector<CutCandidate> candidates;
  std::map<ImagePattern, size_t> pattern_counts;
  for (const matrix::LabelCandidate& candidate : matrix::list_label_candidates(context, input.branches, sample)) {
    const ImagePattern pattern = find_image_pattern(context.hasher, candidate.front().modes);
    if (count_images(pattern) > kMaxImageCount || count_images(pattern) != candidate.size()) continue;
    ++pattern_counts[pattern];
    symmetric_candidates.emplace_back(candidate.front().modes, pattern);
    for (const matrix::ModeParity& parity : candidate)
      candidates.emplace_back(parity.modes, find_image_pattern(context.hasher, parity.modes));
  }
  if (candidates.empty()) return {};
  for (const ModeList& modes : list_layer_parities(context.hasher, context.period_layers)) {
    candidates.emplace_back(modes, find_image_pattern(context.hasher, modes));
    if (count_images(candidates.back().second) <= kMaxImageCount) symmetric_candidates.push_back(candidates.back());
  }
  const ImagePattern pattern = choose_field_pattern(pattern_counts, input.search_index);
  const auto image_count = static_cast<uint32_t>(count_images(pattern));
  std::erase_if(candidates, [&](const CutCandidate& candidate) {
    return image_count == 1 || !determines_pattern(pattern, candidate.second);
  });
  const GateSample gates(context, sample.get_sources(), input.source_values);
  std::vector<Cut> cuts(candidates.size() + symmetric_candidates.size());
  Reservation reservation(context.budget);
  reservation.set_bytes(cuts.size() *
                        (sample.get_terms().size() * sizeof(uint16_t) + orbits.get_mode_count() * sizeof(Label)));
  context.pool.run_tasks(cuts.size(), [&](size_t index, uint32_t) {
    const bool is_symmetric = index >= candidates.size();
    const auto& [modes, own_pattern] =
        is_symmetric ? symmetric_candidates[index - candidates.size()] : candidates[index];
    cuts[index] = make_cut(orbits, sample, gates, is_symmetric ? own_pattern : pattern, modes, is_symmetric);
  });

  // Most orbits of labels have one label for each image.
  const auto count_bits = [&](size_t cell_size) {
    return std::min<uint32_t>(std::lround(std::log2(input.worker_count * cell_size)), kMaxCellBitCount);
  };
  const uint32_t bit_count = count_bits(image_count) < image_count ? count_bits(1) : count_bits(image_count);
  const LabelAnnealer::Field symmetric_field{std::span(cuts).last(symmetric_candidates.size()), 1};
  std::vector<LabelAnnealer::Field> cell_fields(image_count == 1 ? 0 : bit_count / image_count,
                                                {std::span(cuts).first(candidates.size()), image_count});
  cell_fields.insert(cell_fields.end(), bit_count - cell_fields.size() * image_count, symmetric_field);

  std::vector<UniformLabels> results(input.attempt_count);
  context.pool.run_tasks(results.size(), [&](size_t index, uint32_t) {
    LabelAnnealer annealer(gates, cuts.front(), input.part_count, uint64_t{input.search_index} << 32 | index);
    double cost = 0;
    matrix::run_vectorized(context.instruction_set,
                           [&] { cost = annealer.append_fields(cell_fields, kCellDeviationCost, input.step_count); });
    if (annealer.compute_deviation() > kMaxDeviation) return;
    matrix::run_vectorized(context.instruction_set, [&] {
      for (uint32_t bit = 0; bit < std::min(kMaxSliceBitCount, kMaxSearchedBitCount - bit_count); ++bit)
        annealer.append_fields({&symmetric_field, 1}, kSliceDeviationCost, kSliceStepCount);
    });
    if (matrix::is_closed_under_group(orbits, annealer.get_mode_labels()))
      results[index] = {annealer.get_mode_labels(), bit_count, cost};
  });
  return std::ranges::min(results, {}, &UniformLabels::cost);
}

}  // namespace paulimesh::layers
