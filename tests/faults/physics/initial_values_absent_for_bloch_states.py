# Bug 97: fixed
"""`initial_values` is absent for product states that are given as `bloch` vectors or `densities`.

The manual promises the field "for a model in product states", and calls both of these product states.

With --control the same states are given as a string and as occupied sites.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

fields = {"observable": {"quantity": "density", "site": 0}, "truncation": {"cutoff": 0}}
steps = {"size": [1, 2], "time_step": 0.1, "steps": 1}
occupations = {"up": [0], "down": [1]} if IS_CONTROL else {"densities": {"up": [1, 0], "down": [0, 1]}}
jobs = [
    {
        "model": {"type": "heisenberg", **steps},
        "initial_states": ["10" if IS_CONTROL else {"bloch": [[0, 0, -1], [0, 0, 1]]}],
    },
    {"model": {"type": "hubbard", "interaction": 4, "occupations": occupations, **steps}},
]
initial_values = [run_job(job | fields).get("initial_values") for job in jobs]
print("initial_values", initial_values, "expected [[1.0]] for both")
exit_with_verdict(initial_values == [[[1.0]], [[1.0]]])
