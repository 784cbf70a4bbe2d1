#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/operator/worker_operator.h"
#include "engine/orbits/string_mapper.h"
#include "engine/transforms/branch_merger.h"
#include "engine/transforms/noise_table.h"

namespace paulimesh {

// The term records that one task has written for one worker.
struct RecordBuffer {
  explicit RecordBuffer(MemoryBudget& budget) : bytes(budget) {}

  Buffer<char> bytes;
  uint64_t count = 0;
};

// Takes terms through the channels of a NoiseTable on one thread. Each term is scaled in place. A branch of amplitude
// damping above the branch cutoff continues through the remaining channels, and then becomes a record for its owner.
class NoiseWalker {
 public:
  // `damped_z_ids` are the terms that equal the Z of a damped qubit, in ascending order.
  NoiseWalker(WorkerOperator& state, const NoiseTable& noise, std::span<const TermId> damped_z_ids,
              uint32_t thread_index);

  void apply_channels(TermId block);

  // Indexed by the rank of the owner.
  [[nodiscard]] std::vector<RecordBuffer>& get_records() { return records_; }
  [[nodiscard]] const DampedColumnSums& get_identity_sums() const { return identity_sums_; }

 private:
  // A string that has yet to pass the fields from mask bit `first_bit` on.
  struct Branch {
    ModeList modes;
    std::vector<uint64_t> mask;
    size_t first_bit = 0;
    DampedColumns value;
  };

  // Returns `value` after all fields, for a term whose branches are all truncated.
  DampedColumns apply_byte_effects(const uint64_t* mask, DampedColumns value);
  // Returns `value` after the fields from `first_bit` on.
  DampedColumns walk_fields(const ModeList& modes, const uint64_t* mask, size_t first_bit, DampedColumns value);
  void sum_truncated_branches(double norm, uint64_t count);
  void push_branch(const ModeList& modes, const uint64_t* mask, const NoiseField& field, size_t first_bit,
                   DampedColumns value);
  void walk_pending_branches();
  // Replaces `current_.modes` by their representative, and returns what the branches of the current term's whole orbit
  // add to it if this one has `value`.
  DampedColumns map_to_representative(DampedColumns value);

  WorkerOperator& state_;
  const NoiseTable& noise_;
  std::span<const TermId> damped_z_ids_;
  uint32_t thread_index_;
  Workspace& workspace_;
  std::vector<RecordBuffer> records_;
  DampedColumnSums identity_sums_;
  std::vector<Branch> pending_;  // A stack. The elements from pending_count_ on only keep their memory.
  size_t pending_count_ = 0;
  Branch current_;
  std::optional<StringMapper> mapper_;  // Set with a symmetry.
  uint64_t orbit_size_ = 1;             // Of the current term.
  // The orbits of Z add up to no identity if an element negates the observable.
  bool has_identity_branches_ = true;
};

}  // namespace paulimesh
