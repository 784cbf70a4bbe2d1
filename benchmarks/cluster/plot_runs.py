"""Draw the figures of docs/scaling.md from runs.jsonl."""

import argparse
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

from benchmarks.circuits import Json
from benchmarks.cluster.cost_model import compute_network_roofline, read_runs


def draw_series(axes: Axes, runs: list[Json], title: str) -> None:
    labels = [str(run["worker_count"]) for run in runs]
    parts = {
        "Computing, median worker": [run["median_busy_seconds"] for run in runs],
        "Computing, excess of the slowest": [run["max_busy_seconds"] - run["median_busy_seconds"] for run in runs],
        "Network and the rest": [run["wall_seconds"] - run["max_busy_seconds"] for run in runs],
    }
    bottoms = [0.0] * len(runs)
    for (label, heights), color in zip(parts.items(), ("#1f5fa8", "#8fb4de", "#d9d9d9"), strict=True):
        axes.bar(labels, heights, bottom=bottoms, label=label, color=color)
        bottoms = [bottom + height for bottom, height in zip(bottoms, heights, strict=True)]
    rooflines = [run["max_busy_seconds"] + sum(compute_network_roofline(run)) for run in runs]
    axes.plot(labels, rooflines, "k_", markersize=30, label="Computing + network roofline")
    axes.set(title=title, xlabel="Machines of 4 cores", ylabel="Seconds")


def draw_full_runs(axes: Axes, runs: dict[str, Json]) -> None:
    for name, label in (("full_clean", "64 x 8 cores"), ("full_fault", "64 x 4 cores, one machine destroyed")):
        history = runs[name]["history"]
        axes.plot([entry[0] for entry in history], [entry[1] / 1e9 for entry in history], label=label)
    axes.set(title="The full-size job", xlabel="Seconds", ylabel="Terms (billions)")
    axes.legend(frameon=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    runs = {run["name"]: run for run in read_runs()}
    runs["strong_16"] = runs["weak_16"]
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})

    figure, (weak_axes, strong_axes) = plt.subplots(1, 2, figsize=(10, 4), layout="constrained", sharey=True)
    worker_counts = (4, 8, 16, 32, 64)
    draw_series(weak_axes, [runs[f"weak_{count}"] for count in worker_counts], "Weak: 1.6e7 terms per machine")
    draw_series(strong_axes, [runs[f"strong_{count}"] for count in worker_counts], "Strong: 2.5e8 terms")
    weak_axes.legend(frameon=False, loc="upper left")
    figure.savefig(output_directory / "scaling.png")

    figure, axes = plt.subplots(figsize=(7, 3.5), layout="constrained")
    draw_full_runs(axes, runs)
    figure.savefig(output_directory / "full_size.png")


if __name__ == "__main__":
    main()
