# Bug 91: fixed
"""`plot_values` draws every output step of a model at repetition 1, or with `time_step=` at the time of one step.

The manual promises "values against time". A model with `output_steps` or a time-dependent coefficient has the times 0.2
and 0.4 here, which `to_dataframe` reports. `paulimesh plot` has the same fault by default if only one step is listed.

With --control the model has no `output_steps`.
"""

import matplotlib
import numpy as np
from job_runner import IS_CONTROL, exit_with_verdict

matplotlib.use("Agg")
import paulimesh
from paulimesh import plots

model = {"type": "ising", "size": [1, 4], "field": 1, "time_step": 0.1, "steps": 4}
result = paulimesh.run(
    {
        "model": model | ({} if IS_CONTROL else {"output_steps": [2, 4]}),
        "initial_states": ["0000"],
        "observable": {"quantity": "spin", "site": 1},
        "truncation": {"cutoff": 0},
    },
    threads=2,
)
expected = sorted(zip(result.to_dataframe()["time"], result.to_dataframe()["value"], strict=False))
is_correct = True
for options in ({}, {"time_step": 0.1}):
    axes = plots.plot_values(result, **options)
    drawn = sorted(tuple(pair) for line in axes.lines for pair in line.get_xydata())
    print(
        f"options {options}: axis {axes.get_xlabel()!r}, drawn {np.round(drawn, 3).tolist()}, expected "
        f"{np.round(expected, 3).tolist()}"
    )
    is_correct &= np.shape(drawn) == np.shape(expected) and np.allclose(drawn, expected)
exit_with_verdict(is_correct)
