# Bug 100: fixed
"""One request with an oversized chunk header makes a coordinator buffer it without limit, even with an invalid token.

The limits of 8 KiB for the header and 64 KiB for this route's body do not count a chunk's header line. A
follower reads the body before the leader checks the token. The request goes to a follower with an invalid token, and,
in a second cluster, to the leader with a user's valid token. A coordinator above LIMIT_MIB is killed. Each must stay
within MAX_PEAK_MIB. Afterwards every coordinator must be alive and answer /v1/health.
With --control the same bytes are the chunk's data, which gets status 413.
"""

import contextlib
import time

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

LIMIT_MIB = 1500
MAX_PEAK_MIB = 800
REQUEST_MIB = 2000


def run_trial(is_sent_to_leader):
    """Send the request to a new cluster, and return (has_fault, evidence)."""
    with LocalCluster(kill_above_mib=LIMIT_MIB) as cluster:
        token = cluster.issue_token("alice") if is_sent_to_leader else "invalid"
        index = (cluster.find_leader_index() + (0 if is_sent_to_leader else 1)) % 3
        with contextlib.closing(cluster.open_connection(index)) as connection:
            connection.connect()
            connection.sock.sendall(
                f"POST /v1/jobs/0/cancel HTTP/1.1\r\nHost: cluster\r\nAuthorization: Bearer {token}\r\n"
                "Transfer-Encoding: chunked\r\n\r\n".encode()
                + (b"%x\r\n" % (REQUEST_MIB << 20) if IS_CONTROL else b"2;name=")
            )
            sent_mib, deadline = 0, time.monotonic() + 90
            with contextlib.suppress(OSError):
                while sent_mib < REQUEST_MIB and time.monotonic() < deadline:
                    connection.sock.sendall(b"a" * (1 << 20))
                    sent_mib += 1
            time.sleep(0.2)
        unhealthy_names = cluster.list_unhealthy_coordinators()
        peak_mib = max(peak for name, peak in cluster.peak_mib.items() if name.startswith("coordinator"))
    return (
        peak_mib > MAX_PEAK_MIB or bool(unhealthy_names),
        f"{'leader, valid' if is_sent_to_leader else 'follower, invalid'} token: {sent_mib} MiB sent, peak "
        f"{peak_mib} MiB, "
        f"killed at the limit: {cluster.killed_names}, unhealthy: {unhealthy_names}",
    )


trials = [run_trial(is_sent_to_leader) for is_sent_to_leader in (False, True)]
report_verdict(any(has_fault for has_fault, _ in trials), "; ".join(evidence for _, evidence in trials))
