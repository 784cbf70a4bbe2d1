"""Arguments, output paths and the terminal's tables."""

import json
import os
import pty
import subprocess
import sys
from pathlib import Path

import pytest

JOB = {
    "qubits": 1,
    "circuit": {"gates": [{"pauli": "X0", "parameter": "a"}], "repeat": 5},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0"],
    "truncation": {"cutoff": 0},
    "parameters": [{"a": 0.01 * index} for index in range(12)],
}


def export_terms(run_command, *options):
    return sorted(json.loads(run_command("export", "-", *options, job=JOB).stdout)["terms"])


@pytest.mark.parametrize("text", ["010", "1e1", "10.0", "+10", " 10"])
def test_integers_are_decimal(run_command, text):
    assert export_terms(run_command, "--point", text, "--threads", "08") == export_terms(run_command, "--point", 10)


@pytest.mark.parametrize("text", ["0x8", "1.5", "-1", "", "1e30", "18446744073709551617", "nan"])
def test_other_text_is_no_integer(run_command, text):
    assert "--point" in run_command("export", "-", f"--point={text}", job=JOB, exit_code=2).stderr


def test_timeout_is_finite(run_command):
    assert "--timeout" in run_command("jobs", "--timeout", "nan", exit_code=2).stderr


def test_empty_value_leaves_the_next_argument(run_command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert len(export_terms(run_command, "--point=3", "--output=", "--largest=1")) == 1
    run_command("export", "-", "--output", "--largest=", job=JOB)
    assert [path.name for path in tmp_path.iterdir()] == ["--largest="]


@pytest.mark.parametrize("path", ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", "link"])
def test_output_to_a_descriptor_continues_at_its_offset(binary, tmp_path, path):
    (tmp_path / "link").symlink_to("/dev/stdout")
    with (tmp_path / "log").open("wb", buffering=0) as log:
        log.write(b"first\n")
        command = [binary, "export", "-", "--quiet", "--output", path]
        subprocess.run(command, input=json.dumps(JOB).encode(), stdout=log, cwd=tmp_path, check=True)
        log.write(b"last\n")
    text = (tmp_path / "log").read_text()
    assert (text[:6], text[-5:]) == ("first\n", "last\n")
    assert json.loads(text[6:-5])["terms"]


def test_output_keeps_a_dangling_link_and_the_job_file(run_command, tmp_path):
    link, job_path = tmp_path / "link", tmp_path / "job.json"
    link.symlink_to("target")
    job_path.write_text(json.dumps(JOB))
    run_command("export", job_path, "--output", link)
    assert link.is_symlink()
    assert json.loads((tmp_path / "target").read_text())["terms"]
    run_command("export", job_path, "--output", job_path, exit_code=2)
    assert json.loads(job_path.read_text()) == JOB


def test_help_reports_a_full_disk(binary):
    with open("/dev/full", "w") as output:
        assert subprocess.run([binary, "--help"], stdout=output, stderr=subprocess.DEVNULL).returncode == 1


def test_plot_reads_no_settings_of_the_current_directory(binary, run_job, tmp_path):
    (tmp_path / "result.json").write_text(json.dumps(run_job(JOB)))
    (tmp_path / "matplotlibrc").write_text('savefig.facecolor: "#abcdef"\n')
    environment = os.environ | {
        "PAULIMESH_PYTHON": sys.executable,
        "PYTHONPATH": str(Path(__file__).resolve().parents[2] / "python"),
    }
    command = [binary, "plot", "result.json", "--kind", "terms", "--output", "plot.svg"]
    subprocess.run(command, cwd=tmp_path, env=environment, check=True)
    assert "#abcdef" not in (tmp_path / "plot.svg").read_text()


def test_table_labels_output_steps(binary):
    job = JOB | {"circuit": JOB["circuit"] | {"output_steps": [0, 4]}, "parameters": [{"a": 0.1}]}
    job["truncation"] = {"cutoff": [1e-3, 0]}
    master_descriptor, slave_descriptor = pty.openpty()
    subprocess.run([binary, "run", "-", "--quiet"], input=json.dumps(job).encode(), stdout=slave_descriptor, check=True)
    text = ""
    while "succeeded" not in text:
        text += os.read(master_descriptor, 4096).decode()
    os.close(master_descriptor)
    os.close(slave_descriptor)
    assert [line.split()[0] for line in text.splitlines() if line[:1].isdigit()] == ["0", "4"] * 3


def test_check_qasm_has_a_memory_limit(run_command, tmp_path):
    path = tmp_path / "definition.qasm"
    path.write_text("qubit q; gate long_gate a {" + "h a;" * 2_000_000 + "}")
    assert "--memory" in run_command("check-qasm", path, "--memory", "32MiB", exit_code=3).stderr
