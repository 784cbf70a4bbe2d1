# Bug 541: fixed
"""etcd exits on an unknown option. Its supervisor took that for damage, removed the voter and set its disk aside.

The member must keep its identity, and vote again once the program works.
"""

import shutil

from deployment_helpers import Deployment, wait_until

with Deployment(etcd_program="./etcd-wrapper") as deployment:
    option_path, program_path = deployment.directory / "options", deployment.directory / "etcd-wrapper"
    option_path.touch()
    program_path.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" $(cat {option_path})\n')
    program_path.chmod(0o755)
    assert deployment.start_cluster(120)
    (member,) = deployment.list_machine_members("n3", "n1")
    option_path.write_text("--unknown-option")
    deployment.log_offsets["n3"] = len(deployment.read_log("n3"))
    deployment.kill_process(deployment.list_pids("n3")["etcd"])
    assert wait_until(lambda: deployment.read_log("n3", "n3-etcd").count("flag provided but not defined") >= 4, 120)
    option_path.write_text("")
    assert deployment.wait_for_vote("n3", 120)
    assert deployment.list_machine_members("n3", "n1") == [member]
    assert "etcd refuses an option" in deployment.read_log("n3")
