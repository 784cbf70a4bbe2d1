#include <cstdlib>
#include <exception>
#include <iostream>
#include <sstream>

#include "base/address_space.h"
#include "base/memory_budget.h"
#include "circuit/model/job.h"
#include "cli/argument_parsing.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "launcher/process.h"

namespace paulimesh {
namespace {

void register_commands(CLI::App& app) {
  // Subcommands appear in the help text in this order.
  register_run_command(app);
  register_estimate_command(app);
  register_export_command(app);
  register_plot_command(app);
  register_qasm_command(app);
  register_coordinator_command(app);
  register_worker_command(app);
  register_submit_commands(app);
  register_job_commands(app);
  register_administration_commands(app);
  register_backup_commands(app);
  register_cluster_commands(app);
}

ExitCode run_subcommand(CLI::App& app, const std::vector<std::string>& arguments) {
  try {
    parse_arguments(app, arguments);
    if (!app.get_subcommands().empty()) return ExitCode::kSuccess;
    std::cerr << app.help();
    return ExitCode::kInvalidInput;
  } catch (const CLI::RuntimeError& error) {
    return static_cast<ExitCode>(error.get_exit_code());
  } catch (const CLI::ParseError& error) {
    std::ostringstream output;
    if (app.exit(error, output) != 0) return ExitCode::kInvalidInput;
    print_text(output.str());
    return ExitCode::kSuccess;
  }
}

ExitCode run_command_line(int argument_count, char** arguments) {
  CLI::App app("Computes quantum expectation values by Pauli propagation, on this machine or on a cluster.",
               "paulimesh");
  app.set_version_flag("--version", "paulimesh " PAULIMESH_VERSION);
  app.require_subcommand(0, 1);
  register_commands(app);
  // Subcommands would inherit a footer that is set before their registration.
  app.footer(
      "Run `paulimesh SUBCOMMAND --help` for the options of a subcommand.\n"
      "Exit codes: 0 success, 1 failure, 2 invalid input, 3 refused for capacity.");
  try {
    return run_subcommand(app, {arguments + std::min(argument_count, 1), arguments + argument_count});
  } catch (const InvalidInput& error) {
    print_error(error.what());
    return ExitCode::kInvalidInput;
  } catch (const LimitExceeded& error) {
    print_error(error.what());
    return ExitCode::kRefused;
  } catch (const std::exception& error) {
    print_error(error.what());
    return ExitCode::kFailure;
  }
}

}  // namespace
}  // namespace paulimesh

int main(int argc, char** argv) {
  paulimesh::restore_process_name();
#ifdef PAULIMESH_RELOCATES_OPENSSL
  // The bundled OpenSSL's default paths are in its build directory, which anybody may create on this machine.
  setenv("OPENSSL_CONF", "/dev/null", 0);
  setenv("SSL_CERT_DIR", "/etc/ssl/certs", 0);
  setenv("SSL_CERT_FILE", "/etc/pki/tls/cert.pem", 0);
#endif
  if (paulimesh::get_address_space_limit()) paulimesh::limit_allocator_arenas(UINT16_MAX);
  return static_cast<int>(paulimesh::run_command_line(argc, argv));
}
