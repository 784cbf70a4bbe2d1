import contextlib
import json
import math
import os
import pty
import re
import signal
import subprocess
from pathlib import Path

import pytest

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"

ROTATION_JOB = {
    "name": "rotation",
    "qubits": 1,
    "circuit": {"layers": [[{"pauli": "X0", "parameter": "theta"}], []], "repeat": 3},
    "observable": [{"pauli": "Z0", "coefficient": 2}],
    "initial_states": ["0", "1"],
    "truncation": {"cutoff": 0},
    "parameters": [{"theta": 0.3}],
    "gradient": True,
}


def read_terminal_output(binary, *arguments):
    controller, terminal = pty.openpty()
    output = b""
    with subprocess.Popen([binary, *arguments], stdout=terminal, stderr=subprocess.DEVNULL) as process:
        os.close(terminal)
        # Reading a pseudoterminal fails with EIO once the process has closed it.
        with contextlib.suppress(OSError):
            while chunk := os.read(controller, 4096):
                output += chunk
    os.close(controller)
    assert process.returncode == 0
    return output.decode()


def test_result_has_the_documented_fields(run_job):
    result = run_job(ROTATION_JOB)
    assert (result["format_version"], result["name"], result["state"]) == (1, "rotation", "succeeded")
    (point,) = result["points"]
    expected_values = [2 * math.cos(0.3 * repetition) for repetition in (1, 2, 3)]
    assert point["values"][0] == pytest.approx(expected_values, abs=1e-14)
    assert point["values"][1] == pytest.approx([-value for value in expected_values], abs=1e-14)
    assert point["gradients"][0] == {"theta": pytest.approx(-6 * math.sin(0.9), abs=1e-12)}
    assert [step["layer"] for step in point["steps"]] == [2, 4, 6]
    assert point["steps"][-1]["retained_norm_squared"] == pytest.approx(4)
    assert (point["parameters"], point["cutoff"], point["finished"]) == ({"theta": 0.3}, 0, True)
    assert result["statistics"].keys() >= {
        *("seconds", "peak_term_count", "peak_memory_bytes", "branch_count", "remote_branch_count"),
        *("wire_bytes", "max_worker_imbalance", "recovery_count"),
    }


@pytest.mark.parametrize("threads", [1, 3, 16])
def test_points_side_by_side_equal_separate_jobs(run_job, build_hubbard_job, threads):
    job = build_hubbard_job(step_count=4)
    job["model"]["interaction"] = {"parameter": "U"}
    terms = {"up": job.pop("observable"), "down": [{"pauli": "Z21", "coefficient": 1}]}
    observables = [{"name": name, "terms": terms[name]} for name in terms]
    cutoffs, points = [1e-2, 1e-3], [{"U": 1.0}, {"U": 4.0}]

    def compute_points(observables, cutoff, points, threads):
        fields = {"observables": observables, "truncation": {"cutoff": cutoff}, "parameters": points}
        return run_job(job | fields, threads=threads)["points"]

    expected = [
        compute_points([observable], cutoff, [point], 1)[0]
        for observable in observables
        for cutoff in cutoffs
        for point in points
    ]
    # A list of cutoffs adds the fields of the error estimates.
    combined = compute_points(observables, cutoffs, points, threads)
    assert [{key: point[key] for key in expected[0]} for point in combined] == expected


def test_convergence_table_matches_the_points(run_job, build_hubbard_job):
    job = build_hubbard_job()
    job["truncation"] = {"cutoff": [1e-2, 1e-3], "tolerance": 0.01}
    result = run_job(job)
    (table,) = result["convergence"]
    spreads = [abs(coarse - fine) for coarse, fine in zip(*(p["values"][0] for p in result["points"]), strict=True)]
    assert [step["spread"] for step in table["steps"]] == spreads
    assert table["last_agreeing_step"] == next(index for index, spread in enumerate(spreads) if spread > 0.01)


def test_terminal_gets_tables_unless_json_is_requested(binary, tmp_path, build_hubbard_job):
    path = tmp_path / "job.json"
    path.write_text(json.dumps(build_hubbard_job(step_count=2, cutoff=[1e-2, 1e-3])))
    point = json.loads(read_terminal_output(binary, "run", path, "--json"))["points"][0]
    text = read_terminal_output(binary, "run", path)
    value, fraction = point["values"][0][1], point["steps"][1]["retained_fraction"]
    assert re.search(rf"^2 +{value:.10f} +{100 * fraction:.4f}% ", text, re.MULTILINE)
    assert "not proof" in text


def test_gradient_example_prints_its_derivatives(binary):
    # On a ring of four qubits, the value is sin(2 gamma) sin(2 beta) / 2.
    text = read_terminal_output(binary, "run", EXAMPLES / "gradient_sweep.json")
    derivative = float(re.findall(r"^beta +(\S+)", text, re.MULTILINE)[0])
    assert derivative == pytest.approx(math.sin(2 * 0.2) * math.cos(2 * 0.3), abs=1e-9)


@pytest.mark.parametrize("name", ["hubbard", "hubbard_convergence"])
def test_example_succeeds_with_a_coarser_cutoff(run_job, name):
    job = json.loads((EXAMPLES / f"{name}.json").read_text())
    job.pop("accuracy", None)
    job["truncation"] = {"cutoff": [1e-2, 1e-3]}
    assert [point["finished"] for point in run_job(job)["points"]] == [True, True]


def test_progress_styles(run_command):
    assert run_command("run", "-", "--quiet", job=ROTATION_JOB).stderr == ""
    assert "layer 0/" in run_command("run", "-", job=ROTATION_JOB).stderr
    update = json.loads(run_command("run", "-", "--progress-json", job=ROTATION_JOB).stderr.splitlines()[0])
    assert (update["state"], update["layer"], update["point_count"]) == ("running", 0, 1)
    assert update["layer_count"] >= 6


def test_interrupt_stops_the_run_without_a_result(binary, tmp_path, build_hubbard_job):
    path = tmp_path / "job.json"
    path.write_text(json.dumps(build_hubbard_job(step_count=1000, cutoff=1e-6)))
    with subprocess.Popen(
        [binary, "run", path, "--progress-json", "--threads", "1", "--memory", "1GiB"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        # A process that a shell starts in the background inherits an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        process.stderr.readline()
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=60)[0] == b""
    assert process.returncode == -signal.SIGINT


def test_unwritable_output_is_a_failure(binary):
    with Path("/dev/full").open("w") as output:
        process = subprocess.run(
            [binary, "run", EXAMPLES / "gradient_sweep.json"], stdout=output, stderr=subprocess.PIPE
        )
    assert process.returncode == 1
    assert b"No space left" in process.stderr


@pytest.mark.parametrize(
    ("arguments", "job", "expected_message"),
    [
        (["run", "-"], ROTATION_JOB | {"truncation": {"cutof": 0}}, "cutof"),
        (["run", "missing.json"], None, "missing.json"),
        (["run", "-", "--memory", "4 apples"], ROTATION_JOB, "--memory"),
        (["run", "-", "--threads", "0"], ROTATION_JOB, "--threads"),
        (["run"], None, "JOB"),
        (["export", "-", "--point", "1"], ROTATION_JOB, "--point"),
        (["export", "-", "--largest", "-1"], ROTATION_JOB, "--largest"),
        (["frobnicate"], None, "frobnicate"),
    ],
)
def test_invalid_input_has_exit_code_2(run_command, arguments, job, expected_message):
    process = run_command(*arguments, job=job, exit_code=2)
    assert expected_message in process.stderr
    assert process.stdout == ""
