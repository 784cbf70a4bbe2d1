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
TROTTER_ERROR_LABEL = "with the Trotter error"


class Series(NamedTuple):
    label: str
    x: NDArray[Any]
    y: NDArray[Any]
    errors: NDArray[Any] | None = None
    trotter_errors: NDArray[Any] | None = None


def plot_values(result: Result, axes: Axes | None = None, *, time_step: float | None = None) -> Axes:
    """Plot the value against time for each point and initial state.

    A result with error bars shows its estimates with bands, and the times that no cutoff is trusted for are shaded.
    Dotted lines add the Trotter error to the bands.
    `time_step` defaults to that of the job's model. Without either, the horizontal axis counts repetitions.
    """
    from paulimesh.result_tables import list_step_labels

    axes = axes or create_axes()
    time_step = time_step or result.time_step
    # A band for each cutoff would hide the others.
    finest_cutoff = find_finest_cutoff(result.points)
    series = []
    untrusted_repetitions: list[int] = []
    all_repetitions = list_step_labels(result)["repetition"]
    for point, label, repetitions in zip(result.points, format_labels(result), all_repetitions, strict=True):
        times = repetitions[: point.values.shape[1]] * (time_step or 1)
        has_band = not result.convergence or point.cutoff == finest_cutoff
        for state, values in enumerate(point.values if point.estimates is None else point.estimates):
            errors = point.errors[state] if point.errors is not None and has_band else None
            trotter_errors = None if point.trotter_errors is None else point.trotter_errors[state]
            state_label = f"{label}, state {state}" if len(point.values) > 1 else label
            series.append(Series(state_label, times, values, errors, trotter_errors))
            if errors is not None and point.trusted_repetitions is not None:
                untrusted_repetitions.extend(repetitions[point.trusted_repetitions[state] :])
    if untrusted_repetitions:
        start, end = np.array([min(untrusted_repetitions) - 0.5, max(untrusted_repetitions) + 0.5]) * (time_step or 1)
        axes.axvspan(start, end, color="0.9", linewidth=0, zorder=0, label=f"error above {result.tolerance:g}")
    draw_series(axes, series)
    axes.set(xlabel="Time" if time_step else "Repetition", ylabel=format_value_label(result))
    axes.locator_params(axis="x", integer=not time_step)
    show_warning(result, axes)
    return axes


def plot_sweep(result: Result, axes: Axes | None = None, *, parameter: str | None = None) -> Axes:
    """Plot the value after the last repetition against `parameter`; by default, the first one that varies.

    The parameter values at which that repetition is missing, or misses accuracy.tolerance, are shaded.
    """
    varying_names = list_varying_parameters(result.points)
    parameter = parameter or next(iter(varying_names), None)
    if parameter not in varying_names:
        raise InvalidInputError(f"expected a parameter that varies, one of {varying_names[:10]}, got {parameter!r}")
    assert parameter is not None
    last_values = (result.estimates if result.has_estimates else result.values)[:, :, -1:]
    has_trotter_errors = result.points[0].trotter_errors is not None
    all_trotter_errors = result.stack_series([point.trotter_errors for point in result.points])
    # Other parameters separate the curves only if each curve then has several points, as on a grid.
    curves = group_points(format_labels(result, [name for name in varying_names if name != parameter]))
    if len(curves) == len(result.points):
        curves = group_points(format_labels(result, []))
    series = []
    for label, point_indices in curves.items():
        indices = sorted(point_indices, key=lambda index: result.points[index].parameters[parameter])
        x = np.array([result.points[index].parameters[parameter] for index in indices])
        for state in range(last_values.shape[1] if last_values.size else 0):
            errors = result.errors[indices, state, -1] if result.has_errors else None
            state_label = f"{label}, state {state}" if last_values.shape[1] > 1 else label
            trotter_errors = all_trotter_errors[indices, state, -1] if has_trotter_errors else None
            series.append(Series(state_label, x, last_values[indices, state, 0], errors, trotter_errors))
    axes = axes or create_axes()
    mark_missed_points(result, parameter, axes)
    show_warning(result, axes)
    draw_series(axes, series)
    axes.set(xlabel=escape_text(parameter), ylabel=format_value_label(result))
    return axes


