#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/program.h"
#include "engine/terms/column_layout.h"

namespace paulimesh {

// What turns the stored terms of one step into the full operator. A checkpoint has it, so it is read without its job.
struct OperatorFrame {
  std::shared_ptr<const Basis> basis;
  SymmetryGroup symmetry;
  ColumnLayout layout;
  double scale = 1;                           // The stored coefficients are multiplied by this power of two.
  double identity_coefficient = 0;            // Scaled.
  std::vector<CompiledTerm> conserved_terms;  // As in Program, and not scaled.
};

// Returns the frame before the run's step `step_index`. `identity_coefficient` is scaled.
OperatorFrame make_operator_frame(const Program& program, uint64_t step_index, double scale,
                                  double identity_coefficient);

// Returns a hash of the basis, the scale and the symmetry. The symmetry's signs are omitted, since an extended job may
// have equivalent ones.
uint64_t compute_frame_hash(const OperatorFrame& frame);
// The same with those signs, for the digest.
uint64_t compute_signed_frame_hash(const OperatorFrame& frame);

// Returns the Base64 text whose layout operator_frame.cc has.
std::string encode_operator_frame(const OperatorFrame& frame);
// Throws std::runtime_error for invalid text or another version.
OperatorFrame decode_operator_frame(std::string_view text);

}  // namespace paulimesh
