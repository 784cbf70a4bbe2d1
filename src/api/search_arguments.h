#pragma once

#include "api/request_arguments.h"
#include "coordinator/requests/job_search.h"

namespace paulimesh {

// Both throw InvalidInput. The first reads the argument `tags`, and the second also `name`, `since` and `until`.
std::set<std::string> read_tags(const RequestArguments& arguments);
JobSearch read_job_search(const RequestArguments& arguments);

}  // namespace paulimesh