def mark_missed_points(result: Result, parameter: str, axes: Axes) -> None:
    positions = [
        point.parameters[parameter]
        for point in result.points
        if point.stop_reason not in (None, "tolerance")
        or not point.finished
        or (point.stop_reason is None and len(point.steps) < result.values.shape[2])
    ]
    if not positions:
        return
    label = "tolerance missed" if any(point.stop_reason for point in result.points) else "not finished"
    axes.vlines(positions, 0, 1, transform=axes.get_xaxis_transform(), color="0.85", linewidth=8, zorder=0, label=label)


def show_warning(result: Result, axes: Axes) -> None:
    if result.warning:
        axes.set_title(result.warning.replace(": ", ":\n", 1), color="firebrick", fontsize="medium")


def select_colors(values: NDArray[Any]) -> dict[str, Any]:
    """Return the color scale of a heat map, which is symmetric if `values` have both signs."""
    minimum, maximum = float(np.nanmin(values)), float(np.nanmax(values))
    extreme = max(-minimum, maximum)
    if minimum < 0 < maximum:
        return {"cmap": "RdBu_r", "vmin": -extreme, "vmax": extreme}
    return {"vmin": minimum, "vmax": maximum}


def plot_map(
    result: Result, axes: Axes | None = None, *, name: str | None = None, repetition: int | None = None, state: int = 0
) -> Axes:
    """Draw the site map `name`, by default the only one, at its finest cutoff and its first parameter point.

    `repetition` counts from 1; the default is the last one that all sites completed.
    """
    from paulimesh.result_tables import SITE_PATTERN

    # The parameter "time" of a model whose steps are separate points selects the repetition.
    varying_names = [
        name for name in list_varying_parameters(result.points) if name != "time" or result.times is not None
    ]
    selection = {name: result.points[0].parameters[name] for name in varying_names}
    frame = result.to_dataframe().dropna(subset="value")
    for parameter, value in selection.items():
        frame = frame[frame[f"parameter:{parameter}"] == value]
    if result.convergence:
        frame = frame[frame["cutoff"] == find_finest_cutoff(result.points)]
    if result.model is None or "row" not in frame:
        raise InvalidInputError('a map requires a two-dimensional model and a quantity with "site": "all"')
    frame = frame[frame["site"].notna() & (frame["initial_state"] == state)]
    if frame.empty:
        raise InvalidInputError(f"the first parameter point has no values at the finest cutoff for state {state}")
    names = frame["observable"].str.replace(SITE_PATTERN, r"\1all\3", regex=True)
    if name is None:  # A quantity at single sites does not compete with a map over all of them.
        site_counts = frame["site"].groupby(names).transform("nunique")
        matches = names[site_counts == site_counts.max()]
    else:
        matches = names[(names == name) | (names.str.rpartition("(")[0] == name)]
    if matches.nunique() != 1:
        raise InvalidInputError(f"name: expected one of {names.unique()[:10].tolist()}, got {name!r}")
    name = str(matches.iloc[0])
    frame = frame[names == name]
    if repetition is None:
        repetition = int(frame.groupby("site")["repetition"].max().min())
    frame = frame[frame["repetition"] == repetition]
    if frame.empty:
        raise InvalidInputError(f"the result has no values for repetition {repetition} and state {state}")
    frame = frame.sort_values("point").drop_duplicates("site")
    grid = frame.pivot(index="row", columns="column", values="estimate" if result.has_estimates else "value")
    row_count, column_count = map(int, result.model["size"])
    grid = grid.reindex(index=range(row_count), columns=range(column_count))
    axes = axes or create_axes()
    colors = select_colors(grid.to_numpy())
    mesh = axes.pcolormesh(np.arange(column_count + 1) - 0.5, np.arange(row_count + 1) - 0.5, grid, **colors)
    axes.figure.colorbar(mesh, label=escape_text(name))
    accuracy = f"error up to {frame['error'].max():.1e}" if result.has_errors else "no error estimate"
    if "trotter_error" in frame and frame["trotter_error"].notna().all():
        accuracy += f", Trotter error up to {frame['trotter_error'].max():.1e}"
    if result.warning:
        accuracy += f"\n{result.warning.partition(':')[0]}"
    time = frame["time" if "time" in frame else "parameter:time"].iloc[0]
    labels = [escape_text(f"{key} = {value:g}") for key, value in selection.items()][:MAX_LABEL_PARAMETER_COUNT]
    axes.set(xlabel="Column", ylabel="Row", title=", ".join([f"Time {time:g}", *labels, accuracy]), aspect="equal")
    axes.invert_yaxis()
    axes.locator_params(integer=True)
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
        from paulimesh.result_tables import list_step_labels

        point_index = result.document["convergence"][table_index]["points"][0]
        draw_table(table, list_step_labels(result)["repetition"][point_index], axes)
    return axes


