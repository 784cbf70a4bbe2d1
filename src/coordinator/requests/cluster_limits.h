#pragma once

#include <string_view>

#include "circuit/model/job.h"

namespace paulimesh {

// Throws InvalidInput for a valid job that a cluster does not accept. Clients and coordinators both call it.
void check_cluster_limits(const Job& job, std::string_view source_name);

}  // namespace paulimesh
