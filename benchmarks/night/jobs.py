"""Write the seeded batch: DIRECTORY/jobs/USER/NAME.json for each job."""

import argparse
import json
import math
import random
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.standard_jobs import HUBBARD_INTERACTION, build_ansatz, build_hubbard
from benchmarks.wide_jobs import build_sweep

JOB_COUNT = 300
USER_COUNT = 40
HEAVY_USER_COUNT = 3
# The approximate work of the batch at scale 1. Cutoffs follow from fitted power laws, so the real work differs.
CORE_SECONDS = 1000
LARGE_WORK_FRACTION = 0.7
# The kinds of the ten largest jobs, in descending order of work.
LARGE_KINDS = (*["dynamics"] * 3, "cutoffs", "ansatz", "dynamics", "converged", "dynamics", "sweep", "cutoffs")
SMALL_KIND_WEIGHTS = {"dynamics": 4, "converged": 1, "cutoffs": 2, "ansatz": 1, "sweep": 2}
HUBBARD_KINDS = ("dynamics", "converged", "cutoffs")
MAX_CUTOFF = 2e-3


def round_cutoff(cutoff: float) -> float:
    return float(f"{min(cutoff, MAX_CUTOFF):.2e}")


def make_hubbard_job(generator: random.Random, step_count: int, cutoff: float | list[float]) -> Json:
    """Return a 12x12 quench with a random interaction and observed site."""
    job = build_hubbard(step_count)
    interaction_factor = generator.uniform(3.8, 4.2) / HUBBARD_INTERACTION
    for gate in job["circuit"]["layers"][-1]:
        gate["angle"] *= interaction_factor
    site = 12 * generator.randint(4, 7) + generator.randint(4, 7)
    return job | {"observable": [{"pauli": f"Z{site}", "coefficient": 1.0}], "truncation": {"cutoff": cutoff}}


def make_gradient_job(
    generator: random.Random, job: Json, point_count: int, limits: tuple[float, float], cutoff: float
) -> Json:
    points = [{name: generator.uniform(*limits) for name in job["parameters"][0]} for _ in range(point_count)]
    return job | {"parameters": points, "truncation": {"cutoff": round_cutoff(cutoff)}}


def make_job(generator: random.Random, kind: str, core_seconds: float) -> Json:
    if kind == "dynamics":
        return make_hubbard_job(generator, 80, round_cutoff(1e-5 * math.sqrt(200 / core_seconds)))
    if kind == "converged":
        return make_hubbard_job(generator, 20, round_cutoff(3e-6 / core_seconds))
    if kind == "cutoffs":
        finest_cutoff = round_cutoff(1e-5 * math.sqrt(260 / core_seconds))
        return make_hubbard_job(generator, 80, [4 * finest_cutoff, 2 * finest_cutoff, finest_cutoff])
    if kind == "ansatz":
        cutoff = 1e-4 * (0.6 * 4 / core_seconds) ** 1.25
        return make_gradient_job(generator, build_ansatz(), 4, (-0.5, 0.5), cutoff)
    return make_gradient_job(generator, build_sweep(), math.ceil(core_seconds / 0.03), (0.1, 0.7), MAX_CUTOFF)


def distribute_work(weights: list[float], core_seconds: float) -> list[float]:
    return [core_seconds * weight / sum(weights) for weight in weights]


def write_batch(directory: Path, seed: int, scale: float) -> None:
    generator = random.Random(seed)
    small_count = JOB_COUNT - len(LARGE_KINDS)
    kinds = [*LARGE_KINDS, *generator.choices(list(SMALL_KIND_WEIGHTS), [*SMALL_KIND_WEIGHTS.values()], k=small_count)]
    large_weights = [(rank + 1) ** -0.5 for rank in range(len(LARGE_KINDS))]
    small_weights = [generator.lognormvariate(0, 1.3) for _ in range(small_count)]
    work = distribute_work(large_weights, scale * CORE_SECONDS * LARGE_WORK_FRACTION)
    work += distribute_work(small_weights, scale * CORE_SECONDS * (1 - LARGE_WORK_FRACTION))

    users = [index % HEAVY_USER_COUNT for index in range(JOB_COUNT // 2)]
    users += [HEAVY_USER_COUNT + index % (USER_COUNT - HEAVY_USER_COUNT) for index in range(JOB_COUNT // 2)]
    generator.shuffle(users)
    # A user submits in name order, which is unrelated to size.
    numbers = generator.sample(range(JOB_COUNT), JOB_COUNT)
    for rank, (kind, core_seconds, user, number) in enumerate(zip(kinds, work, users, numbers, strict=True)):
        name = f"{number:03}-{kind}-{'large' if rank < len(LARGE_KINDS) else 'small'}"
        path = directory / "jobs" / f"user{user:02}" / f"{name}.json"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps({"name": name} | make_job(generator, kind, core_seconds)))
    (directory / "probe.json").write_text(json.dumps({"name": "probe"} | make_hubbard_job(generator, 80, 1e-3)))


def list_job_paths(directory: Path) -> list[Path]:
    """Return the job files, the large jobs first."""
    return sorted(directory.glob("jobs/*/*.json"), key=lambda path: (not is_large_job(path.stem), path.stem))


def is_large_job(name: str) -> bool:
    return name.endswith("-large")


def is_hubbard_job(name: str) -> bool:
    return name.split("-")[1] in HUBBARD_KINDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scale", type=float, default=1, help=f"work in units of about {CORE_SECONDS} core-seconds")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    write_batch(arguments.directory, arguments.seed, arguments.scale)


if __name__ == "__main__":
    main()
