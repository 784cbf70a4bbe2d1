#pragma once

#include <cstdint>
#include <span>

#include "compiler/encoding.h"

namespace paulimesh {

// Returns the encoding in which the products of `observable` strings with `generators` are expected to have the fewest
// modes. The candidates are the most frequent pair of Pauli letters on each qubit, and Jordan-Wigner Majorana modes,
// either in qubit order or in the order that the generators imply.
Encoding select_encoding(uint32_t qubit_count, std::span<const BlockString> generators,
                         std::span<const BlockString> observable);

// Returns the Pauli encoding in which `composite_letter` takes both modes of each qubit.
Encoding make_pauli_encoding(uint32_t qubit_count, Pauli composite_letter);

// Returns the mean mode count of an evenly spaced sample of `strings`, and 0 if there are none.
double estimate_mean_length(const Encoding& encoding, std::span<const BlockString> strings);

}  // namespace paulimesh
