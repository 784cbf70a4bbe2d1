#include "accuracy/budget/reference_values.h"

namespace paulimesh {

ReferenceValues::ReferenceValues(const matrix::MatrixContext& context,
                                 std::unique_ptr<cumulants::ReferenceState> reference, bool stores_values)
    : derivative_(reference->get_lags()),
      context_(context),
      reference_(std::move(reference)),
      records_(context.budget),
      stores_values_(stores_values) {}

void ReferenceValues::prepare_threads() {
  while (evaluators_.size() < context_.pool.get_thread_count()) evaluators_.push_back(reference_->create_evaluator());
}

StringValues ReferenceValues::evaluate_exactly(Record& record, std::span<const Mode> modes, uint32_t thread_index) {
  StringValues values;
  values.branch_sum = evaluators_[thread_index]->evaluate_branches(modes);
  values.value = evaluators_[thread_index]->evaluate_string(modes);
  if (record.has_lanes(true)) return values;
  matrix::run_vectorized(context_.instruction_set, [&] {
    cumulants::Lanes residual = values.branch_sum;
    add_multiple(residual, -1, derivative_.differentiate_lanes(values.value));
    record = {PackedLanes(values.value), PackedLanes(residual)};
  });
  return values;
}

void ReferenceValues::compute_record(Record& record, std::span<const Mode> modes, bool has_residual,
                                     uint32_t thread_index) {
  if (has_residual) {
    evaluate_exactly(record, modes, thread_index);
    return;
  }
  const cumulants::Lanes value = evaluators_[thread_index]->evaluate_string(modes);
  matrix::run_vectorized(context_.instruction_set, [&] { record.value = PackedLanes(value); });
}

char* ReferenceValues::write_record(size_t term, char* output) const {
  if (!stores_values_) return output;
  const Record record = term < records_.size() ? records_[term] : Record();
  output = write_value<uint8_t>(output, record.residual.is_set() ? 2 : record.value.is_set() ? 1 : 0);
  if (record.value.is_set()) output = write_value(output, record.value);
  return record.residual.is_set() ? write_value(output, record.residual) : output;
}

void ReferenceValues::read_record(size_t term, ByteReader& reader) {
  const uint8_t set_count = stores_values_ ? reader.read_value<uint8_t>() : 0;
  if (set_count >= 1) records_[term].value = reader.read_value<PackedLanes>();
  if (set_count >= 2) records_[term].residual = reader.read_value<PackedLanes>();
}

void ReferenceValues::reorder_terms(std::span<const uint32_t> origins) {
  if (!stores_values_) return;
  constexpr size_t kMinRangeSize = 8192;
  matrix::MappedArray<Record> reordered(context_.budget, origins.size());
  context_.pool.run_ranges(origins.size(), kMinRangeSize, [&](size_t begin, size_t end, uint32_t) {
    for (size_t term = begin; term < end; ++term) {
      if (origins[term] < records_.size()) reordered[term] = records_[origins[term]];
    }
  });
  records_ = std::move(reordered);
}

}  // namespace paulimesh
