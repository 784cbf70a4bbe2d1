# Bug 99: fixed
"""A valid `hamiltonian` job that is slightly too large for the workers' memory aborts them, instead of being refused.

A worker parses the job under a heap limit. If the allocation that passes it is in the destructor of a nlohmann::json,
std::bad_alloc calls std::terminate. The job then moves to the next worker, and aborts restarted workers again.
The term counts that do this scale with --memory, and a change of the parser's allocations shifts them. So the script
submits each of TERM_COUNTS, until the first fault. Each job must succeed or be refused, and no worker may exit.
With --control the jobs have 40,000 to 44,000 terms, and are refused.
"""

import random

from client_helpers import IS_CONTROL, LocalCluster, is_process_alive, report_verdict, wait_until

TERM_COUNTS = (
    range(40_000, 44_001, 1000)
    if IS_CONTROL
    else sorted(range(22_000, 32_001, 500), key=lambda count: abs(count - 27_000))
)
JOB_TIMEOUT_SECONDS = 40


def build_job(term_count):
    generator = random.Random(1)
    terms = [
        {
            "pauli": " ".join(f"Z{qubit}" for qubit in generator.sample(range(60), 4)),
            "coefficient": round(generator.random() * 1e-3, 9),
        }
        for _ in range(term_count)
    ]
    return {
        "name": "molecule",
        "model": {"type": "hamiltonian", "qubits": 60, "time_step": 0.05, "steps": 1, "terms": terms},
        "initial_states": ["0" * 60],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 1e-3},
    }


def list_dead_workers(cluster):
    return [name for name, pid in cluster.pids.items() if name.startswith("worker") and not is_process_alive(pid)]


def has_job_ended(cluster, job_id):
    return cluster.run_json_command("status", job_id)["state"] not in ("queued", "running", "paused")


with LocalCluster(worker_count=3, memory="64MiB") as cluster:
    for term_count in TERM_COUNTS:
        job_id = cluster.submit_file(cluster.write_job("molecule.json", build_job(term_count)))
        wait_until(
            lambda job_id=job_id: list_dead_workers(cluster) or has_job_ended(cluster, job_id), JOB_TIMEOUT_SECONDS, 0.2
        )
        status, dead_names = cluster.run_json_command("status", job_id), list_dead_workers(cluster)
        abort_count = sum(
            path.read_text(errors="replace").count("terminate called")
            for path in cluster.directory.glob("logs/worker*")
        )
        has_fault = bool(dead_names) or abort_count > 0 or status["state"] not in ("succeeded", "refused")
        print(
            evidence
            := f"{term_count} terms on three workers of 64 MiB: {abort_count} aborts, dead workers {dead_names}; "
            f"the job is {status['state']}: {status['message'][:90]!r}"
        )
        if has_fault:
            break

report_verdict(
    has_fault,
    evidence if has_fault else f"all {len(TERM_COUNTS)} jobs succeeded or were refused, and no worker has exited",
)
