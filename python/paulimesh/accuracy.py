"""Error bars of the last repetition's value, for the optimizer's objective and the Estimator."""

import math
import warnings

from paulimesh.errors import JobFailedError
from paulimesh.result import Point

# The least error bar of a plain value over the truncated share of the 2-norm, as in the engine; see docs/accuracy.md.
PLAIN_ERROR_FACTOR = 2.5
ROUNDING_ERROR = 1e-12  # Relative to the observable's 1-norm.


class AccuracyWarning(UserWarning):
    """A value has no error estimate, or its error bar exceeds the tolerance."""


def get_estimate(point: Point) -> tuple[float, float | None]:
    """Return the best value for the first initial state after the last repetition, and its error bar if it has one."""
    if len(point.steps) == 0:
        raise JobFailedError(f"even the coarsest cutoff exceeds accuracy.{point.stop_reason}")
    if point.estimates is None or point.errors is None:
        return float(point.values[0, -1]), None
    return float(point.estimates[0, -1]), float(point.errors[0, -1])


def estimate_plain_error(point: Point, l1_norm: float) -> float:
    """Return the error that the truncated weight of one run suggests. `l1_norm` is that of the observable."""
    step = point.steps[-1]
    initial_norm = step["retained_norm_squared"] + step["truncated_norm_squared"] + step["damped_norm_squared"]
    if step["truncated_norm_squared"] <= 0:
        return 0.0
    return PLAIN_ERROR_FACTOR * l1_norm * math.sqrt(step["truncated_norm_squared"] / initial_norm)


def estimate_value(point: Point, l1_norm: float, tolerance: float | None) -> tuple[float, float]:
    """Like `get_estimate`, but with an error for a single cutoff too, and a warning if it exceeds `tolerance`."""
    value, error = get_estimate(point)
    if error is None:
        error = min(estimate_plain_error(point, l1_norm), float(point.steps["truncated_l1"][-1]))
        error = error if error > ROUNDING_ERROR * l1_norm else 0.0
    if tolerance and error > tolerance:
        warnings.warn(f"an error bar exceeds the precision {tolerance:g}; see `stds`", AccuracyWarning, stacklevel=2)
    return value, error
