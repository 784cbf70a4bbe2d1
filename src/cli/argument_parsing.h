#pragma once

#include <string>
#include <vector>

#include <CLI/CLI.hpp>

namespace paulimesh {

// Parses `arguments`, which exclude the program's name, and runs the selected subcommand. Unlike CLI::App::parse, it
// reads all integers as decimal numbers, such as 010 or 1e6, and `--name=` as an empty value.
void parse_arguments(CLI::App& app, const std::vector<std::string>& arguments);

}  // namespace paulimesh
