#pragma once

#include <vector>

#include "engine/propagation.h"
#include "worker/file_fetcher.h"

namespace paulimesh {

// Adds the terms of `slices` to `propagation`. Its threads unpack and store them while other threads read the files.
// Throws what FileFetcher and Propagation::import_terms throw.
void import_slices(Propagation& propagation, const FileFetcher& fetcher, const std::vector<FileSlice>& slices);

}  // namespace paulimesh
