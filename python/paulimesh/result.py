"""Result documents as NumPy arrays and pandas tables."""

from __future__ import annotations

import json
import os
import warnings
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from paulimesh.errors import InvalidInputError
from paulimesh.output_file import replace_file
from paulimesh.step_times import round_times

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

FloatArray = NDArray[np.float64]
ComplexArray = NDArray[np.complex128]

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
BUDGET_STEP_DTYPE = np.dtype([*STEP_DTYPE.descr, ("rule_norm_change", np.float64), ("threshold", np.float64)])


class AccuracyWarning(UserWarning):
    """A value has no error estimate, or its error bar exceeds the tolerance."""


@dataclass(frozen=True, eq=False)
class SumRule:
    """The sum of a correlator over all probes of its source, indexed by [state, repetition]."""

    values: FloatArray
    expected_values: FloatArray  # What the conservation law requires; NaN in a state to which it does not apply


@dataclass(frozen=True, eq=False)
class Point:
    """One propagation: an observable, a truncation and a value for each parameter."""

    observable: str
    cutoff: float | None  # None with a term budget
    parameters: dict[str, float]
    values: FloatArray  # [state, repetition]. With "accuracy" these are the estimates.
    gradients: FloatArray | None  # [state, parameter], in the order of `parameters`
    steps: NDArray[np.void]  # [repetition] of the finest run, with the fields of STEP_DTYPE or BUDGET_STEP_DTYPE
    operator_digest: str | None  # None if the propagation is incomplete
    # The following are None unless the job has "accuracy" or several cutoffs. truncation.max_terms has no errors.
    estimates: FloatArray | None = None  # [state, repetition]: the best values
    errors: FloatArray | None = None  # [state, repetition]: the error bars of `estimates`
    trusted_repetitions: list[int] | None = None  # [state]: the leading errors that are within the tolerance
    gradient_errors: FloatArray | None = None  # [state, parameter]
    trotter_errors: FloatArray | None = None  # [state, repetition], with "trotter_error": true; NaN where unknown
    stop_reason: str | None = None  # Why the refinement of a job with "accuracy" ended
    uncorrected_values: FloatArray | None = None  # With "accuracy": the values of the truncated operator
    corrections: FloatArray | None = None  # [state, repetition]
    finished: bool = True  # False if the propagation was refused or is incomplete
    truncation: dict[str, Any] | None = None  # With a term budget: the job field that reproduces the point
    state_errors: FloatArray | None = None  # [state, repetition]: the part of the error from sampling a Gibbs state
    # The following are None except for a correlator, or a correlation that is evaluated from its factors.
    correlator: dict[str, Any] | None = None  # Its "quantity", "source" and "probe" sites, and "connected"
    initial_values: ComplexArray | None = None  # [state], at time 0
    imaginary_values: FloatArray | None = None  # [state, repetition], for a two-time correlator
    sum_rule: SumRule | None = None
    rule: str | None = None  # With "accuracy" and a `cutoff`: the truncation.rule that reproduces the point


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
        self.metadata: dict[str, Any] = document.get("metadata", {})
        self.state: str = document["state"]
        self.error: dict[str, Any] | None = document.get("error")
        self.statistics: dict[str, float] = document["statistics"]
        self.engine_version: str | None = document.get("engine_version")
        self.format_version: int = version
        self.arithmetic_version: int | None = document.get("arithmetic_version")
        self.recomputed_from_arithmetic_version: int | None = document.get("recomputed_from_arithmetic_version")
        self.id: str | None = document.get("id")
        self.output_repetitions: list[int] | None = document.get("output_repetitions")
        self.model: dict[str, Any] | None = document.get("model")
        self.time_step: float | None = (self.model or document).get("time_step")
        self.tolerance: float | None = document.get("tolerance")
        self.accuracy: dict[str, Any] | None = document.get("accuracy")  # The job field that reproduces the points.
        self.warning: str | None = document.get("warning")  # Set if a job with "accuracy" missed its tolerance.

    def __repr__(self) -> str:
        warning = f", warning={self.warning!r}" if self.warning else ""
        return f"Result(name={self.name!r}, state={self.state!r}, values.shape={self.values.shape}{warning})"

    @cached_property
    def points(self) -> list[Point]:
        """The propagations, ordered by observable, then cutoff, then parameter point."""
        return [parse_point(point) for point in self.document["points"]]

    @cached_property
    def values(self) -> FloatArray:
        """Indexed by [point, state, repetition]. Repetitions that were not computed are NaN."""
        return self.stack_series([point.values for point in self.points])

    @cached_property
    def uncorrected_values(self) -> FloatArray:
        """The values of the truncated operator. They differ from `values` only for a job with "accuracy"."""
        return self.stack_series(
            [point.values if point.uncorrected_values is None else point.uncorrected_values for point in self.points]
        )

    @cached_property
    def imaginary_values(self) -> FloatArray:
        """The imaginary parts of `values`, which are 0 except for two-time correlators."""
        return self.stack_series(
            [0 * point.values if point.imaginary_values is None else point.imaginary_values for point in self.points]
        )

    @cached_property
    def complex_values(self) -> ComplexArray:
        return self.values + 1j * self.imaginary_values

    def stack_series(self, series: Sequence[FloatArray | None]) -> FloatArray:
        """Combine an array [state, repetition] or None for each point into one array, padded with NaN."""
        repetition_count = max(point.values.shape[1] for point in self.points)
        stacked = np.full((len(self.points), len(self.points[0].values), repetition_count), np.nan)
        for target, source in zip(stacked, series, strict=True):
            if source is not None:
                target[:, : source.shape[1]] = source
        return stacked

    @property
    def has_errors(self) -> bool:
        return self.points[0].errors is not None

    @property
    def has_estimates(self) -> bool:
        return self.points[0].estimates is not None

    def _check_has_errors(self) -> None:
        if not self.has_errors:
            truncation = "one cutoff" if self.points[0].truncation is None else "truncation.max_terms"
            raise InvalidInputError(
                f'a job with {truncation} has no error estimate; give it "accuracy" or several cutoffs'
            )

    @cached_property
    def estimates(self) -> FloatArray:
        """The best values, indexed like `values`."""
        if not self.has_estimates:
            self._check_has_errors()
        return self.stack_series([point.estimates for point in self.points])

    @cached_property
    def errors(self) -> FloatArray:
        """The error bars of `estimates`."""
        self._check_has_errors()
        return self.stack_series([point.errors for point in self.points])

    @cached_property
    def trusted_repetitions(self) -> NDArray[np.int64]:
        """The number of leading repetitions whose error is within `tolerance`, indexed by [point, state]."""
        self._check_has_errors()
        return np.array([point.trusted_repetitions for point in self.points])

    @cached_property
    def gradient_errors(self) -> FloatArray:
        """The error bars of `gradients`."""
        self._check_has_errors()
        return np.reshape(
            [point.gradient_errors for point in self.points if point.gradient_errors is not None], self.gradients.shape
        )

    @cached_property
    def times(self) -> FloatArray | None:
        """For a model: 0, and then the time after each repetition of `values`."""
        count = self.values.shape[2] + 1
        if "times" in self.document:
            return round_times(self.document["times"][:count])
        return round_times(self.document["time_step"] * np.arange(count)) if "time_step" in self.document else None

    @cached_property
    def initial_values(self) -> FloatArray | None:
        """For a model: the values at time 0, indexed by [point, state]."""
        rows = self.document.get("initial_values")
        return None if rows is None else np.repeat(rows, len(self.points) // len(rows), axis=0)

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
        """Return one row for each point, initial state and repetition; docs/python.md lists the columns."""
        from paulimesh.result_tables import build_dataframe

        return build_dataframe(self)

    def to_xarray(self) -> xr.Dataset:
        """Return arrays over observable, cutoff, parameter point, initial state, and time or repetition."""
        from paulimesh.result_tables import build_dataset

        return build_dataset(self)

    def get_map(
        self, name: str | None = None, *, state: int = 0, parameter_point: int = 0, trusted_only: bool = True
    ) -> xr.DataArray:
        """Return the map `name`, such as "spin", over time, row and column, with its bars as the coordinate `error`.

        It ends at the last time at which all sites are within the tolerance, unless `trusted_only` is false.
        """
        from paulimesh.site_maps import build_map

        return build_map(self, name, state, parameter_point, trusted_only)

    def get_structure_factor(
        self,
        name: str | None = None,
        *,
        momenta: ArrayLike | None = None,
        state: int = 0,
        parameter_point: int = 0,
        trusted_only: bool = True,
    ) -> xr.DataArray:
        """Return the Fourier transform of a map over time and `momenta`, by default the lattice's grid of qy and qx.

        For a correlation or a correlator it is the sum over the sites j of exp(-i q (r_source - r_j)) value_j, averaged
        over the job's sources. For another map it is the mean of exp(-i q r_j) value_j.
        """
        from paulimesh.spectra import build_structure_factor

        return build_structure_factor(self, name, momenta, state, parameter_point, trusted_only)

    def get_spectrum(
        self,
        name: str | None = None,
        *,
        momenta: ArrayLike | None = None,
        frequencies: ArrayLike | None = None,
        window: str = "hann",
        state: int = 0,
        parameter_point: int = 0,
    ) -> xr.DataArray:
        """Return the transform of the structure factor's trusted times, such as S(q, w) or A(k, w).

        The attribute `resolution` is the full width at half maximum that `window` gives a sharp line.
        """
        from paulimesh.spectra import build_structure_factor, transform_times

        series = build_structure_factor(self, name, momenta, state, parameter_point, trusted_only=True)
        return transform_times(series, frequencies, window)

    def get_ensemble_mean(self) -> xr.Dataset:
        """Return the `mean` over the seeds of the model's `disorder`, which is NaN wherever a `realization` is.

        Its `error` is twice the `standard_error` plus the `truncation_error`, the mean of the error bars.
        """
        from paulimesh.ensembles import average_realizations, collect_realizations

        return average_realizations(collect_realizations(self))

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the result as JSON, for `load_result` or `paulimesh plot`. A failure keeps an earlier file."""
        replace_file(Path(path), json.dumps(self.document).encode())


def parse_point(point: Mapping[str, Any]) -> Point:
    values = np.array(point["values"], dtype=np.float64)

    def parse_series(key: str) -> FloatArray | None:
        if key not in point:
            return None
        series = np.full(values.shape, np.nan)
        for target, row in zip(series, point[key], strict=True):
            target[: len(row)] = row[: len(target)]
        return series

    def parse_gradients(key: str) -> FloatArray | None:
        rows = point.get(key)
        return np.array([[row[name] for name in point["parameters"]] for row in rows]) if rows else None

    step_dtype = BUDGET_STEP_DTYPE if "truncation" in point else STEP_DTYPE
    step_fields = step_dtype.names or ()
    return Point(
        observable=point["observable"],
        cutoff=point["cutoff"],
        parameters=point["parameters"],
        values=values,
        gradients=parse_gradients("gradients"),
        steps=np.array([tuple([step[name] for name in step_fields]) for step in point["steps"]], dtype=step_dtype),
        operator_digest=point["operator_digest"],
        estimates=parse_series("estimates"),
        errors=parse_series("errors"),
        trusted_repetitions=point.get("trusted_repetitions"),
        gradient_errors=parse_gradients("gradient_errors"),
        trotter_errors=parse_series("trotter_errors"),
        stop_reason=point.get("stop_reason"),
        uncorrected_values=parse_series("uncorrected_values"),
        corrections=parse_series("corrections"),
        finished=point.get("finished", True),
        truncation=point.get("truncation"),
        rule=point.get("rule"),
        state_errors=parse_series("state_errors"),
        **parse_correlator_fields(point),
    )


def parse_correlator_fields(point: Mapping[str, Any]) -> dict[str, Any]:
    if "correlator" not in point:
        return {}
    fields = {
        "correlator": point["correlator"],
        "initial_values": point["initial_values"] + 1j * np.array(point.get("imaginary_initial_values", 0)),
    }
    if "imaginary_values" in point:
        fields["imaginary_values"] = np.array(point["imaginary_values"], dtype=np.float64)
    if "sum_rule" in point:
        fields["sum_rule"] = SumRule(**{key: np.array(rows, np.float64) for key, rows in point["sum_rule"].items()})
    return fields


def parse_result(content: bytes, source_name: str) -> Result:
    try:
        document = json.loads(content)
    except ValueError as error:
        raise InvalidInputError(f"{source_name} is not JSON: {error}") from error
    if not isinstance(document, dict) or "points" not in document:
        raise InvalidInputError(f'{source_name} is not a result: it has no field "points"')
    return Result(document)


def issue_accuracy_warning(result: Result) -> Result:
    """Warn if `result` missed its tolerance, and return it."""
    if result.warning:
        warnings.warn(result.warning, AccuracyWarning, stacklevel=3)
    return result


def load_result(path: str | os.PathLike[str]) -> Result:
    """Read the output of `paulimesh run`, `paulimesh result` or `Result.save`."""
    return issue_accuracy_warning(parse_result(Path(path).read_bytes(), os.fspath(path)))


class ResultBatch(dict[str, Result]):
    """The results of a directory, by the names of their files without ".json"."""

    def to_dataframe(self) -> pd.DataFrame:
        """Return the rows of all results, with their key as the column `file`."""
        import pandas as pd

        return pd.concat([result.to_dataframe().assign(file=key) for key, result in self.items()], ignore_index=True)


def load_results(directory: str | os.PathLike[str]) -> ResultBatch:
    """Read the *.json files of a directory in name order, such as those of `submit --output-directory`."""
    paths = sorted(Path(directory).expanduser().iterdir())
    batch = ResultBatch({path.stem: load_result(path) for path in paths if path.match("[!.]*.json")})
    if not batch:
        raise InvalidInputError(f"{os.fspath(directory)}: the directory has no .json file")
    return batch
