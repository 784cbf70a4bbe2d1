#include "engine/groups/expander.h"

#include <algorithm>
#include <memory_resource>

namespace paulimesh {
namespace {

constexpr size_t kPrefetchDistance = 8;
constexpr size_t kExpectedPairsPerSource = 8;
// Sources of depth 1 are expanded in parts of this size, so that their modes stay in the first-level cache.
constexpr size_t kSourcesPerPart = 128;

OrbitPosition get_position(const Representative& representative) {
  return {representative.element, representative.orbit_code, representative.vanishes};
}

}  // namespace

void Expander::Frontier::add_parent(SignedString string, StringReference reference) {
  parents.push_back(
      {static_cast<uint32_t>(modes.size()), static_cast<uint32_t>(string.modes.size()), reference, string.is_negative});
  modes.set_end(std::ranges::copy(string.modes, modes.reserve_tail(string.modes.size())).out);
}

Expander::Expander(WorkerOperator& terms, uint32_t thread_index)
    : terms_(terms),
      thread_index_(thread_index),
      mapper_(*terms.orbits),
      frame_mapper_(*terms.orbits),
      lookups_(terms, thread_index),
      products_(*terms.orbits, terms.format),
      long_keys_(terms.budget),
      members_(terms.budget),
      requests_(terms.format, terms.budget),
      frontier_(terms.budget),
      next_frontier_(terms.budget),
      is_expanded_{Buffer<uint8_t>(terms.budget), Buffer<uint8_t>(terms.budget)},
      marks_(terms.budget),
      pairs_(terms.budget),
      hashes_(terms.orbits->get_hashes().get_vector_count()),
      child_hashes_(hashes_),
      labels_(hashes_),
      elements_(terms.orbits->get_order()) {}

void Expander::expand_sources(GroupState& group, uint32_t shard, std::span<Source> sources) {
  pairs_.clear();
  if (sources.empty()) return;
  group_ = &group;
  is_symmetric_ = group.layout.is_symmetric(shard);
  long_keys_.reset_size(LookupBatch::kCapacity * terms_.format.get_word_count(kLongClass));
  members_.open_list(group.members[shard], is_symmetric_, kExpectedPairsPerSource * sources.size());
  if (group.layout.worker_count > 1) requests_.reset_requests(is_symmetric_, sources.size());
  products_.reserve_generator_rows(group.table.get_max_generator_length());
  branch_count_ = 0;
  frontier_.clear();
  next_frontier_.clear();
  marks_.clear();
  for (Buffer<uint8_t>& flags : is_expanded_) flags.clear();

  // With the deepest first, each string is expanded once. Nearly all sources have depth 1.
  const auto shallow = std::ranges::partition(sources, [](const Source& source) { return source.depth > 1; });
  std::sort(sources.begin(), shallow.begin(),
            [](const Source& left, const Source& right) { return left.depth > right.depth; });
  const TermStore& store = terms_.table->get_store();
  size_t next = 0;
  for (depth_ = sources.front().depth; depth_ > 0; --depth_) {
    std::swap(frontier_, next_frontier_);
    do {
      // Deeper sources are added at once, since each must be expanded as a source before it is reached as a child.
      const size_t end = depth_ > 1 ? sources.size() : std::min(sources.size(), next + kSourcesPerPart);
      for (; next < end && sources[next].depth == depth_; ++next) {
        __builtin_prefetch(store.get_key_words(sources[std::min(next + kPrefetchDistance, sources.size() - 1)].id));
        add_source(sources[next]);
      }
      for (uint32_t parent = 0; parent < frontier_.parents.size(); ++parent) expand_parent(parent);
      resolve_branches();
      frontier_.clear();
    } while (next < sources.size() && sources[next].depth == depth_);
  }
  for (const Mark& mark : marks_) group.marks->mark_depth(mark.id, mark.depth);
}

bool Expander::test_and_set_expanded(StringReference reference) {
  Buffer<uint8_t>& flags = is_expanded_[reference / kRequestBit];
  const size_t index = reference % kRequestBit;
  if (index >= flags.size()) {
    const size_t added_count = index + 256 - flags.size();
    flags.set_end(std::fill_n(flags.reserve_tail(added_count), added_count, 0));
  }
  return std::exchange(flags[index], 1) != 0;
}

void Expander::add_source(const Source& source) {
  terms_.format.unpack_modes(terms_.table->get_store().get_key(source.id), modes_);
  if (terms_.orbits->get_order() == 1) {
    const StringReference member = members_.find_or_add_member(source.id, {});
    if (!test_and_set_expanded(member)) frontier_.add_parent({modes_}, member);
    return;
  }
  const ImageHashes& frame_hashes = group_->table.get_frame_hashes();
  frame_hashes.hash_product(modes_, nullptr, hashes_.data());
  const size_t first_parent = frontier_.parents.size();
  for (const ElementIndex frame :
       std::span(elements_).first(frame_hashes.find_least(hashes_.data(), elements_.data()))) {
    const SignedString string = frame_mapper_.map_string(frame, modes_);
    // The frames that differ by an element of the term's stabilizer give the same string.
    const auto is_same_string = [&](const Parent& parent) {
      return std::ranges::equal(frontier_.get_modes(parent), string.modes);
    };
    if (std::any_of(frontier_.parents.begin() + first_parent, frontier_.parents.end(), is_same_string)) continue;
    const OrbitPosition position =
        is_symmetric_ ? get_position(mapper_.find_representative(string.modes)) : OrbitPosition();
    const StringReference member = members_.find_or_add_member(source.id, position);
    if (!test_and_set_expanded(member)) frontier_.add_parent(string, member);
  }
}

void Expander::expand_parent(uint32_t parent_index) {
  const GroupTable& table = group_->table;
  const Parent& parent = frontier_.parents[parent_index];
  const std::span<const Mode> modes = frontier_.get_modes(parent);
  std::array<uint64_t, kMaxScalingSpanWordCount> mask;
  table.compute_mask(modes, mask.data());
  if (terms_.orbits->get_order() > 1) terms_.orbits->get_hashes().hash_product(modes, nullptr, hashes_.data());
  if (table.get_labels()) table.get_labels()->hash_product(modes, nullptr, labels_.data());
  const bool is_imaginary = has_imaginary_phase(terms_.algebra, modes);

  for (size_t round = 0; round < table.get_rounds().size(); ++round) {
    auto sub_round = static_cast<uint16_t>(round * kMaxRoundGateCount);
    const GroupTable::WordRange words = table.get_rounds()[round];
    uint32_t nonzero_words = 0;
    for (uint32_t word = words.begin; word < words.end; ++word) nonzero_words |= (mask[word] != 0 ? 1U : 0U) << word;
    // One loop over the bits of all words has a single unpredictable branch.
    for (uint64_t visited_bits = 0; nonzero_words != 0;) {
      const uint32_t word = std::countr_zero(nonzero_words);
      const uint64_t bits = mask[word] & ~visited_bits;
      const GroupTable::Gate& gate = table.get_gate(word * 64 + std::countr_zero(bits));
      const uint64_t ends_word = (bits & (bits - 1)) == 0 ? 1 : 0;
      visited_bits = (bits ^ (bits - 1)) & (ends_word - 1);
      nonzero_words &= nonzero_words - ends_word;
      // The gate maps P to cos P + sin iGP, and iGP is the product's string unless G or P has an imaginary phase.
      const bool is_negative = (is_imaginary | gate.has_imaginary_phase) ^ gate.is_negative ^ parent.is_negative;
      add_branch(parent, {table.get_attenuation_change(gate, mask.data()),
                          &gate,
                          parent_index,
                          sub_round++,
                          0,
                          {},
                          is_negative,
                          false,
                          false});
    }
  }
}

inline void Expander::add_branch(const Parent& parent, const Branch& new_branch) {
  const size_t index = branch_count_++;
  Branch& branch = branches_[index] = new_branch;
  const std::span<const Mode> generator = branch.gate->generator;
  const std::span<const Mode> modes = frontier_.get_modes(parent);
  uint32_t element_count = 1;
  if (terms_.orbits->get_order() > 1) {
    const ImageHashes& hashes = terms_.orbits->get_hashes();
    hashes.hash_product(generator, hashes_.data(), child_hashes_.data());
    element_count = hashes.find_least(child_hashes_.data(), elements_.data());
    branch.position.element = elements_[0];
  }
  if (element_count == 1 && products_.accepts_product(generator, modes)) [[likely]] {
    products_.set_product(index % ProductBatch::kWidth, branch.position.element, generator, modes);
  } else {
    const Representative child = mapper_.find_representative(generator, modes, hashes_.data());
    keys_[index] = terms_.format.pack_modes(child.modes, &long_keys_[index * terms_.format.get_word_count(kLongClass)]);
    branch.position = get_position(child);
    branch.is_child_negative = child.is_negative;
    branch.has_key = true;
  }
  if (const ImageHashes* labels = group_->table.get_labels())
    branch.label = labels->hash_image(generator, labels_.data(), branch.position.element);
  if (branch_count_ % ProductBatch::kWidth != 0) return;
  compute_keys(branch_count_ - ProductBatch::kWidth);
  if (branch_count_ == branches_.size()) resolve_branches();
}

void Expander::compute_keys(size_t first) {
  std::array<PackedKey, ProductBatch::kWidth> keys;
  std::array<bool, ProductBatch::kWidth> is_negative;
  products_.compute_products(keys.data(), is_negative.data());
  for (size_t index = first; index < branch_count_; ++index) {
    if (branches_[index].has_key) continue;
    keys_[index] = keys[index - first];
    branches_[index].is_child_negative = is_negative[index - first];
  }
}

void Expander::resolve_branches() {
  if (const size_t remainder = branch_count_ % ProductBatch::kWidth; remainder != 0)
    compute_keys(branch_count_ - remainder);
  const bool has_peers = group_->layout.worker_count > 1;
  std::array<const Branch*, LookupBatch::kCapacity> local_branches;
  lookups_.clear();
  for (size_t index = 0; index < branch_count_; ++index) {
    const Branch& branch = branches_[index];
    const uint32_t owner = has_peers ? terms_.ownership->get_owner(branch.label) : 0;
    if (owner == terms_.workers.get_rank()) {
      local_branches[lookups_.get_size()] = &branch;
      lookups_.add_target(keys_[index], branch.position);
    } else {
      add_pair(branch, kRequestBit + requests_.find_or_add_request(keys_[index], branch.position, owner), kNoTerm);
    }
  }
  branch_count_ = 0;
  lookups_.resolve_targets();
  for (size_t index = 0; index < lookups_.get_size(); ++index)
    add_pair(*local_branches[index], add_member(lookups_.get_target(index)), lookups_.get_target(index).id);
}

inline void Expander::add_pair(const Branch& branch, StringReference child, TermId id) {
  const Parent& parent = frontier_.parents[branch.parent];
  // Exchanging the strings of a pair negates its angle.
  const int64_t exchange = -static_cast<int64_t>(branch.is_negative != branch.is_child_negative);
  const auto exchanged_bits = static_cast<StringReference>(exchange & (child ^ parent.reference));
  const uint32_t weights = group_->weights.encode_weights(
      {(branch.attenuation_change ^ exchange) - exchange, branch.gate->angle_index}, thread_index_);
  pairs_.push_back({{parent.reference ^ exchanged_bits, child ^ exchanged_bits, weights}, branch.sub_round});
  if (depth_ == 1) return;
  const bool has_marks = id != kNoTerm && group_->marks;
  if ((has_marks && group_->marks->has_depth(id, depth_ - 1)) || test_and_set_expanded(child)) return;
  // A mark stands for all strings of a term, and in a symmetric shard this is only one of them.
  if (has_marks && !is_symmetric_ && !group_->eviction_threshold) marks_.push_back({id, depth_ - 1});
  SignedString string = frame_mapper_.map_product(0, branch.gate->generator, frontier_.get_modes(parent));
  string.is_negative ^= branch.is_child_negative;
  next_frontier_.add_parent(string, child);
}

void Expander::serve_requests(GroupState& group, uint32_t shard, std::span<const std::string_view> requests,
                              const std::function<void(size_t position, uint32_t member)>& visit_member) {
  const bool is_symmetric = group.layout.is_symmetric(shard);
  members_.open_list(group.members[shard], is_symmetric, 0);
  std::pmr::monotonic_buffer_resource long_keys;
  std::array<size_t, LookupBatch::kCapacity> positions{};
  const auto resolve_requests = [&] {
    lookups_.resolve_targets();
    for (size_t index = 0; index < lookups_.get_size(); ++index) {
      const LookupBatch::Target& target = lookups_.get_target(index);
      visit_member(positions[index], add_member(target));
    }
    lookups_.clear();
    long_keys.release();
  };
  lookups_.clear();
  for (size_t position = 0; position < requests.size(); ++position) {
    const char* end = requests[position].data() + requests[position].size();
    for (const char* input = requests[position].data(); input != end;) {
      PackedKey key;
      OrbitPosition orbit_position;
      input = requests_.read_request(input, end, is_symmetric, key, orbit_position, long_keys);
      positions[lookups_.get_size()] = position;
      lookups_.add_target(key, orbit_position);
      if (lookups_.get_size() == LookupBatch::kCapacity) resolve_requests();
    }
  }
  resolve_requests();
}

}  // namespace paulimesh
