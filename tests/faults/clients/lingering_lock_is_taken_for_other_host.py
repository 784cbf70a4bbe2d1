# Bug 433: fixed
"""`cluster down` takes a lock that briefly outlasts its etcd process for a cluster on another host.

strace makes the first probe of that lock fail. With --control no probe fails.
"""

import subprocess

from client_helpers import BINARY, IS_CONTROL, LocalCluster, report_verdict

with LocalCluster() as cluster:
    command = [BINARY, "cluster", "down", "--directory", cluster.directory]
    subprocess.run(command, check=True)
    tracer = ["strace", "-f", "-P", cluster.directory / "etcd-0/member/snap/db", "-e", "trace=flock"]
    injection = [] if IS_CONTROL else ["-e", "inject=flock:error=EAGAIN:when=1"]
    process = subprocess.run([*tracer, *injection, *command], capture_output=True, text=True, check=False)

assert IS_CONTROL or "INJECTED" in process.stderr, "precondition: no probe has failed"
report_verdict(process.returncode != 0, f"the repeated command exits with {process.returncode}: {process.stderr}")
