#pragma once

#include <cstdint>
#include <span>

#include "engine/orbits/orbit_map.h"
#include "engine/step_totals.h"
#include "engine/terms/term_table.h"

namespace paulimesh {

// Which string of a stored term's orbit a member is. See Representative.
struct OrbitPosition {
  ElementIndex element = 0;
  OrbitCode orbit_code = 0;
  bool vanishes = false;
};

struct ScatterContext {
  const TermTable& table;
  const OrbitMap& orbits;
  double later_threshold;  // No later round of the scaling span selects a smaller magnitude.
};

// The strings of one shard that this worker stores. A member's value is the stored value of its term.
class MemberList {
 public:
  // The memory that one thread needs for any list.
  struct Scratch {
    explicit Scratch(MemoryBudget& budget) : changes(budget), indices(budget) {}
    // A sum in two parts, each a multiple of a fixed unit. It is exact, so the order of the members does not matter.
    struct ChangeSum {
      double high;
      double low;
      double count;
      double* stored;
    };
    Buffer<ChangeSum> changes;
    Buffer<uint32_t> indices;
  };

  explicit MemberList(MemoryBudget& budget) : ids_(budget), images_(budget) {}

  [[nodiscard]] uint32_t get_size() const { return static_cast<uint32_t>(ids_.size()); }

  // Stores the values of all members, without alignment.
  void gather_values(const TermStore& store, void* values) const;
  // Writes the values to their terms. A term with several members gets their mean, which is the projection on the
  // symmetric operators. For a symmetric shard, `totals` also receives the change of the norm.
  void scatter_values(const ScatterContext& context, const void* values, Scratch& scratch, StepTotals& totals) const;
  // Removes the members whose flag is 0. The members of one term have equal flags.
  void keep_members(const uint8_t* flags, Scratch& scratch);

 private:
  friend class MemberIndex;

  struct Image {
    uint32_t first_member;  // Of the same term.
    OrbitPosition position;
  };

  void scatter_means(const ScatterContext& context, const void* values, Scratch& scratch, StepTotals& totals) const;

  Buffer<TermId> ids_;
  Buffer<Image> images_;  // Empty in a regular shard.
};

// Finds and adds the members of one list at a time. It chains the members with equal hashes, which takes no branch for
// the many that the list has already.
class MemberIndex {
 public:
  explicit MemberIndex(MemoryBudget& budget) : heads_(budget), successors_(budget) {}

  // `expected_count` estimates how many members will be added.
  void open_list(MemberList& list, bool is_symmetric, size_t expected_count);

  uint32_t find_or_add_member(TermId id, OrbitPosition position) {
    uint32_t first_member = list_->get_size();
    for (uint32_t member = get_head(id); member != kNoMember; member = successors_[member]) {
      if (list_->ids_[member] != id) continue;
      if (!is_symmetric_ || list_->images_[member].position.element == position.element) return member;
      first_member = list_->images_[member].first_member;
    }
    return add_member(id, position, first_member);
  }
  // No member has the term `id` yet.
  uint32_t add_member(TermId id, OrbitPosition position) { return add_member(id, position, list_->get_size()); }

 private:
  static constexpr uint32_t kNoMember = UINT32_MAX;

  [[nodiscard]] uint32_t& get_head(TermId id) const { return heads_[id * 0x9e3779b97f4a7c15 >> hash_shift_]; }

  uint32_t add_member(TermId id, OrbitPosition position, uint32_t first_member) {
    const uint32_t member = list_->get_size();
    if (is_symmetric_) list_->images_.push_back({first_member, position});
    list_->ids_.push_back(id);
    successors_.push_back(std::exchange(get_head(id), member));
    if (member == heads_.size()) [[unlikely]]
      open_list(*list_, is_symmetric_, member);
    return member;
  }

  MemberList* list_ = nullptr;
  bool is_symmetric_ = false;
  int hash_shift_ = 0;
  Buffer<uint32_t> heads_;
  Buffer<uint32_t> successors_;  // By member.
};

}  // namespace paulimesh
