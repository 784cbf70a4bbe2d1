# Bug 41: fixed
"""`export --output /dev/stdout >> FILE` replaces FILE, so its earlier contents are lost.

The output path is resolved through /proc/self/fd, and a temporary file is renamed over the target. The same happens to
a Slurm job's log. The command must exit with 0, and the operator must follow the earlier contents.
With --control the option is omitted.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from client_helpers import BINARY, IS_CONTROL, build_ising_job, report_verdict

EARLIER_TEXT = "earlier contents\n"

with tempfile.TemporaryDirectory() as directory:
    job_path, log_path = Path(directory, "job.json"), Path(directory, "operators.log")
    job_path.write_text(json.dumps(build_ising_job(1)))
    expected_text = subprocess.run(
        [BINARY, "export", job_path, "--quiet"], capture_output=True, text=True, check=True
    ).stdout
    log_path.write_text(EARLIER_TEXT)
    with log_path.open("a") as output:
        exit_code = subprocess.run(
            [BINARY, "export", job_path, "--quiet", *([] if IS_CONTROL else ["--output", "/dev/stdout"])], stdout=output
        ).returncode
    text = log_path.read_text()

expected_terms = sorted(json.loads(expected_text)["terms"])
try:
    has_operator = sorted(json.loads(text.removeprefix(EARLIER_TEXT))["terms"]) == expected_terms
except (ValueError, KeyError):
    has_operator = False
report_verdict(
    exit_code != 0 or not text.startswith(EARLIER_TEXT) or not has_operator,
    f"export exits with {exit_code}; the file starts with {text[:20]!r}, and {'has' if has_operator else 'lacks'} "
    f"the operator",
)
