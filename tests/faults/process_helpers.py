"""Observes processes, for any of the cluster classes."""

import os
from pathlib import Path


def is_process_alive(pid):
    try:
        return (
            Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False
