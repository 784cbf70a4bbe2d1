# Bug 124: fixed, slow
"""One job on an idle cluster is refused for memory or succeeds, depending on a restart of the same workers.

The shares follow the speeds that the workers measure at their start. They decide whether the planner runs while caches
fill the budget, and the resident-memory check does not evict caches. The job fits, so all submissions must succeed.
`--control` gives the workers twice the memory.
"""

import os
import signal
import time

from capacity_helpers import IS_CONTROL, build_quench_job, describe_result, exit_with_verdict, run_job, start_cluster

MEMORY_MIB = 312 if IS_CONTROL else 156
job = build_quench_job(cutoff=1e-5, step_count=30, resources={"workers": 3})
states = []
with start_cluster(3, MEMORY_MIB) as cluster:
    while set(states) <= {"succeeded"} and len(states) < (3 if IS_CONTROL else 9):
        _, result = run_job(cluster, job)
        print(describe_result(result))
        states.append(result["state"])
        for name in ("worker-0", "worker-1", "worker-2"):
            os.kill(cluster.pids[name], signal.SIGKILL)
        time.sleep(0.3)
        cluster.start_processes()
        time.sleep(1)
exit_with_verdict(set(states) != {"succeeded"}, f"states of {len(states)} submissions of one job: {states}")
