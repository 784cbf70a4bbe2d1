"""Write the seeded night: DIRECTORY/jobs/USER/NAME.json for each job, and the light user's DIRECTORY/probe.json."""

import argparse
import json
import math
import random
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.night.families import FAMILIES, Family, build_quench

USER_COUNT = 40
HEAVY_USER_COUNT = 3
HELD_OUT_SEED = 1  # Nothing is tuned to this night.
# The peak term counts of the small jobs at scale 1 are log-normal.
SMALL_MEDIAN_TERM_COUNT = 3e7
SMALL_LOG_DEVIATION = 1.5
SMALL_MAX_TERM_COUNT = 6e8
CUTOFF_LIST_FRACTION = 0.15
PROBE_CUTOFF = 1e-3


def make_job(generator: random.Random, family: Family, term_count: float) -> Json:
    job = family.build_job(generator)
    cutoff = family.compute_cutoff(term_count)
    has_cutoff_list = generator.random() < CUTOFF_LIST_FRACTION and "parameters" not in job
    return job | {"truncation": {"cutoff": [4 * cutoff, 2 * cutoff, cutoff] if has_cutoff_list else cutoff}}


def draw_term_counts(generator: random.Random, family: Family) -> list[float]:
    """Return the peak term count of each job of `family`, the large jobs first."""
    small_counts = [
        min(generator.lognormvariate(math.log(SMALL_MEDIAN_TERM_COUNT), SMALL_LOG_DEVIATION), SMALL_MAX_TERM_COUNT)
        for _ in range(family.job_count - len(family.large_term_counts))
    ]
    return [*family.large_term_counts, *small_counts]


def write_batch(directory: Path, seed: int, scale: float) -> None:
    generator = random.Random(seed)
    job_count = sum(family.job_count for family in FAMILIES.values())
    users = [index % HEAVY_USER_COUNT for index in range(job_count // 2)]
    users += [HEAVY_USER_COUNT + index % (USER_COUNT - HEAVY_USER_COUNT) for index in range(job_count // 2)]
    generator.shuffle(users)
    # A user submits in name order, which is unrelated to size.
    numbers = generator.sample(range(job_count), job_count)
    for family_name, family in FAMILIES.items():
        for rank, term_count in enumerate(draw_term_counts(generator, family)):
            name = f"{numbers.pop():03}-{family_name}-{'large' if rank < len(family.large_term_counts) else 'small'}"
            path = directory / "jobs" / f"user{users.pop():02}" / f"{name}.json"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(json.dumps({"name": name} | make_job(generator, family, scale * term_count)))
    probe = {"name": "probe"} | build_quench(generator) | {"truncation": {"cutoff": PROBE_CUTOFF}}
    (directory / "probe.json").write_text(json.dumps(probe))


def list_job_paths(directory: Path) -> list[Path]:
    """Return the job files, the large jobs first."""
    return sorted(directory.glob("jobs/*/*.json"), key=lambda path: (not is_large_job(path.stem), path.stem))


def is_large_job(name: str) -> bool:
    return name.endswith("-large")


def get_family_name(name: str) -> str:
    return name.split("-")[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=0, help=f"seed {HELD_OUT_SEED} is held out from all tuning")
    parser.add_argument("--scale", type=float, default=1, help="factor of all term counts; 1 peaks at 6e9 terms")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    write_batch(arguments.directory, arguments.seed, arguments.scale)


if __name__ == "__main__":
    main()
