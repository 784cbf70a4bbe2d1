#pragma once

#include <optional>
#include <string>

#include "circuit/states/state_preparation.h"

namespace paulimesh {

// A state as the job file gives it.
struct InitialState {
  std::string symbols;  // As in Job::initial_states, if there is no recipe.
  std::optional<StateRecipe> recipe{};
};

}  // namespace paulimesh
