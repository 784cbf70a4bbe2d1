# Bug 445: fixed
"""`machine start --background` exits with 0 for settings with which a daemon can never serve."""

from deployment_helpers import Deployment

CASES = [
    ({"memory": "64"}, "--memory is 0 MiB"),
    ({"threads": 1024, "memory": "64MiB"}, "--threads 1024"),
    ({"worker_options": ["--peer-timout", "5"]}, "--peer-timout"),
    ({"worker_options": ["--link-timeout", "0"]}, "--link-timeout"),
    ({"worker_options": ["--threads", "2"]}, "--threads"),
    ({"coordinator_options": ["--policy fifo"]}, "--policy fifo"),
    ({"coordinator_options": ["--archive-threshold", "large"]}, "--archive-threshold"),
    ({"etcd_program": "./missing/etcd"}, "missing/etcd"),
    ({"etcd_program": "true"}, "true --version"),
]

for fields, expected_text in CASES:
    with Deployment(1, 1, **fields) as deployment:
        start = deployment.start_machine("n1")
        assert start.returncode != 0, fields
        assert expected_text in start.stderr, start
        assert not (deployment.get_machine_directory("n1") / "processes.json").exists()
        assert deployment.stop_machine("n1").returncode == 0

with Deployment(1, 1, worker_options=["--link-timeout=20"], coordinator_options=["--policy", "fifo"]) as deployment:
    assert deployment.start_cluster(120)
