"""packaging/slurm/batch.sbatch, with stand-ins for srun and scontrol whose nodes are loopback addresses."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

from cluster_jobs import compute_reference, distribute_job, get_binary, make_chain_job
from local_cluster import ClusterClient, is_running, kill_pids, wait_until

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "packaging/slurm/batch.sbatch"
NODE_COUNT = 2
SCONTROL = """#!/bin/sh
if [ "$1" = show ]; then printf '%s\\n' $HOSTS; else echo "$@" > requeued; fi
"""
# The script starts a step for each node. That of the first node runs bin/srun, which starts the tasks of all nodes.
STEP_DISPATCHER = """#!/bin/sh
[ "$PAULIMESH_NODE_INDEX" = 0 ] || exit 0
while [ "$1" != sh ]; do shift; done
exec bin/srun sh -c 'PAULIMESH_NODE_INDEX=$SLURM_NODEID exec "$@"' task "$@"
"""
SRUN = f"""#!{sys.executable}
import json, os, pathlib, subprocess, sys
path = pathlib.Path(sys.argv[-1])
deployment = json.loads(path.read_text())
for machine in deployment["machines"]:
    machine.update(listen=machine["host"], threads=1, memory="1GiB")
path.write_text(json.dumps(deployment))
for index in range({NODE_COUNT}):
    subprocess.Popen(sys.argv[sys.argv.index("sh"):], env=dict(os.environ, SLURM_NODEID=str(index)))
