#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/groups/group_state.h"
#include "engine/groups/lookup_batch.h"
#include "engine/groups/request_list.h"
#include "engine/groups/source_list.h"
#include "engine/orbits/product_batch.h"
#include "engine/orbits/string_mapper.h"

namespace paulimesh {

// Names a string of a shard: the index of one of this worker's members, or kRequestBit plus the index of a request.
using StringReference = uint32_t;
inline constexpr StringReference kRequestBit = 1U << 31;

// Lists the pairs around the sources of a shard, breadth first, for one thread.
class Expander {
 public:
  Expander(WorkerOperator& terms, uint32_t thread_index);

  // Adds the strings that this worker owns to the shard's members. Throws IndexFull, and may then be repeated.
  void expand_sources(GroupState& group, uint32_t shard, std::span<Source> sources);
  // Of the last expansion. The pairs name strings by StringReference.
  [[nodiscard]] std::span<const NewPair> get_pairs() const { return {pairs_.data(), pairs_.size()}; }
  [[nodiscard]] const RequestList& get_requests() const { return requests_; }

  // Adds the strings that other workers have requested to the shard's members. Calls `visit_member` with the position
  // of the requests in `requests` and with the member of each. Throws IndexFull, and may then be repeated.
  void serve_requests(GroupState& group, uint32_t shard, std::span<const std::string_view> requests,
                      const std::function<void(size_t position, uint32_t member)>& visit_member);

  void release_entries() { lookups_.release_entries(); }

 private:
  // A string in the frame of its shard, to be expanded. Its coefficient is its value, negated if `is_negative`.
  struct Parent {
    uint32_t first_mode;  // In Frontier::modes.
    uint32_t mode_count;
    StringReference reference;
    bool is_negative;
  };
  struct Frontier {
    explicit Frontier(MemoryBudget& budget) : parents(budget), modes(budget) {}
    void add_parent(SignedString string, StringReference reference);
    [[nodiscard]] std::span<const Mode> get_modes(const Parent& parent) const {
      return {&modes[parent.first_mode], parent.mode_count};
    }
    void clear() {
      parents.clear();
      modes.clear();
    }
    Buffer<Parent> parents;
    Buffer<Mode> modes;
  };
  // A pair of a parent and its child under one gate.
  struct Branch {
    int64_t attenuation_change;
    const GroupTable::Gate* gate;
    uint32_t parent;
    uint16_t sub_round;
    Label label;  // Of the child's representative.
    OrbitPosition position;
    bool is_negative;  // The branch, as a relation between the parent's value and the product of generator and parent.
    bool is_child_negative;  // The coefficient of that product, against the child's value.
    bool has_key;            // Otherwise `products_` computes it.
  };
  struct Mark {
    TermId id;
    uint32_t depth;
  };

  void add_source(const Source& source);
  void expand_parent(uint32_t parent_index);
  void add_branch(const Parent& parent, const Branch& branch);
  // Computes the keys of the branches from `first` on, which is a multiple of ProductBatch::kWidth.
  void compute_keys(size_t first);
  void resolve_branches();
  uint32_t add_member(const LookupBatch::Target& target) {
    return target.is_new ? members_.add_member(target.id, target.position)
                         : members_.find_or_add_member(target.id, target.position);
  }
  // `id` is kNoTerm for a child on another worker.
  void add_pair(const Branch& branch, StringReference child, TermId id);
  // Returns whether the string was expanded before in this call of expand_sources.
  bool test_and_set_expanded(StringReference reference);

  WorkerOperator& terms_;
  uint32_t thread_index_;
  StringMapper mapper_;
  StringMapper frame_mapper_;  // Its result stays valid while mapper_ is used.
  LookupBatch lookups_;
  ProductBatch products_;
  size_t branch_count_ = 0;
  std::array<Branch, LookupBatch::kCapacity> branches_{};
  std::array<PackedKey, LookupBatch::kCapacity> keys_{};  // Of the children's representatives.
  Buffer<uint64_t> long_keys_;                            // Room for one for each branch.
  MemberIndex members_;
  RequestList requests_;
  Frontier frontier_;
  Frontier next_frontier_;
  std::array<Buffer<uint8_t>, 2> is_expanded_;  // By member and by request.
  Buffer<Mark> marks_;
  Buffer<NewPair> pairs_;
  ModeList modes_;
  // Hashes of all images: of a parent, of its child, and the parent's labels.
  std::vector<ShortVector> hashes_;
  std::vector<ShortVector> child_hashes_;
  std::vector<ShortVector> labels_;
  std::vector<ElementIndex> elements_;

  GroupState* group_ = nullptr;
  bool is_symmetric_ = false;
  uint32_t depth_ = 0;  // Of `frontier_`.
};

}  // namespace paulimesh
