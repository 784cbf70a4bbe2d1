#pragma once

#include "forecast/work.h"
