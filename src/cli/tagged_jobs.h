#pragma once

#include <string>
#include <vector>

#include "cli/client_command.h"

namespace paulimesh {

// The jobs of one user that have all of `tags`.
struct TagSelection {
  std::vector<std::string> tags;
  std::string user;  // Empty for the token's user, so that an administrator selects no other jobs by accident.
};

// Adds --tag and --user to a command whose option ID they replace.
void add_tag_selection(CLI::App& command, TagSelection& selection);

// These two print the number of selected jobs in each state, and their mean progress.
void print_tag_status(ClusterClient& client, const TagSelection& selection, bool has_json_flag);
// Selects the active jobs, and omits those that end otherwise in the meantime.
void cancel_tagged_jobs(ClusterClient& client, const TagSelection& selection, bool has_json_flag);

}  // namespace paulimesh
