#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/correlators/correlator_pass.h"
#include "engine/correlators/state_action.h"

namespace paulimesh {

// Evaluates Tr(rho A Z A Z) as 1 - 2 w, where w is the squared norm of the part of A that anticommutes with Z, in the
// maximally mixed state or applied to a basis state. Truncation thus never changes the value of a distant probe.
class OtocEvaluator final : public CorrelatorEvaluator {
 public:
  OtocEvaluator(const Basis& basis, const Program& program);

  [[nodiscard]] CorrelatorColumn evaluate_operator(CorrelatorPass& pass) const override;

 private:
  // These return w for each output.
  [[nodiscard]] std::vector<double> sum_term_weights(CorrelatorPass& pass) const;
  [[nodiscard]] static std::vector<double> sum_amplitude_weights(CorrelatorPass& pass, const StateAction& action);

  std::vector<std::optional<StateAction>> actions_;  // By state; empty for a maximally mixed one.
  // The weight of an orbit's strings for one probe is that of the stored string for the probe's images.
  std::vector<std::vector<uint32_t>> image_indices_;  // [output][element], into the distinct images of all probes.
  size_t word_count_ = 0;
  std::vector<uint64_t> anticommuting_images_;  // By mode, word_count_ words with a bit for each image.
};

}  // namespace paulimesh
