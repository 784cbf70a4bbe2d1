# Bug 107: fixed
"""A follower holds each forwarded request body three times, but charges it once against the limit for bodies.

Three concurrent bodies of 250 MiB fit the documented "512 MiB, plus one body" (768 MiB). A follower parses nothing, so
that limit and its idle size bound it. Afterwards every coordinator must be alive and answer /v1/health.
With --control the bodies go to the leader.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

LIMIT_MIB = 1500  # 768 MiB of bodies, the old buffers while they grow, and the idle process.

body = b"x" + json.dumps(build_ising_job(1)).encode().ljust(250 << 20)
with LocalCluster(kill_above_mib=5000) as cluster:
    token, leader_index = cluster.issue_token("alice"), cluster.find_leader_index()
    index = leader_index if IS_CONTROL else (leader_index + 1) % 3
    with ThreadPoolExecutor(3) as executor:
        statuses = list(
            executor.map(lambda _: cluster.send_request(index, "POST", "/v1/jobs", body, token, 100)[0], range(3))
        )
    unhealthy_names = cluster.list_unhealthy_coordinators()
    peak_mib = cluster.peak_mib[f"coordinator-{index}"]

report_verdict(
    peak_mib > LIMIT_MIB or bool(unhealthy_names),
    f"statuses {statuses}; the receiving coordinator reached {peak_mib} MiB; unhealthy: {unhealthy_names}",
)
