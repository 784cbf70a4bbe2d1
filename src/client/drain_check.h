#pragma once

#include <set>
#include <string>

#include <nlohmann/json.hpp>

namespace paulimesh {

// Throws InvalidInput if the workers `names` can never be drained, because they hold files and fewer than two other
// machines are in service for the copies. `workers` is that field of GET /v1/cluster.
void check_drain_is_possible(const nlohmann::ordered_json& workers, const std::set<std::string>& names);

}  // namespace paulimesh
