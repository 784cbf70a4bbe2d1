#include <unistd.h>

#include <cstdlib>
#include <system_error>
#include <vector>

#include "cli/commands.h"

namespace paulimesh {
namespace {

constexpr const char* kPlotScript = R"(
import sys
sys.path[:] = filter(None, sys.path)  # -c adds the current directory, whose files must not be imported.
try:
    from paulimesh.plot_command import main
except ImportError as error:
    sys.exit(f"paulimesh: plot needs the Python package paulimesh in {sys.executable}: {error}. "
             "Install it with pip, or set PAULIMESH_PYTHON to an interpreter that has it")
main()
)";

// Replaces this process with the Python package's plot command.
[[noreturn]] void execute_plot_module(const std::vector<std::string>& plot_arguments) {
  const char* interpreter = std::getenv("PAULIMESH_PYTHON");
  std::vector<std::string> arguments = {interpreter != nullptr && *interpreter != '\0' ? interpreter : "python3", "-c",
                                        kPlotScript};
  arguments.insert(arguments.end(), plot_arguments.begin(), plot_arguments.end());
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  execvp(pointers[0], pointers.data());
  throw std::system_error(errno, std::generic_category(),
                          "cannot run " + arguments[0] + "; set PAULIMESH_PYTHON to a Python interpreter");
}

}  // namespace

void register_plot_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("plot", "Plot a result file; needs the Python package paulimesh");
  command.set_help_flag();
  command.prefix_command();
  command.callback([&command] { execute_plot_module(command.remaining()); });
}

}  // namespace paulimesh
