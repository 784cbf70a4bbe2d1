"""The times of a model's steps, as labels."""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray


def round_times(times: Iterable[float]) -> NDArray[np.float64]:
    """Remove the rounding error of step x time_step where the product is a short decimal, so that 3 x 0.1 is 0.3."""
    pairs = [(time, float(f"{time:.12g}")) for time in times]
    return np.array([decimal if abs(decimal - time) <= 2 * math.ulp(time) else time for time, decimal in pairs])
