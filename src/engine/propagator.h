#pragma once

#include <cstdint>
#include <string>

#include "engine/state/pauli_term_visitor.h"
#include "engine/state/progress.h"
#include "engine/state/run_errors.h"
#include "engine/state/run_result.h"

namespace paulimesh {

// One run of a program in one process, whatever its method. After any exception the object can only be destroyed.
class Propagator {
 public:
  using TermVisitor = PauliTermVisitor;

  Propagator() = default;
  Propagator(const Propagator&) = delete;
  Propagator& operator=(const Propagator&) = delete;
  virtual ~Propagator() = default;

  // Sets the state to layer 0. Throws LimitExceeded if the observable does not fit.
  virtual void load_observable() = 0;
  // Applies one growth step. Throws CapacityExceeded, AccountingError or Interrupted.
  virtual void advance_step() = 0;
  // Takes effect at the next round. May be called from any thread.
  virtual void set_thread_count(uint32_t thread_count) = 0;

  [[nodiscard]] virtual bool is_finished() const = 0;
  [[nodiscard]] virtual const Progress& get_progress() const = 0;
  // The repetitions completed so far. The digest and gradients are set once the run is finished.
  [[nodiscard]] virtual const RunResult& get_result() const = 0;
  [[nodiscard]] virtual const RunStatistics& get_statistics() const = 0;
  // Returns the size of all results that the state holds.
  [[nodiscard]] virtual uint64_t count_state_result_bytes() const = 0;
  // The most stored terms with which a step has been completed.
  [[nodiscard]] virtual uint64_t get_peak_term_count() const = 0;

  // Covers every string and coefficient bit of the present operator.
  virtual std::string compute_digest() = 0;
  // Calls `visit_term` from one thread for each term of the full operator, including a nonzero identity term.
  virtual void visit_terms(const TermVisitor& visit_term) = 0;
};

}  // namespace paulimesh
