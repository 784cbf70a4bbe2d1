# Bug 452: fixed, slow
"""A job whose parse needs over 85% of a worker's memory is refused if another job's pilot runs at that moment.

The parse of the 11-qubit `prepare` peaks at 75.6 MB, and the worker has 77.9 MB. The other jobs are only queued.
`--control` submits no other jobs.
"""

import time

from capacity_helpers import END_STATES, IS_CONTROL, build_quench_job, exit_with_verdict, start_cluster

QUEUED_JOB_COUNT = 0 if IS_CONTROL else 4


def build_step(angle):
    bonds = [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": angle} for qubit in range(10)]
    return bonds + [{"pauli": f"X{qubit}", "angle": angle} for qubit in range(11)]


def build_prepared_job(index):
    return {
        "qubits": 11,
        "initial_states": ["+" * 11, "01+0r1010+1"],
        "prepare": {"gates": build_step(0.4) * 2},
        "circuit": {"gates": build_step(0.1 + 1e-6 * index)},
        "observable": [{"pauli": "Z5", "coefficient": 1}],
        "truncation": {"cutoff": 1e-4},
        "priority": 10,
    }


statuses = []
with start_cluster(1, 108) as cluster:
    for index in range(14):
        job_id, queued_ids = cluster.submit_job(build_prepared_job(index)), []
        while (status := cluster.get_status(job_id))["state"] not in END_STATES:
            if status["state"] == "running" and len(queued_ids) < QUEUED_JOB_COUNT:
                cutoff = 1e-6 + 1e-9 * index + 1e-10 * len(queued_ids)
                queued_ids.append(cluster.submit_job(build_quench_job(cutoff, priority=-10)))
            time.sleep(0.02)
        statuses.append(status)
        for queued_id in queued_ids:
            cluster.call_api("POST", f"/v1/jobs/{queued_id}/cancel")
        time.sleep(0.3)
messages = [status["message"] for status in statuses if status["state"] != "succeeded"]
exit_with_verdict(bool(messages), f"{len(messages)} of {len(statuses)} jobs did not succeed: {messages[:1]}")
