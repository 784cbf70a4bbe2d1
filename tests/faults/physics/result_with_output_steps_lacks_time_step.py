# Bug 471: fixed
"""The result of a model with `output_steps` has no `time_step`.

The document must have it only in `model`, since released packages would otherwise label the values with wrong times.
With --control the model has no `output_steps`.
"""

from job_runner import IS_CONTROL, exit_with_verdict

import paulimesh

model = {"type": "ising", "size": [1, 4], "field": 1, "time_step": 0.1, "steps": 4}
job = {
    "model": model | ({} if IS_CONTROL else {"output_steps": [2, 4]}),
    "initial_states": ["0000"],
    "observable": {"quantity": "spin", "site": 1},
    "truncation": {"cutoff": 0},
}
result = paulimesh.run(job, threads=1)
print(f"time_step is {result.time_step}, expected {model['time_step']}")
exit_with_verdict(result.time_step == model["time_step"] and ("time_step" in result.document) == IS_CONTROL)
