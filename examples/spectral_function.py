"""Plots the spectral function A(k, w) of a Hubbard ring at infinite temperature, and its two Hubbard bands."""

from matplotlib import pyplot as plt

import paulimesh
from paulimesh.map_plots import plot_spectrum

figure, all_axes = plt.subplots(1, 2, figsize=(12, 4.5), layout="constrained")
spectra = {}
for axes, interaction, step_count in zip(all_axes, (0, 12), (30, 10), strict=True):
    model = {"type": "hubbard", "size": [1, 24], "boundary": "periodic", "interaction": interaction}
    model |= {"time_step": 0.1, "steps": step_count, "order": 2, "occupations": {"densities": {"up": 0.5, "down": 0.5}}}
    # One propagation gives the Green's function between the source and all sites.
    observable = {"correlator": "green", "kind": "anticommutator", "source": 0, "probes": "all"}
    accuracy = {"tolerance": 0.05}
    result = paulimesh.run({"model": model, "observable": observable, "accuracy": accuracy})
    spectrum = spectra[interaction] = result.get_spectrum().rename(f"A(k, w) at U = {interaction}")
    print(f"U = {interaction}: times up to {spectrum.max_time:g} give a resolution of {spectrum.resolution:.2f}")
    plot_spectrum(spectrum, axes)
figure.savefig("spectral_function.png")
