#pragma once

#include <span>
#include <string>
#include <vector>

#include "engine/rounds/lane.h"
#include "engine/support/thread_pool.h"

// A message of a wave is a sequence of sections: the lane's index in the wave less that of the previous section, a byte
// count, and the bytes.
namespace paulimesh {

// Concatenates the lanes' output for each of `worker_count` peers, and adds its size to `reservation`.
std::vector<std::string> join_sections(std::span<Lane* const> lanes, uint32_t worker_count, ThreadPool& pool,
                                       Reservation& reservation);
// Makes each lane's input refer to `messages`, which it pads for a BitReader, and adds their size to `reservation`.
void split_sections(std::vector<std::string>& messages, std::span<Lane* const> lanes, Reservation& reservation);

}  // namespace paulimesh
