"""Where packaging/slurm/batch.sbatch keeps the copies of a saved layer."""

import os
import shutil
import signal

from cluster_jobs import distribute_job, make_chain_job
from local_cluster import ClusterClient, wait_until
from test_slurm_script import NODE_COUNT, run_allocation, write_batch


def write_long_batch(directory):
    write_batch(directory, {"long": distribute_job(make_chain_job(repeat=100_000), NODE_COUNT)})


def wait_for_job(directory):
    config_path = directory / "state/credentials/cluster.json"
    wait_until(config_path.exists, "the credentials exist")
    client = ClusterClient(config_path)
    (status,) = wait_until(lambda: client.run_json_command("jobs")["jobs"], "the job is submitted")
    return client, status["id"]


def count_coordinator_events(directory, name):
    return (directory / "state/data/node0/logs/node0-coordinator.log").read_text().count(f'"{name}"')


def test_saved_layer_has_a_copy_on_a_local_disk_that_is_removed_at_the_end(tmp_path):
    write_long_batch(tmp_path)
    with run_allocation(tmp_path) as script:
        client, job_id = wait_for_job(tmp_path)
        client.wait_for_save(job_id)
        domains = {name: worker["failure_domain"] for name, worker in client.get_workers().items()}
        assert domains == {"node0": "shared", "node1": "local"}
        assert (tmp_path / "state/data/node1/node1").resolve().parent == (tmp_path / "local").resolve()
        assert list(tmp_path.glob(f"local/*/files/*-{job_id}-*"))
        os.killpg(script.pid, signal.SIGTERM)
        wait_until(lambda: not list((tmp_path / "local").iterdir()), "the local files are removed")


def test_local_disks_count_as_one_machine(tmp_path):
    write_long_batch(tmp_path)
    with run_allocation(tmp_path):
        client, job_id = wait_for_job(tmp_path)
        client.wait_for_save(job_id)
        machines = {name: worker["machine"] for name, worker in client.get_workers().items()}
        assert machines == {"node0": "node0", "node1": "local"}


def test_next_allocation_recomputes_a_layer_that_is_lost(tmp_path):
    write_long_batch(tmp_path)
    with run_allocation(tmp_path):
        client, job_id = wait_for_job(tmp_path)
        client.wait_for_save(job_id)
    shutil.rmtree(tmp_path / "state/data/node0/node0")
    (tmp_path / "state/credentials/cluster.json").unlink()
    commit_count = count_coordinator_events(tmp_path, "checkpoint_committed")
    with run_allocation(tmp_path):
        wait_until(lambda: count_coordinator_events(tmp_path, "checkpoint_committed") > commit_count, "the job saves")


def test_no_saved_layer_is_reported_without_local_disks(tmp_path):
    write_long_batch(tmp_path)
    with run_allocation(tmp_path, LOCAL_DIRECTORY=""):
        client, job_id = wait_for_job(tmp_path)
        wait_until(lambda: count_coordinator_events(tmp_path, "checkpoint_committed") > 1, "the job saves twice")
        assert client.get_status(job_id)["saved_layer"] is None


def test_local_directory_in_memory_is_refused(tmp_path):
    write_long_batch(tmp_path)
    with run_allocation(tmp_path, LOCAL_DIRECTORY="/dev/shm") as script:
        assert script.wait(timeout=60) == 2
