"""Gradients with noise on several workers, and through a crash."""

from cluster_jobs import choose_repeat, compute_reference, distribute_job, make_chain_job
from job_scenarios import assert_job_recovers, submit_and_kill_worker


def make_noisy_gradient_job(repeat):
    job = make_chain_job(repeat=repeat, parameters=[{"field": 0.9}], gradient=True)
    layers = job["circuit"]["layers"]
    for gate in layers[-1]:
        gate.update(parameter="field", scale=gate.pop("angle"))
    damping = {"noise": "amplitude_damping", "qubits": list(range(job["qubits"])), "gamma": 1e-4}
    layers.append([damping, {"noise": "depolarizing", "qubits": [0, 1], "probability": 1e-4}])
    return job


def test_tolerance_equals_local_run(shared_cluster):
    job = distribute_job(make_noisy_gradient_job(3), 3) | {"accuracy": {"tolerance": 0.05}}
    del job["truncation"]
    points = shared_cluster.wait_for_result(shared_cluster.submit_job(job))["points"]
    assert points == compute_reference(job)["points"]
    assert all(0 < errors["field"] <= 0.05 for errors in points[0]["gradient_errors"])


def test_gradient_survives_a_killed_worker(start_cluster):
    cluster = start_cluster(3)
    job = distribute_job(make_noisy_gradient_job(choose_repeat(seconds=0.4)), 3)
    assert_job_recovers(cluster, job, submit_and_kill_worker(cluster, job))
