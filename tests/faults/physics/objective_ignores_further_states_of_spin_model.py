# Bug 92: fixed
"""`Objective` accepts a spin model with several initial states, and silently optimizes only the first.

It rejects several states of a circuit or a Hubbard model with `InvalidInputError`. With `"site": "all"`, a call raises
a bare `ValueError`, although the package's exceptions derive from `PaulimeshError`.

With --control the job has one state and one site, and the call must succeed.
"""

from job_runner import IS_CONTROL, exit_with_verdict

import paulimesh

job = {
    "model": {"type": "ising", "size": [1, 4], "field": {"parameter": "h"}, "time_step": 0.1, "steps": 4},
    "initial_states": ["0000"],
    "observable": {"quantity": "spin", "site": 1},
    "parameters": [{"h": 1}],
    "truncation": {"cutoff": 0},
}
variants = (
    [{}] if IS_CONTROL else [{"initial_states": ["0000", "++++"]}, {"observable": {"quantity": "spin", "site": "all"}}]
)
is_correct = True
for fields in variants:
    try:
        print(fields, "returned", paulimesh.Objective(job | fields, threads=2)([1]))
        is_correct &= IS_CONTROL
    except Exception as error:
        print(fields, "raised", repr(error))
        is_correct &= isinstance(error, paulimesh.PaulimeshError) and not IS_CONTROL
exit_with_verdict(is_correct)
