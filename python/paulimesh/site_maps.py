"""Collects the points of a result that form a map over the sites of a lattice."""

from __future__ import annotations

import re
import warnings
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from paulimesh.errors import InvalidInputError
from paulimesh.result import AccuracyWarning, Result
from paulimesh.result_tables import SITE_PATTERN, list_step_labels

AXIS_NAMES = ("layer", "row", "column")
SOURCE_PATTERN = re.compile(r"(?:(?<=\(sites=\[)|(?<=, source=))\d+")
MAX_LISTED_NAME_COUNT = 8


class SiteMap(NamedTuple):
    name: str  # That of its points, with "all" for the site
    source: int | None  # The fixed site of a correlation or a correlator
    point_indices: dict[int, list[int]]  # By site


def get_lattice_shape(result: Result) -> tuple[int, ...]:
    """Return the model's `size`, or else its site count."""
    model = result.model or {}
    return tuple(int(extent) for extent in model.get("size") or [model.get("sites") or model["qubits"]])


def find_maps(result: Result, name: str | None) -> list[SiteMap]:
    """Return the maps whose whole name, or else the part before its parenthesis, is `name`.

    Several maps are returned only if they differ in their source alone. None selects the only such group.
    """
    maps: dict[str, SiteMap] = {}
    for index, point in enumerate(result.points if result.model else []):
        if match := SITE_PATTERN.fullmatch(point.observable):
            map_name = f"{match[1]}all{match[3]}"
            if map_name not in maps:
                source = SOURCE_PATTERN.search(map_name)
                sites = point.correlator["source"] if point.correlator else [source and int(source[0])]
                maps[map_name] = SiteMap(map_name, sites[0], {})
            maps[map_name].point_indices.setdefault(int(match[2]), []).append(index)
    if not maps:
        raise InvalidInputError('a map requires a model, and "all" as the site or the probes of an observable')
    if name in maps:
        return [maps[name]]
    matches = [site_map for site_map in maps.values() if name in (None, site_map.name.rpartition("(")[0])]
    if len({SOURCE_PATTERN.sub("", site_map.name) for site_map in matches}) != 1:
        raise InvalidInputError(f"name: expected one of {list(maps)[:MAX_LISTED_NAME_COUNT]}, got {name!r}")
    return matches


def select_points(result: Result, site_map: SiteMap, parameter_point: int) -> dict[int, list[int]]:
    """Return the points of each site at the finest cutoff: one, or one for each of the model's output steps."""
    model = result.model or {}
    step_count = 1 if result.times is not None else len(model.get("output_steps", [0]))
    cutoffs = result.document["convergence"][0]["cutoffs"] if result.document.get("convergence") else [0]
    # The last of equal cutoffs has the finest branch cutoff of a descending list.
    finest_index = len(cutoffs) - 1 - int(np.argmin(cutoffs[::-1]))
    selected = {}
    for site, indices in site_map.point_indices.items():
        groups = np.reshape(indices, (len(cutoffs), -1, step_count))[finest_index]
        if not 0 <= parameter_point < len(groups):
            raise InvalidInputError(f"parameter_point: expected 0 to {len(groups) - 1}, got {parameter_point}")
        selected[site] = groups[parameter_point].tolist()
    return selected


def read_site_series(
    result: Result, site_map: SiteMap, state: int, parameter_point: int, trusted_only: bool
) -> xr.DataArray:
    """Return the best values over time and site, with their error bars as the coordinate `error`."""
    if not 0 <= state < result.values.shape[1]:
        raise InvalidInputError(f"state: expected 0 to {result.values.shape[1] - 1}, got {state}")
    selected = select_points(result, site_map, parameter_point)
    sites = sorted(selected)
    indices = np.array([selected[site] for site in sites])
    points = [result.points[index] for index in indices.flat]

    def select_series(array: Any) -> Any:
        return array[indices, state].reshape(len(sites), -1).T

    values = select_series(result.estimates if result.has_estimates else result.values)
    is_complex = points[0].imaginary_values is not None
    if is_complex:
        values = values + 1j * select_series(result.imaginary_values)
    is_known = ~np.isnan(values)
    if result.has_errors:
        errors = select_series(result.errors)
        if trusted_only:
            is_known &= errors <= result.tolerance
    else:
        is_exact = not any(point.steps["truncated_l1"].any() for point in points)
        errors = np.full(values.shape, 0 if is_exact else np.nan)
        if trusted_only and not is_exact:
            message = f'{site_map.name} has no error estimate, so all times are used; give the job "accuracy"'
            warnings.warn(message, AccuracyWarning, stacklevel=4)
    count = int(np.cumprod(is_known.all(axis=1)).sum())
    times = list_step_labels(result)["time"][indices[0]].ravel()[:count]
    values, errors = values[:count], errors[:count]
    if result.times is not None and (initial_values := list_initial_values(result, indices[:, 0], state)) is not None:
        times = np.append(0, times)
        values = np.vstack([initial_values if is_complex else initial_values.real, values])
        errors = np.vstack([np.zeros(len(sites)), errors])
    if len(times) == 0:
        raise InvalidInputError(
            f"{site_map.name} has no {'trusted ' * trusted_only}time at which all sites have a value"
        )
    coordinates = {"time": times, "site": sites, "error": (("time", "site"), errors)}
    return xr.DataArray(values, coordinates, ("time", "site"), site_map.name)


def list_initial_values(result: Result, point_indices: Any, state: int) -> Any:
    """Return the values at time 0, or None for a kind of state whose values the result lacks."""
    rows = [row for index in point_indices if (row := result.points[index].initial_values) is not None]
    if len(rows) == len(point_indices):
        return np.array(rows)[:, state]
    return None if result.initial_values is None else result.initial_values[point_indices, state]


def build_map(result: Result, name: str | None, state: int, parameter_point: int, trusted_only: bool) -> xr.DataArray:
    site_map, *others = find_maps(result, name)
    if others:
        raise InvalidInputError(f"name: expected the map of one source, such as {site_map.name!r}, got {name!r}")
    shape = get_lattice_shape(result)
    series = read_site_series(result, site_map, state, parameter_point, trusted_only)
    series = series.reindex(site=np.arange(np.prod(shape)))
    if len(shape) == 1:
        return series
    axis_names = AXIS_NAMES[-len(shape) :]
    dimensions = ("time", *axis_names)
    coordinates = {"time": series["time"].values, "error": (dimensions, series["error"].values.reshape(-1, *shape))}
    coordinates |= {axis_name: np.arange(extent) for axis_name, extent in zip(axis_names, shape, strict=True)}
    return xr.DataArray(series.values.reshape(-1, *shape), coordinates, dimensions, site_map.name)
