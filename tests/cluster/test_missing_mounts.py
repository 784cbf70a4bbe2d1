"""Bug 1020: `cluster up` creates no cluster that a later mount would hide."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from cluster_jobs import get_binary
from local_cluster import TIMEOUT_SECONDS, ClusterClient
from test_backup import KEPT_JOB, list_statuses, run_job

START_OPTIONS = ("--workers", 1, "--threads", 1, "--memory", "1GiB")
# In a user namespace, root would lose its access to other users' directories, which may contain the executable.
IS_ROOT = os.geteuid() == 0
USER_OPTIONS = ("--user", "--preserve-credentials")


class MountNamespace:
    """Runs commands with private mounts and a private state directory."""

    def __init__(self, pid, root):
        self.pid, self.root = pid, root
        self.state_directory = root / "state"
        self.mount_point = root / "mount"
        self.directory = self.mount_point / "cluster"

    def run_command(self, *arguments):
        command = ["nsenter", f"--target={self.pid}", "--mount", *([] if IS_ROOT else USER_OPTIONS), *arguments]
        environment = os.environ | {"XDG_STATE_HOME": str(self.state_directory)}
        return subprocess.run(
            list(map(str, command)), env=environment, capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS
        )

    def mount_path(self, source, target):
        assert self.run_command("mount", "--bind", source, target).returncode == 0

    def mount_disk(self):
        self.mount_path(self.root / "disk", self.mount_point)

    def unmount_disk(self):
        assert self.run_command("umount", "--lazy", self.mount_point).returncode == 0

    def start_cluster(self, exit_code=0):
        process = self.run_command(get_binary(), "cluster", "up", "--directory", self.directory, *START_OPTIONS)
        assert process.returncode == exit_code, process.stderr
        return process.stderr

    def stop_cluster(self):
        return self.run_command(get_binary(), "cluster", "down", "--directory", self.directory).returncode

    def make_client(self):
        """The paths in cluster.json are those of the namespace."""
        text = Path(f"/proc/{self.pid}/root{self.directory}/cluster.json").read_text()
        (self.root / "client.json").write_text(text.replace(str(self.mount_point), str(self.root / "disk")))
        return ClusterClient(self.root / "client.json")


@pytest.fixture
def namespace(tmp_path):
    for name in ("disk", "mount"):
        (tmp_path / name).mkdir()
    command = ["unshare", "--mount", *([] if IS_ROOT else ["--map-root-user"]), "sh", "-c", "echo started && exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        if (output := process.stdout.readline()) != b"started\n":
            pytest.skip(f"cannot create a mount namespace: {output.decode()}")
        namespace = MountNamespace(process.pid, tmp_path.resolve())
        yield namespace
        namespace.stop_cluster()


def skip_on_tmpfs(path):
    if subprocess.check_output(["stat", "--file-system", "--format=%T", path], text=True).strip() == "tmpfs":
        pytest.skip("a mount of a tmpfs is not recorded")


def test_cluster_up_creates_no_cluster_below_a_missing_mount(namespace):
    skip_on_tmpfs(namespace.root)
    namespace.mount_disk()
    namespace.start_cluster()
    job_id = run_job(namespace.make_client(), KEPT_JOB)
    assert namespace.stop_cluster() == 0
    namespace.unmount_disk()
    assert f"{namespace.mount_point} is not mounted" in namespace.start_cluster(exit_code=2)
    assert list(namespace.mount_point.iterdir()) == []
    namespace.mount_disk()
    namespace.start_cluster()
    assert [status["id"] for status in list_statuses(namespace.make_client())] == [job_id]


def test_new_cluster_can_replace_a_deleted_one_and_a_retired_disk(namespace):
    skip_on_tmpfs(namespace.root)
    namespace.mount_disk()
    for _ in range(2):
        namespace.start_cluster()
        assert namespace.stop_cluster() == 0
        shutil.rmtree(namespace.root / "disk/cluster")
    namespace.unmount_disk()
    Path(namespace.start_cluster(exit_code=2).rpartition(" delete ")[2].strip()).unlink()
    namespace.start_cluster()


def test_first_cluster_waits_for_a_mount_of_fstab_and_needs_no_state_directory(namespace):
    if not Path("/etc/fstab").exists():
        pytest.skip("there is no /etc/fstab to mount over")
    namespace.state_directory.write_text("A file, so that no record can be written.")
    (namespace.root / "fstab").write_text(f"LABEL=disk {namespace.mount_point}/ ext4 nofail 0 2\n")
    namespace.mount_path(namespace.root / "fstab", "/etc/fstab")
    assert f"{namespace.mount_point} of /etc/fstab is not mounted" in namespace.start_cluster(exit_code=2)
    namespace.mount_disk()
    namespace.start_cluster()


def test_private_temporary_directory_is_not_recorded(namespace):
    """Bug 1542."""
    skip_on_tmpfs(namespace.root)
    if any(path.is_relative_to("/var/tmp") for path in (namespace.root, Path(get_binary()))):
        pytest.skip("the mount would hide the test's files")
    namespace.mount_path(namespace.root / "disk", "/var/tmp")
    namespace.directory = Path("/var/tmp/cluster")
    namespace.start_cluster()
    assert list(namespace.state_directory.rglob("_mount")) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1020: nothing reveals a mount that was never seen")
def test_cluster_up_creates_no_cluster_below_a_mount_without_a_record(namespace):
    namespace.mount_disk()
    namespace.start_cluster()
    assert namespace.stop_cluster() == 0
    namespace.unmount_disk()
    shutil.rmtree(namespace.state_directory, ignore_errors=True)  # As if 0.7.0 had started the cluster.
    namespace.start_cluster(exit_code=2)
