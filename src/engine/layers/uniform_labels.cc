#include "engine/layers/uniform_labels.h"

#include <algorithm>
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
constexpr uint32_t kSliceBitCount = 4;
constexpr size_t kMaxImageCount = 4;
constexpr size_t kSearchCount = 8;
constexpr size_t kMaxGhostSourceCount = 768;
constexpr double kMaxDeviation = 0.2;
// Relative times, as in journal/layer-map.md: those of one ghost for each source, and of the relative deviation of the
// labels' loads.
constexpr double kLocalGhostCost = 0.3;
constexpr double kRemoteGhostCost = 0.6;
constexpr double kCellDeviationCost = 2;
constexpr double kSliceDeviationCost = 3;
constexpr int kCellStepCount = 10'000;
constexpr int kSliceStepCount = 600;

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

// The gates of a period, and for some sources those that anticommute with them in each layer.
struct GateSample {
  GateSample(const LayerContext& context, std::span<const std::span<const Mode>> sources) {
    const size_t count = std::min(sources.size(), kMaxGhostSourceCount);
    std::vector<uint32_t> layer_gates;
    for (const GroupTable& group : context.groups) {
      for (const GroupTable::LayerTable& layer : group.get_layers()) {
        layer_gates.resize(layer.branch_codes.size());
        for (size_t index = 0; index < count; ++index) {
          const std::span<const Mode> modes = sources[index * sources.size() / count];
          for (const uint32_t gate : layer.masks.list_generators(modes, layer_gates.data()))
            gates.push_back(generators.size() + gate);
          if (gates.size() != offsets.back()) offsets.push_back(gates.size());
        }
        for (const matrix::BranchTable::Gate& gate : layer.branches.get_gates()) generators.push_back(gate.generator);
      }
    }
  }

  std::vector<std::span<const Mode>> generators;
  std::vector<uint32_t> gates;
  std::vector<uint32_t> offsets = {0};  // In `gates`, of each source and layer that has some.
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
    std::span<const Cut> cuts;  // All fields have equally many.
    uint32_t bit_count = 0;
  };

  LabelAnnealer(const GateSample& gates, const Cut& cut, size_t part_count, uint64_t seed)
      : gates_(gates),
        part_count_(part_count),
        random_(seed),
        mode_labels_(cut.mode_bits.size()),
        term_labels_(cut.term_bits.size()),
        gate_labels_(gates.generators.size()),
        gate_masks_(gate_labels_.size()) {}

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
    const auto compute_cost = [&] { return compute_ghost_cost() + deviation_cost * compute_deviation(); };
    double cost = compute_cost();
    std::vector<Choice> changes;
    for (int step = 0; step < step_count; ++step) {
      // A step adds a cut, removes one, replaces one, or repeats one in another field, where it is nearly free.
      const uint64_t kind = choices.empty() ? 0 : random_() % 4;
      const Choice old_choice = choices.empty() ? Choice{} : choices[random_() % choices.size()];
      changes.clear();
      if (kind == 1 || kind == 2) changes.push_back(old_choice);
      if (kind != 1)
        changes.push_back({kind == 2 ? old_choice.field : random_() % fields.size(),
                           kind == 3 ? old_choice.cut : random_() % fields.front().cuts.size()});
      for (const Choice& change : changes) toggle_choice(change);
      const double new_cost = compute_cost();
      const double temperature =
          kFirstTemperature * std::pow(kLastTemperature / kFirstTemperature, static_cast<double>(step) / step_count);
      if (new_cost < cost - temperature * std::log(std::generate_canonical<double, 32>(random_))) {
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

  // The relative standard deviation of the loads of the labels.
  double compute_deviation() {
    const size_t part_size = term_labels_.size() / part_count_;
    double excess = 0;
    for (size_t part = 0; part < part_count_; ++part) {
      std::ranges::fill(counts_, 0);
      uint64_t pair_count = 0;
      for (const uint16_t label : std::span(term_labels_).subspan(part * part_size, part_size))
        pair_count += counts_[label]++;
      excess +=
          2.0 * static_cast<double>(pair_count * counts_.size()) / static_cast<double>(part_size * (part_size - 1)) - 1;
    }
    // Below the sample's noise, the search would only fit that.
    const double noise = std::sqrt(2.0 * static_cast<double>(counts_.size())) / static_cast<double>(part_size);
    return std::sqrt(std::max(excess / static_cast<double>(part_count_), 0.0) + noise);
  }

  // A source has a ghost for each label among its partners in a layer. Returns their mean cost.
  double compute_ghost_cost() {
    // A layer has few distinct labels, so their bits rarely coincide. The lowest bit stands for the source's own.
    constexpr uint16_t kRemoteBitCount = 61;
    std::ranges::transform(gate_labels_, gate_masks_.begin(),
                           [](uint16_t label) { return label == 0 ? 1 : uint64_t{2} << label % kRemoteBitCount; });
    uint64_t local_count = 0;
    uint64_t remote_count = 0;
    for (size_t source = 1; source < gates_.offsets.size(); ++source) {
      uint64_t mask = 0;
      for (uint32_t index = gates_.offsets[source - 1]; index < gates_.offsets[source]; ++index)
        mask |= gate_masks_[gates_.gates[index]];
      local_count += mask % 2;
      remote_count += std::popcount(mask / 2);
    }
    return (kLocalGhostCost * static_cast<double>(local_count) + kRemoteGhostCost * static_cast<double>(remote_count)) /
           static_cast<double>(gates_.offsets.size());
  }

 private:
  struct Choice {
    size_t field = 0;
    size_t cut = 0;
    bool operator==(const Choice&) const = default;
  };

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
  std::vector<uint64_t> gate_masks_;
  std::vector<uint32_t> counts_ = {0};  // By label.
};

}  // namespace

