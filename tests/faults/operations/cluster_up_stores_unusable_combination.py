# Bug 504: fixed
"""`cluster up --threads 64` on a running cluster is checked without its stored `--memory`, so the next start fails.

With --control the command repeats `--memory`.
"""

import tempfile

from deployment_helpers import IS_CONTROL, run_binary

with tempfile.TemporaryDirectory() as directory:
    try:
        assert (
            run_binary("cluster", "up", "--directory", directory, "--threads", 1, "--memory", "100MiB").returncode == 0
        )
        options = ["--memory", "100MiB"] if IS_CONTROL else []
        print(run_binary("cluster", "up", "--directory", directory, "--threads", 64, *options))
        assert run_binary("cluster", "down", "--directory", directory).returncode == 0
        assert (start := run_binary("cluster", "up", "--directory", directory)).returncode == 0, start
    finally:
        run_binary("cluster", "down", "--directory", directory)
