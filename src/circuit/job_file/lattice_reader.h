#pragma once

#include <cstdint>

#include "circuit/job_file/json_field.h"
#include "circuit/model/lattice.h"

namespace paulimesh {

// Reads the members "lattice", "size" and "boundary" of `model`, or "sites" and "bonds".
Lattice read_lattice(const JsonField& model, uint32_t max_site_count);

// Reads a site index, [row, column], or [layer, row, column] on a cubic lattice.
uint32_t read_site(const JsonField& field, const Lattice& lattice);

}  // namespace paulimesh
