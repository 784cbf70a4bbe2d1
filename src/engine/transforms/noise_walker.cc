#include "engine/transforms/noise_walker.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>

#include "engine/state/truncation_rule.h"
#include "engine/terms/term_record.h"
#include "engine/transforms/term_masks.h"
#include "pauli/mode_products.h"

namespace paulimesh {
namespace {

// Returns one bit for each of up to 64 bytes. The bytes from `byte_count` to the next multiple of 16 are zero.
uint64_t find_nonzero_bytes(const uint8_t* bytes, size_t byte_count) {
  uint64_t bits = 0;
  for (size_t first = 0; first < std::min<size_t>(byte_count, 64); first += 16) {
    const __m128i part = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + first));
    bits |= static_cast<uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(part, _mm_setzero_si128())) ^ 0xffff) << first;
  }
  return bits;
}

}  // namespace

NoiseWalker::NoiseWalker(WorkerOperator& state, const NoiseTable& noise, std::span<const TermId> damped_z_ids,
                         uint32_t thread_index)
    : state_(state),
      noise_(noise),
      damped_z_ids_(damped_z_ids),
      thread_index_(thread_index),
      workspace_(state.workspaces[thread_index]) {
  for (uint32_t rank = 0; rank < state.context.workers.get_size(); ++rank) records_.emplace_back(state.context.budget);
  if (!state.orbits || state.orbits->get_order() == 1 || noise.max_gamma == 0) return;
  mapper_.emplace(*state.orbits);
  has_identity_branches_ =
      std::ranges::none_of(state.orbits->get_group().elements, &ModePermutation::negates_observable);
}

void NoiseWalker::sum_truncated_branches(double norm, uint64_t count) {
  StepTotals& totals = workspace_.totals;
  const WideFixedPoint dropped_norm = orbit_size_ * convert_to_wide_fixed_point(norm);
  totals.dropped_norm += static_cast<FixedPoint>(dropped_norm);
  workspace_.damped_norm -= dropped_norm;
  totals.dropped_count += orbit_size_ * count;
}

DampedColumns NoiseWalker::apply_byte_effects(const uint64_t* mask, DampedColumns value) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(mask);
  const size_t byte_count = noise_.byte_effects.size();
  double skipped_norm = 0;
  uint64_t skipped_count = 0;
  for (size_t first = 0; first < byte_count; first += 64) {
    for (uint64_t nonzero = find_nonzero_bytes(bytes + first, byte_count - first); nonzero != 0;
         nonzero &= nonzero - 1) {
      const size_t index = first + std::countr_zero(nonzero);
      const ByteEffect& effect = noise_.byte_effects[index][bytes[index]];
      skipped_norm += value.coefficient * value.coefficient * effect.branch_norm;
      skipped_count += effect.branch_count;
      value = value * effect.factor;
    }
  }
  if (skipped_norm != 0) sum_truncated_branches(skipped_norm, skipped_count);
  return value;
}

DampedColumns NoiseWalker::walk_fields(const ModeList& modes, const uint64_t* mask, size_t first_bit,
                                       DampedColumns value) {
  const size_t word_count = noise_.field_of_bit.size();
  const CompiledPauliChannel* split_channel = nullptr;
  double split_probability = 0;
  double skipped_norm = 0;
  uint64_t skipped_count = 0;
  uint64_t remaining_bits = UINT64_MAX << (first_bit % 64);
  for (size_t word = first_bit / 64; word < word_count; ++word) {
    for (uint64_t bits = mask[word] & std::exchange(remaining_bits, UINT64_MAX); bits != 0;) {
      const NoiseField& field = noise_.fields[noise_.field_of_bit[word][std::countr_zero(bits)]];
      const uint64_t field_value = (bits & field.bits) >> field.shift;
      const double entry = noise_.values[field.first_value + field_value];
      bits &= ~field.bits;
      if (field.split_channel != split_channel) [[unlikely]] {
        value = value * (1 - 2 * std::exchange(split_probability, 0));
        split_channel = field.split_channel;
      }
      if (split_channel != nullptr) [[unlikely]] {
        split_probability += entry;
        continue;
      }
      const bool has_branch = field.damping != nullptr && field_value == kDampedZValue;
      const DampedColumns branch = has_branch ? value * field.damping->gamma : DampedColumns();
      // The identity term is never truncated.
      if (has_branch && (passes_branch_test(value.get_magnitude(), field.damping->gamma, state_.truncation) ||
                         modes == field.damping->z_modes)) {
        push_branch(modes, mask, field, 64 * word + field.shift + 2, branch);
      } else {
        skipped_norm += branch.coefficient * branch.coefficient;
        skipped_count += branch.coefficient != 0 ? 1 : 0;
      }
      value = value * entry;
    }
  }
  sum_truncated_branches(skipped_norm, skipped_count);
  return value * (1 - 2 * split_probability);
}