std::optional<UniformLabels> search_uniform_labels(const LayerContext& context, const matrix::BranchTable& branches,
                                                   const matrix::PlacementSample& sample, size_t part_count,
                                                   size_t worker_count) {
  const OrbitMap& orbits = context.hasher.get_orbits();
  std::vector<std::pair<ModeList, ImagePattern>> candidates;
  std::map<ImagePattern, size_t> pattern_counts;
  for (const matrix::LabelCandidate& candidate : matrix::list_label_candidates(context, branches, sample)) {
    ImagePattern pattern = find_image_pattern(context.hasher, candidate.front().modes);
    if (count_images(pattern) > kMaxImageCount || count_images(pattern) != candidate.size()) continue;
    ++pattern_counts[pattern];
    for (const matrix::ModeParity& parity : candidate)
      candidates.emplace_back(parity.modes, find_image_pattern(context.hasher, parity.modes));
  }
  if (candidates.empty()) return std::nullopt;
  // The fields have the images of the most frequent kind of candidate.
  const ImagePattern& pattern =
      std::ranges::max_element(pattern_counts, {}, [](const auto& entry) { return entry.second; })->first;
  for (const ModeList& modes : list_layer_parities(context.hasher, context.period_layers))
    candidates.emplace_back(modes, find_image_pattern(context.hasher, modes));
  std::erase_if(candidates, [&](const auto& candidate) { return !determines_pattern(pattern, candidate.second); });
  const GateSample gates(context, sample.get_sources());
  std::vector<Cut> cuts(2 * candidates.size());
  Reservation reservation(context.budget);
  reservation.set_bytes(cuts.size() *
                        (sample.get_terms().size() * sizeof(uint16_t) + orbits.get_mode_count() * sizeof(Label)));
  context.pool.run_tasks(cuts.size(), [&](size_t index, uint32_t) {
    cuts[index] = make_cut(orbits, sample, gates, pattern, candidates[index % candidates.size()].first,
                           index >= candidates.size());
  });

  // Most orbits of labels have one label for each image.
  const auto image_count = static_cast<uint32_t>(count_images(pattern));
  const auto count_bits = [&](size_t cell_size) {
    return std::min<uint32_t>(std::lround(std::log2(worker_count * cell_size)), kMaxCellBitCount);
  };
  const uint32_t bit_count = count_bits(image_count) < image_count ? count_bits(1) : count_bits(image_count);
  const LabelAnnealer::Field symmetric_field{std::span(cuts).last(candidates.size()), 1};
  std::vector<LabelAnnealer::Field> cell_fields(bit_count / image_count,
                                                {std::span(cuts).first(candidates.size()), image_count});
  cell_fields.insert(cell_fields.end(), bit_count % image_count, symmetric_field);

  std::vector<std::pair<double, std::vector<Label>>> results(
      std::min<size_t>(kSearchCount, context.pool.get_thread_count()), {INFINITY, {}});
  context.pool.run_tasks(results.size(), [&](size_t index, uint32_t) {
    LabelAnnealer annealer(gates, cuts.front(), part_count, index);
    double cost = 0;
    matrix::run_vectorized(context.instruction_set,
                           [&] { cost = annealer.append_fields(cell_fields, kCellDeviationCost, kCellStepCount); });
    if (annealer.compute_deviation() > kMaxDeviation) return;
    matrix::run_vectorized(context.instruction_set, [&] {
      for (uint32_t bit = 0; bit < kSliceBitCount; ++bit)
        annealer.append_fields({&symmetric_field, 1}, kSliceDeviationCost, kSliceStepCount);
    });
    if (matrix::is_closed_under_group(orbits, annealer.get_mode_labels()))
      results[index] = {cost, annealer.get_mode_labels()};
  });
  std::vector<Label>& labels = std::ranges::min_element(results)->second;
  if (labels.empty()) return std::nullopt;
  return UniformLabels{std::move(labels), bit_count};
}

}  // namespace paulimesh::layers
