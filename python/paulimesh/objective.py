"""The value and gradient of a job as a function of its parameters."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from paulimesh.command import encode_json
from paulimesh.errors import InvalidInputError
from paulimesh.execution import ClusterSource, run
from paulimesh.job_builder import convert_parameter_points
from paulimesh.result import FloatArray, Result


def count_initial_states(job: Mapping[str, Any]) -> int:
    states = job["model"].get("occupations") if "model" in job else job.get("initial_states")
    return 1 if states is None or isinstance(states, str | Mapping) else len(states)


class Objective:
    """A function for `scipy.optimize.minimize(objective, objective.initial_values, jac=True)`.

    `job` has one observable, cutoff, initial state and parameter point. That point gives `parameter_names` and
    `initial_values`. The other arguments are those of `submit`.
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
        return float(self.last_result.values[0, 0, -1]), self.last_result.gradients[0, 0]
