import pytest

from benchmarks.workloads import build_job


@pytest.mark.large
@pytest.mark.parametrize(("name", "cutoff"), [("heisenberg", 3e-4), ("hubbard_chain", 1.5e-4)])
def test_term_count_is_within_2x_from_pilots_100_times_smaller(run_job, name, cutoff):
    job = build_job(name, cutoff)
    term_count = run_job(job)["statistics"]["peak_term_count"]
    estimate = run_job(job, "--pilot-terms", term_count // 100, "--pilot-seconds", 600, subcommand="estimate")
    assert estimate["pilots"][-1]["peak_term_count"] < term_count / 70
    assert 0.5 <= estimate["peak_term_count"] / term_count <= 2


def test_small_job_is_measured_at_its_finest_cutoff(run_job, build_hubbard_job):
    job = build_hubbard_job(cutoff=[1e-2, 1e-3])
    estimate = run_job(job, subcommand="estimate")
    assert (estimate["method"], estimate["cutoff"]) == ("measured", 1e-3)
    assert estimate["peak_term_count"] == run_job(job)["statistics"]["peak_term_count"]


def test_exact_job_that_saturates_is_measured(run_job):
    estimate = run_job(build_job("hubbard_2x2"), subcommand="estimate")
    assert (estimate["method"], estimate["peak_term_count"]) == ("measured", 4096)


@pytest.mark.parametrize(("cutoff", "method"), [(0, "lower_bound"), (1e-9, "uncertain")])
def test_estimate_says_when_the_pilots_were_too_small(run_job, build_hubbard_job, cutoff, method):
    assert run_job(build_hubbard_job(cutoff=cutoff), "--pilot-terms", 5000, subcommand="estimate")["method"] == method


def test_pilots_stop_at_the_memory_limit(run_job, build_hubbard_job):
    estimate = run_job(build_hubbard_job(cutoff=1e-12), "--memory", "16MiB", subcommand="estimate")
    assert estimate["peak_memory_bytes"] > 16 << 20
    assert estimate["pilots"][-1]["peak_term_count"] < 1_000_000


@pytest.mark.parametrize(("memory", "exit_code"), [("100M", 3), ("400M", 0)])
def test_memory_includes_a_long_result(run_job, run_command, memory, exit_code):
    job = {
        "model": {"type": "ising", "size": [1, 2], "field": 0.7, "time_step": 0.1, "steps": 2000},
        "initial_states": [f"{index % 4:02b}" for index in range(1000)],
        "observable": {"quantity": "spin", "site": 1},
        "truncation": {"cutoff": 1e-2},
    }
    run_command("run", "-", "--memory", memory, job=job, exit_code=exit_code)
    assert run_job(job, "--memory", memory, subcommand="estimate")["fits_memory"] == (exit_code == 0)


def test_failure_of_the_first_pilot_names_the_limits(run_command, build_hubbard_job):
    assert "memory limit" in run_command("estimate", "-", "--memory", 100, job=build_hubbard_job(), exit_code=1).stderr
