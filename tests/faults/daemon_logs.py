"""Keeps the daemons' logs of a script, so that its failure can be diagnosed."""

import os
import shutil
import sys
from pathlib import Path

LOG_DIRECTORY_VARIABLE = "PAULIMESH_FAULT_LOG_DIRECTORY"


def save_daemon_logs(directory: Path) -> None:
    """Copy the logs below `directory` to $PAULIMESH_FAULT_LOG_DIRECTORY, and keep earlier copies.

    A call before `cluster down` thus keeps the events of the shutdown out of a failure's summary.
    """
    if not (log_directory := os.environ.get(LOG_DIRECTORY_VARIABLE)):
        return
    for parent, _, names in os.walk(directory):
        destination = Path(log_directory, os.path.relpath(parent, directory.parent))
        for name in names:
            if name.endswith(".log") and not (destination / name).exists():
                try:
                    destination.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(Path(parent, name), destination / name)
                except OSError as error:  # Scripts damage the disks that hold logs.
                    print("no log:", error, file=sys.stderr)


def remove_cluster_directory(directory):
    """Save the logs below `directory`, and delete it unless $KEEP_DIRECTORY is set."""
    save_daemon_logs(directory)
    if os.environ.get("KEEP_DIRECTORY"):
        print("kept", directory, file=sys.stderr)
    else:
        shutil.rmtree(directory, ignore_errors=True)
