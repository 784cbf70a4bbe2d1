# Bug 88: fixed
"""The command line reads an integer with a leading zero as octal, and exits with 0.

`export --point 010`, as from `seq -w 0 100`, writes the operator of point 8; `extend --repeat 012` computes 10
repetitions. Both must use the decimal value; a rejection is a fault too. With --control the numbers have no leading
zero.
"""

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

prefix = "" if IS_CONTROL else "0"
with LocalCluster() as cluster:
    job = build_ising_job(
        2, checkpoint={"keep_operator": True}, parameters=[{"h": 0.1 * (index + 1)} for index in range(12)]
    )
    job["model"]["field"] = {"parameter": "h"}
    job_id = cluster.submit_file(cluster.write_job("job.json", job))
    cluster.run_json_command("result", job_id, "--wait", "--quiet")
    operators = [cluster.run_command("export", job_id, "--point", index, "--largest", 5).stdout for index in range(12)]
    assert all(operators)
    assert len(set(operators)) == 12, "the 12 points do not have 12 distinct exported operators"
    exported = cluster.run_command("export", job_id, "--point", prefix + "10", "--largest", 5)
    point_index = (
        operators.index(exported.stdout) if exported.returncode == 0 and exported.stdout in operators else None
    )
    repeat = None
    if cluster.run_command("extend", job_id, "--repeat", prefix + "12").returncode == 0:
        repeat = len(cluster.run_json_command("result", job_id, "--wait", "--quiet")["points"][0]["steps"])

report_verdict(
    point_index != 10 or repeat != 12,
    f"--point {prefix}10 exported point {point_index}; --repeat {prefix}12 computed {repeat} repetitions",
)
