# Bug 72: fixed
"""A gradient job reports `stop_reason: tolerance` without a warning, while a derivative is many tolerances off.

From 2,048 stored terms on, the tolerance does not apply to derivatives. The reference is the same job at cutoff 0.
The derivative must be within the tolerance, or `stop_reason` must name another cause; a warning alone is not enough.

With --control the lattice has two sites, so the operator stays below 2,048 terms.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

TOLERANCE = 0.01

job = {
    "model": {
        "type": "hubbard",
        "size": [1, 2] if IS_CONTROL else [1, 5],
        "interaction": 4,
        "time_step": 0.1,
        "steps": 14,
        "hopping": {"parameter": "t", "scale": 10},
    },
    "observable": {"quantity": "double_occupancy", "site": 1 if IS_CONTROL else 2},
    "parameters": [{"t": 0.1}],
    "gradient": True,
}
exact = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["gradients"][0]["t"]
result = run_job(job | {"accuracy": {"tolerance": TOLERANCE}})
if result is None:
    exit_with_verdict(False)
(point,) = result["points"]
print(
    f"stop_reason {point['stop_reason']}, warning {result.get('warning')}; gradients {point.get('gradients')}, "
    f"gradient_errors {point.get('gradient_errors')}, exact {exact:.4f}"
)
if point["stop_reason"] != "tolerance":
    exit_with_verdict(point["stop_reason"] is not None)
error = abs(point["gradients"][0]["t"] - exact)
print(f"stop_reason is tolerance, and the derivative's error is {error / TOLERANCE:.1f} x the tolerance")
exit_with_verdict(error <= TOLERANCE)
