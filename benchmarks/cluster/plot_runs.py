"""Draw the figures of docs/scaling.md from runs.jsonl."""

import argparse
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

from benchmarks.circuits import Json
from benchmarks.cluster.measured_runs import (
    SERIES_TITLES,
    compute_network_roofline,
    get_median,
    read_records,
    read_scaling_points,
)


def draw_series(axes: Axes, points: list[list[Json]], title: str) -> None:
    labels = [str(runs[0]["worker_count"]) for runs in points]
    # Each bar covers the lower part of the one before it.
    for field, label, color in (
        ("wall_seconds", "Waiting, saves and moves", "#d9d9d9"),
        ("max_busy_seconds", "Computing, excess of the slowest", "#8fb4de"),
        ("median_busy_seconds", "Computing, median worker", "#1f5fa8"),
    ):
        axes.bar(labels, [get_median(runs, field) for runs in points], label=label, color=color)
    rooflines = [max(compute_network_roofline(runs)) for runs in points]
    axes.plot(labels, rooflines, "_", color="#d9541e", markersize=25, markeredgewidth=2, label="Network roofline")
    axes.set(title=title, xlabel="Machines of 4 cores", ylabel="Seconds")


def draw_full_runs(axes: Axes) -> None:
    runs = {run["name"]: run for run in read_records("runs.jsonl")}
    for name, label in (
        ("large_64_2", "No fault"),
        ("fault_64", "Two machines lost"),
        ("auto_64", "Spread by the scheduler"),
    ):
        history = runs[name]["history"]
        axes.plot([entry[0] for entry in history], [entry[1] / 1e9 for entry in history], label=label)
    axes.set(title="The full-size job on 64 machines of 4 cores", xlabel="Seconds", ylabel="Terms (billions)")
    axes.legend(frameon=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})

    points = read_scaling_points()
    figure, all_axes = plt.subplots(1, len(SERIES_TITLES), figsize=(12, 4), layout="constrained")
    for axes, (series, title) in zip(all_axes, SERIES_TITLES.items(), strict=True):
        draw_series(axes, [runs for (name, _), runs in points.items() if name == series], title)
    all_axes[0].legend(frameon=False, loc="upper left", fontsize="small")
    figure.savefig(output_directory / "scaling.png")

    figure, axes = plt.subplots(figsize=(7, 3.5), layout="constrained")
    draw_full_runs(axes)
    figure.savefig(output_directory / "full_size.png")


if __name__ == "__main__":
    main()
