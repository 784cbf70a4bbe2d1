"""How packaging/slurm/batch.sbatch handles its nodes and processes. tests/faults/operations uses real Slurm."""

import signal
import subprocess

from cluster_jobs import make_chain_job
from local_cluster import wait_until
from test_slurm_copies import wait_for_job
from test_slurm_script import NODE_COUNT, STEP_DISPATCHER, replace_program, run_allocation, write_batch


def test_each_node_has_a_step_that_is_repeated_after_an_abort(tmp_path):
    """Bug 1004."""
    write_batch(tmp_path, {"short": make_chain_job(repeat=2)})
    first_abort = 'echo "$1" >> steps; mkdir "aborted$1" 2> /dev/null && exit 1\n'
    (tmp_path / "dispatcher/srun").write_text(STEP_DISPATCHER.replace("\n", "\n" + first_abort, 1))
    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=200) == 0
    options = set((tmp_path / "steps").read_text().split())
    assert len(options) == NODE_COUNT
    assert all(option.startswith("--nodelist=") for option in options)


def test_other_node_requeues_the_batch_when_the_script_is_lost(tmp_path):
    """Bug 1005."""
    write_batch(tmp_path, {"long": make_chain_job(repeat=100_000)})
    replace_program(tmp_path, "paulimesh", '[ "$1 $2" != "machine start" ] || { touch "started-$5"; exec sleep 600; }')
    with run_allocation(tmp_path, MAX_OUTAGE_SECONDS="5") as script:
        wait_until((tmp_path / "started-node1").exists, "the second node's task runs")
        script.kill()
        script.wait()
        wait_until((tmp_path / "requeued").exists, "the batch is requeued")


def test_node_names_may_be_aliases(tmp_path):
    """Bug 1006."""
    write_batch(tmp_path, {"short": make_chain_job(repeat=2)})
    replace_program(tmp_path, "getent", "exit 2")
    commands = """case "$2" in
  hostnames) printf 'alias-%s\\n' $HOSTS ;;
  node) echo "NodeName=$3 NodeAddr=${3#alias-} NodeHostName=other" ;;
esac"""
    replace_program(tmp_path, "scontrol", commands)
    with run_allocation(tmp_path) as script:
        wait_until((tmp_path / "state/credentials/cluster.json").exists, "the credentials exist")
        assert "alias" not in (tmp_path / "state/credentials/cluster.json").read_text()
        assert script.wait(timeout=200) == 0


def test_requeue_leaves_no_client_running(tmp_path):
    """Bug 1007."""

    def list_clients():
        command = ["pgrep", "--session", str(script.pid), "--full", "paulimesh (submit|workers)"]
        return subprocess.run(command, capture_output=True, check=False).stdout.split()

    write_batch(tmp_path, {"long": make_chain_job(repeat=100_000)})
    with run_allocation(tmp_path) as script:
        wait_for_job(tmp_path)
        assert list_clients()
        script.send_signal(signal.SIGUSR1)
        assert script.wait() == 1
        wait_until(lambda: not list_clients(), "the clients have exited")
