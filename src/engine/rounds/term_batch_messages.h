#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "engine/kernels/term_batch.h"

// A message of an exchange batch is a sequence of sections: the term batch's index in the exchange batch less that of
// the previous section, a byte count, and the bytes.
namespace paulimesh {

// Concatenates the term batches' output for each of `worker_count` peers, and adds its size to `reservation`.
std::vector<std::string> join_sections(std::span<TermBatch* const> term_batches, uint32_t worker_count,
                                       ThreadPool& pool, Reservation& reservation);
// Makes each term batch's input refer to `messages`, which it pads for a BitReader, and adds their size to
// `reservation`.
void split_sections(std::vector<std::string>& messages, std::span<TermBatch* const> term_batches,
                    Reservation& reservation);

}  // namespace paulimesh
