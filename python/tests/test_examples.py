import re
import runpy
from pathlib import Path

import pytest
from matplotlib import pyplot as plt

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"


@pytest.fixture
def run_example(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield lambda name: runpy.run_path(EXAMPLE_DIRECTORY / name)
    plt.close("all")


def test_hubbard_quench(run_example):
    table = run_example("hubbard_quench.py")["table"]
    # S^z is -Z/2 of the site's spin-up qubit in the Neel quench, and the converged value of Z is -0.2229.
    assert table.values[-1, -1] == pytest.approx(0.2229 / 2, abs=3e-3)
    assert 5 < table.last_agreeing_step < 20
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
