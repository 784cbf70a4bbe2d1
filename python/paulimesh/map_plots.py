"""Matplotlib figures of the arrays of `Result.get_map`, `get_structure_factor` and `get_spectrum`."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import xarray as xr
from matplotlib import pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure, SubFigure

from paulimesh.errors import InvalidInputError
from paulimesh.plots import create_axes, escape_text, select_colors

DEFAULT_PANEL_COUNT = 5
MIN_VISIBLE_FRACTION = 0.02  # Of a spectrum's maximum, for the range of frequencies
AXIS_LABELS = {"qx": "$q_x$", "qy": "$q_y$", "qz": "$q_z$"}


def describe_error(array: xr.DataArray) -> str:
    error = np.nanmax(array["error"].values, initial=-1)
    return "no error estimate" if error < 0 else f"error up to {error:.1e}" if error > 0 else "exact"


def label_axis(dimension: Any) -> str:
    return AXIS_LABELS.get(dimension, str(dimension).capitalize())


def plot_map_series(
    array: xr.DataArray, figure: Figure | SubFigure | None = None, *, times: Sequence[float] | None = None
) -> Figure | SubFigure:
    """Draw the real part of a map or a structure factor against time, on one color scale.

    An array with two axes has a panel for each of `times`, by default five. One with a single axis is one image.
    """
    label = escape_text(str(array.name))
    array = array.real.squeeze([name for name in array.dims[1:-1] if array.sizes[name] == 1])
    if array.ndim > 3:
        raise InvalidInputError(f"expected at most two axes besides the time, got {array.dims}; select one layer")
    if times is not None:
        array = array.sel(time=list(times), method="nearest")
    elif array.ndim == 3:
        array = array.isel(time=np.unique(np.linspace(0, len(array) - 1, DEFAULT_PANEL_COUNT).round().astype(int)))
    panels = list(array) if array.ndim == 3 else [array]
    figure = figure or plt.figure(figsize=(max(2.4 * len(panels) + 1.2, 6), 3.2), layout="constrained")
    all_axes = figure.subplots(1, len(panels), sharex=True, sharey=True, squeeze=False)[0]
    for axes, panel in zip(all_axes, panels, strict=True):
        y_name, x_name = panel.dims
        mesh = axes.pcolormesh(panel[x_name], panel[y_name], panel, shading="nearest", **select_colors(array.values))
        title = describe_error(panel)
        if array.ndim == 3:
            title = f"Time {float(panel['time']):g}\n{title}"
            axes.set_aspect("equal")
        axes.set_title(title, fontsize="medium")
        axes.set_xlabel(label_axis(x_name))
        axes.locator_params(integer=x_name in ("column", "site"), axis="x" if array.ndim == 2 else "both")
    all_axes[0].set_ylabel(label_axis(y_name))
    if y_name == "row":
        all_axes[0].invert_yaxis()
    figure.colorbar(mesh, ax=all_axes, shrink=0.8).set_label(label, fontsize="small")
    return figure


def select_symmetry_path(spectrum: xr.DataArray) -> tuple[xr.DataArray, dict[int, str]]:
    """Return the grid's momenta from (0, 0) over X and M back, and the names of those corners by their index."""
    x_count, y_count = (int((spectrum[name] > 0).sum()) for name in ("qx", "qy"))
    diagonal = np.linspace(1, 0, max(x_count, y_count) + 1)[1:]
    x_steps = np.concatenate([np.arange(x_count + 1), np.full(y_count, x_count), np.rint(diagonal * x_count)])
    y_steps = np.concatenate([np.zeros(x_count), np.arange(y_count + 1), np.rint(diagonal * y_count)])
    indices = {
        name: xr.DataArray(steps.astype(int) + (spectrum.sizes[name] - 1) // 2, dims="momentum")
        for name, steps in (("qx", x_steps), ("qy", y_steps))
    }
    corners = {0: r"$\Gamma$", x_count: "X", x_count + y_count: "M", len(x_steps) - 1: r"$\Gamma$"}
    return spectrum.isel(indices), corners


def plot_spectrum(spectrum: xr.DataArray, axes: Axes | None = None) -> Axes:
    """Draw a spectrum against momentum and frequency, with a bar for its resolution.

    A grid of several axes is drawn along its high-symmetry path, at qz = 0.
    """
    spectrum = spectrum.squeeze([name for name in spectrum.dims[1:-1] if spectrum.sizes[name] == 1])
    if "qz" in spectrum.dims:
        spectrum = spectrum.sel(qz=0)
    axes = axes or create_axes()
    if spectrum.ndim == 3:
        spectrum, corners = select_symmetry_path(spectrum)
        axes.set_xticks(list(corners), list(corners.values()))
    x, frequencies = spectrum[spectrum.dims[1]].values, spectrum["frequency"].values
    mesh = axes.pcolormesh(x, frequencies, spectrum, shading="nearest", cmap="magma", rasterized=True)
    axes.figure.colorbar(mesh, ax=axes).set_label(escape_text(str(spectrum.name)), fontsize="small")
    magnitudes = np.abs(spectrum.values).max(axis=1)
    visible = frequencies[magnitudes >= MIN_VISIBLE_FRACTION * magnitudes.max()]
    resolution = spectrum.attrs["resolution"]
    bottom = max(visible.min() - resolution / 2, frequencies.min())
    axes.errorbar(x[0] + 0.03 * np.ptp(x), bottom + 0.7 * resolution, resolution / 2, color="white", capsize=3)
    axes.set_ylim(bottom, min(visible.max() + resolution / 2, frequencies.max()))
    axes.set(xlabel=label_axis(spectrum.dims[1]), ylabel="Frequency")
    title = f"Resolution {resolution:.2g} from times up to {spectrum.attrs['max_time']:g}, {describe_error(spectrum)}"
    axes.set_title(title, fontsize="medium")
    return axes
