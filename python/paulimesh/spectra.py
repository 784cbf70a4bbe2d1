"""Fourier transforms of maps in space and in time."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike

from paulimesh.errors import InvalidInputError
from paulimesh.labelled_data import convert_labelled_rows
from paulimesh.result import FloatArray, Result
from paulimesh.site_maps import SOURCE_PATTERN, find_maps, get_lattice_shape, read_site_series

MOMENTUM_NAMES = ("qx", "qy", "qz")
FREQUENCIES_PER_RESOLUTION = 12


class Window(NamedTuple):
    compute_weights: Callable[[FloatArray], FloatArray]  # Of the time over the last time
    line_width: float  # The full width at half maximum of a line, times the last time


WINDOWS = {
    "hann": Window(lambda fractions: np.cos(np.pi / 2 * fractions) ** 2, 2 * np.pi),
    "gaussian": Window(lambda fractions: np.exp(-4.5 * fractions**2), 7.09),
    "rectangular": Window(np.ones_like, 3.791),
}


def compute_positions(lattice: str, coordinates: Any) -> FloatArray:
    """Convert indices [site, axis], in the order of the model's `size`, to positions [site, (x, y, z)]."""
    column, row = coordinates[:, -1], coordinates[:, -2]
    if lattice == "triangular":
        return np.column_stack([column + row / 2, row * np.sqrt(3) / 2])
    if lattice == "honeycomb":
        return np.column_stack([column * np.sqrt(3) / 2, 1.5 * row + 0.5 * ((row + column) % 2 == 0)])
    if lattice == "kagome":
        cell, index = np.divmod(column, 3)
        return np.column_stack([2 * cell + row + index / 2, (2 * row + (index == 1)) * np.sqrt(3) / 2])
    return np.array(coordinates[:, ::-1], dtype=np.float64)


def get_lattice_name(model: Mapping[str, Any]) -> str:
    return str(model.get("lattice", "square")).replace(" ", "").lower()


def list_displacements(model: Mapping[str, Any], shape: tuple[int, ...], source: int | None) -> FloatArray:
    """Return the position of `source` relative to the nearest periodic image of each site, or else the site's."""
    lattice = get_lattice_name(model)
    coordinates = np.indices(shape).reshape(len(shape), -1).T
    if source is None:
        return compute_positions(lattice, coordinates)
    origin = coordinates[[source]]
    boundaries = np.broadcast_to(model.get("boundary", "open"), len(shape))
    periods = np.array(shape) * [boundary.replace(" ", "").lower() == "periodic" for boundary in boundaries]
    images = coordinates - periods * np.rint((coordinates - origin) / shape).astype(int)
    return compute_positions(lattice, origin) - compute_positions(lattice, images)


