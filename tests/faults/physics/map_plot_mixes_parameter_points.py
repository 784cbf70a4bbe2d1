# Bug 90: fixed
"""`plot_map` draws one map from the values of different parameter points.

In a sweep with a tolerance, the points of some sites stop before the last step. `plot_map` drops their NaN rows first
and then takes the first remaining row of each site, which belongs to a later parameter point. Nothing in the figure
names a parameter. The script requires all cells to belong to the first parameter point, at the time in the title.
It uses the first of MAX_TERMS_CANDIDATES at which some, but not all, sites of U = 8 stop early, and none of U = 0.
Their later values are set to null, as in the stored results of 0.6.0.

With --control the sweep has only its first point.
"""

import re
import warnings

import matplotlib
import numpy as np
from job_runner import IS_CONTROL, exit_with_verdict

matplotlib.use("Agg")
import paulimesh
from paulimesh import plots

MAX_TERMS_CANDIDATES = (3000, 2500, 3500, 2000, 4000, 1500, 5000, 1000, 6000, 8000)
SITE_COUNT = 6

warnings.simplefilter("ignore")
interactions = [8] if IS_CONTROL else [8, 0]
model = {"type": "hubbard", "size": [2, 3], "interaction": {"parameter": "U"}, "time_step": 0.1, "steps": 6}
for max_terms in MAX_TERMS_CANDIDATES:
    result = paulimesh.run(
        {
            "model": model,
            "observable": {"quantity": "double_occupancy", "site": "all"},
            "parameters": [{"U": interaction} for interaction in interactions],
            "accuracy": {"tolerance": 0.01, "max_terms": max_terms},
        },
        threads=2,
    )
    for point in result.document["points"]:
        for key in ("values", "estimates", "errors"):
            point[key][0][len(point["steps"]) :] = [None] * (model["steps"] - len(point["steps"]))
    result = paulimesh.Result(result.document)
    stopped_counts = np.isnan(result.values[:, 0, -1]).reshape(SITE_COUNT, len(interactions)).sum(axis=0)
    print(f"max_terms {max_terms}: for U = {interactions}, {stopped_counts.tolist()} of {SITE_COUNT} sites stop early")
    if 0 < stopped_counts[0] < SITE_COUNT and not stopped_counts[1:].any():
        break
else:
    raise AssertionError(
        f"no max_terms in {MAX_TERMS_CANDIDATES} stops some, but not all, sites of U = 8 early, and none of U = 0"
    )
axes = plots.plot_map(result)
cells = np.ma.filled(axes.collections[0].get_array(), np.nan).ravel()
step_index = round(float(re.search(r"Time (\d+(?:\.\d+)?)", axes.get_title())[1]) / model["time_step"]) - 1
values = result.values[:, 0, step_index].reshape(SITE_COUNT, len(interactions))
print("title:", repr(axes.get_title()))
print("cells:", cells.round(4))
for index, interaction in enumerate(interactions):
    print(f"values for U = {interaction}:", values[:, index].round(4))
exit_with_verdict(len(cells) == SITE_COUNT and np.allclose(cells, values[:, 0], equal_nan=True))