"""


@contextlib.contextmanager
def run_allocation(directory, **extra_variables):
    """Run the script on new nodes, and kill all its processes afterwards, as Slurm does."""
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    variables = {
        "HOSTS": " ".join(f"{network}.{index + 1}" for index in range(NODE_COUNT)),
        "PATH": f"{directory}/dispatcher:{directory}/bin:{os.environ['PATH']}",
        "SLURM_JOB_ID": "17",
        "LOCAL_DIRECTORY": str(directory / "local"),
        **extra_variables,
    }
    (directory / "local").mkdir(exist_ok=True)
    command = [SCRIPT_PATH, "jobs", "results", "state"]
    with subprocess.Popen(command, cwd=directory, env=os.environ | variables, start_new_session=True) as script:
        try:
            yield script
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)
            for path in directory.glob("state/data/*/processes.json"):
                # A node that has not started has the pids of an earlier allocation, which may have been reused.
                pids = [entry["pid"] for entry in json.loads(path.read_text())["processes"]]
                kill_pids([pid for pid in pids if is_running(pid, directory)])


def write_batch(directory, jobs):
    files = {"bin/scontrol": SCONTROL, "bin/srun": SRUN, "dispatcher/srun": STEP_DISPATCHER}
    files |= {f"jobs/{name}.json": json.dumps(job) for name, job in jobs.items()}
    for name, text in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(text)
        (directory / name).chmod(0o755)
    (directory / "bin/paulimesh").symlink_to(get_binary())


def replace_program(directory, name, shell_commands):
    path = directory / "bin" / name
    path.unlink(missing_ok=True)
    path.write_text(f"#!/bin/sh\n{shell_commands}\n")
    path.chmod(0o755)


def make_final_saves_fail(directory):
    replace_program(directory, "paulimesh", f'[ "$1" != save ] && exec {get_binary()} "$@"')


def is_requeued_at_time_limit(directory, wait_for_job, **variables):
    config_path = directory / "state/credentials/cluster.json"
    for path in (config_path, directory / "requeued"):
        path.unlink(missing_ok=True)
    with run_allocation(directory, **variables) as script:
        wait_until(config_path.exists, "the credentials exist")
        client = ClusterClient(config_path)
        (status,) = wait_until(lambda: client.run_json_command("jobs")["jobs"], "the job is submitted")
        wait_for_job(client, status)
        script.send_signal(signal.SIGUSR1)
        assert script.wait() == 1
    return (directory / "requeued").exists()


def test_batch_without_saved_progress_is_requeued_once(tmp_path):
    def wait_for_start(client, status):
        client.wait_for_state(status["id"], "running")

    write_batch(tmp_path, {"long": make_chain_job(repeat=100_000, checkpoint={"interval_layers": 1_000_000})})
    make_final_saves_fail(tmp_path)
    assert [is_requeued_at_time_limit(tmp_path, wait_for_start) for _ in range(2)] == [True, False]


def test_saves_of_a_removed_file_are_no_progress(tmp_path):
    def wait_for_outdated_save():
        wait_until(config_path.exists, "the credentials exist")
        client = ClusterClient(config_path)
        statuses = wait_until(lambda: client.run_json_command("jobs", "--name", "outdated")["jobs"], "the job exists")
        client.wait_for_save(statuses[0]["id"], statuses[0]["saved_layer"] or 0)
        return client

    config_path = tmp_path / "state/credentials/cluster.json"
    outdated_job = make_chain_job(repeat=100_000, name="outdated", checkpoint={"interval_seconds": 1})
    write_batch(tmp_path, {"outdated": outdated_job})
    make_final_saves_fail(tmp_path)
    with run_allocation(tmp_path):
        wait_for_outdated_save()
    (tmp_path / "jobs/outdated.json").unlink()
    job = make_chain_job(repeat=100_000, checkpoint={"interval_layers": 1_000_000}, resources={"workers": 1})
    (tmp_path / "jobs/current.json").write_text(json.dumps(job))
    for is_requeue_expected in (True, False):
        for path in (config_path, tmp_path / "requeued"):
            path.unlink(missing_ok=True)
        with run_allocation(tmp_path) as script:
            client = wait_for_outdated_save()
            wait_until(lambda client=client: len(client.run_json_command("jobs")["jobs"]) == 2, "both jobs exist")
            script.send_signal(signal.SIGUSR1)
            assert script.wait() == 1
        assert (tmp_path / "requeued").exists() == is_requeue_expected


def test_batch_with_saved_progress_is_requeued_up_to_the_limit(tmp_path):
    def wait_for_save(client, status):
        client.wait_for_save(status["id"], status["saved_layer"] or 0)

    write_batch(tmp_path, {"long": distribute_job(make_chain_job(repeat=100_000), NODE_COUNT)})
    for restart_count in range(4):
        variables = {"SLURM_RESTART_COUNT": str(restart_count), "MAX_REQUEUE_COUNT": "3"}
        assert is_requeued_at_time_limit(tmp_path, wait_for_save, **variables) == (restart_count < 3)


def test_batch_is_requeued_when_its_first_node_hangs(tmp_path):
    def list_daemon_pids():
        state = json.loads((tmp_path / "state/data/node0/processes.json").read_text())
        return [entry["pid"] for entry in state["processes"]]

    write_batch(tmp_path, {"long": make_chain_job(repeat=100_000)})
    marker_path = tmp_path / "reached"
    # Records the first response that the script's monitor gets. Only that writes the list to a file.
    replace_program(
        tmp_path,
        "paulimesh",
        f'[ "$1" = workers -a -f /dev/stdout ] || exec {get_binary()} "$@"\n{get_binary()} "$@" && touch {marker_path}',
    )
    with run_allocation(tmp_path, MAX_OUTAGE_SECONDS="10") as script:
        wait_until(marker_path.exists, "the script has reached the cluster")
        wait_until(lambda: all(list_daemon_pids()), "the supervisor has recorded its daemons")
        for pid in list_daemon_pids():
            os.kill(pid, signal.SIGSTOP)
        assert script.wait(timeout=200) == 1
    assert (tmp_path / "requeued").read_text() == "requeue 17\n"


def test_batch_continues_on_other_nodes_after_the_time_limit(tmp_path):
    long_job = distribute_job(make_chain_job(repeat=400), NODE_COUNT)
    short_job = make_chain_job(repeat=2, priority=1)
    write_batch(tmp_path, {"a-long": long_job, "b-short": short_job})

    with run_allocation(tmp_path) as script:
        wait_until((tmp_path / "results/b-short.json").exists, "the later, shorter job's result is written")
        client = ClusterClient(tmp_path / "state/credentials/cluster.json")
        (status,) = client.run_json_command("jobs", "--state", "active")["jobs"]
        client.wait_for_save(status["id"])
        script.send_signal(signal.SIGUSR1)
        script.wait()
    assert (tmp_path / "requeued").read_text() == "requeue 17\n"
    assert not (tmp_path / "results/a-long.json").exists()

    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=600) == 0
    for name, job in {"a-long": long_job, "b-short": short_job}.items():
        result = json.loads((tmp_path / f"results/{name}.json").read_text())
        assert result["points"] == compute_reference(job)["points"]
    assert "restore_started" in (tmp_path / "state/data/node0/logs/node0.log").read_text()


def test_batch_is_requeued_when_its_only_job_is_paused(tmp_path):
    write_batch(tmp_path, {"long": make_chain_job(repeat=100_000)})
    config_path = tmp_path / "state/credentials/cluster.json"
    with run_allocation(tmp_path, MAX_OUTAGE_SECONDS="20") as script:
        wait_until(config_path.exists, "the credentials exist")
        client = ClusterClient(config_path)
        wait_until(lambda: client.run_json_command("jobs", "--state", "running")["jobs"], "the job runs")
        wait_until(lambda: len(client.run_json_command("workers")["workers"]) == NODE_COUNT, "all workers are listed")
        for path in tmp_path.glob("state/data/*/processes.json"):
            for entry in json.loads(path.read_text())["processes"]:
                if entry["role"] == "worker":
                    os.kill(entry["pid"], signal.SIGSTOP)
        assert script.wait(timeout=200) == 1
    assert (tmp_path / "requeued").read_text() == "requeue 17\n"


def test_batch_is_requeued_when_a_large_job_file_needs_a_lost_node(tmp_path):
    write_batch(tmp_path, {"short": make_chain_job(repeat=2)})
    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=600) == 0
    # The text exceeds 512 KiB compressed, so it needs copies on both nodes.
    generator = random.Random(1)
    job = {
        "qubits": 1,
        "circuit": {"gates": [{"pauli": "X0", "angle": generator.random()} for _ in range(70_000)]},
        "observable": [{"pauli": "Z0", "coefficient": 1.0}],
        "initial_states": ["0"],
        "truncation": {"cutoff": 1e-3},
    }
    (tmp_path / "jobs/large.json").write_text(json.dumps(job))
    (tmp_path / "bin/srun").write_text(SRUN.replace(f"range({NODE_COUNT})", "range(1)"))
    # Replaces the 300 s of `submit` by the time until the leader reports the lost node.
    commands = f"""[ "$1" = submit ] || exec {get_binary()} "$@"
