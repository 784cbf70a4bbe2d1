# Bug 156: fixed
"""A `fermi_sea` with a degenerate Fermi level does not have the particle number that the job names.

A ring of four sites has the levels -2, 0, 0 and 2. With two fermions, each degenerate level is occupied independently
with probability 1/2, so the state has one to three. In every state of N fermions, the sum of <n_0 n_j> over j is
N <n_0>, which is N**2 / 4 on the ring. With --control N is 3, which fills both levels.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

PARTICLE_COUNT = 3 if IS_CONTROL else 2

model = {
    "type": "hubbard",
    "size": [1, 4],
    "boundary": "periodic",
    "interaction": 0,
    "time_step": 0.1,
    "steps": 1,
    "output_steps": [0],
    "occupations": {"fermi_sea": {"up": PARTICLE_COUNT, "down": 0}},
}
observable = {"quantity": "charge_correlation", "sites": [0, "all"]}
result = run_job({"model": model, "observable": observable, "truncation": {"cutoff": 0}})
assert result, "precondition: the job is valid"
correlation_sum, expected_sum = sum(point["values"][0][0] for point in result["points"]), PARTICLE_COUNT**2 / 4
print(f"the sum of <n_0 n_j> is {correlation_sum:.6f}; expected {expected_sum}")
exit_with_verdict(abs(correlation_sum - expected_sum) < 1e-9)
