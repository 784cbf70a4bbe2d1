"""Read the measurements in data/, and print the scaling table of docs/scaling.md."""

import json
import statistics
from pathlib import Path

from benchmarks.circuits import Json

DATA_DIRECTORY = Path(__file__).parent / "data"
CONCURRENT_WAVE_COUNT = 3
# A run's name starts with its series.
SERIES_TITLES = {
    "large": "Weak, 9.7e7 terms per machine",
    "small": "Weak, 1.6e7 terms per machine",
    "strong": "Strong, 2.5e8 terms",
}


def read_records(file_name: str) -> list[Json]:
    return [json.loads(line) for line in (DATA_DIRECTORY / file_name).read_text().splitlines()]


def read_scaling_points() -> dict[tuple[str, int], list[Json]]:
    """Return the repeated runs of each series and machine count, in ascending order."""
    points: dict[tuple[str, int], list[Json]] = {}
    for run in read_records("runs.jsonl"):
        series = run["name"].split("_")[0]
        if series in SERIES_TITLES:
            points.setdefault((series, run["worker_count"]), []).append(run)
    return dict(sorted(points.items()))


def get_median(runs: list[Json], field: str) -> float:
    return float(statistics.median(run[field] for run in runs))


def compute_network_roofline(runs: list[Json]) -> tuple[float, float]:
    """Return the seconds of a worker's bytes at the all-to-all rate, and of the phases if all waves overlapped."""
    exchanges = read_records("network.jsonl")
    worker_count = runs[0]["worker_count"]
    bytes_per_second = max(
        exchange["bytes"] / exchange["seconds"] for exchange in exchanges if exchange["group_size"] == worker_count
    )
    phase_seconds = min(exchange["seconds"] for exchange in exchanges)
    counters = [run["statistics"] for run in runs]
    return (
        get_median(counters, "wire_bytes") / worker_count / bytes_per_second,
        get_median(counters, "exchange_count") / CONCURRENT_WAVE_COUNT * phase_seconds,
    )


def main() -> None:
    print("series, machines, runs, seconds, efficiency, median and slowest computing, bandwidth, latency, crossing")
    first_costs: dict[str, float] = {}
    for (series, machine_count), runs in read_scaling_points().items():
        seconds = get_median(runs, "wall_seconds")
        all_seconds = [run["wall_seconds"] for run in runs]
        cost = seconds * machine_count if series == "strong" else seconds
        counters = [run["statistics"] for run in runs]
        cells = [
            series,
            machine_count,
            len(runs),
            f"{seconds:.0f} ({min(all_seconds):.0f}-{max(all_seconds):.0f})",
            f"{first_costs.setdefault(series, cost) / cost:.0%}",
            f"{get_median(runs, 'median_busy_seconds'):.0f}, {get_median(runs, 'max_busy_seconds'):.0f}",
            *(f"{part:.0f}" for part in compute_network_roofline(runs)),
            f"{get_median(counters, 'remote_branch_count') / get_median(counters, 'branch_count'):.1%}",
        ]
        print("|", " | ".join(map(str, cells)), "|")


if __name__ == "__main__":
    main()
