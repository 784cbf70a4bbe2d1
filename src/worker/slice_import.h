#pragma once

#include <vector>

#include "engine/propagation.h"
#include "worker/file_fetcher.h"

namespace paulimesh {

using ChunkReader = std::function<std::optional<std::string>()>;

// Calls `consume_chunks` with a thread-safe reader of the chunks of `slices`, which returns nothing after the last.
void read_slice_chunks(const FileFetcher& fetcher, const std::vector<FileSlice>& file_slices,
                       const std::function<void(const ChunkReader& read_chunk)>& consume_chunks);

// Adds the terms of `slices` to `propagation`. Its threads unpack and store them while other threads read the files.
// Throws what FileFetcher and Propagation::import_terms throw.
void import_slices(Propagation& propagation, const FileFetcher& fetcher, const std::vector<FileSlice>& slices);

}  // namespace paulimesh
