#pragma once

#include <memory>
#include <span>
#include <vector>

#include "accuracy/budget/lag_interpolation.h"
#include "accuracy/budget/packed_lanes.h"
#include "base/bytes.h"
#include "engine/matrix/term_list.h"

namespace paulimesh {

// The results of a StringEvaluator for one string.
struct StringValues {
  cumulants::Lanes value;
  cumulants::Lanes branch_sum;
};

// The values of the selected strings in one reference state. Most strings stay selected for many windows, and their
// values at a given lag never change, so they are stored in a rounded form. That storage changes no bit.
class ReferenceValues {
 public:
  // The sum of the branches is close to the value's derivative by the lag, so only their difference is rounded.
  struct Record {
    [[nodiscard]] bool has_lanes(bool has_residual) const { return (has_residual ? residual : value).is_set(); }

    PackedLanes value;
    PackedLanes residual;  // May be unset although `value` is set.
  };

  ReferenceValues(const matrix::MatrixContext& context, std::unique_ptr<cumulants::ReferenceState> reference,
                  bool stores_values);

  [[nodiscard]] const std::vector<uint32_t>& get_lags() const { return reference_->get_lags(); }
  [[nodiscard]] std::vector<double> list_lane_weights() const { return reference_->list_lane_weights(); }
  // Must precede evaluations whenever the pool's thread count may have changed.
  void prepare_threads();
  [[nodiscard]] uint64_t estimate_work(std::span<const Mode> modes, bool has_branches) const {
    return evaluators_.front()->estimate_work(modes, has_branches);
  }
  // Follows a selection; see matrix::Selection::origins.
  void reorder_terms(std::span<const uint32_t> origins);

  // The stored values travel with their terms; see matrix::TermAttachments.
  static constexpr size_t kMaxRecordBytes = 1 + 2 * sizeof(PackedLanes);
  char* write_record(size_t term, char* output) const;
  void read_record(size_t term, ByteReader& reader);

  // Returns null unless this object stores values for `term`.
  [[nodiscard]] Record* find_record(size_t term) const { return term < records_.size() ? &records_[term] : nullptr; }

  // The next three add what they compute to `record`, which is empty or belongs to `modes`.
  StringValues evaluate_exactly(Record& record, std::span<const Mode> modes, uint32_t thread_index);

  void prepare_record(Record& record, std::span<const Mode> modes, bool has_residual, uint32_t thread_index) {
    if (!record.has_lanes(has_residual)) compute_record(record, modes, has_residual, thread_index);
  }

  // Unless `has_residual` is set, the value's derivative by the lag stands for the sum of the branches.
  StringValues evaluate_rounded(Record& record, std::span<const Mode> modes, bool has_residual, uint32_t thread_index) {
    prepare_record(record, modes, has_residual, thread_index);
    StringValues values{record.value.unpack_lanes(), {}};
    if (has_residual) values.branch_sum = record.residual.unpack_lanes();
    add_multiple(values.branch_sum, 1, derivative_.differentiate_lanes(values.value));
    return values;
  }

  // Returns the `value` of evaluate_rounded.
  cumulants::Lanes evaluate_rounded_value(size_t term, std::span<const Mode> modes, uint32_t thread_index) {
    if (term < records_.size() && records_[term].value.is_set()) return records_[term].value.unpack_lanes();
    return PackedLanes(evaluators_[thread_index]->evaluate_string(modes)).unpack_lanes();
  }

 private:
  void compute_record(Record& record, std::span<const Mode> modes, bool has_residual, uint32_t thread_index);

  LagDerivative derivative_;
  matrix::MatrixContext context_;
  std::unique_ptr<cumulants::ReferenceState> reference_;
  std::vector<std::unique_ptr<cumulants::StringEvaluator>> evaluators_;  // By thread.
  matrix::MappedArray<Record> records_;                                  // By term, or empty.
  bool stores_values_;
};

}  // namespace paulimesh
