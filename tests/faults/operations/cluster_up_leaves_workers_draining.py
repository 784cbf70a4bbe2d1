# Bug 137: fixed
"""`cluster up --workers 1` fails on a cluster with a kept operator, and leaves the other workers out of service for
good.

A worker counts as drained only with two copies on other machines, which one remaining worker cannot hold, so the
command runs into its timeout. `cluster up --workers 3` then exits with 0, but never clears the drain flags that the
previous call set: two of the three workers take no run, also after `cluster down` and `cluster up`.

With --control, the cluster shrinks to two workers instead of one.
"""

import shutil
import sys
import tempfile

from deployment_helpers import IS_CONTROL, Client, build_job, run_binary, wait_until

directory = tempfile.mkdtemp(prefix="paulimesh-operations-")
client = Client(f"{directory}/cluster.json")


def start_cluster(worker_count, *options):
    return run_binary(
        "cluster",
        "up",
        "--directory",
        directory,
        "--threads",
        1,
        "--memory",
        "300MiB",
        "--workers",
        worker_count,
        *options,
    )


try:
    assert start_cluster(3).returncode == 0
    expected_points = client.compute_results([build_job(seed) for seed in range(3)])
    shrinking = start_cluster(2 if IS_CONTROL else 1, "--timeout", 20)
    print(f"fewer workers: exit code {shrinking.returncode}; {shrinking.stderr.strip()[:50]}")
    print("three workers again: exit code", start_cluster(3).returncode)
    are_all_up = wait_until(lambda: list((client.get_worker_states() or {}).values()) == ["up"] * 3, 10)
    print("workers:", client.get_worker_states())
    errors = client.list_unreadable_results(expected_points)
finally:
    run_binary("cluster", "down", "--directory", directory)
    shutil.rmtree(directory)
# Exit code 2 would be a refusal before any change.
sys.exit(0 if shrinking.returncode in (0, 2) and are_all_up and not errors else 1)
