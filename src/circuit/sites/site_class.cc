#include "circuit/sites/site_class.h"

#include <algorithm>
#include <map>
#include <optional>
#include <span>

#include "circuit/model/pauli_sum.h"
#include "circuit/sites/site_symmetries.h"
#include "circuit/sites/state_comparer.h"

namespace paulimesh {
namespace {

// Limits on the states of one run, unless the job has more. A larger orbit is divided.
constexpr size_t kMaxClassStateCount = 1024;
// With estimates, each state has its own reference. A run omits references whose tables are too large, which grow with
// the squared qubit count; its error bars are then about 25 times larger (journal/site-maps.md).
constexpr size_t kMaxCorrectedClassStateCount = 4;
constexpr size_t kMaxCorrectedQubitPairCount = 1'000'000;
// A class is complete after this many consecutive sites that do not fit.
constexpr size_t kMaxSkippedSiteCount = 8;
// Of one state that is no product.
constexpr size_t kMaxComparedImageCount = 16;
// Of all transformed states of a job. Its later sites are propagated separately.
constexpr size_t kMaxTransformedQubitCount = 64 << 20;

// A product state, with a character for each qubit that identifies its Bloch vector.
using ProductStateKey = std::u32string;

bool is_observable_image(const Observable& source, const Observable& target, const QubitPermutation& permutation) {
  PauliSum image_terms;
  PauliString image;
  for (const ObservableTerm& term : source.terms) {
    permutation.map_string(PauliString(static_cast<uint32_t>(permutation.images.size()), term.pauli), image);
    image_terms.push_back({image.list_factors(), image.phase == 0 ? term.coefficient : -term.coefficient});
  }
  return std::ranges::equal(merge_terms(std::move(image_terms)), target.terms, [](const auto& left, const auto& right) {
    return left.pauli == right.pauli && left.coefficient == right.coefficient;
  });
}

template <typename String>
String permute_characters(const String& string, const QubitPermutation& permutation) {
  String result = string;
  for (size_t qubit = 0; qubit < result.size(); ++qubit) result[qubit] = string[permutation.images[qubit]];
  return result;
}

// The distinct images of the job's states that a class has so far.
struct ClassStates {
  struct Image {
    std::shared_ptr<const QubitPermutation> symmetry;
    uint32_t index = 0;
  };

  std::map<ProductStateKey, uint32_t> product_indices;
  std::map<size_t, std::vector<Image>> other_images;  // By the state of the job.
};

class SiteMerger {
 public:
  SiteMerger(const Model& model, std::span<const InitialState> states, Job& job)
      : job_(job), symmetries_(job, model), is_merged_(job.observables.size()) {
    if (!symmetries_.get_orbits().empty()) add_comparers(states, model.has_spin());
    const size_t limit =
        job.computes_corrections
            ? std::min(kMaxCorrectedClassStateCount, kMaxCorrectedQubitPairCount / job.qubit_count / job.qubit_count)
            : kMaxClassStateCount;
    max_state_count_ = std::max(limit, job.initial_states.size());
  }

  void merge_maps() {
    for (size_t index = 0; index < job_.observables.size(); ++index) {
      if (job_.observables[index].map_site != 0) continue;
      for (const std::span<const uint32_t> sites : symmetries_.get_orbits()) {
        for (size_t first = 0; first < sites.size(); ++first) {
          if (!is_merged_[index + sites[first]]) merge_sites(index, sites.subspan(first));
        }
      }
    }
    std::vector<Observable> observables;
    for (size_t index = 0; index < job_.observables.size(); ++index) {
      if (!is_merged_[index]) observables.push_back(std::move(job_.observables[index]));
    }
    job_.observables = std::move(observables);
  }

 private:
  // Forms the class of the first of `sites`, in the map that starts at the observable `map_index`.
  void merge_sites(size_t map_index, std::span<const uint32_t> sites) {
    Observable& first = job_.observables[map_index + sites[0]];
    SiteClass site_class;
    ClassStates known;
    size_t skipped_count = 0;
    for (const uint32_t site : sites) {
      const Observable& observable = job_.observables[map_index + site];
      if (is_merged_[map_index + site]) continue;
      transformed_qubit_count_ += job_.initial_states.size() * job_.qubit_count;
      if (first.correlator || skipped_count++ == kMaxSkippedSiteCount ||
          transformed_qubit_count_ > kMaxTransformedQubitCount)
        break;
      const auto symmetry = std::make_shared<const QubitPermutation>(symmetries_.find_symmetry(sites[0], site));
      if (site != sites[0] && (observable.correlator || !is_observable_image(first, observable, *symmetry))) continue;
      std::optional<std::vector<uint32_t>> indices = add_transformed_states(symmetry, known, site_class);
      if (!indices) continue;
      site_class.members.push_back({map_index + site, observable.name, observable.summary, std::move(*indices)});
      is_merged_[map_index + site] = site != sites[0];
      skipped_count = 0;
    }
    if (site_class.members.size() > 1) first.site_class = std::make_shared<const SiteClass>(std::move(site_class));
  }

