#pragma once

#include "cli/command.h"

namespace paulimesh {

// Each function adds one group of subcommands to `app` and is defined in the source file of that name.
void register_run_command(CLI::App& app);
void register_estimate_command(CLI::App& app);
void register_export_command(CLI::App& app);
void register_plot_command(CLI::App& app);
void register_qasm_command(CLI::App& app);
void register_coordinator_command(CLI::App& app);
void register_worker_command(CLI::App& app);
void register_submit_commands(CLI::App& app);
void register_job_commands(CLI::App& app);
void register_administration_commands(CLI::App& app);
void register_backup_commands(CLI::App& app);
void register_cluster_commands(CLI::App& app);

}  // namespace paulimesh
