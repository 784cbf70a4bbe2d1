import json

import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import Operator, SparsePauliOp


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


def test_unwritable_output_path_is_reported_before_the_run(run_command, build_hubbard_job, tmp_path):
    path = tmp_path / "missing/operator.json"
    process = run_command("export", "-", "--output", path, job=build_hubbard_job(), exit_code=1)
    assert process.stderr == f"paulimesh: cannot write {path}: No such file or directory\n"
