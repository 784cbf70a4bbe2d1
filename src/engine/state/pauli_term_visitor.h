#pragma once

#include <concepts>
#include <functional>
#include <span>
#include <utility>

#include "pauli/basis.h"

namespace paulimesh {

struct OperatorFrame;

// Takes an operator as it is stored, so that it can skip orbits, or expand them on other threads.
class StoredTermSink {
 public:
  virtual ~StoredTermSink() = default;

  // Precedes the terms. `frame` is valid only during the call.
  virtual void set_frame(const OperatorFrame& frame) = 0;
  // `coefficient` is scaled. Without `is_orbit`, the term stands for its own string alone.
  virtual void add_term(std::span<const Mode> modes, double coefficient, bool is_orbit) = 0;
};

// The receiver of an operator's terms: a function for each Pauli string of the full operator, or a sink.
struct PauliTermVisitor {
  template <std::invocable<const SparsePauli&, double> Function>
  PauliTermVisitor(Function function)  // NOLINT(google-explicit-constructor): it converts like std::function.
      : visit_string(std::move(function)) {}
  explicit PauliTermVisitor(StoredTermSink& stored_term_sink) : sink(&stored_term_sink) {}

  std::function<void(const SparsePauli& pauli, double coefficient)> visit_string;
  StoredTermSink* sink = nullptr;
};

}  // namespace paulimesh
