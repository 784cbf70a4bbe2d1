#include "accuracy/saved_frame.h"

#include <fmt/format.h>

#include <stdexcept>
#include <string>

#include <nlohmann/json.hpp>

#include "accuracy/propagation_factory.h"

namespace paulimesh {

std::optional<OperatorFrame> find_saved_frame(std::string_view state) {
  try {
    nlohmann::json document = nlohmann::json::parse(state);
    // See RefinedPropagation::save_state.
    if (document.contains("level_state"))
      document = nlohmann::json::parse(document.at("level_state").get_ref<const std::string&>());
    if (!document.contains("frame")) return std::nullopt;
    return decode_operator_frame(document.at("frame").get_ref<const std::string&>());
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("the checkpoint's state is invalid: {}", error.what()));
  }
}

OperatorFrame derive_saved_frame(std::shared_ptr<const Program> program, std::string_view state) {
  MemoryBudget budget;
  const std::unique_ptr<Propagation> propagation = create_propagation(std::move(program), {}, budget);
  propagation->restore_state(state);
  return find_saved_frame(propagation->save_state()).value();
}

}  // namespace paulimesh