until {get_binary()} workers --json --cluster "$8" | grep -q '"down"'; do sleep 1; done
exec {get_binary()} "$1" "$2" "$3" "$4" --timeout 10 --cluster "$8" """
    replace_program(tmp_path, "paulimesh", commands)
    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=600) == 1
    assert (tmp_path / "requeued").read_text() == "requeue 17\n"


def test_batch_ends_after_one_timeout_if_the_cluster_never_starts(tmp_path):
    write_batch(tmp_path, {"short": make_chain_job(repeat=2)})
    replace_program(tmp_path, "srun", "exit 1")
    # Records each wait of 300 s, and skips it.
    commands = f'case "$*" in *"--timeout 300"*) echo "$1" >> timeouts; exit 1; esac\nexec {get_binary()} "$@"'
    replace_program(tmp_path, "paulimesh", commands)
    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=200) == 1
    assert len((tmp_path / "timeouts").read_text().split()) == 1


def test_failed_resume_is_repeated_by_the_next_allocation(tmp_path):
    write_batch(tmp_path, {"refused": make_chain_job(resources={"partitions": 2, "partition_capacity": 10})})
    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=600) == 3
    (tmp_path / "state/worker-count").write_text("1\n")  # As after an allocation with a late node.
    # Records each `resume`, and fails the first one.
    commands = '[ "$1" = resume ] && echo "$2" >> resumed && [ "$(wc -l < resumed)" = 1 ] && exit 1'
    replace_program(tmp_path, "paulimesh", f'{commands}\nexec {get_binary()} "$@"')
    outcomes = []
    for _ in range(3):
        (tmp_path / "requeued").unlink(missing_ok=True)
        with run_allocation(tmp_path) as script:
            exit_code = script.wait(timeout=600)
        outcomes.append((exit_code, (tmp_path / "requeued").exists(), len((tmp_path / "resumed").read_text().split())))
    assert outcomes == [(1, True, 1), (3, False, 2), (3, False, 2)]


def test_batch_ignores_the_token_of_another_cluster(tmp_path):
    write_batch(tmp_path, {"short": make_chain_job(repeat=2)})
    with run_allocation(tmp_path, PAULIMESH_TOKEN="pm_" + "0" * 64) as script:
        assert script.wait(timeout=600) == 0


def test_only_jobs_of_present_files_keep_their_priorities(tmp_path):
    def wait_for_priorities(expected):
        config_path = tmp_path / "state/credentials/cluster.json"
        config_path.unlink(missing_ok=True)
        with run_allocation(tmp_path):
            wait_until(config_path.exists, "the credentials exist")
            client = ClusterClient(config_path)
            wait_until(
                lambda: {job["name"]: job["priority"] for job in client.run_json_command("jobs")["jobs"]} == expected,
                f"the priorities are {expected}",
            )
        # A power loss can empty the files that were not synced.
        for path in tmp_path.glob("state/priorities/*"):
            if path.name not in (tmp_path / "synced").read_text():
                path.write_text("")

    priorities = {"first": 3, "second": -2}
    jobs = {name: make_chain_job(repeat=100_000, name=name, priority=value) for name, value in priorities.items()}
    write_batch(tmp_path, jobs)
    (tmp_path / "synced").touch()
    replace_program(tmp_path, "sync", 'echo "$@" >> synced')
    wait_for_priorities(priorities)
    (tmp_path / "jobs/first.json").rename(tmp_path / "first.json")
    wait_for_priorities(priorities | {"first": -1_000_000})
    (tmp_path / "first.json").rename(tmp_path / "jobs/first.json")
    wait_for_priorities(priorities)


def test_replacement_of_an_extended_job_keeps_its_priority(tmp_path):
    write_batch(tmp_path, {"kept": make_chain_job(repeat=2, priority=3, checkpoint={"keep_operator": True})})
    config_path = tmp_path / "state/credentials/cluster.json"
    result_path = tmp_path / "results/kept.json"
    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=600) == 0
        client = ClusterClient(config_path)
        extended_id = json.loads(result_path.read_text())["id"]
        client.run_command("extend", extended_id, "--repeat", 3)
        client.wait_for_result(extended_id)
    for path in (config_path, result_path):
        path.unlink()

    # Drained workers keep the replacement active.
    replace_program(
        tmp_path,
        "paulimesh",
        f'[ "$1" = submit ] && for name in node0 node1; do {get_binary()} drain $name --cluster {config_path}; done\n'
        f'[ "$1" = priority ] && echo "$2 $3" >> priorities\nexec {get_binary()} "$@"',
    )
    with run_allocation(tmp_path):
        wait_until(config_path.exists, "the credentials exist")
        client = ClusterClient(config_path)
        (status,) = wait_until(lambda: client.run_json_command("jobs", "--state", "active")["jobs"], "a job is active")
    (tmp_path / "priorities").touch()
    with run_allocation(tmp_path):
        wait_until(lambda: f"{status['id']} 3" in (tmp_path / "priorities").read_text(), "its priority is restored")
