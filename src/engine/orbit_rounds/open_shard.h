#pragma once

#include "engine/orbit_rounds/branch_builder.h"
#include "engine/orbit_rounds/value_batch.h"

namespace paulimesh::PAULIMESH_TARGET {

inline constexpr size_t kPrefetchDistance = 12;

// A string whose value may have passed OrbitRoundContext::source_threshold.
struct GrownPartner {
  // These two replace `remaining_count`.
  static constexpr uint16_t kAllGates = UINT16_MAX;
  static constexpr uint16_t kGatesOfLaterStages = UINT16_MAX - 1;

  double* value = nullptr;
  TermId id = kNoTerm;
  uint16_t remaining_count = kAllGates;  // Of the gates in the layer.
};

// The shard on which one thread works, as the parts of the ShardKernel share it.
struct OpenShard {
  OpenShard(WorkerOperator& worker_terms, uint32_t thread_index)
      : terms(worker_terms),
        totals(terms.workspaces[thread_index].totals),
        builder(terms, thread_index),
        active_sources(terms.context.budget),
        grown_partners(terms.context.budget),
        bucket_updates(terms.context.budget) {}

  [[nodiscard]] const FrameTable& get_table() const { return context->group.table; }
  [[nodiscard]] CachedShard& get_cached_shard() const { return context->group.shards[index]; }

  // Follows a change of the stored terms in `batch` whose bit is set in `changed`.
  template <typename IdGetter>
  PAULIMESH_INLINE void account_changes(const ValueBatch& batch, uint64_t changed, const uint64_t* orbit_sizes,
                                        const IdGetter& get_id) {
    const uint64_t raised = batch.account_changes(changed, orbit_sizes, context->later_threshold, totals);
    BucketUpdate* update = bucket_updates.reserve_tail(ValueBatch::kSize);
    visit_bits(raised, [&](size_t position) {
      *update++ = {store->get_magnitude_bucket(get_id(position)),
                   terms.table->compute_magnitude_bucket(std::abs(batch.new_values[position]))};
    });
    bucket_updates.set_end(update);
    if (bucket_updates.size() >= 2 * ValueBatch::kSize) write_magnitude_buckets();
  }
  // Must follow account_changes before the stage ends.
  void write_magnitude_buckets() {
    prefetch_each(bucket_updates, [](const BucketUpdate& update) { return update.address; });
    for (const BucketUpdate& update : bucket_updates) *update.address = update.bucket;
    bucket_updates.clear();
  }

  struct BucketUpdate {
    uint8_t* address;
    uint8_t bucket;
  };

  WorkerOperator& terms;
  StepTotals& totals;
  BranchBuilder builder;
  Buffer<ActiveSource> active_sources;
  Buffer<GrownPartner> grown_partners;
  Buffer<BucketUpdate> bucket_updates;

  const OrbitRoundContext* context = nullptr;
  const ShardStage* stage = nullptr;  // Null while no stage is open.
  ShardState* state = nullptr;
  BranchList* list = nullptr;
  const TermStore* store = nullptr;
  const FrameTable::Angle* angles = nullptr;
  uint32_t index = 0;
  uint32_t layer = 0;
  bool is_unfolded = false;
};

// Collects single changes of stored terms, to account for them in batches.
class ChangeQueue {
 public:
  explicit ChangeQueue(OpenShard& shard) : shard_(shard) {}

  // `id` must stay at its address until flush_changes.
  PAULIMESH_INLINE void add_change(const TermId* id, double old_value, double new_value, uint64_t orbit_size) {
    ids_[count_] = id;
    batch_.old_values[count_] = old_value;
    batch_.new_values[count_] = new_value;
    orbit_sizes_[count_] = orbit_size;
    if (++count_ == ValueBatch::kSize) flush_changes();
  }
  __attribute__((noinline)) void flush_changes() {
    if (count_ == 0) return;
    shard_.account_changes(batch_, UINT64_MAX >> (64 - std::exchange(count_, 0)), orbit_sizes_.data(),
                           [&](size_t index) { return *ids_[index]; });
  }

 private:
  ValueBatch batch_;
  std::array<const TermId*, ValueBatch::kSize> ids_{};  // Few are read.
  std::array<uint64_t, ValueBatch::kSize> orbit_sizes_{};
  size_t count_ = 0;
  OpenShard& shard_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
