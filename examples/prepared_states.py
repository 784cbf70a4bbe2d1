"""Follows a spin correlation of the 12x12 Hubbard model in four initial states, with one propagation."""

import paulimesh

STATES = {
    "Neel": "neel",
    "singlets": {"singlets": "columnar"},
    "Fermi sea": {"fermi_sea": {"up": 66, "down": 66}},
    "infinite temperature": {"densities": {"up": 0.5, "down": 0.5}},
}

model = {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.05, "steps": 5, "order": 2}
correlation = {"quantity": "spin_correlation", "sites": [[6, 6], [6, 7]]}
job = paulimesh.build_model_job(model | {"occupations": list(STATES.values())}, correlation, cutoff=1e-5)
series = dict(zip(STATES, paulimesh.run(job).values[0], strict=True))
for name, values in series.items():
    print(f"{name:>20}:", values.round(4))
