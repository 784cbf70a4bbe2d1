#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

inline constexpr uint32_t kOperatorFormatVersion = 1;

// Keeps the `capacity` terms of largest magnitude. The selection does not depend on the order of insertion.
class LargestTerms {
 public:
  explicit LargestTerms(uint64_t capacity) : capacity_(capacity) {}
  void add_term(const SparsePauli& pauli, double coefficient);
  // Returns the terms by descending magnitude, and leaves this object empty.
  std::vector<ObservableTerm> take_terms();

 private:
  uint64_t capacity_;
  std::vector<ObservableTerm> heap_;
};

// Streams {"format_version": 1, "qubits": N, "terms": [["XZ", [0, 3], 0.5], ...]} with one term on each line.
// `terms` and `qubits` are the arguments of Qiskit's SparsePauliOp.from_sparse_list.
class OperatorWriter {
 public:
  using TextSink = std::function<void(std::string_view text)>;

  // With `largest_count`, only that many terms are written, by descending magnitude.
  OperatorWriter(TextSink write_text, uint32_t qubit_count, std::optional<uint64_t> largest_count);
  void add_term(const SparsePauli& pauli, double coefficient);
  // Completes the document. Without this call the output is invalid JSON, so a partial export cannot be loaded.
  void finish_document();

 private:
  void append_term(const SparsePauli& pauli, double coefficient);

  TextSink write_text_;
  std::optional<LargestTerms> largest_terms_;
  std::string buffer_;
  bool has_term_ = false;
};

}  // namespace paulimesh
