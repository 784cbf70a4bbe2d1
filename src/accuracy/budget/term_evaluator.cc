#include "accuracy/budget/term_evaluator.h"

#include <algorithm>

#include "engine/matrix/key_codec.h"

namespace paulimesh {

TermEvaluator::TermEvaluator(const matrix::MatrixContext& context, References references) : context_(context) {
  references_.reserve(references.size());
  for (auto& reference : references)
    references_.emplace_back(context, std::move(reference), references_.size() < kMaxStoredStateCount);
}

void TermEvaluator::reset_sums() {
  thread_sums_.assign(context_.pool.get_thread_count(), std::vector<StateSums>(references_.size()));
  for (ReferenceValues& reference : references_) reference.prepare_threads();
}

std::vector<uint64_t> TermEvaluator::sum_losses(size_t snapshot_count, std::span<const uint64_t> extra_words) {
  std::vector<uint64_t> sums(references_.size() * snapshot_count * cumulants::kLaneCount);
  for (const std::vector<StateSums>& thread_sums : thread_sums_) {
    uint64_t* sum = sums.data();
    for (const StateSums& state_sums : thread_sums) {
      evaluation_work_ += state_sums.evaluation_work;
      for (size_t snapshot = 0; snapshot < snapshot_count; ++snapshot) {
        for (const uint64_t addend : state_sums.sums[snapshot]) *sum++ += addend;
      }
    }
  }
  sums.insert(sums.end(), extra_words.begin(), extra_words.end());
  context_.workers.sum_words(sums);
  return sums;
}

void TermEvaluator::add_removal(size_t term, std::span<const Mode> modes, float value, float string_count,
                                uint32_t thread_index) {
  for (size_t state = 0; state < references_.size(); ++state) {
    cumulants::Lanes loss;
    add_multiple(loss, value * string_count, references_[state].evaluate_rounded_value(term, modes, thread_index));
    add_rounded_lanes(thread_sums_[thread_index][state].sums[0], loss);
  }
}

// Each term has a byte with twice its first requested state, plus 1 for a residual, and then its key.
void TermEvaluator::append_request(size_t term, std::span<const Mode> modes, const TermRates& rates,
                                   std::string& request) const {
  const bool has_residual = rates.residual_snapshots != 0;
  const auto header = static_cast<uint8_t>(2 * count_stored_states(term, has_residual) + (has_residual ? 1 : 0));
  const size_t size = request.size();
  request.resize(size + sizeof(header) + matrix::bound_key_bytes(modes.size()));
  request.resize(matrix::write_key(write_value(&request[size], header), modes) - request.data());
}

std::string TermEvaluator::run_request(std::string_view request, uint32_t thread_index) {
  std::string reply;
  ModeList modes;
  for (ByteReader reader(request); !reader.is_at_end();) {
    const auto header = reader.read_value<uint8_t>();
    const bool has_residual = header % 2 != 0;
    matrix::read_key(reader, context_.hasher.get_orbits().get_mode_count(), modes);
    for (size_t state = header / 2; state < references_.size(); ++state) {
      ReferenceValues::Record record;
      references_[state].prepare_record(record, modes, has_residual, thread_index);
      append_value(reply, record.value);
      if (has_residual) append_value(reply, record.residual);
    }
  }
  return reply;
}

}  // namespace paulimesh
