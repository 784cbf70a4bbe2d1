"""Builds the wheel and the Debian package, and uses them outside the checkout."""

import json
import os
import re
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("PAULIMESH_BINARY", REPOSITORY_DIRECTORY / "build/bin/paulimesh")).parents[1]
CLEAN_ENVIRONMENT = {
    name: value for name, value in os.environ.items() if not name.startswith(("PAULIMESH_", "PYTHON", "MPL"))
}
# With the main build's compiler name and relative paths, ccache reuses its object files.
CLEAN_ENVIRONMENT |= {"CXX": os.environ.get("CXX", "c++"), "CMAKE_CXX_COMPILER_LAUNCHER": "ccache"}
HUBBARD_JOB = {
    "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.025, "steps": 20},
    "observable": [{"pauli": "Z78", "coefficient": 1}],
    "truncation": {"cutoff": 1e-4},
}
EXPECTED_VALUE = pytest.approx(-0.25577, abs=2e-3)


def run_command(*command, directory, **variables):
    environment = CLEAN_ENVIRONMENT | {name: str(value) for name, value in variables.items()}
    return subprocess.run(command, cwd=directory, env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout


def assert_installation_works(command, python, directory, **variables):
    def run_in_directory(*arguments):
        return run_command(*arguments, directory=directory, **variables)

    (directory / "job.json").write_text(json.dumps(HUBBARD_JOB))
    output = run_in_directory(command, "run", "job.json")
    assert json.loads(output)["points"][0]["values"][0][-1] == EXPECTED_VALUE

    (directory / "result.json").write_text(output)
    run_in_directory(command, "plot", "result.json", "--output", "plot.png")
    assert (directory / "plot.png").read_bytes().startswith(b"\x89PNG")

    script = "import paulimesh; print(paulimesh.run('job.json').values[0, 0, -1], paulimesh.__file__)"
    value, package_path = run_in_directory(python, "-c", script).split(maxsplit=1)
    assert float(value) == EXPECTED_VALUE
    assert Path(package_path).is_relative_to(directory)


def assert_has_licenses(directory, *packages):
    for package in ("libboost1.81-dev", "libcli11-dev", "nlohmann-json3-dev", "tao-pegtl-dev", *packages):
        assert "Copyright" in (directory / f"{package}.txt").read_text()
    assert "Apache License" in (directory / "common-licenses/Apache-2.0").read_text()


def create_environment(directory):
    """Return the interpreter of a new virtual environment, which shares NumPy and Matplotlib with this one."""
    run_command(sys.executable, "-m", "venv", "--without-pip", "environment", directory=directory)
    (package_directory,) = directory.glob("environment/lib/*/site-packages")
    (package_directory / "shared.pth").write_text(sysconfig.get_path("purelib"))
    return directory / "environment/bin/python"


def test_wheel(tmp_path):
    pip_wheel = [sys.executable, "-m", "pip", "wheel", "--no-deps", REPOSITORY_DIRECTORY]
    run_command(*pip_wheel, directory=tmp_path, CCACHE_BASEDIR=REPOSITORY_DIRECTORY)
    python = create_environment(tmp_path)
    run_command(python, "-m", "pip", "install", *tmp_path.glob("paulimesh-*.whl"), directory=tmp_path)
    assert_installation_works(python.with_name("paulimesh"), python, tmp_path)

    (binary,) = tmp_path.glob("environment/lib/*/site-packages/paulimesh/bin/paulimesh")
    library_paths = map(Path, re.findall(r"=> (\S+)", run_command("ldd", binary, directory=tmp_path)))
    system_libraries = {path.name for path in library_paths if not path.is_relative_to(tmp_path)}
    assert system_libraries <= {"libc.so.6", "libm.so.6"}
    assert_has_licenses(binary.parents[1] / "licenses", "libssl3", "libstdc++6", "libzstd1")


def test_git_url(tmp_path):
    python = create_environment(tmp_path)
    pip_install = [python, "-m", "pip", "install", f"git+{REPOSITORY_DIRECTORY.as_uri()}"]
    run_command(*pip_install, directory=tmp_path, TMPDIR=tmp_path, CCACHE_BASEDIR=tmp_path)
    assert_installation_works(python.with_name("paulimesh"), python, tmp_path)


def test_debian_package(tmp_path):
    run_command("cpack", "--config", BUILD_DIRECTORY.resolve() / "CPackConfig.cmake", directory=tmp_path)
    (package,) = tmp_path.glob("paulimesh_*.deb")
    assert "Inst paulimesh" in run_command(
        "apt-get", "install", "--simulate", "--reinstall", package, directory=tmp_path
    )

    # Extracted and not installed, so that the test needs no privileges and leaves the machine unchanged.
    run_command("dpkg-deb", "--extract", package, "root", directory=tmp_path)
    prefix = tmp_path / "root/usr"
    assert_has_licenses(prefix / "share/doc/paulimesh/licenses")
    variables = {"PATH": f"{prefix}/bin:/usr/bin:/bin", "PYTHONPATH": prefix / "lib/python3/dist-packages"}
    # Debian's Matplotlib conflicts with the Boost headers of the build, so the plot uses this interpreter's.
    assert_installation_works("paulimesh", "python3", tmp_path, PAULIMESH_PYTHON=sys.executable, **variables)

    unit = (prefix / "lib/systemd/system/paulimesh.service").read_text().replace("=/usr/bin/", f"={prefix}/bin/")
    (tmp_path / "paulimesh.service").write_text(unit)
    run_command("systemd-analyze", "verify", "--recursive-errors=no", "./paulimesh.service", directory=tmp_path)
    start_command = re.search(r"^ExecStart=(.*)", unit, re.MULTILINE)[1].split()
    assert "machine start" in run_command(*start_command, "--help", directory=tmp_path)
