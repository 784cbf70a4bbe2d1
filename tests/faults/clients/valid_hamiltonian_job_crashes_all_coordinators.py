# Bug 99: fixed
"""One `submit` of a valid 3 MiB `hamiltonian` job, with an ordinary user's token, aborts all three coordinators.

The parser's first try has a heap limit of 64 MiB. With about 54,000 to 56,000 terms of this form, the allocation that
passes the limit is in the destructor of a nlohmann::json, so std::bad_alloc calls std::terminate. The client retries,
and each next leader aborts too. A change of the parser's allocations shifts that range, so the script submits
each of TERM_COUNTS, until the first fault. With --control the jobs have 36,000 to 42,000 terms.
"""

import random

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

TERM_COUNTS = (
    range(36_000, 42_001, 1000)
    if IS_CONTROL
    else sorted(range(48_000, 64_001, 1000), key=lambda count: abs(count - 55_000))
)


def build_job(term_count):
    generator = random.Random(1)
    terms = [
        {
            "pauli": " ".join(f"Z{qubit}" for qubit in generator.sample(range(60), 4)),
            "coefficient": round(generator.random() * 1e-3, 9),
        }
        for _ in range(term_count)
    ]
    return {
        "model": {"type": "hamiltonian", "qubits": 60, "time_step": 0.05, "steps": 1, "terms": terms},
        "initial_states": ["0" * 60],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 1e-3},
    }


with LocalCluster() as cluster:
    config_path = cluster.write_config("alice.json", cluster.config["coordinators"], cluster.issue_token("alice"))
    for term_count in TERM_COUNTS:
        completed = cluster.run_command(
            "submit", cluster.write_job("molecule.json", build_job(term_count)), config_path=config_path
        )
        unhealthy_names = cluster.list_unhealthy_coordinators()
        abort_count = sum(
            "terminate called" in path.read_text(errors="replace")
            for path in cluster.directory.glob("logs/coordinator*")
        )
        has_fault = completed.returncode != 0 or bool(unhealthy_names) or abort_count > 0
        print(
            evidence := f"{term_count} terms: `submit` exits with {completed.returncode}; {len(unhealthy_names)} of 3 "
            f"coordinators "
            f"are dead or unresponsive, {abort_count} logs report std::terminate"
        )
        if has_fault:
            break

report_verdict(
    has_fault, evidence if has_fault else f"all {len(TERM_COUNTS)} jobs were accepted, and all coordinators are healthy"
)
