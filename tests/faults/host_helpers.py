"""A deployment whose machines have their own network, mount, PID and UTS namespaces, and the default `listen`."""

import os
import signal
import subprocess
from pathlib import Path

from daemon_logs import remove_cluster_directory
from deployment_helpers import BINARY, Deployment, run_binary, wait_until
from storage_cluster import run_shell


class HostDeployment(Deployment):
    """Host `nI` has the address 10.43.0.I. Its `data/` is the directory `disk-nI` of the deployment."""

    def __init__(self, *arguments, **options):
        self.init_pids = {}
        run_shell("ip link add br43 type bridge && ip address add 10.43.0.254/24 dev br43 && ip link set br43 up")
        super().__init__(*arguments, **options)
        (self.directory / "data").mkdir()
        for name in self.machines:
            self.boot_host(name)

    def set_machine(self, name, address_index, roles):
        self.machines[name] = {"name": name, "host": f"10.43.0.{address_index}", "roles": roles}

    def get_machine_directory(self, name):
        return self.directory / f"disk-{name}" / name

    def boot_host(self, host_name, mounts_disk=True):
        namespaces = ["--net", "--mount", "--pid", "--uts", "--fork", "--mount-proc", "--kill-child"]
        parent = subprocess.Popen(
            ["unshare", *namespaces, "bash", "-c", "sleep infinity & wait"], stderr=subprocess.DEVNULL
        )
        children_path = Path(f"/proc/{parent.pid}/task/{parent.pid}/children")
        pid = self.init_pids[host_name] = int(wait_until(children_path.read_text, 120, 0.01))
        wait_until(lambda: Path(f"/proc/{pid}/task/{pid}/children").read_text(), 120, 0.01)
        link, index = f"v{host_name}", int(host_name[1:])
        run_shell(f"ip link add {link} type veth peer name eth0 address 02:00:00:00:00:{index:02x} netns {pid}")
        run_shell(f"ip link set {link} master br43 up && mkdir -p {self.directory}/disk-{host_name}")
        self.run_host_shell(
            host_name,
            f"hostname {host_name} && ip link set lo up && ip address add 10.43.0.{index}/24 dev eth0 && "
            "ip link set eth0 up",
        )
        if mounts_disk:
            self.mount_disk(host_name)

    def mount_disk(self, host_name):
        self.run_host_shell(host_name, f"mount --bind {self.directory}/disk-{host_name} {self.directory}/data")

    def power_off_host(self, host_name):
        pid = self.init_pids.pop(host_name)
        run_shell(f"ip link delete v{host_name}")  # The kernel would keep it for some time.
        os.kill(pid, signal.SIGKILL)
        assert wait_until(lambda: not Path(f"/proc/{pid}").exists(), 120, 0.02)

    def run_on_host(self, host_name, *command):
        return run_binary("-t", self.init_pids[host_name], "-n", "-m", "-p", "-u", *command, binary="nsenter")

    def run_host_shell(self, host_name, command):
        process = self.run_on_host(host_name, "bash", "-c", command)
        assert process.returncode == 0, process.stderr
        return process.stdout

    def list_host_processes(self, host_name, pattern):
        """Return {pid on the host: command line} for the command lines that contain `pattern`."""
        lines = self.run_on_host(host_name, "ps", "-e", "-ww", "-o", "pid=,args=").stdout.splitlines()
        return {int(line.split()[0]): line for line in lines if pattern in line}

    def run_machine_command(self, action, name, *options, host_name=None, binary=BINARY):
        return self.run_on_host(host_name or name, binary, "machine", action, self.path, "--name", name, *options)

    def __exit__(self, *exception):
        for host_name in list(self.init_pids):
            self.power_off_host(host_name)
        run_shell("ip link delete br43")
        remove_cluster_directory(self.directory)
