"""Converts a result to the tables of pandas and xarray."""

from __future__ import annotations

import itertools
import json
import re
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from paulimesh.result import FloatArray, Point, Result
from paulimesh.step_times import round_times

if TYPE_CHECKING:
    import xarray as xr

# The default name of a built-in quantity at a site or at the second of two sites, and the names in a named map.
SITE_PATTERN = re.compile(r"(.*\((?:site=|sites=\[\d+, ))(\d+)(\]?(?:, [^()]*)?\))")
# A longer field of a model, such as a list of terms, is not repeated in every row.
MAX_LABEL_LENGTH = 100


def list_series(result: Result) -> dict[str, Any]:
    """Return the arrays that are indexed by [point, state, repetition]."""
    series: dict[str, Any] = {"value": result.values}
    if any(point.imaginary_values is not None for point in result.points):
        series["imaginary_value"] = result.imaginary_values
    if result.has_estimates:
        series["estimate"] = result.estimates
    if result.has_errors:
        is_trusted = np.arange(result.values.shape[2]) < result.trusted_repetitions[:, :, None]
        series |= {"error": result.errors, "trusted": is_trusted}
    if result.points[0].uncorrected_values is not None:
        series["uncorrected_value"] = result.uncorrected_values
    if result.points[0].trotter_errors is not None:
        series["trotter_error"] = result.stack_series([point.trotter_errors for point in result.points])
    return series


def list_gradients(result: Result) -> dict[str, FloatArray]:
    """Return the arrays that are indexed by [point, state, parameter], with NaN for unfinished points."""
    arrays = {}
    for name, field in (("gradient", "gradients"), ("gradient_error", "gradient_errors")):
        if field in result.document["points"][0]:
            arrays[name] = np.full((*result.values.shape[:2], len(result.points[0].parameters)), np.nan)
            for target, point in zip(arrays[name], result.points, strict=True):
                if (source := getattr(point, field)) is not None:
                    target[: len(source)] = source
    return arrays


