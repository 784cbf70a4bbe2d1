# Bug 1135: fixed, slow
"""Servicing machines in turn leaves a third copy of each file for good, until `drain --wait` hangs on full disks.

Four workers' disks are on average 45% full of kept operators. The script follows "Service a machine" for each. No
leader deleted a copy beyond `checkpoint.copies`, so the disks filled, and a later `drain --wait` waited silently.

With --control, the script deletes the surplus copies of each drained and stopped machine.
"""

import collections
import os
import shutil
import subprocess
import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

FILL_FRACTION = float(os.environ.get("PAULIMESH_FILL_FRACTION", "0.45"))


def get_worker_directory(name):
    return deployment.get_machine_directory(name) / name


def get_used_fractions():
    usages = {name: shutil.disk_usage(get_worker_directory(name)) for name in deployment.machines}
    return {name: round(usage.used / (usage.used + usage.free), 2) for name, usage in usages.items()}


def count_files_by_copy_count():
    paths = [path for name in deployment.machines for path in get_worker_directory(name).glob("files/*.terms")]
    return dict(collections.Counter(collections.Counter(path.name for path in paths).values()))


def print_disks(label):
    print(f"{label}: disks {get_used_fractions()}, files by their count of copies {count_files_by_copy_count()}")


with Deployment(machine_count=4) as deployment:
    for name in deployment.machines:
        get_worker_directory(name).mkdir(parents=True)
        image = deployment.directory / f"{name}.img"
        command = f"mkfs.ext4 -q -m 0 -O ^has_journal {image} 16M && mount -o loop {image} {get_worker_directory(name)}"
        subprocess.run(command, shell=True, check=True, capture_output=True)
    assert deployment.start_cluster()
    client = deployment.client
    for seed in range(200):
        if sum(get_used_fractions().values()) / 4 >= FILL_FRACTION:
            break
        client.compute_results([build_job(seed, steps=8, cutoff=1e-5, symmetry=False, resources={"workers": 4})])
    print_disks(f"after {seed} jobs")
    for name in deployment.machines:
        drain = client.run_command("drain", name, "--wait", timeout_seconds=45)
        if drain.returncode != 0:
            print_disks(f"drain {name} --wait: {drain.stderr}")
            print(client.get_worker_states())
            sys.exit(1)
        deployment.stop_machine(name)
        for path in list(get_worker_directory(name).glob("files/[!_]*")) if IS_CONTROL else []:
            path.unlink()
        deployment.start_machine(name)
        assert client.run_command("undrain", name).returncode == 0
        assert name == "n4" or deployment.wait_for_vote(name)
        assert wait_until(lambda: set((client.get_worker_states() or {}).values()) == {"up"}, 30)
        has_two_copies = wait_until(lambda: list(count_files_by_copy_count()) == [2], 45)
        print_disks(f"after the service of {name}")
        if not has_two_copies:
            sys.exit("FAULT: a file does not have exactly two copies")
