#pragma once

#include <cstdint>

#include "engine/matrix/fingerprint_table.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::matrix {

// Finds the terms of a TermList by their fingerprints. Over half of the branches lead to no selected string, so a Bloom
// filter of one word for each fingerprint precedes the table. It passes about 4% of the absent strings.
class TermIndex {
 public:
  TermIndex(const MatrixContext& context, const TermList& terms);

  // The next two take Fingerprint::second.
  [[nodiscard]] uint64_t* get_filter_word(uint64_t hash) const { return &filter_[(hash >> 32) * filter_.size() >> 32]; }
  [[nodiscard]] bool may_contain(uint64_t hash) const { return (~*get_filter_word(hash) & get_filter_mask(hash)) == 0; }
  [[nodiscard]] const FingerprintTable& get_table() const { return table_; }

 private:
  static uint64_t get_filter_mask(uint64_t hash) {
    const auto get_bit = [hash](int shift) { return uint64_t{1} << (hash >> shift) % 64; };
    return get_bit(0) | get_bit(6);
  }

  MappedArray<uint64_t> filter_;
  FingerprintTable table_;
};

}  // namespace paulimesh::matrix