  void add_comparers(std::span<const InitialState> states, bool is_fermionic) {
    comparers_.resize(job_.initial_states.size());
    state_keys_.resize(job_.initial_states.size());
    std::map<BlochVector, char32_t> characters;
    for (size_t state = 0; state < states.size(); ++state) {
      const PreparedState* prepared = job_.prepared_states.empty() ? nullptr : job_.prepared_states[state].get();
      StateComparer comparer(states[state], prepared, is_fermionic);
      for (const BlochVector& vector : comparer.get_bloch_vectors())
        state_keys_[state].push_back(characters.try_emplace(vector, characters.size()).first->second);
      if (state_keys_[state].empty()) comparers_[state] = std::move(comparer);
    }
  }

  // Returns the index of the image of `state` in `known`, or else enters it with `new_index`.
  uint32_t find_or_add_image(size_t state, const std::shared_ptr<const QubitPermutation>& symmetry, uint32_t new_index,
                             ClassStates& known) const {
    if (!state_keys_[state].empty())
      return known.product_indices.try_emplace(permute_characters(state_keys_[state], *symmetry), new_index)
          .first->second;
    std::vector<ClassStates::Image>& images = known.other_images[state];
    for (const ClassStates::Image& image : images) {
      if (comparers_[state].has_equal_images(*image.symmetry, *symmetry)) return image.index;
    }
    if (images.size() < kMaxComparedImageCount) images.push_back({symmetry, new_index});
    return new_index;
  }

  // Returns the index of each transformed state in `site_class`, or nothing if they do not all fit.
  std::optional<std::vector<uint32_t>> add_transformed_states(const std::shared_ptr<const QubitPermutation>& symmetry,
                                                              ClassStates& known, SiteClass& site_class) const {
    const size_t previous_count = site_class.initial_states.size();
    std::vector<uint32_t> indices;
    for (size_t state = 0; state < job_.initial_states.size(); ++state) {
      const auto new_index = static_cast<uint32_t>(site_class.initial_states.size());
      if (indices.emplace_back(find_or_add_image(state, symmetry, new_index, known)) != new_index) continue;
      site_class.initial_states.push_back(permute_characters(job_.initial_states[state], *symmetry));
      if (job_.prepared_states.empty()) continue;
      const auto& prepared = job_.prepared_states[state];
      site_class.prepared_states.push_back(site_class.members.empty() ? prepared : permute_state(prepared, symmetry));
    }
    if (site_class.initial_states.size() <= max_state_count_) return indices;
    std::erase_if(known.product_indices, [&](const auto& entry) { return entry.second >= previous_count; });
    for (auto& [state, images] : known.other_images)
      std::erase_if(images, [&](const ClassStates::Image& image) { return image.index >= previous_count; });
    site_class.initial_states.resize(previous_count);
    if (!site_class.prepared_states.empty()) site_class.prepared_states.resize(previous_count);
    return std::nullopt;
  }

  Job& job_;
  SiteSymmetries symmetries_;
  std::vector<bool> is_merged_;              // [observable]: an earlier one stands for it.
  std::vector<ProductStateKey> state_keys_;  // [state]; empty for one that is no product.
  std::vector<StateComparer> comparers_;     // [state], for the others.
  size_t max_state_count_ = 0;
  size_t transformed_qubit_count_ = 0;
};

}  // namespace

size_t count_unmerged_observables(const Job& job) {
  size_t count = 0;
  for (const Observable& observable : job.observables)
    count += observable.site_class ? observable.site_class->members.size() : 1;
  return count;
}

void merge_equivalent_sites(const Model& model, std::span<const InitialState> states, Job& job) {
  const auto is_plain_site = [](const Observable& observable) { return observable.map_site && !observable.correlator; };
  const auto has_transverse_qubit = [](const std::string& symbols) {
    return symbols.find_first_not_of("01m") != std::string::npos;
  };
  // A weight limit depends on the order of the modes, and so does a state that is not diagonal in them.
  if (std::ranges::none_of(job.observables, is_plain_site) || !job.circuit.has_layers ||
      job.truncations[0].limits.has_limit() ||
      job.initial_states.size() * job.qubit_count > kMaxTransformedQubitCount / 16 ||
      (model.has_spin() && std::ranges::any_of(job.initial_states, has_transverse_qubit)))
    return;
  SiteMerger(model, states, job).merge_maps();
}

}  // namespace paulimesh
