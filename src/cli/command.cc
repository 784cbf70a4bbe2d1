#include "cli/command.h"

#include "circuit/model/job.h"
#include "job/byte_size.h"

namespace paulimesh {

ExitCode get_exit_code(std::string_view state) {
  if (state == "succeeded") return ExitCode::kSuccess;
  return state == "refused" ? ExitCode::kRefused : ExitCode::kFailure;
}

void set_action(CLI::App& command, std::function<ExitCode()> action) {
  command.callback([action = std::move(action)] {
    if (const ExitCode code = action(); code != ExitCode::kSuccess) throw CLI::RuntimeError(static_cast<int>(code));
  });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description) {
  const auto store_size = [name, &byte_count](const std::string& text) {
    const std::optional<uint64_t> size = parse_byte_size(text);
    if (!size) throw InvalidInput(name + ": expected a positive size such as 512MiB or 4GB, got \"" + text + "\"");
    byte_count = *size;
  };
  return command.add_option_function<std::string>(name, store_size, description)->type_name("SIZE");
}

}  // namespace paulimesh
