#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "engine/streaming/bucketed_terms.h"
#include "engine/streaming/kernels/stream_kernels.h"

namespace paulimesh {

// A pass that writes the buckets of `target` without the table, which can take twice their memory. Its user takes every
// present term, and adds those that stay and any new ones. If a method throws, the terms are invalid.
class BucketRewriter {
 public:
  // `terms` has terms in `input_order`. They are written in its present order.
  BucketRewriter(BucketedTerms& terms, const ModeOrder& input_order, BucketFunction target = {});

  // Calls `visit_term` in parallel for the terms of every `part_count`-th chunk from `part_index` on, and frees those.
  void take_terms(const BucketedTerms::TermVisitor& visit_term, size_t part_index = 0, size_t part_count = 1);
  // Takes and adds all present terms.
  void keep_terms();
  void add_term(const PackedKey& key, const double* columns, uint32_t thread_index);
  // Adds the term records of `records`.
  void add_records(std::string_view records, uint32_t thread_index);
  void finish_pass();

 private:
  struct alignas(kCacheLineBytes) ThreadBuffer {
    std::vector<StreamedTerm> terms;
    ModeList modes;
  };

  void flush_terms(uint32_t thread_index);

  BucketedTerms& terms_;
  const ModeOrder input_order_;
  const KeyDecoder decoder_;
  const BucketFunction target_;
  const std::unique_ptr<StreamKernels> kernels_;
  std::vector<ThreadBuffer> buffers_;
};

}  // namespace paulimesh
