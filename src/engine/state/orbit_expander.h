#pragma once

#include <optional>
#include <span>

#include "engine/orbits/string_mapper.h"
#include "engine/state/operator_frame.h"
#include "pauli/mode_multiplier.h"

namespace paulimesh {

// Converts the stored terms of one frame to the Pauli strings of their orbits. Threads share it.
class OrbitExpander {
 public:
  // One thread's memory.
  struct Scratch {
    explicit Scratch(const OrbitExpander& expander) : mapper(expander.orbits_) {}

    StringMapper mapper;
    PauliString product;
  };

  explicit OrbitExpander(const OperatorFrame& frame)
      : symmetry_(frame.symmetry),
        orbits_(symmetry_, frame.basis->algebra, frame.basis->modes.size()),
        multiplier_(*frame.basis),
        scale_(frame.scale) {}
  OrbitExpander(const OrbitExpander&) = delete;
  OrbitExpander& operator=(const OrbitExpander&) = delete;

  [[nodiscard]] uint32_t get_order() const { return orbits_.get_order(); }
  [[nodiscard]] double unscale_coefficient(double coefficient) const { return coefficient / scale_; }

  // `is_orbit` is as in StoredTermSink::add_term.
  uint64_t count_strings(std::span<const Mode> modes, bool is_orbit, Scratch& scratch) const {
    return is_orbit && get_order() > 1 ? orbits_.get_orbit_size(scratch.mapper.find_orbit_code(modes)) : 1;
  }

  // Calls visit_string(string, is_negative) for each string, whose phase is to be ignored.
  template <typename Visitor>
  void visit_strings(std::span<const Mode> modes, bool is_orbit, Scratch& scratch, const Visitor& visit_string) const {
    const auto visit_image = [&](std::span<const Mode> image, const uint16_t* signed_images, bool is_negative) {
      multiplier_.multiply_modes(image, signed_images, scratch.product);
      visit_string(scratch.product, is_negative != (scratch.product.phase != 0));
    };
    const uint64_t string_count = count_strings(modes, is_orbit, scratch);
    if (string_count == 1) return visit_image(modes, nullptr, false);
    if (string_count < get_order()) {
      for (const auto& [image, is_negative] : scratch.mapper.list_orbit(modes))
        visit_image(image, nullptr, is_negative);
      return;
    }
    for (uint32_t index = 0; index < string_count; ++index) {
      const auto element = static_cast<ElementIndex>(index);
      visit_image(modes, orbits_.get_signed_images(element), orbits_.negates_observable(element));
    }
  }

 private:
  SymmetryGroup symmetry_;
  OrbitMap orbits_;
  ModeMultiplier multiplier_;
  double scale_;
};

}  // namespace paulimesh
