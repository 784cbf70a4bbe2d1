# Bug 89: fixed
"""In Python, an empty `name`, `state` or `user` consumes the next command-line option as its value.

`format_options` passes "--name=", which the command line reads as an option whose value follows. So
`list_jobs(name="", tags=["night"])` searches for the name "--tag=night" and returns no jobs, and `Cluster(user="")`
submits an untagged job as the user "--tag=night". Needs the `paulimesh` Python package.
With --control the arguments are None.
"""

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

import paulimesh

empty_value = None if IS_CONTROL else ""
with LocalCluster() as cluster:
    client = paulimesh.Cluster(cluster.config_path)
    client.submit_job(build_ising_job(1), tags=["night"])
    try:
        listed_count = len(client.list_jobs(name=empty_value, tags=["night"]))
        paulimesh.Cluster(cluster.config_path, user=empty_value).submit_job(build_ising_job(2), tags=["night"])
    except paulimesh.InvalidInputError as error:
        report_verdict(False, f"the empty value is rejected: {error}")
    newest = client.list_jobs()[0]

report_verdict(
    listed_count != 1 or newest["tags"] != ["night"],
    f"list_jobs found {listed_count} of 1 jobs; the submitted job has the user {newest['user']!r} and the tags "
    f"{newest['tags']}",
)
