"""Matplotlib figures of a result."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from matplotlib import pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from numpy.typing import NDArray

from paulimesh.errors import InvalidInputError
from paulimesh.result import ConvergenceTable, Point, Result

MAX_LEGEND_ENTRY_COUNT = 20
MAX_LABEL_PARAMETER_COUNT = 3
MAX_TABLE_ROW_COUNT = 12
MAX_MARKER_COUNT = 30


class Series(NamedTuple):
    label: str
    x: NDArray[Any]
    y: NDArray[Any]


def plot_values(result: Result, axes: Axes | None = None, *, time_step: float | None = None) -> Axes:
    """Plot the value against time for each point and initial state.

    `time_step` defaults to that of the job's model. Without either, the horizontal axis counts repetitions.
    """
    axes = axes or create_axes()
    time_step = time_step or result.document.get("time_step")
    series = [
        Series(
            f"{label}, state {state}" if len(point.values) > 1 else label,
            np.arange(1, len(values) + 1) * (time_step or 1),
            values,
        )
        for point, label in zip(result.points, format_labels(result.points), strict=True)
        for state, values in enumerate(point.values)
    ]
    draw_series(axes, series)
    axes.set(xlabel="Time" if time_step else "Repetition", ylabel="Expectation value")
    axes.locator_params(axis="x", integer=not time_step)
    return axes


def plot_term_counts(result: Result, axes: Axes | None = None) -> Axes:
    """Plot the number of stored terms against the layer."""
    axes = plot_step_field(result, axes, "term_count")
    axes.set(ylabel="Terms", yscale="log")
    return axes


def plot_retained_norm(result: Result, axes: Axes | None = None) -> Axes:
    """Plot the fraction of the squared norm that has not been truncated against the layer."""
    axes = plot_step_field(result, axes, "retained_fraction")
    axes.set(ylabel="Retained fraction of the squared norm")
    axes.ticklabel_format(axis="y", useOffset=False)
    return axes


def plot_convergence(result: Result, axes: Axes | None = None, *, table_index: int = 0) -> Axes:
    """Draw `result.convergence[table_index]`, shading the rows in which the cutoffs no longer agree."""
    if not 0 <= table_index < len(result.convergence):
        raise InvalidInputError(
            f"there is no convergence table {table_index}: the result has {len(result.convergence)}, "
            "and only a job with several cutoffs has any"
        )
    table = result.convergence[table_index]
    axes = axes or create_axes()
    axes.set_axis_off()
    title_lines = [
        escape_text(table.points[0].observable),
        f"Cutoffs agree within {table.tolerance:g} for {table.last_agreeing_step} of {len(table.spread)} repetitions",
        "(evidence of convergence, not proof)",
    ]
    axes.set_title("\n".join(filter(None, title_lines)), fontsize="medium")
    if len(table.spread) > 0:
        draw_table(table, axes)
    return axes


def plot_summary(result: Result, *, time_step: float | None = None, table_index: int = 0) -> Figure:
    """Return one figure with all plots, including the convergence table if the job has several cutoffs."""
    layout = "VC;TN" if result.convergence else "VV;TN"
    figure, axes = plt.subplot_mosaic(layout, figsize=(12, 8), layout="constrained")
    figure.suptitle(escape_text(result.name if result.state == "succeeded" else f"{result.name} ({result.state})"))
    plot_values(result, axes["V"], time_step=time_step)
    plot_term_counts(result, axes["T"])
    plot_retained_norm(result, axes["N"])
    # The panels share their colours, unless the values have a line for each of several initial states.
    for name in "TN" if len(result.points[0].values) == 1 else "N":
        if legend := axes[name].get_legend():
            legend.remove()
    if result.convergence:
        plot_convergence(result, axes["C"], table_index=table_index)
    return figure


def create_axes() -> Axes:
    return plt.figure(layout="constrained").add_subplot()


def escape_text(text: str) -> str:
    """Prevent Matplotlib from reading a user's text as a formula."""
    return text.replace("$", r"\$")


def format_labels(points: Sequence[Point]) -> list[str]:
    """Label each point with its observable, its cutoff and the parameters that differ between points."""
    varying_names = [
        name for name, value in points[0].parameters.items() if any(point.parameters[name] != value for point in points)
    ][:MAX_LABEL_PARAMETER_COUNT]
    labels = []
    for point in points:
        parts = [point.observable, f"cutoff {format_cutoff(point)}"]
        parts += [f"{name} = {point.parameters[name]:g}" for name in varying_names]
        labels.append(escape_text(", ".join(filter(None, parts))))
    return labels


def format_cutoff(point: Point) -> str:
    return np.format_float_scientific(point.cutoff, precision=3, trim="-", exp_digits=1) if point.cutoff else "0"


def draw_series(axes: Axes, series: Sequence[Series]) -> None:
    axes.grid(alpha=0.3)
    marker = "." if all(len(line.x) <= MAX_MARKER_COUNT for line in series) else ""
    if len(series) <= MAX_LEGEND_ENTRY_COUNT:
        for index, line in enumerate(series):  # Matplotlib cycles through 10 colours.
            axes.plot(line.x, line.y, marker=marker, label=line.label, linestyle="-" if index < 10 else "--")
        axes.legend(fontsize="small")
        return
    # One artist with NaN between the series, because an artist for each costs about a millisecond.
    x = np.concatenate([np.append(line.x, np.nan) for line in series])
    y = np.concatenate([np.append(line.y, np.nan) for line in series])
    axes.plot(x, y, marker=marker, linewidth=0.7, label=f"{len(series)} series")
    axes.legend(fontsize="small", loc="upper right")


def plot_step_field(result: Result, axes: Axes | None, field_name: str) -> Axes:
    axes = axes or create_axes()
    labeled_points = zip(result.points, format_labels(result.points), strict=True)
    draw_series(axes, [Series(label, point.steps["layer"], point.steps[field_name]) for point, label in labeled_points])
    axes.set(xlabel="Layer")
    axes.locator_params(axis="x", integer=True)
    return axes


def draw_table(table: ConvergenceTable, axes: Axes) -> None:
    """Draw evenly spaced rows, and the two rows between which the agreement ends."""
    repetition_count = len(table.spread)
    spaced_rows = np.linspace(0, repetition_count - 1, MAX_TABLE_ROW_COUNT).round().astype(int).tolist()
    boundary_rows = [table.last_agreeing_step - 1, table.last_agreeing_step]
    rows = sorted({row for row in spaced_rows + boundary_rows if 0 <= row < repetition_count})
    finest_index = int(np.argmin([point.cutoff for point in table.points]))
    header = ["Repetition", *map(format_cutoff, table.points), "Spread"]
    header.append(f"Norm at {format_cutoff(table.points[finest_index])}")
    cells = [
        [
            str(row + 1),
            *(f"{value:#.6g}" for value in table.values[row]),
            f"{table.spread[row]:.1e}",
            f"{table.retained_fractions[row, finest_index]:.6f}",
        ]
        for row in rows
    ]
    colors = [["white" if row < table.last_agreeing_step else "mistyrose"] * len(header) for row in rows]
    drawn_table = axes.table(
        cells, cellColours=colors, colLabels=header, colColours=["0.92"] * len(header), loc="upper center"
    )
    drawn_table.auto_set_font_size(False)
    drawn_table.set_fontsize(9)
    drawn_table.auto_set_column_width(range(len(header)))
    drawn_table.scale(1, 1.2)
    for cell in drawn_table.get_celld().values():
        cell.set_edgecolor("0.8")