def build_momenta(model: Mapping[str, Any], shape: tuple[int, ...], momenta: ArrayLike | None) -> list[xr.DataArray]:
    """Return the components of `momenta` along the dimension "momentum", or else the axes of the lattice's grid."""
    names = MOMENTUM_NAMES[: len(shape)]
    if momenta is None:
        if (lattice := get_lattice_name(model)) not in ("square", "cubic"):
            raise InvalidInputError(f"a {lattice} lattice requires `momenta`, a list of (qx, qy)")
        grids = [2 * np.pi / extent * (np.arange(extent) - (extent - 1) // 2) for extent in reversed(shape)]
        return [xr.DataArray(grid, dims=name, name=name) for name, grid in zip(names, grids, strict=True)]
    rows = convert_labelled_rows(momenta, names)
    if isinstance(rows, list) and rows and all(isinstance(row, Mapping) for row in rows):
        if any(row.keys() != set(names) for row in rows):
            raise InvalidInputError(f"momenta: expected the labels {list(names)}, got {list(rows[0])}")
        momenta = [[row[name] for name in names] for row in rows]
    array = np.asarray(momenta, dtype=np.float64)
    if array.ndim != 2 or array.shape[1] != len(shape):
        raise InvalidInputError(f"momenta: expected a list of ({', '.join(names)}), got the shape {array.shape}")
    return [xr.DataArray(column, dims="momentum", name=name) for name, column in zip(names, array.T, strict=True)]


def build_structure_factor(
    result: Result, name: str | None, momenta: ArrayLike | None, state: int, parameter_point: int, trusted_only: bool
) -> xr.DataArray:
    site_maps = find_maps(result, name)
    model, shape = result.model or {}, get_lattice_shape(result)
    if "size" not in model:
        raise InvalidInputError("a Fourier transform requires a model with a `size`, whose sites have positions")
    components = build_momenta(model, shape, momenta)
    grids = xr.broadcast(*components[::-1])
    vectors = np.column_stack([grid.values.ravel() for grid in grids[::-1]])
    site_count = int(np.prod(shape))
    all_series = [read_site_series(result, site_map, state, parameter_point, trusted_only) for site_map in site_maps]
    times = min((series["time"].values for series in all_series), key=len)
    values = np.zeros((len(times), len(vectors)), dtype=np.complex128)
    errors = np.zeros(len(times))
    for site_map, series in zip(site_maps, all_series, strict=True):
        if series.sizes["site"] != site_count:
            raise InvalidInputError(f"{site_map.name} has {series.sizes['site']} of the {site_count} sites")
        weight = 1 / (site_count if site_map.source is None else len(site_maps))
        phases = np.exp(-1j * list_displacements(model, shape, site_map.source) @ vectors.T)
        values += weight * series.values[: len(times)] @ phases
        errors += weight * series["error"].values[: len(times)].sum(axis=1)
    coordinates = {"time": times, "error": ("time", errors)} | {str(axis.name): axis for axis in components}
    return xr.DataArray(
        values.reshape(len(times), *grids[0].shape),
        coordinates,
        ("time", *grids[0].dims),
        site_maps[0].name if len(site_maps) == 1 else SOURCE_PATTERN.sub("mean", site_maps[0].name),
        {"momentum_resolution": 2 * np.pi / max(shape)},
    )


def transform_times(series: xr.DataArray, frequencies: ArrayLike | None, window: str) -> xr.DataArray:
    """Return Re of the integral of exp(i w t) window(t) series(t) dt / pi, by the trapezoidal rule."""
    if window not in WINDOWS:
        raise InvalidInputError(f"window: expected one of {list(WINDOWS)}, got {window!r}")
    times = series["time"].values
    if len(times) < 3 or times[0] != 0:
        raise InvalidInputError(
            f"a spectrum requires the value at time 0 and two later ones, but {series.name} has the times "
            f"{times[:3].tolist()}; a larger tolerance may trust more"
        )
    intervals = np.abs(np.diff(times))
    max_time = abs(times[-1])
    resolution = WINDOWS[window].line_width / max_time
    if frequencies is None:
        spacing = resolution / FREQUENCIES_PER_RESOLUTION
        count = int(np.pi / intervals.max() / spacing)
        frequencies = spacing * np.arange(-count, count + 1)
    frequencies = np.atleast_1d(np.asarray(frequencies, dtype=np.float64))
    weights = (np.append(intervals, 0) + np.append(0, intervals)) / (2 * np.pi)
    weights *= WINDOWS[window].compute_weights(times / times[-1])
    values = np.tensordot(weights * np.exp(1j * np.outer(frequencies, times)), series.values, axes=1).real
    coordinates: dict[Any, Any] = {name: series[name] for name in MOMENTUM_NAMES if name in series.coords}
    coordinates |= {"frequency": frequencies, "error": np.abs(weights) @ series["error"].values}
    attributes = series.attrs | {"window": window, "max_time": max_time, "resolution": resolution}
    return xr.DataArray(values, coordinates, ("frequency", *series.dims[1:]), series.name, attributes)
