# Bug 98: fixed
"""`Result` and its points lack fields that python.md promises as attributes, and `estimate` rejects `pilot_terms=1e6`.

Needs the package `paulimesh` on PYTHONPATH. Control: the fields are read from `Result.document`, and the limit is an
int.
"""

import sys

import paulimesh

IS_CONTROL = "--control" in sys.argv
job = {
    "model": {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.1, "steps": 3},
    "observable": {"quantity": "spin", "site": 0},
    "accuracy": {"tolerance": 1e-2},
}
result = paulimesh.run(job, threads=1)
absent_fields = []
for label, value, document in (
    ("Result", result, result.document),
    ("Point", result.points[0], result.document["points"][0]),
):
    absent_fields += [
        f"{label}.{field}" for field in document if not (field in document if IS_CONTROL else hasattr(value, field))
    ]
estimate_error = None
try:
    paulimesh.estimate(job, pilot_terms=10**6 if IS_CONTROL else 1e6)
except paulimesh.PaulimeshError as error:
    estimate_error = str(error).splitlines()[0]
print(f"absent attributes: {absent_fields}; error of estimate: {estimate_error}")
sys.exit(1 if absent_fields or estimate_error else 0)