def list_site_coordinates(result: Result) -> dict[str, FloatArray]:
    """Return the site, row and column of each point, with NaN for other observables; empty if none has a site."""
    matches = [SITE_PATTERN.fullmatch(point.observable) for point in result.points]
    if result.model is None or not any(matches):
        return {}
    sites = np.array([int(match[2]) if match else np.nan for match in matches])
    size = result.model.get("size", [])
    if len(size) != 2:
        return {"site": sites}
    return {"site": sites, "row": sites // size[1], "column": sites % size[1]}


def list_quantity_names(result: Result) -> dict[str, NDArray[Any]]:
    """Return the name of each point without its site, so that a map has one; empty if no point has a site."""
    if not list_site_coordinates(result):
        return {}
    matches = [SITE_PATTERN.fullmatch(point.observable) for point in result.points]
    names = [
        f"{match[1]}all{match[3]}".replace("site=all, ", "").removesuffix("(site=all)") if match else point.observable
        for match, point in zip(matches, result.points, strict=True)
    ]
    return {"quantity": np.array(names, dtype=object)}


def list_step_labels(result: Result) -> dict[str, Any]:
    """Return "repetition", and for a model "time", as arrays that are indexed by [point, repetition].

    If each step needs its own propagation, a point has one value, and consecutive points are its output steps.
    """
    points, model = result.points, result.model
    repetitions: Any = np.arange(1, result.values.shape[2] + 1)
    labels = {}
    if result.times is not None:
        labels["time"] = result.times[1:]
    elif model is not None:
        steps = np.array(model.get("output_steps", [model["steps"]]), dtype=np.int64)
        repetitions = np.resize(steps, (len(points), 1))
        labels["time"] = np.resize(round_times(steps * model["time_step"]), (len(points), 1))
    elif result.output_repetitions is not None:
        repetitions = np.resize(np.array(result.output_repetitions, dtype=np.int64), (len(points), 1))
    elif has_circuit_output_steps(result):
        repetitions = np.array([[int(point.parameters["repetition"])] for point in points])
    labels["repetition"] = repetitions
    return {name: np.broadcast_to(array, result.values[:, 0].shape) for name, array in labels.items()}


def has_circuit_output_steps(result: Result) -> bool:
    """Return whether the last parameter is "repetition", and cycles through ascending integers.

    This concerns only the documents of releases before 0.4.0, which lack "output_repetitions".
    """
    if result.engine_version is not None and not result.engine_version.startswith(("0.1.", "0.2.", "0.3.")):
        return False
    points = result.points
    if list(points[0].parameters)[-1:] != ["repetition"] or result.values.shape[2] > 1 or list_gradients(result):
        return False
    values = [point.parameters["repetition"] for point in points]
    steps = sorted(set(map(int, values)))
    return values == steps * (len(values) // len(steps))


def list_metadata_labels(result: Result) -> dict[str, Any]:
    return {f"metadata:{key}": value for key, value in result.metadata.items()}


def list_job_labels(result: Result) -> dict[str, Any]:
    """Return what distinguishes the rows of this job from those of others: its name, id, model and metadata."""
    labels: dict[str, Any] = {"job": result.name}
    if "id" in result.document:
        labels["job_id"] = result.document["id"]
    for name, value in (result.model or {}).items():
        label = json.dumps(value) if isinstance(value, list | dict) else value
        if len(str(label)) <= MAX_LABEL_LENGTH:
            labels["model" if name == "type" else f"model:{name}"] = label
    return labels | list_metadata_labels(result)


def concatenate_steps(points: list[Point]) -> pd.DataFrame:
    """With "accuracy", only some of the points may have the fields of a term budget."""
    runs = itertools.groupby((point.steps for point in points), key=lambda steps: steps.dtype)
    return pd.concat([pd.DataFrame(np.concatenate(list(run))) for _, run in runs], ignore_index=True)


def list_term_budgets(points: list[Point]) -> dict[str, NDArray[Any]]:
    budgets = [point.truncation["max_terms"] if point.truncation else np.nan for point in points]
    return {"max_terms": np.array(budgets)} if any(point.truncation for point in points) else {}


def build_dataframe(result: Result) -> pd.DataFrame:
    points = result.points
    # Before 0.7.0, a missed tolerance left NaN. Those rows stay, so that the last row is that of the last repetition.
    indices = point_indices, states, repetitions = np.nonzero(~np.isnan(result.values) | bool(result.warning))
    step_counts = np.array([len(point.steps) for point in points])
    step_offsets = np.cumsum(step_counts) - step_counts
    step_indices = np.where(repetitions < step_counts[point_indices], step_offsets[point_indices] + repetitions, -1)
    steps = concatenate_steps(points).reindex(step_indices)
    parameters = np.array([list(point.parameters.values()) for point in points])[point_indices]
    step_labels = {name: array[point_indices, repetitions] for name, array in list_step_labels(result).items()}
    columns = {
        "point": point_indices,
        "observable": np.array([point.observable for point in points], dtype=object)[point_indices],
        "cutoff": np.array([point.cutoff for point in points], dtype=np.float64)[point_indices],
        **{name: array[point_indices] for name, array in list_term_budgets(points).items()},
        **{f"parameter:{name}": column for name, column in zip(points[0].parameters, parameters.T, strict=True)},
        "initial_state": states,
        "repetition": step_labels.pop("repetition"),
        "value": result.values[indices],
        **{name: steps[name].to_numpy() for name in steps.columns},
        **{name: array[indices] for name, array in list_series(result).items()},
        **{name: array[point_indices] for name, array in list_site_coordinates(result).items()},
        **{name: array[point_indices] for name, array in list_quantity_names(result).items()},
        **step_labels,
    }
    is_last = repetitions + 1 == result.values.shape[2]
    for prefix, array in list_gradients(result).items():
        rows = np.where(is_last[:, None], array[point_indices, states], np.nan)
        columns |= {f"{prefix}:{name}": column for name, column in zip(points[0].parameters, rows.T, strict=True)}
    return pd.DataFrame(columns | list_job_labels(result))


def build_dataset(result: Result) -> xr.Dataset:
    import xarray as xr

    points = result.points
    observables = list(dict.fromkeys(point.observable for point in points))
    has_cutoff_axis = "stop_reason" not in result.document["points"][0] and points[0].cutoff is not None
    cutoffs = list(dict.fromkeys(point.cutoff for point in points)) if has_cutoff_axis else [np.nan]
    step_labels = list_step_labels(result)
    # The number of consecutive points that form one time series.
    output_count = max(1, len(np.unique(step_labels["repetition"][:, :1])))
    shape = (len(observables), len(cutoffs), len(points) // len(observables) // len(cutoffs) // output_count)
    point_axes = ("observable", "cutoff", "parameter_point")
    time_axis = "time" if "time" in step_labels else "repetition"

    def join_output_steps(array: Any) -> Any:
        return np.concatenate([array[index::output_count] for index in range(output_count)], axis=-1)

    def make_variable(array: Any, *axes: str) -> tuple[tuple[str, ...], Any]:
        array = join_output_steps(array)
        return (*point_axes, *axes), array.reshape(*shape, *array.shape[1:])

    variables = {name: make_variable(array, "initial_state", time_axis) for name, array in list_series(result).items()}
    variables |= {
        name: make_variable(array, "initial_state", "parameter") for name, array in list_gradients(result).items()
    }
    for name in ("term_count", "retained_fraction"):
        variables[name] = make_variable(
            result.stack_series([point.steps[name][None] for point in points])[:, 0], time_axis
        )
    if result.initial_values is not None:
        initial_values = result.initial_values[::output_count].reshape(*shape, -1)
        variables["initial_value"] = ((*point_axes, "initial_state"), initial_values)

    coordinates: dict[str, Any] = {"observable": observables, "cutoff": cutoffs}
    coordinates |= {name: (time_axis, join_output_steps(array)[0]) for name, array in step_labels.items()}
    if "gradient" in variables:
        coordinates["parameter"] = list(points[0].parameters)
    for name in points[0].parameters:
        values = np.reshape([point.parameters[name] for point in points], (-1, output_count))
        is_output_step = name == time_axis and output_count > 1
        coordinates[f"parameter:{name}"] = (
            (time_axis, values[0]) if is_output_step else ("parameter_point", values[: shape[2], 0])
        )
    for name, array in (list_site_coordinates(result) | list_quantity_names(result)).items():
        coordinates[name] = ("observable", array.reshape(len(observables), -1)[:, 0])
    coordinates |= {name: value for name, value in list_metadata_labels(result).items() if value is not None}
    attributes = {
        "name": result.name,
        "id": result.document.get("id"),
        "state": result.state,
        "engine_version": result.engine_version,
        "tolerance": result.tolerance,
        **({} if result.has_errors else points[0].truncation or {}),
        "warning": result.warning,
        "model": None if result.model is None else json.dumps(result.model),
    }
    dataset = xr.Dataset(variables, coordinates, {key: value for key, value in attributes.items() if value is not None})
    return dataset if has_cutoff_axis else dataset.squeeze("cutoff", drop=True)
