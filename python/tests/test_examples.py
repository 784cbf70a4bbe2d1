import json
import os
import re
import runpy
import subprocess
import sys
from pathlib import Path

import pytest
from matplotlib import pyplot as plt

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
TUTORIAL_PAGE = EXAMPLE_DIRECTORY.parent / "docs/tutorial.md"


@pytest.fixture
def run_example(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield lambda name: runpy.run_path(EXAMPLE_DIRECTORY / name)
    plt.close("all")


def test_hubbard_quench(run_example):
    result = run_example("hubbard_quench.py")["result"]
    # S^z is -Z/2 of the site's spin-up qubit in the Neel quench, and the converged value of Z is -0.2229.
    assert abs(result.estimates[0, 0, -1] - 0.2229 / 2) <= result.errors[0, 0, -1] <= 5e-3
    assert Path("hubbard_quench.png").exists()


def test_variational_ising(run_example):
    variables = run_example("variational_ising.py")
    assert 0 < variables["optimum"].fun - variables["exact_energy"] < 1e-3 * abs(variables["exact_energy"])


def test_noisy_kicked_ising(run_example):
    run_example("noisy_kicked_ising.py")
    ideal, weak_noise, strong_noise = (line.get_ydata() for line in plt.gca().lines)
    assert all(ideal > weak_noise)
    assert all(weak_noise > strong_noise)
    assert Path("noisy_kicked_ising.png").exists()


def test_manual(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    blocks = re.findall(r"```python\n(.*?)```", (EXAMPLE_DIRECTORY.parent / "docs/python.md").read_text(), re.DOTALL)
    variables = {}
    exec("\n".join(blocks), variables)
    assert variables["pub_result"].data.evs[0] == pytest.approx(variables["result"].values[0, 0, 0])
    assert variables["optimum"].fun == pytest.approx(-1.5, abs=1e-6)


def test_tutorial(tmp_path):
    commands = "".join(re.findall(r"```sh\n(.*?)```", TUTORIAL_PAGE.read_text(), re.DOTALL))
    (job,) = re.findall(r"```json\n(.*?)```", TUTORIAL_PAGE.read_text(), re.DOTALL)
    (tmp_path / "doped.json").write_text(job)
    environment = os.environ | {
        "PATH": f"{Path(os.environ['PAULIMESH_BINARY']).parent}:{os.environ['PATH']}",
        "PAULIMESH_PYTHON": sys.executable,
    }
    script = f"trap 'paulimesh cluster down --directory demo' EXIT\n{commands}"
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, env=environment, check=True)
    local, remote = (json.loads((tmp_path / name).read_text()) for name in ("local.json", "remote.json"))
    assert local["points"] == remote["points"]
    assert local["points"][0]["trusted_repetitions"] == [6]
    assert local["points"][0]["estimates"][0][-1] == pytest.approx(0.214, abs=1e-3)
    assert (tmp_path / "doped.png").exists()