def plot_summary(result: Result, *, time_step: float | None = None, table_index: int = 0) -> Figure:
    """Return one figure with all plots, including the convergence table if the job has several cutoffs."""
    is_sweep = bool(list_varying_parameters(result.points))
    panels = "V" * (not is_sweep or result.values.shape[2] > 1) + "S" * is_sweep + "C" * bool(result.convergence)
    layout = f"{''.join(name * (6 // len(panels)) for name in panels)};TTTNNN"
    figure, axes = plt.subplot_mosaic(layout, figsize=(6 * max(2, len(panels)), 8), layout="constrained")
    figure.suptitle(escape_text(result.name if result.state == "succeeded" else f"{result.name} ({result.state})"))
    if "V" in axes:
        plot_values(result, axes["V"], time_step=time_step)
    if is_sweep:
        plot_sweep(result, axes["S"])
    plot_term_counts(result, axes["T"])
    plot_retained_norm(result, axes["N"])
    # The panels share their colours, unless the values have a line for each of several initial states.
    for name in "TN" if "V" in axes and len(result.points[0].values) == 1 else "N":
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


def list_varying_parameters(points: Sequence[Point]) -> list[str]:
    first_values = points[0].parameters.items()
    return [name for name, value in first_values if any(point.parameters[name] != value for point in points)]


def group_points(labels: Sequence[str]) -> dict[str, list[int]]:
    groups: dict[str, list[int]] = {}
    for index, label in enumerate(labels):
        groups.setdefault(label, []).append(index)
    return groups


def format_value_label(result: Result) -> str:
    is_truncated = any(point.cutoff != 0 for point in result.points)
    return "Expectation value" + (" (no error estimate)" if is_truncated and not result.has_errors else "")


def format_labels(result: Result, parameter_names: Sequence[str] | None = None) -> list[str]:
    """Label each point with its observable, its truncation or tolerance, and by default the parameters that vary."""
    if parameter_names is None:
        parameter_names = list_varying_parameters(result.points)[:MAX_LABEL_PARAMETER_COUNT]
    has_tolerance = "stop_reason" in result.document["points"][0]
    labels = []
    for point in result.points:
        parts = [
            point.observable,
            f"tolerance {result.tolerance:g}" if has_tolerance else format_truncation(point),
        ]
        parts += [f"{name} = {point.parameters[name]:g}" for name in parameter_names]
        labels.append(escape_text(", ".join(filter(None, parts))))
    return labels


def find_finest_cutoff(points: Sequence[Point]) -> float | None:
    return min((point.cutoff for point in points if point.cutoff is not None), default=None)


def format_truncation(point: Point) -> str:
    return f"max_terms {point.truncation['max_terms']:,}" if point.truncation else f"cutoff {format_cutoff(point)}"


def format_cutoff(point: Point) -> str:
    return np.format_float_scientific(point.cutoff, precision=3, trim="-", exp_digits=1) if point.cutoff else "0"


