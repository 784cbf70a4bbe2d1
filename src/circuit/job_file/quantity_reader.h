#pragma once

#include <optional>

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"
#include "circuit/model/model.h"

namespace paulimesh {

bool is_all_sites(const JsonField& field);
// These two take an object with the field "quantity".
std::string_view read_quantity_keyword(const JsonField& field);
void check_correlation_members(const JsonField& field);

// Returns whether the quantity `field` has "all" as its `site` or as the second of its `sites`.
bool is_site_map(const JsonField& field);

// Reads an object with the field "quantity". The name describes the quantity, and the terms are not merged.
// `map_site` stands for "all" in a site map.
Observable read_quantity(const JsonField& field, const Model& model, std::optional<uint32_t> map_site);

}  // namespace paulimesh
