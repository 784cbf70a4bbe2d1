"""Runs each reproduction of a bug in private network, mount and PID namespaces. docs/development.md has the format."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import tomllib
from daemon_logs import LOG_DIRECTORY_VARIABLE

FAULTS_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = FAULTS_DIRECTORY.parents[1]
HEADER_PATTERN = re.compile(r"# Bug (\d+): (open|fixed)(, slow)?\n(?:# Arguments: (.*)\n)?")
# The triggers of the other directories depend on timing, so the script of an open bug can pass.
DETERMINISTIC_DIRECTORIES = {"connectors", "engine", "physics"}
NAMESPACE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
TIMEOUT_SECONDS = 1200
TIMEOUT_EXIT_CODE = 124  # As of timeout(1).
# SIGINT makes a script that hangs print its traceback. Logs on its private mounts exist only in its namespace.
INIT_SCRIPT = f"""ip link set lo up
timeout --foreground --signal=INT --kill-after=30 {TIMEOUT_SECONDS} "$@"
exit_code=$?
[ $exit_code = 0 ] || (cd "$TMPDIR" && timeout --signal=KILL 20 find . -name '*.log' -type f -size -30M \\
  -exec cp --parents --no-clobber --target-directory="${LOG_DIRECTORY_VARIABLE}" {{}} +) 2>/dev/null
exit $exit_code"""
SUMMARY_LINE_COUNT = 8
SUMMARY_LINE_LENGTH = 400
PROPERTIES = tomllib.loads((FAULTS_DIRECTORY / "script_properties.toml").read_text())
OTHER_BINARY_VARIABLE = "PAULIMESH_OTHER_BINARY"


def get_script_name(path):
    return f"{path.parent.name}/{path.stem}"


def read_headers():
    """Return {path: match of HEADER_PATTERN} of the scripts, with the longest-running ones first."""
    paths = sorted(FAULTS_DIRECTORY.glob("*/*.py"))
    paths.sort(key=lambda path: -PROPERTIES["duration_seconds"].get(get_script_name(path), 0))
    return {path: header for path in paths if (header := HEADER_PATTERN.match(path.read_text()))}


def list_scripts():
    for path, header in read_headers().items():
        number, state, slow_suffix, arguments = header.groups()
        name = get_script_name(path)
        marks = [pytest.mark.slow] if slow_suffix else []
        if name in PROPERTIES["realtime"] + PROPERTIES["exclusive"]:
            marks.append(pytest.mark.realtime)
        if name in PROPERTIES["exclusive"]:
            marks.append(pytest.mark.exclusive)
        yield pytest.param(path, (arguments or "").split(), state == "open", marks=marks, id=f"{number}-{name}")


def has_symptom(exit_code, output, symptom_pattern):
    """Return whether a script has exited with 1 after printing `symptom_pattern`, and has raised no later exception."""
    match = re.search(symptom_pattern, output, re.MULTILINE)
    return exit_code == 1 and match is not None and "Traceback (most recent call last)" not in output[match.end() :]


def summarize_output(output):
    """Return the last lines of `output` as one line, in reverse order, so that a truncation keeps the verdict."""
    lines = [line.strip().replace(f"{FAULTS_DIRECTORY}/", "") for line in output.splitlines() if line.strip(" ^~")]
    return " <- ".join(line[:SUMMARY_LINE_LENGTH] for line in reversed(lines[-SUMMARY_LINE_COUNT:]))


def test_summary_starts_with_the_last_line_of_the_output():
    output = f'started\n  File "{FAULTS_DIRECTORY}/a/b.py", line 2\n    assert x\n           ^\nAssertionError\n\n'
    assert summarize_output(output) == 'AssertionError <- assert x <- File "a/b.py", line 2 <- started'


@pytest.mark.parametrize(
    ("exit_code", "output", "expected"),
    [
        (1, "started\nFAULT: 2 crashes\n", True),
        (1, "Traceback (most recent call last):\nImportError: no module\n", False),
        (1, "FAULT: 2 crashes\nTraceback (most recent call last):\nOSError: unmount failed\n", False),
        (1, "FAULT: the cluster did not start\n", False),
        (137, "FAULT: 2 crashes\n", False),
    ],
)
def test_only_the_symptom_is_an_expected_failure(exit_code, output, expected):
    assert has_symptom(exit_code, output, r"^FAULT: \d+ crashes") == expected


def test_properties_cover_open_bugs_and_name_existing_realtime_scripts():
    states = {get_script_name(path): header[2] for path, header in read_headers().items()}
    assert [name for name, state in states.items() if state == "open" and name not in PROPERTIES["symptoms"]] == []
    assert [name for name in PROPERTIES["realtime"] + PROPERTIES["exclusive"] if name not in states] == []


def test_each_file_is_a_script_with_a_header_or_an_imported_module():
    texts = {path.stem: path.read_text() for path in FAULTS_DIRECTORY.glob("*/*.py")}
    modules = {name for text in texts.values() for name in re.findall(r"^from (\w+) import", text, re.MULTILINE)}
    assert [name for name, text in texts.items() if name not in modules and not HEADER_PATTERN.match(text)] == []


@pytest.mark.parametrize(("path", "arguments", "is_open"), list(list_scripts()))
def test_fault_script(path, arguments, is_open, capfd, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("namespaces and loop devices need root")
    other_binary = Path(os.environ["PAULIMESH_BINARY"]).with_name("paulimesh_other_release")
    if OTHER_BINARY_VARIABLE in path.read_text() and not other_binary.exists():
        pytest.skip(f"{other_binary} does not exist; `make test-faults` builds it")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chmod(directory, 0o1777)  # Some scripts act as a user other than root.
        environment = os.environ | {
            OTHER_BINARY_VARIABLE: str(other_binary),
            LOG_DIRECTORY_VARIABLE: str(tmp_path),
            "TMPDIR": directory,
            "OMP_NUM_THREADS": "2",
            "PYTHONPATH": f"{FAULTS_DIRECTORY}:{REPOSITORY_DIRECTORY / 'python'}",
        }
        command = [*NAMESPACE_COMMAND, "bash", "-c", INIT_SCRIPT, "init", sys.executable, "-B", "-u", path, *arguments]
        try:
            # A session is a scheduler autogroup. In that of make, the script would share the weight of one daemon with
            # all other stages.
            exit_code = subprocess.call(
                command,
                cwd=REPOSITORY_DIRECTORY,
                env=environment,
                stderr=subprocess.STDOUT,
                timeout=TIMEOUT_SECONDS + 60,
                start_new_session=True,
            )
        except subprocess.TimeoutExpired:
            exit_code = TIMEOUT_EXIT_CODE
    output = capfd.readouterr().out
    print(output)
    if is_open and has_symptom(exit_code, output, PROPERTIES["symptoms"][get_script_name(path)]):
        pytest.xfail("the bug is open")
    if exit_code != 0:
        raise AssertionError(f"exit code {exit_code}: {summarize_output(output)}")
    assert not (is_open and path.parent.name in DETERMINISTIC_DIRECTORIES), "the script passes, so its bug is fixed"
