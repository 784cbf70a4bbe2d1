import io
import json
import math
import subprocess

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import Operator, PauliList, SparsePauliOp


def test_export_loads_into_qiskit_as_the_heisenberg_operator(run_job):
    circuit = QuantumCircuit(3)
    circuit.h(0)
    circuit.ry(0.4, 1)
    circuit.cx(0, 2)
    circuit.rzz(0.7, 1, 2)
    circuit.s(2)
    circuit.rx(1.1, 0)
    job = {
        "qubits": 3,
        "circuit": {"qasm_source": qasm2.dumps(circuit)},
        "observable": [{"pauli": "Y0 X2", "coefficient": 0.5}, {"pauli": "I", "coefficient": 2}],
        "initial_states": ["000"],
        "truncation": {"cutoff": 0},
    }
    data = run_job(job, subcommand="export")
    unitary = Operator(circuit).data
    expected = unitary.conj().T @ SparsePauliOp(["XIY", "III"], [0.5, 2]).to_matrix() @ unitary
    assert SparsePauliOp.from_sparse_list(data["terms"], data["qubits"]).to_matrix() == pytest.approx(expected)


def test_largest_terms_of_a_selected_point(run_job, run_command, build_hubbard_job, tmp_path):
    job = build_hubbard_job(cutoff=[1e-2, 1e-3])
    terms = run_job(job, "--point", 1, subcommand="export")["terms"]
    assert len(terms) == run_job(job)["points"][1]["steps"][-1]["term_count"]

    path = tmp_path / "operator.json"
    run_command("export", "-", "--point", 1, "--largest", 20, "--output", path, job=job)
    largest = json.loads(path.read_text())["terms"]
    assert [abs(term[2]) for term in largest] == sorted((abs(term[2]) for term in terms), reverse=True)[:20]
    assert all(term in terms for term in largest)


@pytest.mark.parametrize("options", [(), ("--largest", 50)])
def test_npy_file_has_the_terms_of_the_json_document(run_job, run_command, tmp_path, options):
    model = {"type": "hubbard", "size": [5, 7], "interaction": 4, "time_step": 0.1, "steps": 3}
    job = {"model": model, "observable": {"quantity": "density", "site": 17}, "truncation": {"cutoff": 1e-3}}
    path = tmp_path / "operator.npy"
    run_command("export", "-", *options, "--output", path, job=job)
    records = np.load(path)
    z, x = (np.unpackbits(records[field], axis=1, count=70, bitorder="little") for field in "zx")
    operator = SparsePauliOp(PauliList.from_symplectic(z, x), records["coefficient"])
    expected = run_job(job, *options, subcommand="export")["terms"]
    assert sorted([letters, qubits, value.real] for letters, qubits, value in operator.to_sparse_list()) == sorted(
        expected
    )


def test_npy_on_standard_output_is_not_escaped(binary):
    # The bytes of these X components are the UTF-8 encoding of a control character.
    job = {
        "qubits": 16,
        "circuit": {"gates": []},
        "observable": [{"pauli": "X1 X6 X7 X8 X15", "coefficient": 0.5}],
        "initial_states": ["0" * 16],
        "truncation": {"cutoff": 0},
    }
    output = subprocess.check_output([binary, "export", "-", "--quiet", "--format=npy"], input=json.dumps(job).encode())
    (record,) = np.load(io.BytesIO(output))
    assert (bytes(record["x"]), bytes(record["z"]), record["coefficient"]) == (b"\xc2\x81", b"\0\0", 0.5)


def test_unwritable_output_path_is_reported_before_the_run(run_command, build_hubbard_job, tmp_path):
    path = tmp_path / "missing/operator.json"
    process = run_command("export", "-", "--output", path, job=build_hubbard_job(), exit_code=1)
    assert process.stderr == f"paulimesh: cannot write {path}: No such file or directory\n"


def test_exported_point_has_the_circuit_of_its_output_step(run_job):
    model = {"type": "ising", "size": [1, 4], "coupling": {"parameter": "j"}, "field": {"values": [0.5, 1, 2]}}
    job = {
        "model": model | {"time_step": 0.1, "steps": 3, "output_steps": [0, 1, 3]},
        "parameters": [{"j": 1}, {"j": 2}],
        "initial_states": ["0000"],
        "observable": {"quantity": "spin", "site": 1},
        "truncation": {"cutoff": 1e-6},
    }
    for index, point in enumerate(run_job(job)["points"]):
        terms = run_job(job, "--point", index, subcommand="export")["terms"]
        assert len(terms) == point["steps"][-1]["term_count"]
        assert sum(term[2] for term in terms if set(term[0]) == {"Z"}) == pytest.approx(point["values"][0][0])


@pytest.mark.parametrize("is_preparation", [False, True])
@pytest.mark.parametrize("state", ["0", "1"])
def test_exported_operator_includes_an_initial_reset(run_job, state, is_preparation):
    circuit = {"qasm_source": "input float a; qubit q; reset q; rx(a) q;"}
    # Noise makes a preparation part of the circuit. This channel commutes with the observable.
    preparation = {"gates": [circuit, {"noise": "pauli", "errors": [{"pauli": "Z0", "probability": 0.1}]}]}
    job = {
        "qubits": 1,
        **({"prepare": preparation, "circuit": {"gates": []}} if is_preparation else {"circuit": circuit}),
        "parameters": [{"a": 0.3}],
        "gradient": True,
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": [state],
        "truncation": {"cutoff": 0},
    }
    assert run_job(job, subcommand="export")["terms"] == [["", [], pytest.approx(math.cos(0.3))]]


def test_exported_pairing_operator_has_the_phase_of_the_interaction(run_job):
    job = {
        "model": {"type": "hubbard", "size": [1, 1], "interaction": 4, "time_step": 0.1, "steps": 2},
        "observable": [{"pauli": "X0 X1", "coefficient": 0.5}, {"pauli": "Y0 Y1", "coefficient": -0.5}],
        "truncation": {"cutoff": 0},
    }
    matrix = SparsePauliOp.from_sparse_list(run_job(job, subcommand="export")["terms"], 2).to_matrix()
    assert matrix[3, 0] == pytest.approx(complex(math.cos(0.8), math.sin(0.8)))
