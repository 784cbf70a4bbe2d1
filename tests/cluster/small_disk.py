"""A tmpfs in a private mount namespace, on which the kernel returns ENOSPC."""

import contextlib
import errno
import itertools
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

# Each of three etcd members preallocates 128 MB.
MOUNT_SCRIPT = 'mount -t tmpfs -o size=448m,nr_inodes=1000 tmpfs "$0" && echo mounted && exec cat'


class SmallDisk:
    def __init__(self, root):
        self.root = root

    def link_directory(self, path):
        """Make `path` a symbolic link to a new directory on this disk."""
        path.parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(tempfile.mkdtemp(dir=self.root))

    @contextlib.contextmanager
    def exhaust_space(self, file_bytes=2**24):
        """Create files until no block is free or, with `file_bytes` 0, no inode."""
        directory = Path(tempfile.mkdtemp(dir=self.root))
        try:
            for index in itertools.count():
                (directory / str(index)).write_bytes(bytes(file_bytes))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        try:
            yield
        finally:
            shutil.rmtree(directory)


@contextlib.contextmanager
def mount_small_disk(mount_point):
    """The namespace lasts until its process reads the end of its input. Other processes reach it through /proc."""
    mount_point.mkdir()
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, mount_point]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        if (output := process.stdout.readline()) != b"mounted\n":
            pytest.skip(f"cannot mount a tmpfs in a user namespace: {output.decode()}")
        yield SmallDisk(Path(f"/proc/{process.pid}/root{mount_point}"))
