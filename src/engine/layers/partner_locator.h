#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/layers/layer_context.h"

namespace paulimesh::layers {

// The orbit that one gate maps a string to.
struct Partner {
  matrix::OrbitLocation location;
  uint8_t orbit_code = 0;
  bool is_negative = false;  // Relates the coefficient of i G P to that of the representative.
  bool vanishes = false;     // A symmetry negates the string, so its coefficient is always 0.
};

// Locates the partners of one string at a time under the gates of one layer, for one thread.
class PartnerLocator {
 public:
  PartnerLocator(const LayerContext& context, const GroupTable::LayerTable& layer)
      : context_(context),
        layer_(layer),
        finder_(layer.branches),
        gates_(layer.branch_codes.size()),
        hashes_(context.hasher.get_hash_count()) {}

  [[nodiscard]] const GroupTable::LayerTable& get_layer() const { return layer_; }
  // The result is valid until the next call.
  std::span<const uint32_t> list_gates(std::span<const Mode> modes) {
    return layer_.masks.list_generators(modes, gates_.data());
  }

  // `modes` must stay valid during the following calls.
  void select_string(std::span<const Mode> modes) {
    modes_ = modes;
    has_signs_ = false;
  }

  // `label` is that of the selected string. The context has a map.
  uint32_t find_owner(matrix::Label label, uint32_t gate) {
    label ^= layer_.labels[gate];
    const matrix::TermMap& map = *context_.map;
    return map.get_owner(label,
                         map.needs_fingerprint(label) ? locate_partner(gate).location.fingerprint : Fingerprint{});
  }

  Partner locate_partner(uint32_t gate) {
    if (!has_signs_) {
      context_.hasher.hash_images(modes_, hashes_.data());
      finder_.compute_source_signs(modes_);
      has_signs_ = true;
    }
    const uint64_t* const gate_hashes = layer_.branches.get_hashes(gate);
    Partner partner{context_.hasher.locate_product(gate_hashes, hashes_.data())};
    partner.is_negative = finder_.is_branch_negative(modes_, gate, partner.location.element);
    if (context_.hasher.has_tie(gate_hashes, hashes_.data(), partner.location)) resolve_tie(gate, partner);
    return partner;
  }

 private:
  // Among images with equal first hashes, that with the least second hash is the representative.
  void resolve_tie(uint32_t gate, Partner& partner) {
    const uint32_t order = context_.hasher.get_order();
    const uint64_t* const gate_hashes = layer_.branches.get_hashes(gate);
    Fingerprint& fingerprint = partner.location.fingerprint;
    uint32_t stabilizer_order = 1;
    for (uint32_t element = partner.location.element + 1; element < order; ++element) {
      const uint64_t second_hash = gate_hashes[order + element] ^ hashes_[order + element];
      if ((gate_hashes[element] ^ hashes_[element]) != fingerprint.first || second_hash > fingerprint.second) continue;
      const bool is_negative = finder_.is_branch_negative(modes_, gate, element);
      if (second_hash == fingerprint.second) {
        ++stabilizer_order;
        partner.vanishes |= is_negative != partner.is_negative;
      } else {
        partner = {{{fingerprint.first, second_hash}, static_cast<ElementIndex>(element)}, 0, is_negative};
        stabilizer_order = 1;
      }
    }
    partner.orbit_code = context_.store->get_orbit_sizes().find_code(order / stabilizer_order);
  }

  const LayerContext& context_;
  const GroupTable::LayerTable& layer_;
  matrix::BranchFinder finder_;
  std::vector<uint32_t> gates_;
  std::span<const Mode> modes_;
  std::vector<uint64_t> hashes_;
  bool has_signs_ = false;
};

}  // namespace paulimesh::layers
