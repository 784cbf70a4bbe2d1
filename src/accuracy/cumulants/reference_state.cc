#include "accuracy/cumulants/reference_state.h"
