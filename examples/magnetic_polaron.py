"""Follows a hole in the Neel state of a 12x12 Hubbard model: where it spreads, and the spin order that it disturbs."""

import numpy as np
from matplotlib import pyplot as plt

import paulimesh
from paulimesh.map_plots import plot_map_series

SIZE, HOLE = 12, [6, 6]
sites = [[row, column] for row in range(SIZE) for column in range(SIZE)]
neel = {"up": [site for site in sites if sum(site) % 2 == 0], "down": [site for site in sites if sum(site) % 2 == 1]}
polaron = neel | {"up": [site for site in neel["up"] if site != HOLE]}
model = {"type": "hubbard", "size": [SIZE, SIZE], "boundary": "periodic", "interaction": 4}
model |= {"time_step": 0.1, "steps": 8, "order": 2, "occupations": [polaron, neel]}
# All sites of the torus are equivalent, so each map is one propagation.
observables = [{"quantity": "density", "site": "all"}, {"quantity": "spin", "site": "all"}]
result = paulimesh.run({"model": model, "observables": observables, "truncation": {"cutoff": 2e-5}})

# One cutoff has no error bars. With "accuracy" in its place, `get_map` ends at the last trusted time.
hole_density = (1 - result.get_map("density", trusted_only=False)).rename("Hole density")
spin, neel_spin = (result.get_map("spin", state=state, trusted_only=False) for state in (0, 1))
sublattice_signs = (-1) ** (spin["row"] + spin["column"])
order_change = spin.copy(data=(spin - neel_spin) * sublattice_signs).rename("Change of the staggered spin")

squared_distances = (spin["row"] - HOLE[0]) ** 2 + (spin["column"] - HOLE[1]) ** 2
radii = np.sqrt((hole_density * squared_distances).sum(["row", "column"]))
print(f"The hole's root-mean-square distance is {float(radii[-1]):.2f} at time {float(radii['time'][-1]):g}")
window = {"row": slice(2, 10), "column": slice(2, 10)}
figure = plt.figure(figsize=(11, 6.6), layout="constrained")
grid = figure.add_gridspec(2, 1)
for index, array in enumerate((hole_density, order_change)):
    plot_map_series(array.sel(window), figure.add_subfigure(grid[index]), times=[0.2, 0.4, 0.6, 0.8])
figure.savefig("magnetic_polaron.png")
