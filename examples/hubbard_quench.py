"""Melts the Neel state of the 12x12 Fermi-Hubbard model, and checks up to which time the cutoffs agree."""

import paulimesh
from paulimesh.plots import plot_summary

TIME_STEP = 0.025

job = {
    "name": "12x12 Hubbard quench, U = 4",
    "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": TIME_STEP, "steps": 20},
    "observables": [{"name": "central spin", "quantity": "spin", "site": [6, 6]}],
    "truncation": {"cutoff": [1e-5, 3e-6, 1e-6], "tolerance": 2e-3},
}
result = paulimesh.run(job)  # With cluster="cluster.json", the same job runs on a cluster.

print(result.to_dataframe().pivot(index="repetition", columns="cutoff", values="value"))
(table,) = result.convergence
print(f"The cutoffs agree within {table.tolerance} up to time {table.last_agreeing_step * TIME_STEP:g}")
plot_summary(result).savefig("hubbard_quench.png")
