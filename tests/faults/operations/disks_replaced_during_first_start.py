# Bug 192: fixed
"""Two etcd disks are erased in turn before the first election, so that all members have different cluster tokens.

Each member's program waits for a file before it executes etcd, as if a firewall kept the members apart. Once that file
exists, the cluster must start without the operator. With --control, no disk is erased.
"""

import shutil
import sys

from deployment_helpers import IS_CONTROL, Deployment, wait_until


def wait_for_etcd_process(name):
    assert wait_until(lambda: "etcd" in deployment.list_pids(name), 120)


with Deployment(etcd_program="./delayed-etcd") as deployment:
    release_path, program_path = deployment.directory / "released", deployment.directory / "delayed-etcd"
    program_path.write_text(
        f'#!/bin/sh\nuntil [ "$1" = --version ] || [ -e {release_path} ]; do sleep 0.1; done\n'
        f'exec {shutil.which("etcd")} "$@"\n'
    )
    program_path.chmod(0o755)
    for name in deployment.machines:
        deployment.start_machine(name)
    for name in deployment.machines:
        wait_for_etcd_process(name)
    for name in [] if IS_CONTROL else ["n2", "n3"]:
        deployment.stop_machine(name)
        deployment.erase_etcd_data(name)
        (deployment.get_machine_directory(name) / "processes.json").unlink()
        deployment.start_machine(name)
        wait_for_etcd_process(name)
    release_path.touch()
    are_voting = all(deployment.wait_for_vote(name, 180) for name in deployment.machines)
    print("all members vote:", are_voting)
sys.exit(0 if are_voting else 1)
