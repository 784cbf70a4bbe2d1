"""The value and gradient of a job as a function of its parameters."""

import warnings
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from paulimesh.accuracy import AccuracyWarning, get_last_value
from paulimesh.command import encode_json
from paulimesh.errors import InvalidInputError, JobFailedError
from paulimesh.execution import ClusterSource, embed_qasm_files, resolve_cluster, submit
from paulimesh.job_builder import convert_parameter_points, convert_to_json
from paulimesh.labelled_data import convert_labelled_rows
from paulimesh.result import FloatArray, Point, Result

MAX_SILENT_TRUNCATED_FRACTION = 1e-7  # Of the squared norm, with a cutoff.
MAX_RELATIVE_GRADIENT_ERROR = 0.05
MIN_RELATIVE_TOLERANCE = 2.0**-5


def count_initial_states(job: Mapping[str, Any]) -> int:
    states = job.get("model", {}).get("occupations", job.get("initial_states"))
    return 1 if states is None or isinstance(states, str | Mapping) else len(states)


def get_largest_error(point: Point) -> float:
    """Return the largest error bar of the last value and its derivatives, which is what a tolerance limits."""
    value_error = get_last_value(point)[1] or 0
    return value_error if point.gradient_errors is None else float(point.gradient_errors[0].max(initial=value_error))


def describe_inaccuracy(point: Point, tolerance: float | None) -> str | None:
    value, error = get_last_value(point)
    if error is not None and tolerance is not None:
        subject = "the value"
        if error <= tolerance:
            subject, error = "a derivative of the value", get_largest_error(point)
        message = f"the error bar {error:.1e} of {subject} {value:g} exceeds the tolerance {tolerance:g}"
        return f"{message} (stop_reason {point.stop_reason})" if error > tolerance else None
    if (truncated_fraction := 1 - point.steps["retained_fraction"][-1]) <= MAX_SILENT_TRUNCATED_FRACTION:
        return None
    return (
        f"the value {value:g} has no error estimate, and cutoff {point.cutoff:g} truncated "
        f'{truncated_fraction:.1e} of the squared norm; use "accuracy" in place of the cutoff'
    )


def choose_lower_tolerance(point: Point, tolerance: float) -> float | None:
    """Return a tolerance that resolves the gradient, or None if `point` does so or no lower one is possible.

    Truncation makes the value discontinuous. A line search stalls where the jumps exceed the decrease that a small
    gradient gives, and optimizers report that as convergence.
    """
    if point.stop_reason != "tolerance" or point.gradients is None or point.gradient_errors is None:
        return None
    gradient_error = float(np.linalg.norm(point.gradient_errors[0]))
    max_gradient_error = MAX_RELATIVE_GRADIENT_ERROR * float(np.linalg.norm(point.gradients[0]))
    largest_error, min_tolerance = get_largest_error(point), MIN_RELATIVE_TOLERANCE * tolerance
    if gradient_error <= max_gradient_error or largest_error <= min_tolerance:
        return None
    return max(largest_error * min(max_gradient_error / gradient_error, 0.5), min_tolerance)


class Objective:
    """A function for `scipy.optimize.minimize(objective, objective.initial_values, jac=True)`.

    `job` has one observable, initial state and parameter point, and "accuracy" or one cutoff. That point gives
    `parameter_names` and `initial_values`. The other arguments are those of `submit`.

    With "accuracy", a call lowers the tolerance where the gradient is small, and `last_error` and
    `last_gradient_error` are its error bars. With a cutoff they are None, and an `AccuracyWarning` says so once if the
    truncation may matter.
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
        self._cluster = resolve_cluster(cluster)
        self._threads = threads
        self._memory = memory
        self._accuracy = convert_to_json(dict(job.get("accuracy", {})))
        # The circuit and the observable are encoded once, without the closing brace; a call appends the other fields.
        constant_fields = {name: value for name, value in job.items() if name not in ("parameters", "accuracy")}
        self._encoded_prefix = encode_json(embed_qasm_files(constant_fields) | {"gradient": True})[:-1] + b","

    def _convert_point(self, values: ArrayLike) -> dict[str, float]:
        points = convert_labelled_rows(values, self.parameter_names)
        is_labelled = isinstance(points[0] if isinstance(points, list) and points else points, Mapping)
        points = convert_parameter_points(points if is_labelled else np.ravel(values), self.parameter_names)
        if len(points) != 1:
            raise InvalidInputError(f"values has {len(points)} parameter points; Objective requires exactly 1")
        return dict(points[0])

    def _run_job(self, point: Mapping[str, float], **accuracy_fields: float) -> Result:
        fields: dict[str, Any] = {"parameters": [point]}
        if self._accuracy:
            fields["accuracy"] = self._accuracy | accuracy_fields
        job = self._encoded_prefix + encode_json(fields)[1:]
        return submit(job, self._cluster, threads=self._threads, memory=self._memory).wait_for_result()

    def __call__(self, values: ArrayLike) -> tuple[float, FloatArray]:
        """Return the value after the last repetition, and its gradient."""
        parameter_point = self._convert_point(values)
        result = self._run_job(parameter_point)
        if len(result.points) != 1:  # A site map or "output_steps" expands to several.
            raise InvalidInputError(f"the job has {len(result.points)} points; Objective requires exactly 1")
        tolerance = result.tolerance
        while tolerance and (lower_tolerance := choose_lower_tolerance(result.points[0], tolerance)):
            result = self._run_job(parameter_point, tolerance=lower_tolerance)
        self.last_result = result
        (point,) = result.points
        if point.gradients is None:
            raise JobFailedError(f"even the coarsest cutoff exceeds accuracy.{point.stop_reason}")
        value, self.last_error = get_last_value(point)
        self.last_gradient_error = None if point.gradient_errors is None else point.gradient_errors[0]
        if not self._has_warned and (message := describe_inaccuracy(point, tolerance)):
            self._has_warned = True
            warnings.warn(message, AccuracyWarning, stacklevel=2)
        return value, point.gradients[0]
