"""Result documents as NumPy arrays and pandas tables."""

from __future__ import annotations

import json
import os
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from paulimesh.errors import InvalidInputError

if TYPE_CHECKING:
    import pandas as pd

FloatArray = NDArray[np.float64]

RESULT_FORMAT_VERSION = 1
STEP_DTYPE = np.dtype(
    [
        ("layer", np.int64),
        ("term_count", np.int64),
        ("retained_fraction", np.float64),
        ("retained_norm_squared", np.float64),
        ("truncated_norm_squared", np.float64),
        ("truncated_l1", np.float64),
        ("damped_norm_squared", np.float64),
    ]
)
STEP_FIELDS = STEP_DTYPE.names or ()


@dataclass(frozen=True, eq=False)
class Point:
    """One propagation: an observable, a cutoff and a value for each parameter."""

    observable: str
    cutoff: float
    parameters: dict[str, float]
    values: FloatArray  # [state, repetition]
    gradients: FloatArray | None  # [state, parameter], in the order of `parameters`
    steps: NDArray[np.void]  # [repetition], with the fields of STEP_DTYPE
    operator_digest: str | None  # None if the propagation is incomplete


@dataclass(frozen=True, eq=False)
class ConvergenceTable:
    """The values of one observable, parameter point and initial state for each cutoff."""

    points: list[Point]
    initial_state: int
    tolerance: float
    last_agreeing_step: int  # The cutoffs agree within `tolerance` for this many repetitions.
    values: FloatArray  # [repetition, cutoff]
    retained_fractions: FloatArray  # [repetition, cutoff]
    spread: FloatArray  # [repetition]


class Result:
    """The result of a job. `document` is the JSON that the command line prints."""

    def __init__(self, document: Mapping[str, Any]) -> None:
        if (version := document.get("format_version")) != RESULT_FORMAT_VERSION:
            raise InvalidInputError(f"expected a result with format_version {RESULT_FORMAT_VERSION}, got {version}")
        self.document = document
        self.name: str = document["name"]
        self.state: str = document["state"]
        self.error: dict[str, Any] | None = document.get("error")
        self.statistics: dict[str, float] = document["statistics"]

    def __repr__(self) -> str:
        return f"Result(name={self.name!r}, state={self.state!r}, values.shape={self.values.shape})"

    @cached_property
    def points(self) -> list[Point]:
        """The propagations, ordered by observable, then cutoff, then parameter point."""
        return [parse_point(point) for point in self.document["points"]]

    @cached_property
    def values(self) -> FloatArray:
        """Indexed by [point, state, repetition]. Repetitions that only other points completed are NaN."""
        repetition_count = max(len(point.steps) for point in self.points)
        values = np.full((len(self.points), len(self.points[0].values), repetition_count), np.nan)
        for point_values, point in zip(values, self.points, strict=True):
            point_values[:, : len(point.steps)] = point.values
        return values

    @cached_property
    def gradients(self) -> FloatArray:
        """The derivatives of the last repetition's values, indexed by [point, state, parameter]."""
        gradients = [point.gradients for point in self.points if point.gradients is not None]
        if len(gradients) < len(self.points):
            raise InvalidInputError('gradients require a job with "gradient": true that has succeeded')
        return np.stack(gradients)

    @cached_property
    def convergence(self) -> list[ConvergenceTable]:
        """One table for each observable, parameter point and initial state, if the job has several cutoffs."""
        return [
            ConvergenceTable(
                points=[self.points[index] for index in table["points"]],
                initial_state=table["initial_state"],
                tolerance=table["tolerance"],
                last_agreeing_step=table["last_agreeing_step"],
                values=np.array([step["values"] for step in table["steps"]]),
                retained_fractions=np.array([step["retained_fractions"] for step in table["steps"]]),
                spread=np.array([step["spread"] for step in table["steps"]]),
            )
            for table in self.document.get("convergence", [])
        ]

    def to_dataframe(self) -> pd.DataFrame:
        """Return one row for each point, initial state and repetition, with a column "parameter:NAME" for each name."""
        import pandas as pd

        points = self.points
        point_indices, states, repetitions = np.nonzero(~np.isnan(self.values))
        step_offsets = np.cumsum([0] + [len(point.steps) for point in points])
        steps = np.concatenate([point.steps for point in points])[step_offsets[point_indices] + repetitions]
        parameters = np.array([list(point.parameters.values()) for point in points])[point_indices]
        columns = {
            "point": point_indices,
            "observable": np.array([point.observable for point in points], dtype=object)[point_indices],
            "cutoff": np.array([point.cutoff for point in points])[point_indices],
            **{f"parameter:{name}": column for name, column in zip(points[0].parameters, parameters.T, strict=True)},
            "initial_state": states,
            "repetition": repetitions + 1,
            "value": self.values[point_indices, states, repetitions],
            **{name: steps[name] for name in STEP_FIELDS},
        }
        return pd.DataFrame(columns)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the result as JSON, for `load_result` or `paulimesh plot`."""
        Path(path).write_text(json.dumps(self.document), encoding="utf-8")


def parse_point(point: Mapping[str, Any]) -> Point:
    gradients = point.get("gradients")
    return Point(
        observable=point["observable"],
        cutoff=point["cutoff"],
        parameters=point["parameters"],
        values=np.array(point["values"], dtype=np.float64),
        gradients=np.array([[row[name] for name in point["parameters"]] for row in gradients]) if gradients else None,
        steps=np.array([tuple([step[name] for name in STEP_FIELDS]) for step in point["steps"]], dtype=STEP_DTYPE),
        operator_digest=point["operator_digest"],
    )


def parse_result(content: bytes, source_name: str) -> Result:
    try:
        document = json.loads(content)
    except ValueError as error:
        raise InvalidInputError(f"{source_name} is not JSON: {error}") from error
    if not isinstance(document, dict) or "points" not in document:
        raise InvalidInputError(f'{source_name} is not a result: it has no field "points"')
    return Result(document)


def load_result(path: str | os.PathLike[str]) -> Result:
    """Read the output of `paulimesh run`, `paulimesh result` or `Result.save`."""
    return parse_result(Path(path).read_bytes(), os.fspath(path))
