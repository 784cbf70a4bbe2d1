"""The option --port of `cluster up`."""

from cluster_jobs import make_chain_job
from local_cluster import ClusterClient


def test_coordinators_take_and_keep_the_given_ports(start_cluster):
    stopped_cluster = start_cluster(1)  # Its ports stay reserved against the clusters of other tests.
    stopped_cluster.stop_processes()
    first_port = stopped_cluster.config["launcher"]["ports"][0]
    cluster = start_cluster(1, "--port", first_port)
    assert cluster.config["coordinators"] == [f"https://127.0.0.1:{first_port + index}" for index in range(3)]
    job_id = cluster.submit_job(make_chain_job(repeat=2))

    cluster.start_processes("--port", first_port + 1)
    cluster.start_processes()
    client = ClusterClient(cluster.config_path)
    assert client.config["coordinators"] == [f"https://127.0.0.1:{first_port + index}" for index in range(1, 4)]
    assert client.wait_for_result(job_id)["state"] == "succeeded"

    etcd_port = cluster.config["launcher"]["ports"][0]
    assert f"has the port {etcd_port}" in cluster.start_processes("--port", etcd_port, exit_code=2).stderr
