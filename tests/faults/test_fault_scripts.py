"""Runs each reproduction of a bug in private network, mount and PID namespaces. docs/development.md has the format."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

FAULTS_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = FAULTS_DIRECTORY.parents[1]
HEADER_PATTERN = re.compile(r"# Bug (\d+): (open|fixed)(, slow)?\n(?:# Arguments: (.*)\n)?")
# The triggers of the other directories depend on timing, so the script of an open bug can pass.
DETERMINISTIC_DIRECTORIES = {"connectors", "engine", "physics"}
NAMESPACE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
INIT_COMMAND = ["bash", "-c", 'ip link set lo up; "$@"; exit $?', "init"]
TIMEOUT_SECONDS = 1200
RELEASE_VARIABLES = {
    f"PAULIMESH_{commit.upper()}_BINARY": str(REPOSITORY_DIRECTORY / "build-releases" / commit / "bin/paulimesh")
    for commit in ("09dfcf8", "313fcf2", "34befef")
}


def list_scripts():
    for path in sorted(FAULTS_DIRECTORY.glob("*/*.py")):
        if not (header := HEADER_PATTERN.match(path.read_text())):
            continue
        number, state, slow_suffix, arguments = header.groups()
        marks = [pytest.mark.slow] if slow_suffix else []
        if state == "open":
            is_strict = path.parent.name in DETERMINISTIC_DIRECTORIES
            marks.append(pytest.mark.xfail(reason=f"bug {number}", strict=is_strict))
        yield pytest.param(path, (arguments or "").split(), marks=marks, id=f"{number}-{path.parent.name}/{path.stem}")


def test_each_file_is_a_script_with_a_header_or_an_imported_module():
    texts = {path.stem: path.read_text() for path in FAULTS_DIRECTORY.glob("*/*.py")}
    modules = {name for text in texts.values() for name in re.findall(r"^from (\w+) import", text, re.MULTILINE)}
    assert [name for name, text in texts.items() if name not in modules and not HEADER_PATTERN.match(text)] == []


@pytest.mark.parametrize(("path", "arguments"), list(list_scripts()))
def test_fault_script(path, arguments):
    if os.geteuid() != 0:
        pytest.skip("namespaces and loop devices need root")
    for name, default_path in RELEASE_VARIABLES.items():
        if name in path.read_text() and not Path(os.environ.get(name, default_path)).exists():
            pytest.skip(f"{name} does not exist; `make test-faults` builds it from the history")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chmod(directory, 0o1777)  # Some scripts act as a user other than root.
        environment = (
            RELEASE_VARIABLES
            | os.environ
            | {
                "TMPDIR": directory,
                "OMP_NUM_THREADS": "2",
                "PYTHONPATH": f"{FAULTS_DIRECTORY}:{REPOSITORY_DIRECTORY / 'python'}",
            }
        )
        command = [*NAMESPACE_COMMAND, *INIT_COMMAND, sys.executable, "-B", "-u", path, *arguments]
        process = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, env=environment, timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0
