"""The value and gradient of a job as a function of its parameters."""

import warnings
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from paulimesh.accuracy import AccuracyWarning, estimate_plain_error, get_estimate
from paulimesh.command import encode_json
from paulimesh.errors import InvalidInputError, JobFailedError
from paulimesh.execution import ClusterSource, run
from paulimesh.job_builder import convert_parameter_points
from paulimesh.result import FloatArray, Result

MAX_SILENT_RELATIVE_ERROR = 1e-3


def count_initial_states(job: Mapping[str, Any]) -> int:
    states = job["model"].get("occupations") if "model" in job else job.get("initial_states")
    return 1 if states is None or isinstance(states, str | Mapping) else len(states)


def describe_inaccuracy(result: Result) -> str | None:
    (point,) = result.points
    value, error = get_estimate(point)
    if error is not None and result.tolerance is not None:
        message = f"the error bar {error:.1e} of the value {value:g} exceeds the tolerance {result.tolerance:g}"
        return f"{message} (stop_reason {point.stop_reason})" if error > result.tolerance else None
    if estimate_plain_error(point, l1_norm=1) <= MAX_SILENT_RELATIVE_ERROR:
        return None
    return (
        f"the value {value:g} has no error estimate, and cutoff {point.cutoff:g} truncated "
        f'{1 - point.steps["retained_fraction"][-1]:.1e} of the squared norm; use "accuracy" in place of the cutoff'
    )


class Objective:
    """A function for `scipy.optimize.minimize(objective, objective.initial_values, jac=True)`.

    `job` has one observable, initial state and parameter point, and "accuracy" or one cutoff. That point gives
    `parameter_names` and `initial_values`. The other arguments are those of `submit`.

    With "accuracy", `last_error` and `last_gradient_error` are the error bars of the latest call. With a cutoff they
    are None, and an `AccuracyWarning` says so once if the truncation may matter.
    """

    def __init__(
        self,
        job: Mapping[str, Any],
        cluster: ClusterSource | None = None,
        *,
        threads: int | None = None,
        memory: int | str | None = None,
    ) -> None:
        if not isinstance(job, Mapping):
            raise InvalidInputError(f"Objective requires the job as a dictionary, got {job!r}")
        counts = {
            "parameter points": len(job.get("parameters", [])),
            "observables": len(job.get("observables", [None])),
            "cutoffs": np.size(job.get("truncation", {}).get("cutoff")),
            "initial states": count_initial_states(job),
        }
        for description, count in counts.items():
            if count != 1:
                raise InvalidInputError(f"the job has {count} {description}; Objective requires exactly 1")
        self.parameter_names: list[str] = list(job["parameters"][0])
        self.initial_values: FloatArray = np.array(list(job["parameters"][0].values()), dtype=np.float64)
        self.last_result: Result | None = None
        self.last_error: float | None = None
        self.last_gradient_error: FloatArray | None = None
        self._has_warned = False
        self._cluster = cluster
        self._threads = threads
        self._memory = memory
        # The circuit and the observable are encoded once, without the closing brace; a call appends its point.
        constant_fields = {name: value for name, value in job.items() if name != "parameters"}
        self._encoded_prefix = encode_json(constant_fields | {"gradient": True})[:-1] + b","

    def __call__(self, values: ArrayLike) -> tuple[float, FloatArray]:
        """Return the value after the last repetition, and its gradient."""
        points = convert_parameter_points(np.ravel(values), self.parameter_names)
        job = self._encoded_prefix + encode_json({"parameters": points})[1:]
        self.last_result = run(job, self._cluster, threads=self._threads, memory=self._memory)
        (point,) = self.last_result.points
        if point.gradients is None:
            raise JobFailedError(f"even the coarsest cutoff exceeds accuracy.{point.stop_reason}")
        value, self.last_error = get_estimate(point)
        self.last_gradient_error = None if point.gradient_errors is None else point.gradient_errors[0]
        if not self._has_warned and (message := describe_inaccuracy(self.last_result)):
            self._has_warned = True
            warnings.warn(message, AccuracyWarning, stacklevel=2)
        return value, point.gradients[0]
