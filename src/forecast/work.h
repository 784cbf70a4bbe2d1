#pragma once

#include "engine/work_forecaster.h"  // IWYU pragma: export
