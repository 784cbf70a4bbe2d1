"""Converts a result to the tables of pandas and xarray."""

from __future__ import annotations

import json
import re
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd

from paulimesh.result import STEP_FIELDS, FloatArray, Result

if TYPE_CHECKING:
    import xarray as xr

# The default name of a built-in quantity at a site or at the second of two sites, and the names in a named map.
SITE_PATTERN = re.compile(r"(.*\((?:site=|sites=\[\d+, ))(\d+)(\]?(?:, [^()]*)?\))")


def list_series(result: Result) -> dict[str, Any]:
    """Return the arrays that are indexed by [point, state, repetition]."""
    series: dict[str, Any] = {"value": result.values}
    if result.has_errors:
        is_trusted = np.arange(result.values.shape[2]) < result.trusted_repetitions[:, :, None]
        series |= {"estimate": result.estimates, "error": result.errors, "trusted": is_trusted}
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


def build_dataframe(result: Result) -> pd.DataFrame:
    points = result.points
    indices = point_indices, states, repetitions = np.nonzero(~np.isnan(result.values))
    step_counts = np.array([len(point.steps) for point in points])
    step_offsets = np.cumsum(step_counts) - step_counts
    steps = np.concatenate([point.steps for point in points])[step_offsets[point_indices] + repetitions]
    parameters = np.array([list(point.parameters.values()) for point in points])[point_indices]
    columns = {
        "point": point_indices,
        "observable": np.array([point.observable for point in points], dtype=object)[point_indices],
        "cutoff": np.array([point.cutoff for point in points])[point_indices],
        **{f"parameter:{name}": column for name, column in zip(points[0].parameters, parameters.T, strict=True)},
        "initial_state": states,
        "repetition": repetitions + 1,
        "value": result.values[indices],
        **{name: steps[name] for name in STEP_FIELDS},
        **{name: array[indices] for name, array in list_series(result).items()},
        **{name: array[point_indices] for name, array in list_site_coordinates(result).items()},
    }
    if result.times is not None:
        columns["time"] = result.times[repetitions + 1]
    is_last = repetitions + 1 == step_counts[point_indices]
    for prefix, array in list_gradients(result).items():
        rows = np.where(is_last[:, None], array[point_indices, states], np.nan)
        columns |= {f"{prefix}:{name}": column for name, column in zip(points[0].parameters, rows.T, strict=True)}
    return pd.DataFrame(columns)


def build_dataset(result: Result) -> xr.Dataset:
    import xarray as xr

    points = result.points
    observables = list(dict.fromkeys(point.observable for point in points))
    has_tolerance = "stop_reason" in result.document["points"][0]
    cutoffs = [np.nan] if has_tolerance else list(dict.fromkeys(point.cutoff for point in points))
    shape = (len(observables), len(cutoffs), len(points) // len(observables) // len(cutoffs))
    point_axes = ("observable", "cutoff", "parameter_point")
    time_axis = "repetition" if result.times is None else "time"
    repetitions = np.arange(1, result.values.shape[2] + 1)

    def make_variable(array: Any, *axes: str) -> tuple[tuple[str, ...], Any]:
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
        variables["initial_value"] = make_variable(result.initial_values, "initial_state")

    coordinates: dict[str, Any] = {"observable": observables, "cutoff": cutoffs, "repetition": (time_axis, repetitions)}
    if result.times is not None:
        coordinates["time"] = result.times[1:]
    if "gradient" in variables:
        coordinates["parameter"] = list(points[0].parameters)
    for name in points[0].parameters:
        coordinates[f"parameter:{name}"] = ("parameter_point", [point.parameters[name] for point in points[: shape[2]]])
    for name, array in list_site_coordinates(result).items():
        coordinates[name] = ("observable", array.reshape(shape)[:, 0, 0])
    attributes = {
        "name": result.name,
        "state": result.state,
        "engine_version": result.engine_version,
        "tolerance": result.tolerance,
        "model": None if result.model is None else json.dumps(result.model),
    }
    dataset = xr.Dataset(variables, coordinates, {key: value for key, value in attributes.items() if value is not None})
    return dataset.squeeze("cutoff", drop=True) if has_tolerance else dataset
