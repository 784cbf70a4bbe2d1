#pragma once

#include <optional>
#include <span>

#include "engine/state/orbit_expander.h"
#include "engine/state/pauli_term_visitor.h"

namespace paulimesh {

// Passes stored terms to a visitor: to its sink as they are, or else as the unscaled Pauli strings of their orbits.
class PauliTermDecoder {
 public:
  // The arguments must outlive the decoder.
  PauliTermDecoder(const OperatorFrame& frame, const PauliTermVisitor& visitor) : frame_(frame), visitor_(visitor) {
    if (visitor.sink != nullptr) {
      visitor.sink->set_frame(frame);
    } else {
      scratch_.emplace(expander_.emplace(frame));
    }
  }

  // The identity and the conserved terms.
  void visit_unstored_terms() {
    if (frame_.identity_coefficient != 0) visit_term({}, frame_.identity_coefficient, false);
    for (const CompiledTerm& term : frame_.conserved_terms)
      visit_term(term.modes, term.coefficient * frame_.scale, false);
  }

  void visit_orbit(std::span<const Mode> modes, double coefficient) { visit_term(modes, coefficient, true); }

 private:
  void visit_term(std::span<const Mode> modes, double coefficient, bool is_orbit) {
    if (!expander_ || !scratch_) return visitor_.sink->add_term(modes, coefficient, is_orbit);
    const double value = expander_->unscale_coefficient(coefficient);
    expander_->visit_strings(modes, is_orbit, *scratch_, [&](const PauliString& string, bool is_negative) {
      visitor_.visit_string(string.list_factors(), is_negative ? -value : value);
    });
  }

  const OperatorFrame& frame_;
  const PauliTermVisitor& visitor_;
  std::optional<OrbitExpander> expander_;  // These two are unset with a sink.
  std::optional<OrbitExpander::Scratch> scratch_;
};

}  // namespace paulimesh
