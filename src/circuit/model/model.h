#pragma once

#include "circuit/model/hubbard_model.h"
