"""A Slurm cluster of Debian's unchanged daemons. Each node has its own network, PID, mount and UTS namespaces."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from cluster_helpers import enter_namespaces
from deployment_helpers import BINARY, SETUP_TIMEOUT_SECONDS, run_binary, wait_until
from storage_cluster import run_shell

BATCH_SCRIPT = Path(__file__).resolve().parents[3] / "packaging/slurm/batch.sbatch"
USER_ID = 4321
PROCESSOR_COUNT = 4
LONG_JOB = {
    "model": {"type": "hubbard", "size": [5, 1], "interaction": 4, "time_step": 0.2, "steps": 20000},
    "observable": {"quantity": "density", "site": [1, 0], "spin": "up"},
    "truncation": {"cutoff": 1e-9},
    "symmetry": False,
    "checkpoint": {"interval_seconds": 2},
}
CONFIGURATION = """ClusterName=test
SlurmctldHost=head
AuthType=auth/none
CredType=cred/none
AuthInfo=cred_expire=5
SlurmUser=root
ProctrackType={process_tracker}
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0,bf_interval=2
ReturnToService=2
SlurmdTimeout=20
MailProg=/bin/true
StateSaveLocation={directory}/controller
SlurmdSpoolDir={directory}/spool/%n
SlurmctldPidFile={directory}/controller.pid
SlurmdPidFile={directory}/spool/%n.pid
SlurmctldLogFile={directory}/controller.log
SlurmdLogFile={directory}/spool/%n.log
NodeName={name_prefix}[1-{node_count}] NodeHostname=c[1-{node_count}] CPUs=2 RealMemory=1000
PartitionName=main Nodes=ALL Default=YES MaxTime=INFINITE State=UP
"""


class SlurmCluster(contextlib.AbstractContextManager):
    """Node `cI` has the address 10.44.0.I. With another `name_prefix`, Slurm's names are no host names."""

    def __init__(self, node_count, process_tracker="proctrack/linuxproc", name_prefix="c"):
        enter_namespaces()  # They confine the overlay on /etc, the bridge and slurmctld.
        run_shell("ip link set lo up")
        # Slurm binds no task here, so each worker would have a thread for every processor of the machine.
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-PROCESSOR_COUNT:])
        self.directory = directory = Path(tempfile.mkdtemp(prefix="paulimesh-slurm-"))
        directory.chmod(0o755)
        self.init_pids, self.work_directory = {}, directory / "work"
        for name in ("etc/slurm", "bin", "spool", "controller", "work/jobs", "local"):
            (directory / name).mkdir(parents=True)
        run_shell(f"chown -R {USER_ID} {self.work_directory} {directory}/local")
        self.names = [f"c{index}" for index in range(1, node_count + 1)]
        (directory / "etc/hosts").write_text(
            "127.0.0.1 localhost\n10.44.0.254 head\n" + "".join(f"10.44.0.{name[1:]} {name}\n" for name in self.names)
        )
        (directory / "etc/passwd").write_text(
            f"root:x:0:0::/root:/bin/sh\nresearcher:x:{USER_ID}:{USER_ID}::{self.work_directory}:/bin/sh\n"
        )
        (directory / "etc/group").write_text(f"root:x:0:\nresearcher:x:{USER_ID}:\n")
        (directory / "etc/slurm/slurm.conf").write_text(CONFIGURATION.format(**locals()))
        (directory / "etc/slurm/cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        shutil.copy(BINARY, directory / "bin/paulimesh")
        shutil.copy(BATCH_SCRIPT, self.work_directory)
        run_shell(
            f"mount -t overlay overlay -o lowerdir={directory}/etc:/etc /etc && "
            "ip link add br44 type bridge && ip address add 10.44.0.254/24 dev br44 && ip link set br44 up"
        )
        subprocess.Popen(
            ["unshare", "--uts", "sh", "-c", "hostname head; exec slurmctld -D"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for name in self.names:
            self.boot_node(name)
        assert wait_until(
            lambda: self.run_as_user("sinfo -h -t idle -o %D").strip() == str(node_count), SETUP_TIMEOUT_SECONDS
        )

    def boot_node(self, name):
        namespaces = ["--net", "--mount", "--pid", "--uts", "--fork", "--mount-proc", "--kill-child"]
        parent = subprocess.Popen(
            ["unshare", *namespaces, "bash", "-c", "sleep infinity & wait"], stderr=subprocess.DEVNULL
        )
        pid = int(wait_until(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text, 60, 0.01))
        self.init_pids[name] = pid
        wait_until(lambda: Path(f"/proc/{pid}/task/{pid}/children").read_text(), 60, 0.01)
        run_shell(
            f"ip link add v{name} type veth peer name eth0 address 02:00:00:00:00:{int(name[1:]):02x} netns {pid} && "
            f"ip link set v{name} master br44 up"
        )
        process = self.run_on_node(
            name,
            f"hostname {name} && ip link set lo up && ip address add 10.44.0.{name[1:]}/24 dev eth0 && "
            "ip link set eth0 up && slurmd > /dev/null 2>&1 < /dev/null",
        )
        assert process.returncode == 0, process

    def power_off_node(self, name):
        pid = self.init_pids.pop(name)
        run_shell(f"ip link delete v{name}")
        os.kill(pid, signal.SIGKILL)
        assert wait_until(lambda: not Path(f"/proc/{pid}").exists(), 60, 0.02)

    def run_on_node(self, name, command):
        return run_binary("-t", self.init_pids[name], "-n", "-m", "-p", "-u", "bash", "-c", command, binary="nsenter")

    def list_user_processes(self, name):
        lines = self.run_on_node(name, f"ps -u {USER_ID} -o pid=,stat=,args=").stdout.splitlines()
        return [" ".join(line.split()[:4]) for line in lines if not line.split()[1].startswith("Z")]

    def run_as_user(self, command):
        return subprocess.run(
            command,
            shell=True,
            cwd=self.work_directory,
            user=USER_ID,
            group=USER_ID,
            extra_groups=[],
            env={"PATH": f"{self.directory}/bin:/usr/bin:/bin", "TMPDIR": str(self.directory / "local")},
            capture_output=True,
            text=True,
            timeout=120,
        ).stdout

    def write_job(self, name, job):
        (self.work_directory / f"jobs/{name}.json").write_text(json.dumps(job))

    def submit_batch(self, options):
        return self.run_as_user(f"sbatch --parsable {options} batch.sbatch jobs results state").strip()

    def get_batch(self, batch_id):
        fields = self.run_as_user(f"scontrol --oneliner show job {batch_id}").split()
        return dict(field.split("=", 1) for field in fields if "=" in field)

    def read_output(self, batch_id):
        path = self.work_directory / f"slurm-{batch_id}.out"
        return path.read_text() if path.exists() else ""

    def list_jobs(self):
        text = self.run_as_user("paulimesh jobs --json --timeout 1 --cluster state/credentials/cluster.json")
        return json.loads(text)["jobs"] if text else []

    def wait_for_save(self, previous_layer=0):
        """Return the saved layer of the only job once it exceeds `previous_layer`, or None after the timeout."""

        def find_later_layer():
            layer = next(iter(self.list_jobs()), {}).get("saved_layer") or 0
            return layer > previous_layer and layer

        return wait_until(find_later_layer, SETUP_TIMEOUT_SECONDS)

    def wait_for_batch_state(self, batch_id, state):
        assert wait_until(lambda: self.get_batch(batch_id).get("JobState") == state, SETUP_TIMEOUT_SECONDS), state

    def __exit__(self, *exception):
        for name in list(self.init_pids):
            self.power_off_node(name)
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)
