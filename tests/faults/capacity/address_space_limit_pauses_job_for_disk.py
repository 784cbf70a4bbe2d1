# Bug 1137: fixed, slow
"""Under `ulimit -v`, a job that outgrows its workers stays paused and blames a disk.

Three workers with two threads start under an address space limit of 600 MiB, with the default `--memory`. The job
cannot fit, so it must end as refused. The save before the refusal gets no buffer or thread, and that error counts as
one of the disk.

--control: the workers have no such limit, and `--memory` is the same 480 MiB.
"""

import sys

sys.path.insert(0, "tests/faults")

from cluster_helpers import build_hubbard_job
from storage_cluster import ACTIVE_STATES, IS_CONTROL, Cluster, wait_until

LIMIT_BYTES = 600 << 20
MAX_PAUSED_POLL_COUNT = 45
TRIAL_COUNT = 1 if IS_CONTROL else 3  # The fault depends on which allocation reaches the limit.
TIMEOUT_SECONDS = 240


def remove_option(arguments, option):
    index = next(index for index, argument in enumerate(arguments) if argument.startswith(option))
    del arguments[index : index + (1 if "=" in arguments[index] else 2)]


def has_ended_or_stays_paused():
    status = cluster.get_status(job_id)
    statuses.append(status)
    recent_states = {entry["state"] for entry in statuses[-MAX_PAUSED_POLL_COUNT:]}
    return status["state"] not in ACTIVE_STATES or recent_states == {"paused"}


with Cluster() as cluster:
    for name in cluster.list_names("worker"):
        incarnation = cluster.get_worker_status(name)["incarnation"]
        cluster.kill_process(name)
        arguments = cluster.command_lines[name]
        remove_option(arguments, "--memory")
        remove_option(arguments, "--threads")
        arguments += ["--threads", "2", *(["--memory", "480MiB"] if IS_CONTROL else [])]
        cluster.restart_process(name, [] if IS_CONTROL else ["prlimit", f"--as={LIMIT_BYTES}"])
        assert wait_until(lambda: cluster.get_worker_status(name)["incarnation"] != incarnation, 30)  # noqa: B023
    for _ in range(TRIAL_COUNT):
        job_id = cluster.submit_job(build_hubbard_job(30, 1e-8, resources={"workers": 3}))
        statuses = []
        wait_until(has_ended_or_stays_paused, TIMEOUT_SECONDS, 1)
        print(f"after {len(statuses)} s:", {key: statuses[-1][key] for key in ("state", "layer", "message")})
        assert statuses[-1]["state"] == "refused", f"the job is {statuses[-1]['state']}, expected refused"
