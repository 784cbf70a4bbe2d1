#pragma once

// The options of `result` and `export` that select one of a job's previous results.

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include <CLI/CLI.hpp>

#include "client/cluster_client.h"

namespace paulimesh {

struct PreviousArguments {
  bool has_flag = false;
  std::optional<uint32_t> index;

  [[nodiscard]] bool is_selected() const { return has_flag || index.has_value(); }
  [[nodiscard]] QueryParameters make_query() const {
    return {{"previous", has_flag ? "true" : ""}, {"previous_index", index ? std::to_string(*index) : ""}};
  }
};

inline std::array<CLI::Option*, 2> add_previous_options(CLI::App& command, PreviousArguments& arguments) {
  return {
      command.add_flag("--previous", arguments.has_flag, "Use the result from before `extend`, `resume` or an upgrade"),
      command.add_option("--previous-index", arguments.index, "Use this one of the previous results; 0 is the oldest")};
}

}  // namespace paulimesh
