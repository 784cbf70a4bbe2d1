"""Error bars of Heisenberg correlators with small time steps, whose truncated branches add coherently."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

Document = dict[str, Any]
RunJob = Callable[..., Document]

SOURCE = 6
TWO_TIME_CORRELATOR = {"correlator": "spin", "source": SOURCE, "probes": "all"}
CONNECTED_CORRELATION = {"quantity": "spin_correlation", "sites": [SOURCE, "all"], "connected": True}
PLAIN_CORRELATION = {"quantity": "spin_correlation", "sites": [SOURCE, 1]}
# The 3x4 torus, in the order of a step's layers.
BONDS = [(site, site - site % 4 + (site + 1) % 4) for parity in (0, 1) for site in range(parity, 12, 2)]
BONDS += [(site, (site + 4) % 12) for site in range(12)]
NEEL_BITS = tuple((site // 4 + site) % 2 for site in range(12))


def compute_expected_values(observable: Document, time_step: float, step_count: int) -> NDArray[np.float64]:
    """Return the exact values in the Neel state, indexed by [probe, step]."""
    spins = 0.5 - np.indices([2] * 12).reshape(12, -1)
    state = np.zeros([2] * 12, complex)
    state[NEEL_BITS] = 1
    columns = []
    for _ in range(step_count):
        for first, second in BONDS:  # The product of two spins is SWAP / 2 - 1 / 4.
            state = np.cos(time_step / 2) * state - 1j * np.sin(time_step / 2) * state.swapaxes(first, second)
        probabilities = abs(state.ravel()) ** 2
        means = spins @ probabilities
        if "correlator" in observable:
            columns.append(means[SOURCE] * (0.5 - np.array(NEEL_BITS)))
        else:
            moments = spins @ (spins[SOURCE] * probabilities)
            columns.append(moments - observable.get("connected", False) * means[SOURCE] * means)
    return np.transpose(columns)


def check_error_bars(
    run_job: RunJob, observable: Document, time_step: float, step_count: int, settings: Document
) -> list[Document]:
    """Assert that the bars of the finest cutoff cover the errors, and are not far larger. Return its points."""
    model = {"type": "heisenberg", "size": [3, 4], "boundary": "periodic", "time_step": time_step, "steps": step_count}
    points = run_job({"model": model, "initial_states": ["neel"], "observable": observable} | settings)["points"]
    min_cutoff = min(point["cutoff"] for point in points)
    points = [point for point in points if point["cutoff"] == min_cutoff]
    probes = [point["correlator"]["probe"][0] for point in points]
    expected_values = compute_expected_values(observable, time_step, step_count)[probes]
    errors = abs([point["estimates"][0] for point in points] - expected_values)
    bars = np.array([point["errors"][0] for point in points])
    assert (errors / bars).max() <= 1
    assert bars.max() < 30 * errors.max()
    return points


@pytest.mark.parametrize(("time_step", "step_count", "tolerance"), [(0.025, 10, 5e-4), (0.01, 35, 1e-3)])
def test_tolerance_is_met_only_within_the_error_bars(
    run_job: RunJob, time_step: float, step_count: int, tolerance: float
) -> None:
    """Five successive cutoffs lose the same branches, so their values agree."""
    points = check_error_bars(
        run_job, TWO_TIME_CORRELATOR, time_step, step_count, {"accuracy": {"tolerance": tolerance}}
    )
    assert {point["stop_reason"] for point in points} == {"tolerance"}


@pytest.mark.parametrize(
    ("observable", "cutoff"),
    [(TWO_TIME_CORRELATOR, 2.5e-7), (CONNECTED_CORRELATION, 1e-6), (PLAIN_CORRELATION, 2.5e-7)],
    ids=["two_time", "connected", "plain"],
)
def test_error_bars_do_not_vanish_with_the_time_step(run_job: RunJob, observable: Document, cutoff: float) -> None:
    check_error_bars(run_job, observable, 0.002, 100, {"truncation": {"cutoff": [4 * cutoff, 2 * cutoff, cutoff]}})


def test_error_bars_cover_losses_below_the_rounding_error_of_the_norm(run_job: RunJob) -> None:
    check_error_bars(run_job, TWO_TIME_CORRELATOR, 1e-4, 400, {"truncation": {"cutoff": [4e-10, 2e-10, 1e-10]}})
