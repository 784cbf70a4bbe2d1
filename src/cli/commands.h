#pragma once

#include "cli/command.h"

namespace paulimesh {

// Each function adds one group of subcommands to `app` and is defined in the source file of that name.
void register_run_command(CLI::App& app);
void register_export_command(CLI::App& app);
void register_plot_command(CLI::App& app);
void register_worker_command(CLI::App& app);

}  // namespace paulimesh
