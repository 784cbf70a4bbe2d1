# Bug 170: fixed
"""`plot_map` and `plot --kind map` draw nothing for a chain (one row or one column), without an error.

The cells have a height or width of 0, so the image has only its axes and colour bar. With --control, the lattice is
2x4. Needs the `paulimesh` package on PYTHONPATH.
"""

import sys

import matplotlib
import numpy as np

import paulimesh

matplotlib.use("agg")
from paulimesh import plots

has_fault = False
for size in [[2, 4]] if "--control" in sys.argv else [[1, 8], [8, 1]]:
    model = {"type": "heisenberg", "size": size, "time_step": 0.1, "steps": 3}
    job = paulimesh.build_model_job(model, {"quantity": "spin", "site": "all"}, initial_states="neel", cutoff=1e-6)
    axes = plots.plot_map(paulimesh.run(job, threads=1))
    axes.figure.canvas.draw()
    image = np.asarray(axes.figure.canvas.buffer_rgba())[::-1, :, :3].astype(int)
    left, bottom, right, top = axes.get_window_extent().extents.round().astype(int)
    colored_pixel_count = int((np.ptp(image[bottom:top, left:right], axis=2) > 30).sum())
    print(f"size {size}: {colored_pixel_count} coloured pixels inside the axes")
    has_fault |= colored_pixel_count < 2000
sys.exit(1 if has_fault else 0)
