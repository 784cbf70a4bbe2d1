#include "job/operator_writer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <fmt/compile.h>

namespace paulimesh {
namespace {

constexpr size_t kFlushBytes = 1 << 18;

bool ranks_before(const SparsePauli& pauli, double coefficient, const ObservableTerm& other) {
  if (std::abs(coefficient) != std::abs(other.coefficient)) return std::abs(coefficient) > std::abs(other.coefficient);
  return pauli < other.pauli;
}

bool compare_terms(const ObservableTerm& left, const ObservableTerm& right) {
  return ranks_before(left.pauli, left.coefficient, right);
}

}  // namespace

void LargestTerms::add_term(const SparsePauli& pauli, double coefficient) {
  if (heap_.size() == capacity_) {
    if (heap_.empty() || !ranks_before(pauli, coefficient, heap_.front())) return;
    std::ranges::pop_heap(heap_, compare_terms);
    heap_.pop_back();
  }
  heap_.push_back({pauli, coefficient});
  std::ranges::push_heap(heap_, compare_terms);
}

std::vector<ObservableTerm> LargestTerms::take_terms() {
  std::ranges::sort_heap(heap_, compare_terms);
  return std::exchange(heap_, {});
}

OperatorWriter::OperatorWriter(TextSink write_text, uint32_t qubit_count, std::optional<uint64_t> largest_count)
    : write_text_(std::move(write_text)),
      largest_terms_(largest_count),
      buffer_(fmt::format(R"({{"format_version":{},"qubits":{},"terms":[)", kOperatorFormatVersion, qubit_count)) {}

void OperatorWriter::add_term(const SparsePauli& pauli, double coefficient) {
  if (largest_terms_) {
    largest_terms_->add_term(pauli, coefficient);
  } else {
    append_term(pauli, coefficient);
  }
}

void OperatorWriter::finish_document() {
  if (largest_terms_) {
    for (const ObservableTerm& term : largest_terms_->take_terms()) append_term(term.pauli, term.coefficient);
  }
  write_text_(buffer_ + "\n]}\n");
}

void OperatorWriter::append_term(const SparsePauli& pauli, double coefficient) {
  buffer_ += std::exchange(has_term_, true) ? ",\n[\"" : "\n[\"";
  for (const PauliFactor& factor : pauli) buffer_ += "IXZY"[static_cast<int>(factor.pauli)];
  buffer_ += "\",[";
  for (const PauliFactor& factor : pauli) {
    if (&factor != pauli.data()) buffer_ += ',';
    const fmt::format_int digits(factor.qubit);
    buffer_.append(digits.data(), digits.size());
  }
  fmt::format_to(std::back_inserter(buffer_), FMT_COMPILE("],{}]"), coefficient);
  if (buffer_.size() >= kFlushBytes) {
    write_text_(buffer_);
    buffer_.clear();
  }
}

}  // namespace paulimesh
