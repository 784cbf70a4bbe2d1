"""Drives the Neel state of a honeycomb Hubbard model with a light pulse, and follows the double occupancy."""

import numpy as np

import paulimesh

TIME_STEP = 0.05
STEP_COUNT = 8

model = {"type": "hubbard", "lattice": "honeycomb", "size": [6, 8], "boundary": "periodic", "interaction": 8}
model |= {"time_step": TIME_STEP, "steps": STEP_COUNT, "order": 2, "output_steps": [2, 4, 6, 8]}
midpoints = (np.arange(STEP_COUNT) + 0.5) * TIME_STEP

double_occupancies = {}
for amplitude in (0, 3):
    pulse = {"vector_potential": [{"values": amplitude * np.sin(8 * midpoints)}, 0]}
    job = paulimesh.build_model_job(model | pulse, {"quantity": "double_occupancy", "site": [3, 4]}, cutoff=1e-5)
    result = paulimesh.run(job)  # The steps differ, so each output time is a point with its own propagation.
    double_occupancies[amplitude] = result.values[:, 0, 0]
    for point in result.points:
        print(f"amplitude {amplitude}, time {point.parameters['time']:.1f}: {point.values.item():.4f}")
