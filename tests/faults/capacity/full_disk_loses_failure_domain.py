# Bug 1620: fixed, slow
"""After a disk was full once, the leader keeps deleting the only copy of a saved layer in that disk's failure domain.

Rack a has two workers, and rack b one. A foreign file fills the disk in rack b until one periodic save has failed, and
is then removed. Although that disk is 90% free, the leader deletes its copy of each later layer, copies the file back
for the failure domain, and deletes it again, without end. The script then destroys rack a while a file of the saved
layer is only there. The job must continue from its saved layer in rack b.

With --control, the disk is never full. Needs root.
"""

import base64
import collections
import contextlib
import json
import os
import shutil
import signal
import sys
import time

from capacity_helpers import build_chain_job
from storage_cluster import IS_CONTROL, Cluster, enter_mount_namespace, run_shell, wait_until

DOMAINS = os.environ.get("DOMAINS", "aab")
OBSERVATION_SECONDS = 10


def list_saved_files(job_id):
    key = base64.b64encode(f"paulimesh/checkpoints/{job_id}/0".encode()).decode()
    manifest = json.loads(base64.b64decode(cluster.call_etcd("kv/range", {"key": key})["kvs"][0]["value"]))
    return {file["name"] for file in manifest["files"]}


def list_rack_b_files():
    """Return {(file name, inode)}; tmpfs gives each new copy a new inode number."""
    return {(entry.name, entry.inode()) for name in rack_b for entry in os.scandir(cluster.get_file_directory(name))}


def list_files_missing_from_rack_b(job_id):
    names = list_saved_files(job_id)
    missing_names = names - {name for name, _ in list_rack_b_files()}
    return missing_names if list_saved_files(job_id) == names else set()


def get_saved_layer(job_id):
    return cluster.get_status(job_id)["saved_layer"] or 0


enter_mount_namespace()
with Cluster(worker_count=len(DOMAINS)) as cluster, contextlib.ExitStack() as mounts:
    domains = dict(zip(cluster.list_names("worker"), DOMAINS, strict=True))
    rack_a, rack_b = ([name for name in domains if domains[name] == domain] for domain in "ab")
    for name, domain in domains.items():
        incarnation = cluster.get_worker_status(name)["incarnation"]
        cluster.kill_process(name)
        cluster.command_lines[name] += ["--failure-domain", domain]
        if domain == "b":
            directory = cluster.processes[name]["data_directory"]
            run_shell(f"mount -t tmpfs -o size=2G none {directory}")
            mounts.callback(run_shell, f"umount -l {directory}")
        cluster.restart_process(name)
        cluster.wait_for_registration(name, incarnation)
    job = build_chain_job(9, 30000, 1e-9, resources={"workers": len(DOMAINS)}, checkpoint={"interval_seconds": 5})
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: get_saved_layer(job_id), 60), "precondition: a layer is saved"

    if not IS_CONTROL:
        filler_paths = [cluster.get_file_directory(name).parent / "filler" for name in rack_b]
        for path in filler_paths:
            run_shell(f"fallocate -l {shutil.disk_usage(path.parent).free} {path}")
        assert wait_until(lambda: "No space left" in cluster.get_status(job_id)["message"], 60), (
            "precondition: a save finds the disk full"
        )
        time.sleep(1)
        for path in filler_paths:
            path.unlink()
    for _ in range(3):
        layer = get_saved_layer(job_id)
        assert wait_until(lambda: get_saved_layer(job_id) > layer, 60), "precondition: the saves continue"  # noqa: B023
    status = cluster.get_cluster_status()
    print("workers:", [(item["state"], item["message"], item["disk_free_bytes"] >> 20) for item in status["workers"]])

    copies, samples = set(), []
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        copies |= list_rack_b_files()
        samples.append(bool(list_files_missing_from_rack_b(job_id)))
    copy_counts = collections.Counter(name for name, _ in copies if not name.startswith("_"))
    print(f"most copies of one file into rack b within {OBSERVATION_SECONDS} s: {max(copy_counts.values())}")
    print(f"rack b lacked a file of the saved layer in {sum(samples)} of {len(samples)} samples")

    def pause_rack_a_if_exposed():
        for name in rack_a:
            cluster.send_signal(name, signal.SIGSTOP)
        time.sleep(0.3)
        if list_files_missing_from_rack_b(job_id):
            return True
        for name in rack_a:
            cluster.send_signal(name, signal.SIGCONT)
        return False

    wait_until(pause_rack_a_if_exposed, 5, 0.37)
    saved_layer = get_saved_layer(job_id)
    for name in rack_a:
        cluster.kill_process(name)
        shutil.rmtree(cluster.get_file_directory(name))
    time.sleep(5)
    layer = cluster.get_status(job_id)["layer"]
    has_continued = wait_until(lambda: cluster.get_status(job_id)["layer"] > max(layer, saved_layer), 30)
    status = cluster.get_status(job_id)
    print({key: status[key] for key in ("state", "layer", "saved_layer", "message")})
    if not has_continued:
        sys.exit(f"FAULT: saved layer {saved_layer} was lost with rack a, although rack b was up with free disk space")
    if max(copy_counts.values()) > 2:
        sys.exit("FAULT: the leader copies and deletes the same file repeatedly")