void NoiseWalker::apply_channels(TermId block) {
  const TermTable& table = *state_.table;
  const std::span z_ids(std::ranges::lower_bound(damped_z_ids_, block),
                        std::ranges::upper_bound(damped_z_ids_, block + (kBlockSize - 1)));
  visit_masks(state_, noise_.masks, block, thread_index_, [&](TermId id, const uint64_t* mask) {
    double* columns = table.get_store().get_columns(id);
    const DampedColumns previous = DampedColumns::read_columns(columns, state_.layout);
    const double magnitude = previous.get_magnitude();
    if (magnitude == 0) return;
    orbit_size_ = state_.get_orbit_size(id);
    if (noise_.byte_effects.empty() || passes_branch_test(magnitude, noise_.max_gamma, state_.truncation) ||
        std::ranges::binary_search(z_ids, id)) {
      state_.format.unpack_modes(table.get_store().get_key(id), workspace_.modes);
      walk_fields(workspace_.modes, mask, 0, previous).write_columns(columns, state_.layout);
    } else {
      apply_byte_effects(mask, previous).write_columns(columns, state_.layout);
    }
    account_damped_change(state_, workspace_, previous.coefficient, columns[kCoefficientColumn], orbit_size_);
    table.update_magnitude_bucket(id);
    if (pending_count_ != 0) walk_pending_branches();
  });
}

void NoiseWalker::push_branch(const ModeList& modes, const uint64_t* mask, const NoiseField& field, size_t first_bit,
                              DampedColumns value) {
  if (pending_count_ == pending_.size()) pending_.emplace_back();
  Branch& branch = pending_[pending_count_];
  const CompiledDamping& damping = *field.damping;
  const uint32_t exponent = multiply_mode_lists(state_.algebra, modes, damping.z_modes, branch.modes);
  branch.value = value * damping.z_sign * ((exponent & 2) != 0 ? -1 : 1);
  if (branch.modes.empty())
    return identity_sums_.add_columns(branch.value * (has_identity_branches_ ? static_cast<double>(orbit_size_) : 0));
  branch.mask.resize(noise_.field_of_bit.size());
  for (size_t word = 0; word < branch.mask.size(); ++word) {
    branch.mask[word] = mask[word] ^ noise_.z_masks[field.first_z_mask_word + word];
  }
  branch.first_bit = first_bit;
  ++pending_count_;
}

DampedColumns NoiseWalker::map_to_representative(DampedColumns value) {
  const Representative representative = mapper_->find_representative(current_.modes);
  if (representative.vanishes) return {};
  current_.modes.assign(representative.modes.begin(), representative.modes.end());
  const auto target_size = static_cast<double>(state_.orbits->get_orbit_size(representative.orbit_code));
  return value * (representative.is_negative ? -1 : 1) * (static_cast<double>(orbit_size_) / target_size);
}

void NoiseWalker::walk_pending_branches() {
  const RecordCodec codec(state_.format, DampedColumns::count_record_columns(state_.layout));
  const uint32_t rank = state_.context.workers.get_rank();
  LongKeyWords long_words;
  while (pending_count_ != 0) {
    std::swap(current_, pending_[--pending_count_]);
    DampedColumns value = walk_fields(current_.modes, current_.mask.data(), current_.first_bit, current_.value);
    if (mapper_) value = map_to_representative(value);
    if (value.get_magnitude() == 0) continue;
    const uint32_t owner =
        records_.size() == 1
            ? rank
            : state_.context.ownership->get_owner(state_.context.ownership->get_map().get_label(current_.modes));
    const PackedKey key = state_.format.pack_modes(current_.modes, long_words.data());
    RecordBuffer& records = records_[owner];
    const std::array<double, kMaxColumnCount> columns = {value.coefficient, value.tangent};
    records.bytes.set_end(
        codec.write_record(key, columns.data(), records.bytes.reserve_tail(codec.get_max_bytes(key))));
    ++records.count;
    ++workspace_.totals.branch_count;
    if (owner != rank) ++workspace_.totals.sent_count;
  }
}

}  // namespace paulimesh
