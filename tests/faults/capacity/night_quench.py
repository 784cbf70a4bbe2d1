"""A job of night_jobs_near_memory_need.py that other reproductions share."""


def build_night_quench_job():
    """Return a quench that needs about 43 MiB on a worker with one thread."""
    return {
        "model": {
            "type": "hubbard",
            "size": [12, 12],
            "interaction": 4.095715025664193,
            "time_step": 0.025,
            "steps": 80,
        },
        "observable": [{"pauli": "Z54", "coefficient": 1.0}],
        "truncation": {"cutoff": 6.606555458823223e-05},
    }