def draw_errors(axes: Axes, line: Series, color: Any) -> None:
    if line.errors is None:
        return
    if len(line.x) == 1:
        axes.vlines(line.x, line.y - line.errors, line.y + line.errors, color=color)
    else:
        axes.fill_between(line.x, line.y - line.errors, line.y + line.errors, color=color, alpha=0.25, linewidth=0)
        # A band needs two neighbouring values.
        is_missing = np.pad(np.isnan(line.y), 1, constant_values=True)
        if np.any(is_isolated := is_missing[:-2] & is_missing[2:] & ~is_missing[1:-1]):
            axes.errorbar(line.x[is_isolated], line.y[is_isolated], line.errors[is_isolated], fmt="none", color=color)
    if line.trotter_errors is None:
        return
    has_label = TROTTER_ERROR_LABEL in axes.get_legend_handles_labels()[1]
    limits = [np.append(line.y + sign * (line.errors + line.trotter_errors), np.nan) for sign in (1, -1)]
    axes.plot(
        np.tile(np.append(line.x, np.nan), 2),
        np.concatenate(limits),
        ":_" if len(line.x) <= MAX_MARKER_COUNT else ":",
        color=color,
        label=None if has_label else TROTTER_ERROR_LABEL,
    )


def draw_series(axes: Axes, series: Sequence[Series]) -> None:
    axes.grid(alpha=0.3)
    marker = "." if all(len(line.x) <= MAX_MARKER_COUNT for line in series) else ""
    if len(series) <= MAX_LEGEND_ENTRY_COUNT:
        for index, line in enumerate(series):  # Matplotlib cycles through 10 colours.
            style = "-" if index < 10 else "--"
            (artist,) = axes.plot(line.x, line.y, marker=marker, label=line.label, linestyle=style)
            draw_errors(axes, line, artist.get_color())
        if series:
            axes.legend(fontsize="small")
        return
    # One artist with NaN between the series, because an artist for each costs about a millisecond.
    x = np.concatenate([np.append(line.x, np.nan) for line in series])
    y = np.concatenate([np.append(line.y, np.nan) for line in series])
    (artist,) = axes.plot(x, y, marker=marker, linewidth=0.7, label=f"{len(series)} series")
    if any(line.errors is not None for line in series):
        errors = [np.append(np.zeros(len(line.x)) if line.errors is None else line.errors, np.nan) for line in series]
        rows = [np.append(line.trotter_errors, np.nan) for line in series if line.trotter_errors is not None]
        trotter_errors = np.concatenate(rows) if rows else None
        draw_errors(axes, Series("", x, y, np.concatenate(errors), trotter_errors), artist.get_color())
    axes.legend(fontsize="small", loc="upper right")


def plot_step_field(result: Result, axes: Axes | None, field_name: str) -> Axes:
    axes = axes or create_axes()
    labeled_points = zip(result.points, format_labels(result), strict=True)
    draw_series(axes, [Series(label, point.steps["layer"], point.steps[field_name]) for point, label in labeled_points])
    axes.set(xlabel="Layer")
    axes.locator_params(axis="x", integer=True)
    return axes


def draw_table(table: ConvergenceTable, repetitions: Sequence[int], axes: Axes) -> None:
    """Draw evenly spaced rows, and the two rows between which the agreement ends."""
    repetition_count = len(table.spread)
    spaced_rows = np.linspace(0, repetition_count - 1, MAX_TABLE_ROW_COUNT).round().astype(int).tolist()
    boundary_rows = [table.last_agreeing_step - 1, table.last_agreeing_step]
    rows = sorted({row for row in spaced_rows + boundary_rows if 0 <= row < repetition_count})
    finest_index = [point.cutoff for point in table.points].index(find_finest_cutoff(table.points))
    header = ["Repetition", *map(format_cutoff, table.points), "Spread"]
    header.append(f"Norm at {format_cutoff(table.points[finest_index])}")
    cells = [
        [
            str(repetitions[row]),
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
