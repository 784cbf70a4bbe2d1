# Bug 76: fixed
"""The bar of a coarser cutoff exceeds its `truncated_l1`, although the manual says that a bar never does.

With --control the job has the default `branch_cutoff`.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

result = run_job(
    {
        "model": {
            "type": "ising",
            "size": [1, 8],
            "boundary": "periodic",
            "coupling": 0.3,
            "field": 0.05,
            "time_step": 0.1,
            "steps": 15,
            "order": 2,
        },
        "initial_states": ["neel", "+" * 8],
        "observable": {"quantity": "energy"},
        "truncation": {"cutoff": [3e-4, 6e-4, 12e-4, 24e-4, 48e-4]} | ({} if IS_CONTROL else {"branch_cutoff": 0}),
    }
)
excess, bar, bound, cutoff = max(
    (bar - step["truncated_l1"], bar, step["truncated_l1"], point["cutoff"])
    for point in result["points"]
    for bars in point["errors"]
    for bar, step in zip(bars, point["steps"], strict=False)
)
print(f"cutoff {cutoff}: bar {bar:.5f}, truncated_l1 {bound:.5f}")
exit_with_verdict(excess <= 1e-4)
