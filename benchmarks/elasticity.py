"""Run a job on workers of different sizes while one joins and one is drained, and print each worker's terms."""

import argparse
import itertools
import json

from benchmarks.job_monitor import compute_expected_points, read_events, run_client, wait_for_result, wait_for_status
from benchmarks.local_cluster import run_local_cluster
from benchmarks.workloads import build_job

THREAD_COUNTS = (1, 1, 2, 4)
JOINING_THREAD_COUNT = 4
JOIN_LAYER = 200
DRAIN_LAYER = 280


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/bin/paulimesh")
    parser.add_argument("--cutoff", type=float, default=6e-6)
    arguments = parser.parse_args()
    job = build_job("hubbard", arguments.cutoff)
    with run_local_cluster(
        arguments.binary, "--workers=1", f"--threads={THREAD_COUNTS[0]}", "--memory=8GiB"
    ) as cluster:
        # The options of `cluster up` apply only to the workers that it starts.
        for worker_count, thread_count in enumerate(THREAD_COUNTS, start=1):
            cluster.start_processes(f"--workers={worker_count}", f"--threads={thread_count}")
        job_id = run_client(cluster, "submit", "-", job=job)["id"]
        wait_for_status(cluster, job_id, lambda status: status["layer"] >= JOIN_LAYER)
        cluster.start_processes(f"--workers={len(THREAD_COUNTS) + 1}", f"--threads={JOINING_THREAD_COUNT}")
        wait_for_status(cluster, job_id, lambda status: status["layer"] >= DRAIN_LAYER)
        run_client(cluster, "drain", "worker-2")
        result = wait_for_result(cluster, job_id)
        steps = read_events(cluster, "step_finished")
    for _, group in itertools.groupby(steps, key=lambda step: len(step["term_counts"])):
        equal_steps = list(group)
        counts = equal_steps[-1]["term_counts"]
        layers = [equal_steps[0]["layer"], equal_steps[-1]["layer"]]
        print(json.dumps({"layers": layers, "term_fractions": [round(count / sum(counts), 3) for count in counts]}))
    print(json.dumps({"recovery_count": result["statistics"]["recovery_count"]}))
    if result["points"] != compute_expected_points(arguments.binary, job):
        raise SystemExit("the points differ from those of a single process")


if __name__ == "__main__":
    main()
