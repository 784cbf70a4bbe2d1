"""Melts the Neel state of the 12x12 Fermi-Hubbard model, with an error bar on each value."""

import paulimesh
from paulimesh.plots import plot_summary

job = {
    "name": "12x12 Hubbard quench, U = 4",
    "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.025, "steps": 20},
    "observables": [{"name": "central spin", "quantity": "spin", "site": [6, 6]}],
    "accuracy": {"tolerance": 5e-3},
}
result = paulimesh.run(job)  # With cluster="cluster.json", the same job runs on a cluster.

print(result.to_dataframe()[["time", "estimate", "error", "term_count"]])
print(f"The error is within {result.tolerance} for {result.trusted_repetitions.min()} steps")
plot_summary(result).savefig("hubbard_quench.png")
