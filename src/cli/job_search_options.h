#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace paulimesh {

void add_tag_option(CLI::App& command, std::vector<std::string>& tags, const std::string& description);
// Returns the API's form of `tags`. Throws InvalidInput.
std::string join_tags(const std::vector<std::string>& tags);

// Returns the Unix time of an ISO 8601 date, or date and time, which is local unless it ends with Z or an offset.
// Throws InvalidInput.
double parse_date_time(const std::string& option_name, const std::string& text);

}  // namespace paulimesh
