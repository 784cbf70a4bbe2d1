#pragma once

#include "cli/command.h"

namespace paulimesh {

// Each function adds one group of subcommands to `app` and is defined in the source file of that name.

}  // namespace paulimesh
