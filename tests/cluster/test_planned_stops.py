"""Stops that save the running jobs first."""

import os
import signal

from cluster_jobs import compute_reference, make_chain_job
from local_cluster import ClusterClient, is_alive, wait_until
from test_slurm_script import NODE_COUNT, SRUN, is_requeued_at_time_limit, run_allocation, write_batch


def make_unsaved_job(worker_count):
    return make_chain_job(repeat=100_000, checkpoint={"interval_layers": 10**6}, resources={"workers": worker_count})


def wait_for_unsaved_layer(client, job_id):
    status = client.wait_for_status(job_id, lambda status: status["layer"] >= 6 and status["workers"])
    assert status["saved_layer"] is None
    return status["layer"]


def assert_continues_from_layer(client, job_id, min_layer):
    status = client.wait_for_status(
        job_id, lambda status: status["workers"] and status["layer"] > (status["saved_layer"] or 0) + 6
    )
    assert (status["saved_layer"] or 0) >= min_layer
    repeat = min_layer // 3 + 1

    def get_values():
        values = client.run_json_command("result", job_id, "--partial")["points"][0]["values"]
        return values[0][:repeat] if values and len(values[0]) >= repeat else None

    expected_values = compute_reference(make_chain_job(repeat=repeat))["points"][0]["values"][0]
    assert wait_until(get_values, f"{repeat} values") == expected_values


def test_worker_saves_its_runs_on_sigterm(start_cluster):
    cluster = start_cluster(3)
    job_id = cluster.submit_job(make_unsaved_job(3))
    layer = wait_for_unsaved_layer(cluster, job_id)
    pid = cluster.get_pid("worker-1")
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_alive(pid), "worker-1 exits")
    assert_continues_from_layer(cluster, job_id, layer)


def test_cluster_down_saves_running_jobs(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(make_unsaved_job(1))
    layer = wait_for_unsaved_layer(cluster, job_id)
    cluster.stop_processes()
    cluster.start_processes()
    assert_continues_from_layer(cluster, job_id, layer)


def test_batch_saves_at_the_time_limit_and_continues_on_fewer_nodes(tmp_path):
    def wait_for_spread_job(client, status):
        wait_until(lambda: len(client.get_workers()) == 4, "all workers are listed")
        layers[status["id"]] = wait_for_unsaved_layer(client, status["id"])

    layers = {}
    write_batch(tmp_path, {"long": make_unsaved_job(4)})
    (tmp_path / "bin/srun").write_text(SRUN.replace(f"range({NODE_COUNT})", 'range(len(deployment["machines"]))'))
    network = f"127.{os.getpid() % 254 + 1}.{os.getpid() // 254 % 256}"
    hosts = " ".join(f"{network}.{index}" for index in range(11, 15))
    assert is_requeued_at_time_limit(tmp_path, wait_for_spread_job, HOSTS=hosts)
    assert list(tmp_path.glob("state/data/node2/node2/files/*.terms"))

    config_path = tmp_path / "state/credentials/cluster.json"
    config_path.unlink()
    with run_allocation(tmp_path):
        wait_until(config_path.exists, "the credentials exist")
        client = ClusterClient(config_path)
        wait_until(lambda: list(client.get_workers()) == ["node0", "node1"], "the other workers are forgotten")
        ((job_id, layer),) = layers.items()
        assert_continues_from_layer(client, job_id, layer)
