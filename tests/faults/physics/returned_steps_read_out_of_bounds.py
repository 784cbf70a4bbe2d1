# Bug 187: fixed
"""With `accuracy` and a weight limit, `points` depends on the thread count, since the refiner reads out of bounds.

After dropped repetitions return, the stop rule indexes the shorter `steps` of earlier cutoffs. The job then ends with
`no_improvement` after 1 of 20 repetitions or meets its tolerance, depending on the heap. The weight limit removes
nothing here. With --control the job has no weight limit.
"""

import json
import subprocess

from job_runner import BINARY, IS_CONTROL, exit_with_verdict


def check_thread_counts(time_step, step_count, tolerance, max_terms):
    model = {"type": "heisenberg", "sites": 12, "bonds": [[site, site + 1] for site in range(4)], "field": [1, 0, 0.5]}
    job = {
        "model": model | {"time_step": time_step, "steps": step_count},
        "initial_states": ["01" * 6],
        "observable": {"quantity": "spin", "site": 2},
        "accuracy": {"tolerance": tolerance, "max_terms": max_terms},
    }
    if not IS_CONTROL:
        job["truncation"] = {"max_weight": 5}
    points = []
    for thread_count in (1, 2, 3, 4):
        command = [BINARY, "run", "-", "--quiet", "--threads", str(thread_count), "--memory", "2G"]
        process = subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, timeout=60, check=True)
        (point,) = json.loads(process.stdout)["points"]
        print(f"{thread_count} threads: {point['stop_reason']}, {point['cutoff']}, {point['trusted_repetitions']}")
        points.append(point)
    return all(point == points[0] for point in points)


exit_with_verdict(all([check_thread_counts(0.2, 20, 1e-5, 5120), check_thread_counts(0.1, 30, 1e-4, 3072)]))
