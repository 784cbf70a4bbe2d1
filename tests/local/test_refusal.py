import pytest


def assert_operator_is_unchanged(run_job, build_hubbard_job, refused, cutoff):
    """Compare the refused point with a job that ends at the layer that the error names."""
    error = refused["error"]
    assert (refused["state"], error["code"]) == ("refused", "capacity_exceeded")
    assert error["layer"] > 0
    (expected,) = run_job(build_hubbard_job(step_count=error["layer"] // 5, cutoff=cutoff))["points"]
    assert refused["points"][error["point"]].items() >= (expected | {"finished": False}).items()


@pytest.fixture
def limited_job(build_hubbard_job):
    return build_hubbard_job() | {"resources": {"partitions": 4, "partition_capacity": 500}}


def test_partition_capacity_refusal_keeps_the_operator(run_job, build_hubbard_job, limited_job):
    refused = run_job(limited_job, exit_code=3)
    assert_operator_is_unchanged(run_job, build_hubbard_job, refused, 1e-3)
    error = refused["error"]
    assert error["term_count"] <= error["capacity"] == 500 < error["required_count"]
    assert str(error["required_count"]) in error["message"]
    assert run_job(limited_job, threads=5, exit_code=3)["error"] == error


def test_refusal_of_one_point_keeps_the_others(run_job, build_hubbard_job, limited_job):
    limited_job["truncation"]["cutoff"] = [1e-3, 3e-2]
    refused = run_job(limited_job, exit_code=3)
    assert_operator_is_unchanged(run_job, build_hubbard_job, refused, 1e-3)
    assert refused["points"][1].items() >= run_job(build_hubbard_job(cutoff=3e-2))["points"][0].items()


def test_memory_refusal_keeps_the_operator(run_job, build_hubbard_job):
    refused = run_job(build_hubbard_job(step_count=20, cutoff=1e-6), "--memory", "32MiB", exit_code=3)
    assert refused["error"]["kind"] == "memory"
    assert_operator_is_unchanged(run_job, build_hubbard_job, refused, 1e-6)


def test_memory_refusal_names_the_term_count_before_the_step(run_job):
    # Large angles end a window after each round, so the step has counted more terms when it runs out of memory.
    qubits = range(12)
    job = {
        "qubits": len(qubits),
        "circuit": {"layers": [[{"pauli": f"{letter}{qubit}", "angle": 0.7} for qubit in qubits] for letter in "ZX"]},
        "observable": [{"pauli": " ".join(f"Z{qubit}" for qubit in qubits), "coefficient": 1}],
        "initial_states": ["0" * len(qubits)],
        "truncation": {"cutoff": 0},
    }
    error = run_job(job, "--memory", "12MiB", exit_code=3)["error"]
    assert (error["kind"], error["layer"], error["term_count"]) == ("memory", 0, 1)


def test_memory_too_small_for_the_observable_is_refused_at_layer_0(run_job, build_hubbard_job):
    refused = run_job(build_hubbard_job(), "--memory", "100", exit_code=3)
    assert (refused["error"]["layer"], refused["points"][0]["steps"]) == (0, [])


def test_export_writes_the_refused_operator(run_job, build_hubbard_job, limited_job):
    layer = run_job(limited_job, exit_code=3)["error"]["layer"]
    expected = run_job(build_hubbard_job(step_count=layer // 5), subcommand="export")
    assert sorted(run_job(limited_job, subcommand="export", exit_code=3)["terms"]) == sorted(expected["terms"])


def test_refusal_of_a_tolerance_job_names_a_layer_of_the_circuit(run_job):
    """Bug 1123."""
    layer_count = 8
    job = {
        "model": {"type": "ising", "size": [3, 4], "field": 1, "time_step": 0.2, "steps": 4},
        "initial_states": ["0" * 12],
        "observable": {"quantity": "spin", "site": 5},
        "resources": {"partitions": 1, "partition_capacity": 3000},
        "accuracy": {"tolerance": 1e-5},
    }
    result = run_job(job, exit_code=3)
    assert 0 < result["error"]["layer"] < layer_count
    assert f"layer {result['error']['layer']}" in result["error"]["message"]
    assert "previous_level_layer_count" not in result["statistics"]
