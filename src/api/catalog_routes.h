#pragma once

// The administrator's routes for an outdated catalog and for unknown files.

#include <vector>

#include "api/routes.h"

namespace paulimesh {

std::vector<Route> list_catalog_routes();

// Whether the route confirms a change of the catalog.
bool needs_current_catalog(const Route& route);
// Waits for the workers' catalog versions after a change of leader. Throws RequestError if the catalog is behind them.
void wait_for_current_catalog(Leader& leader);
// Throws RequestError while no worker could have revealed an outdated catalog.
void check_catalog_witness(Leader& leader);

}  // namespace paulimesh
