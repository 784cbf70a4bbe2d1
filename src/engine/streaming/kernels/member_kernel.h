#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/streaming/kernels/batch_table.h"
#include "engine/streaming/kernels/image_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// Converts between stored terms, which stand for their orbits, and the members of a ComponentBatch. The members of a
// term are its distinct images under its frames, so a coset with one frame needs no conversion.
//
// A member's adjoint is that of its term, divided by the number of frames. A pair then adds to the derivatives in
// proportion to the number of its coset's images.
template <ColumnLayout kLayout, uint32_t kWordCount>
class MemberKernel {
  using Key = StreamedKey<kWordCount>;
  using Positions = typename ImageKernel<kWordCount>::Positions;
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();
  using ColumnValues = std::array<double, kColumnCount>;

 public:
  MemberKernel(const StreamedPass& pass, StreamWorkspace& stream)
      : images_(*pass.frames),
        table_(pass, stream.batch),
        stream_(stream),
        batch_(stream.batch),
        order_(pass.frames->order) {
    clear_frames();
  }

  // Replaces the batch with the members of `records`, which it reorders.
  __attribute__((noinline)) void load_members(std::span<RecordReference> records) {
    size_t regular_count = 0;
    for (RecordReference& record : records) {
      const bool is_regular = (record.get_tag() & kRepeatedHashFlag) == 0;
      std::swap(record, records[regular_count]);
      regular_count += is_regular ? 1 : 0;
    }
    table_.load_records(records.first(regular_count));
    std::fill_n(batch_.members.data(), batch_.term_count, OrbitMember{static_cast<uint16_t>(order_)});
    batch_.first_expanded_term = batch_.term_count;
    clear_frames();
    for (const RecordReference& record : records.subspan(regular_count)) {
      prefetch_address((&record)[kPrefetchDistance].get_record());
      expand_term(record);
    }
    batch_.loaded_count = batch_.term_count;
  }

  // Returns OrbitMember::string_count for a string of a computed coset.
  __attribute__((noinline)) uint32_t count_coset_images(const Key& key) {
    return order_ / static_cast<uint32_t>(find_frames(images_.list_positions(key, positions_.data())).size());
  }

  // Gives one member of each term the mean of all, which is the projection on the symmetric operators, and the size of
  // its orbit as OrbitMember::string_count. The other members get the count 0.
  __attribute__((noinline)) void project_members(StepTotals& totals) {
    OrbitMember* members = batch_.members.data();
    for (size_t first = batch_.first_expanded_term, count = 0; first < batch_.loaded_count; first += count) {
      count = members[first].member_count;
      for (size_t index = 0; index < count; ++index) {
        terms_[index] = static_cast<uint32_t>(first + index);
        signs_[index] = members[first + index].is_negated;
      }
      project_term({count, false}, totals);
    }
    for (size_t term = batch_.loaded_count; term < batch_.term_count; ++term) {
      if (members[term].string_count != order_ && members[term].string_count != 0) project_created_term(term, totals);
      totals.created_count += members[term].string_count;
    }
  }

 private:
  static constexpr size_t kPrefetchDistance = 4;

  // Its members are the first `member_count` elements of `keys_` or `terms_`, and of `signs_`.
  struct Orbit {
    size_t member_count;
    bool vanishes;  // An element maps the string to its negative.
  };

  void clear_frames() {
    stream_.frame_offsets.reset_entries(0);
    stream_.frame_lists.clear();
  }

  // The result is valid until the next call.
  PAULIMESH_INLINE std::span<const ElementIndex> find_frames(Positions positions) {
    Buffer<ElementIndex>& lists = stream_.frame_lists;
    const uint32_t offset = stream_.frame_offsets.find_or_add({images_.hash_coset(positions)},
                                                              [&] { return static_cast<uint32_t>(lists.size()); });
    if (offset == lists.size()) {
      ElementIndex* list = lists.reserve_tail(1 + order_);
      list[0] = static_cast<ElementIndex>(images_.list_frames(positions, list + 1));
      lists.set_end(list + 1 + list[0]);
    }
    return {&lists[offset + 1], lists[offset]};
  }

  // Lists the distinct images of `key` under its frames, and the signs of their coefficients relative to the key's.
  PAULIMESH_INLINE Orbit list_members(const Key& key) {
    const Positions positions = images_.list_positions(key, positions_.data());
    const std::span<const ElementIndex> frames = find_frames(positions);
    frame_count_ = static_cast<uint32_t>(frames.size());
    const uint64_t ordering_sign = images_.get_ordering_sign(positions);
    keys_[0] = key;
    signs_[0] = 0;
    // After a collision of short hashes, the writer of the term may have chosen an element that is no frame.
    if (frames[0] != 0) [[unlikely]]
      signs_[0] = images_.map_string(positions, ordering_sign, frames[0], keys_[0]);
    bool has_stabilizer = false;
    for (size_t frame = 1; frame < frames.size(); ++frame) {
      signs_[frame] = images_.map_string(positions, ordering_sign, frames[frame], keys_[frame]);
      has_stabilizer |= keys_[frame] == keys_[0];
    }
    return has_stabilizer ? remove_repeated_images(frames.size()) : Orbit{frames.size(), false};
  }

  PAULIMESH_INLINE Orbit remove_repeated_images(size_t image_count) {
    Orbit orbit{1, false};
    for (size_t image = 1; image < image_count; ++image) {
      bool is_repeated = keys_[image] == keys_[0];
      orbit.vanishes |= is_repeated && signs_[image] != signs_[0];
      for (size_t member = 1; member < orbit.member_count; ++member) is_repeated |= keys_[image] == keys_[member];
      keys_[orbit.member_count] = keys_[image];
      signs_[orbit.member_count] = signs_[image];
      orbit.member_count += is_repeated ? 0 : 1;
    }
    return orbit;
  }

