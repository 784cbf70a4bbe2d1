#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "engine/state/operator_frame.h"

// `state` is a result of Propagation::save_state, with or without a tolerance. Both throw std::runtime_error if it is
// invalid.
namespace paulimesh {

// Returns nothing for a state of a release before 0.7.0.
std::optional<OperatorFrame> find_saved_frame(std::string_view state);
// Returns the frame of any state. `program` is compiled with the state's arithmetic version.
OperatorFrame derive_saved_frame(std::shared_ptr<const Program> program, std::string_view state);

}  // namespace paulimesh
