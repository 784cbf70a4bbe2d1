#include "accuracy/budget/term_evaluator.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/format.h>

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

std::vector<uint64_t> TermEvaluator::sum_losses(size_t snapshot_count) {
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

uint64_t TermEvaluator::estimate_cost(size_t term, std::span<const Mode> modes, bool is_exact,
                                      bool has_residual) const {
  const ReferenceValues::Record* const record = references_.front().find_record(term);
  const bool is_stored = !is_exact && record != nullptr && record->has_lanes(has_residual);
  const size_t state_count = references_.size() - (is_stored ? std::min(references_.size(), kMaxStoredStateCount) : 0);
  return state_count == 0 ? 0 : state_count * references_.front().estimate_work(modes, is_exact || has_residual);
}

void TermEvaluator::append_request(size_t term, std::span<const Mode> modes, const TermRates& rates,
                                   std::string& request) {
  const size_t size = request.size();
  request.resize(size + sizeof(uint32_t) + sizeof(rates) + matrix::bound_key_bytes(modes.size()));
  const char* const end =
      matrix::write_key(write_value(write_value(&request[size], static_cast<uint32_t>(term)), rates), modes);
  request.resize(end - request.data());
}

std::string TermEvaluator::run_request(std::string_view request, uint32_t thread_index) {
  std::string reply;
  ModeList modes;
  for (ByteReader reader(request); !reader.is_at_end();) {
    append_value(reply, reader.read_value<uint32_t>());
    const auto rates = reader.read_value<TermRates>();
    matrix::read_key(reader, context_.hasher.get_orbits().get_mode_count(), modes);
    for (size_t state = 0; state < references_.size(); ++state) {
      ReferenceValues::Record record;
      matrix::run_vectorized(context_.instruction_set,
                             [&] { add_state_losses(state, record, modes, rates, thread_index); });
      if (state < kMaxStoredStateCount) append_value(reply, record);
    }
  }
  return reply;
}

void TermEvaluator::import_reply(std::string_view reply) {
  for (ByteReader reader(reply); !reader.is_at_end();) {
    const auto term = reader.read_value<uint32_t>();
    for (ReferenceValues& reference : get_stored_references()) {
      ReferenceValues::Record* const record = reference.find_record(term);
      if (record == nullptr)
        throw std::runtime_error(fmt::format("a message has the values of the absent term {}", term));
      const auto received = reader.read_value<ReferenceValues::Record>();
      if (!record->has_lanes(true)) *record = received;
    }
  }
}

}  // namespace paulimesh
