#include "engine/groups/member_list.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

constexpr size_t kPrefetchDistance = 48;

double load_double(const void* values, size_t index) {
  double value = 0;
  std::memcpy(&value, static_cast<const char*>(values) + index * sizeof(double), sizeof(value));
  return value;
}

void prefetch_first_terms(const TermStore& store, std::span<const TermId> ids) {
  for (const TermId id : ids.first(std::min(kPrefetchDistance, ids.size())))
    __builtin_prefetch(store.get_columns(id), 1);
}

// Writes stored values, and counts the terms that become nonzero or zero.
class ValueWriter {
 public:
  explicit ValueWriter(const ScatterContext& context)
      : table_(context.table), later_bits_(get_bucket_bits(context.later_threshold) - 1) {}

  void write_value(TermId id, double* stored, double value, uint64_t orbit_size) {
    const double old_value = *stored;
    // Rewriting an unchanged value would make the processor write its cache line back.
    *(value != old_value ? stored : &unchanged_value_) = value;
    created_count_ += orbit_size & -static_cast<uint64_t>((old_value == 0) & (value != 0));
    erased_count_ += orbit_size & -static_cast<uint64_t>((old_value != 0) & (value == 0));
    // Most terms are too small for a later round, and the scaling pass sets their magnitude buckets.
    if (get_bucket_bits(value) > std::max(get_bucket_bits(old_value), later_bits_)) table_.update_magnitude_bucket(id);
  }

  void add_counts(StepTotals& totals) const {
    totals.created_count += created_count_;
    totals.erased_count += erased_count_;
  }

 private:
  static int64_t get_bucket_bits(double value) {
    return std::bit_cast<int64_t>(std::abs(value)) >> kMagnitudeBucketShift;
  }

  const TermTable& table_;
  int64_t later_bits_;
  double unchanged_value_ = 0;
  uint64_t created_count_ = 0;
  uint64_t erased_count_ = 0;
};

}  // namespace

void MemberList::gather_values(const TermStore& store, void* values) const {
  const std::span<const TermId> ids(ids_.data(), ids_.size());
  prefetch_first_terms(store, ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    __builtin_prefetch(store.get_columns(ids[std::min(index + kPrefetchDistance, ids.size() - 1)]), 1);
    std::memcpy(static_cast<char*>(values) + index * sizeof(double), store.get_columns(ids[index]), sizeof(double));
  }
}

void MemberList::scatter_values(const ScatterContext& context, const void* values, Scratch& scratch,
                                StepTotals& totals) const {
  prefetch_first_terms(context.table.get_store(), ids_);
  if (!images_.empty()) return scatter_means(context, values, scratch, totals);
  const TermStore& store = context.table.get_store();
  const std::span<const TermId> ids(ids_.data(), ids_.size());
  const uint64_t orbit_size = context.orbits.get_order();
  ValueWriter writer(context);
  for (size_t index = 0; index < ids.size(); ++index) {
    __builtin_prefetch(store.get_columns(ids[std::min(index + kPrefetchDistance, ids.size() - 1)]), 1);
    writer.write_value(ids[index], store.get_columns(ids[index]), load_double(values, index), orbit_size);
  }
  writer.add_counts(totals);
}

void MemberList::scatter_means(const ScatterContext& context, const void* values, Scratch& scratch,
                               StepTotals& totals) const {
  constexpr double kHighOffset = 0x1.8p26;  // Its last bit has weight 2^-26.
  constexpr double kLowOffset = 0x1.8p-16;  // Its last bit has weight 2^-68.
  const TermStore& store = context.table.get_store();
  const uint32_t size = get_size();
  Scratch::ChangeSum* __restrict sums = scratch.changes.reset_size(size);
  uint32_t* __restrict first_members = scratch.indices.reset_size(size);
  size_t term_count = 0;
  for (uint32_t member = 0; member < size; ++member) {
    __builtin_prefetch(store.get_columns(ids_[std::min<size_t>(member + kPrefetchDistance, size - 1)]), 1);
    const Image image = images_[member];
    sums[member] = {0, 0, 0, store.get_columns(ids_[member])};
    const double change = load_double(values, member) - *sums[member].stored;
    const double high = (change + kHighOffset) - kHighOffset;
    Scratch::ChangeSum& sum = sums[image.first_member];
    sum.high += high;
    sum.low += ((change - high) + kLowOffset) - kLowOffset;
    sum.count += 1;
    first_members[term_count] = member;
    term_count += static_cast<size_t>(image.first_member == member) & static_cast<size_t>(!image.position.vanishes);
  }

  ValueWriter writer(context);
  FixedPoint skipped_norm = 0;
  for (const uint32_t member : std::span(first_members, term_count)) {
    const Scratch::ChangeSum& sum = sums[member];
    const double old_value = *sum.stored;
    const double value = old_value + (sum.high + sum.low) / sum.count;
    const uint64_t orbit_size = context.orbits.get_orbit_size(images_[member].position.orbit_code);
    skipped_norm +=
        orbit_size * (convert_to_fixed_point(old_value * old_value) - convert_to_fixed_point(value * value));
    writer.write_value(ids_[member], sum.stored, value, orbit_size);
  }
  totals.skipped_norm += skipped_norm;
  writer.add_counts(totals);
}

void MemberList::keep_members(const uint8_t* flags, Scratch& scratch) {
  uint32_t* new_indices = scratch.indices.reset_size(get_size());
  const bool is_symmetric = !images_.empty();
  uint32_t count = 0;
  for (uint32_t member = 0; member < get_size(); ++member) {
    new_indices[member] = count;
    ids_[count] = ids_[member];
    if (is_symmetric) images_[count] = {new_indices[images_[member].first_member], images_[member].position};
    count += flags[member] != 0 ? 1 : 0;
  }
  ids_.truncate_elements(count);
  if (is_symmetric) images_.truncate_elements(count);
}

void MemberIndex::open_list(MemberList& list, bool is_symmetric, size_t expected_count) {
  list_ = &list;
  is_symmetric_ = is_symmetric;
  const size_t head_count = std::bit_ceil(2 * (list.get_size() + expected_count) + 2);
  hash_shift_ = 64 - std::countr_zero(head_count);
  std::fill_n(heads_.reset_size(head_count), head_count, kNoMember);
  uint32_t* __restrict successors = successors_.reset_size(list.get_size());
  for (uint32_t member = 0, size = list.get_size(); member < size; ++member)
    successors[member] = std::exchange(get_head(list.ids_[member]), member);
}

}  // namespace paulimesh
