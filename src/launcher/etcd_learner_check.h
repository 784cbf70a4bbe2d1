#pragma once

#include <cstdint>
#include <vector>

#include "launcher/etcd_connection.h"

namespace paulimesh {

enum class LearnerState : uint8_t { kBehind, kDifferent, kEqual };

// Compares all records of `learner` with those of `voters`. etcd itself compares only the length of the log before a
// promotion, and in some versions not always that.
LearnerState compare_learner(EtcdConnection& learner, const std::vector<EtcdConnection*>& voters);

}  // namespace paulimesh