  PAULIMESH_INLINE void expand_term(RecordReference reference) {
    const char* record = reference.get_record();
    const Key key = Key::load_prefix(record + sizeof(ColumnValues), get_key_byte_count(reference.get_tag()));
    const size_t count = list_members(key).member_count;
    table_.reserve_terms(count);
    const auto columns = table_.get_columns();
    auto values = load_value<ColumnValues>(record);
    if constexpr (kLayout.has_gradient) values[kAdjointColumn] /= frame_count_;
    const auto string_count = static_cast<uint16_t>(order_ / frame_count_);
    for (size_t index = 0, term = batch_.term_count; index < count; ++index, ++term) {
      table_.get_keys()[term] = keys_[index];
      for (uint32_t column = 0; column < kColumnCount; ++column)
        columns[column][term] = apply_sign(values[column], signs_[index]);
      batch_.members[term] = {string_count, static_cast<uint16_t>(count), signs_[index]};
    }
    batch_.term_count += count;
  }

  __attribute__((noinline)) void project_created_term(size_t term, StepTotals& totals) {
    const Orbit orbit = list_members(table_.get_keys()[term]);
    terms_[0] = static_cast<uint32_t>(term);
    for (size_t index = 1; index < orbit.member_count; ++index) terms_[index] = table_.find_term(keys_[index]);
    project_term(orbit, totals);
  }

  // An absent member is term 0.
  PAULIMESH_INLINE void project_term(Orbit orbit, StepTotals& totals) {
    const auto columns = table_.get_columns();
    OrbitMember* members = batch_.members.data();
    const uint32_t first = terms_[0];
    const uint32_t coset_image_count = members[first].string_count;
    ColumnValues mean = orbit.vanishes ? ColumnValues{} : compute_mean(columns, orbit.member_count);
    FixedPoint dropped_norm = 0;
    uint64_t dropped_count = 0;
    for (size_t index = 0; index < orbit.member_count; ++index) {
      const double deviation =
          apply_sign(columns[kCoefficientColumn][terms_[index]], signs_[index]) - mean[kCoefficientColumn];
      dropped_norm += convert_to_fixed_point(deviation * deviation);
      dropped_count += deviation != 0 ? 1 : 0;
      members[terms_[index]].string_count = 0;
    }
    totals.dropped_norm += coset_image_count * dropped_norm;
    totals.dropped_count += coset_image_count * dropped_count;
    if constexpr (kLayout.has_gradient) {
      const uint32_t frame_count = order_ / coset_image_count;
      mean[kAdjointColumn] *= frame_count;
    }
    for (uint32_t column = 0; column < kColumnCount; ++column)
      columns[column][first] = apply_sign(mean[column], signs_[0]);
    members[first].string_count = orbit.vanishes ? 0 : static_cast<uint16_t>(coset_image_count * orbit.member_count);
  }

  // The order of the members and their common sign depend on the threads, so the mean must not. It is the middle of
  // their range, plus the mean of their deviations from that in fixed point. The mean of equal values is exact.
  PAULIMESH_INLINE ColumnValues compute_mean(const std::array<double*, kColumnCount>& columns, size_t count) const {
    constexpr double kUnitsPerRange = 0x1p52;
    constexpr double kMinRange = 0x1p-900;
    ColumnValues least;
    for (uint32_t column = 0; column < kColumnCount; ++column)
      least[column] = apply_sign(columns[column][terms_[0]], signs_[0]);
    ColumnValues greatest = least;
    for (size_t index = 1; index < count; ++index) {
      for (uint32_t column = 0; column < kColumnCount; ++column) {
        const double value = apply_sign(columns[column][terms_[index]], signs_[index]);
        least[column] = value < least[column] ? value : least[column];
        greatest[column] = value > greatest[column] ? value : greatest[column];
      }
    }
    ColumnValues mean;
    for (uint32_t column = 0; column < kColumnCount; ++column) mean[column] = (least[column] + greatest[column]) / 2;
    if (count <= 2) return mean;
    ColumnValues scales;
    for (uint32_t column = 0; column < kColumnCount; ++column)
      scales[column] = kUnitsPerRange / (greatest[column] - least[column] + kMinRange);
    std::array<int64_t, kColumnCount> sums{};
    for (size_t index = 0; index < count; ++index) {
      for (uint32_t column = 0; column < kColumnCount; ++column) {
        const double value = apply_sign(columns[column][terms_[index]], signs_[index]);
        sums[column] += static_cast<int64_t>((value - mean[column]) * scales[column]);
      }
    }
    for (uint32_t column = 0; column < kColumnCount; ++column)
      mean[column] += static_cast<double>(sums[column]) / (scales[column] * static_cast<int>(count));
    return mean;
  }

  ImageKernel<kWordCount> images_;
  BatchTable<kLayout, kWordCount> table_;
  StreamWorkspace& stream_;
  ComponentBatch& batch_;
  const uint32_t order_;
  uint32_t frame_count_ = 1;  // In the last call of list_members.
  std::array<uint16_t, ImageKernel<kWordCount>::kMaxListSize> positions_;
  std::array<Key, StreamedFrames::kMaxOrder> keys_;
  std::array<uint32_t, StreamedFrames::kMaxOrder> terms_;
  std::array<uint16_t, StreamedFrames::kMaxOrder> signs_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
