# Bug 192: fixed
"""After a start with the wrong directory, a restart in turn still overwrites two of the three intact members (bug 2).

The cluster is started with an empty `data_directory`, and that cluster is used until its Raft log is more advanced than
the original's and has been truncated (6,000 entries). The operator corrects the file and restarts the machines in turn.
The first stays out. When the second stops, the wrong cluster has no quorum, so a member starts from its intact disk
while the third machine's member still runs. Both clusters have the same cluster id and member ids, so that one wins the
election and sends its snapshot. The same follows for the third machine. No `replaced-N` is kept. Even after a full
restart on the correct directories, the cluster serves the wrong store, and the last intact member stays out.

The delivered results must be readable after that restart. With --control, all machines are stopped before the first
starts with the corrected file.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment() as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed, keeps_operator=False) for seed in range(3)])
    deployment.kill_machines(*deployment.machines)
    time.sleep(1)

    deployment.defaults["data_directory"] = "dta"
    deployment.write_file()
    assert deployment.initialize_cluster("n1").returncode == 0
    assert deployment.start_cluster()
    wrong_path = deployment.path.with_name("wrong.json")
    wrong_path.write_text(deployment.path.read_text())
    deployment.append_log_entries("n1", 6400)
    names = deployment.list_etcd_machines()
    if IS_CONTROL:
        deployment.stop_cluster()

    deployment.defaults["data_directory"] = "data"
    deployment.write_file()
    for name in names:
        deployment.stop_machine(name, path=wrong_path)
        deployment.start_machine(name)
        print(name, "votes:", bool(deployment.wait_for_vote(name, 1 if IS_CONTROL else 15)))

    deployment.stop_cluster()
    for name in names:
        database = (deployment.get_machine_directory(name) / f"{name}-etcd/member/snap/db").read_bytes()
        print(name, "has the jobs in its database:", all(job_id.encode() in database for job_id in expected_points))
    print("all members vote after a full restart:", deployment.start_cluster(25))
    errors = deployment.client.list_unreadable_results(expected_points)
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(1 if errors else 0)
