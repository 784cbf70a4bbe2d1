#include "engine/streaming/bucket_rewriter.h"

#include <algorithm>
#include <stdexcept>

#include "engine/terms/term_record.h"

namespace paulimesh {

BucketRewriter::BucketRewriter(BucketedTerms& terms, const ModeOrder& input_order, BucketFunction target)
    : terms_(terms),
      input_order_(input_order),
      decoder_(input_order_, terms.state_.format),
      target_(std::move(target)),
      kernels_(terms.make_kernels()),
      buffers_(terms.state_.context.pool.get_thread_count()) {
  terms_.start_pass(target_);
}

void BucketRewriter::take_terms(const BucketedTerms::TermVisitor& visit_term, size_t part_index, size_t part_count) {
  terms_.take_terms(decoder_, visit_term, part_index, part_count);
}

void BucketRewriter::keep_terms() {
  take_terms([&](const PackedKey& key, const double* columns, uint32_t thread_index) {
    add_term(key, columns, thread_index);
  });
}

void BucketRewriter::add_term(const PackedKey& key, const double* columns, uint32_t thread_index) {
  ThreadBuffer& buffer = buffers_[thread_index];
  const ModeOrder& order = terms_.get_order();
  StreamedTerm& term = buffer.terms.emplace_back();
  if (order.is_identity()) {
    term.key = order.encode_key(key, buffer.modes);
  } else {
    terms_.state_.format.unpack_modes(key, buffer.modes);
    if (std::ranges::any_of(buffer.modes,
                            [&](Mode mode) { return order.get_position(mode) == ModeOrder::kNoPosition; }))
      throw std::runtime_error("a term has a mode that the run state's streamed_modes lacks");
    term.key = order.encode_modes(buffer.modes);
  }
  std::copy_n(columns, terms_.state_.layout.get_column_count(), term.columns.begin());
  if (buffer.terms.size() == kUnitSize) flush_terms(thread_index);
}

void BucketRewriter::add_records(std::string_view records, uint32_t thread_index) {
  const RecordCodec codec(terms_.state_.format, terms_.state_.layout.get_column_count());
  codec.visit_records(records,
                      [&](const PackedKey& key, const double* columns) { add_term(key, columns, thread_index); });
}

void BucketRewriter::flush_terms(uint32_t thread_index) {
  std::vector<StreamedTerm>& terms = buffers_[thread_index].terms;
  if (!terms.empty()) kernels_->distribute_terms(terms, target_, terms_.get_workspaces()[thread_index]);
  terms.clear();
}

void BucketRewriter::finish_pass() {
  for (uint32_t thread_index = 0; thread_index < buffers_.size(); ++thread_index) flush_terms(thread_index);
  terms_.finish_pass(target_);
}

}  // namespace paulimesh
