"""Times each model and each kind of initial state on 12x12 sites, and prints a Markdown table."""

import statistics
import time
from typing import Any

import numpy as np
import openfermion

import paulimesh

RUN_COUNT = 3
STEPS = {"time_step": 0.025, "steps": 20}
HUBBARD = {"type": "hubbard", "size": [12, 12], "interaction": 4} | STEPS
PULSE = HUBBARD | {"vector_potential": [{"values": np.sin(np.arange(20) / 5)}, 0]}
MODELS: dict[str, dict[str, Any]] = {
    "Hubbard": HUBBARD,
    "the same, from OpenFermion's `fermi_hubbard`": {
        "sites": 144,
        "terms": openfermion.fermi_hubbard(12, 12, 1.0, 4.0, periodic=False),
        "occupations": {
            spin: [site for site in range(144) if (site // 12 + site) % 2 == parity]
            for parity, spin in enumerate(("up", "down"))
        },
        **STEPS,
    },
    "triangular": HUBBARD | {"lattice": "triangular"},
    "honeycomb": HUBBARD | {"lattice": "honeycomb"},
    "flux 1/4": HUBBARD | {"flux": 0.25},
    "pulse, last step": PULSE,
    "pulse, every fifth step": PULSE | {"output_steps": [5, 10, 15, 20]},
    "pulse, every step": PULSE | {"output_steps": list(range(1, 21))},
    "from a singlet covering": HUBBARD | {"occupations": {"singlets": "columnar"}},
    "from a mixed product state": HUBBARD | {"occupations": {"densities": {"up": np.linspace(0, 1, 144), "down": 0.3}}},
    "from a Fermi sea": HUBBARD | {"occupations": {"fermi_sea": {"up": 66, "down": 61}}},
    "Heisenberg, from the Neel state": {"type": "heisenberg", "size": [12, 12], "time_step": 0.05, "steps": 20},
    "Ising with field 1, from all up": {"type": "ising", "size": [12, 12], "field": 1} | STEPS,
}


def main() -> None:
    print("| Model | Seconds | Terms |\n|---|---|---|")
    for name, model in MODELS.items():
        states = "neel" if model.get("type") == "heisenberg" else None
        job = paulimesh.build_model_job(model, {"quantity": "spin", "site": 78}, cutoff=1e-6, initial_states=states)
        seconds = []
        for _ in range(RUN_COUNT):
            start = time.perf_counter()
            result = paulimesh.run(job, threads=4, progress=False)
            seconds.append(time.perf_counter() - start)
        summary = f"{statistics.median(seconds):.2f} ({min(seconds):.2f}-{max(seconds):.2f})"
        print(f"| {name} | {summary} | {result.statistics['peak_term_count']:,} |", flush=True)


if __name__ == "__main__":
    main()
