#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include <CLI/CLI.hpp>

namespace paulimesh {

enum class ExitCode : uint8_t { kSuccess = 0, kFailure = 1, kInvalidInput = 2, kRefused = 3 };

// Returns the exit code for a job whose state is `state`, such as "succeeded".
ExitCode get_exit_code(std::string_view state);

// Runs `action` once `command` is parsed. main prints an exception from it and exits with code 2 for InvalidInput
// and code 1 for any other.
void set_action(CLI::App& command, std::function<ExitCode()> action);

// Adds an option that takes a size such as 4GiB.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description);

}  // namespace paulimesh
