# Bug 162: fixed
"""A confirmed file must survive a power loss on any POSIX file system, so its contents, its name and the names of its
directories must have been synced. ext4 hides a missing directory sync, so this reads the daemons' system calls.

Needs strace.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from storage_cluster import BINARY

TRACED_CALLS = "mkdir,mkdirat,rename,renameat,renameat2,fsync,fdatasync"
JOB = {
    "qubits": 2,
    "circuit": {"layers": [[{"pauli": "X0 X1", "angle": 0.3}]]},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["00"],
    "truncation": {"cutoff": 0},
    "checkpoint": {"keep_operator": True},
}


def replay_traces(trace_paths):
    """Return the paths whose contents were synced, and those whose names were synced after their creation."""
    synced_contents, synced_names, unsynced_names = set(), set(), set()
    trace = "\n".join(path.read_text() for path in trace_paths)
    for _, call, arguments in sorted(re.findall(r"^([\d.]+) (\w+)\((.*)\) += 0$", trace, re.MULTILINE)):
        if call.endswith("sync"):
            path = Path(re.match(r"\d+<(.*)>", arguments)[1])
            synced_contents.add(path)
            synced_names |= {name for name in unsynced_names if name.parent == path}
            unsynced_names -= synced_names
            continue
        *old_paths, path = map(Path, re.findall(r'"([^"]*)"', arguments))
        synced_names.discard(path)
        unsynced_names.add(path)
        synced_contents.discard(path)
        if old_paths and old_paths[0] in synced_contents:
            synced_contents.remove(old_paths[0])
            synced_contents.add(path)
    return synced_contents, synced_names


with tempfile.TemporaryDirectory() as temporary_name:
    root = Path(temporary_name).resolve()
    directory, trace_path = root / "parent/cluster", root / "trace"
    # With -ff each thread has its own file, so no line is interrupted by another thread's call.
    tracer = ["strace", "-D", "-ff", "-qq", "-y", "-ttt", "--seccomp-bpf", f"--trace={TRACED_CALLS}", "-o", trace_path]
    options = ["--workers", "2", "--threads", "1", "--memory", "400MiB"]
    try:
        subprocess.run(
            [*tracer, BINARY, "cluster", "up", "--directory", directory, *options],
            stdout=subprocess.DEVNULL,
            check=True,
        )
        subprocess.run(
            [BINARY, "submit", "-", "--wait", "--quiet", "--timeout", "180", "--cluster", directory / "cluster.json"],
            input=json.dumps(JOB).encode(),
            stdout=subprocess.DEVNULL,
            check=True,
        )
        synced_contents, synced_names = replay_traces(root.glob("trace.*"))
        operator_files = list(directory.glob("worker-*/files/[!_]*"))
        assert len({path.parent for path in operator_files}) == 2, operator_files
        files = [*operator_files, directory / "cluster.json", directory / "credentials/ca.pem"]
        etcd_directories = [path.parent for path in directory.glob("etcd-*/member")]
        assert len(etcd_directories) == 3, etcd_directories
    finally:
        subprocess.run([BINARY, "cluster", "down", "--directory", directory], capture_output=True)

names = {name for path in files + etcd_directories for name in (path, *path.parents) if root in name.parents}
failures = [f"the name {name} is not synced" for name in sorted(names - synced_names)]
failures += [f"the contents of {path} are not synced" for path in files if path not in synced_contents]
print("\n".join(failures) or f"OK: {len(names)} names and the contents of {len(files)} files are synced")
sys.exit(bool(failures))
