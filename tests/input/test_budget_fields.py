import json

import pytest

JOB = {
    "qubits": 1,
    "circuit": {"layers": [[{"pauli": "X0", "parameter": "a"}]]},
    "parameters": [{"a": 0.3}],
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0"],
    "truncation": {"max_terms": 10},
}
NOISE = {"noise": "amplitude_damping", "qubits": [0], "gamma": 0.1}
RANGE_MESSAGE = "truncation.max_terms: expected an integer from 1 to 1000000000, got"


@pytest.mark.parametrize("text", ["1000000", "1e6", "1000000.0"])
def test_budget_is_an_integer_in_any_notation(run_job_text, text):
    process = run_job_text(json.dumps(JOB).replace('"max_terms": 10', f'"max_terms": {text}'))
    assert '"truncation":{"max_terms":1000000}' in process.stdout.replace(" ", ""), process.stderr


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        *(({"truncation": {"max_terms": value}}, RANGE_MESSAGE) for value in (0, -1, 2.5, 1e9 + 1, "10", [10, 20])),
        *(
            ({"truncation": {"max_terms": 10, key: 1}}, f"truncation.{key}: 1 conflicts with truncation.max_terms")
            for key in ("cutoff", "branch_cutoff", "tolerance", "max_weight", "max_xy_weight", "max_majorana_length")
        ),
        ({"accuracy": {"tolerance": 0.1}}, 'truncation.max_terms: 10 conflicts with "accuracy"'),
        ({"gradient": True}, 'truncation.max_terms: 10 conflicts with "gradient"'),
        ({"resources": {"partition_capacity": 5}}, "max_terms: 10 conflicts with resources.partition_capacity"),
        (
            {"circuit": {"layers": [*JOB["circuit"]["layers"], [NOISE]]}},
            "truncation.max_terms: 10 requires a unitary circuit, but circuit.layers[1] contains noise",
        ),
        ({"prepare": {"gates": [NOISE]}}, "truncation.max_terms: 10 requires a unitary circuit"),
    ],
)
def test_invalid_budget_job_names_its_fields(run_job_text, fields, message):
    process = run_job_text(json.dumps(JOB | fields))
    assert (process.returncode, process.stdout) == (2, "")
    assert message in process.stderr
