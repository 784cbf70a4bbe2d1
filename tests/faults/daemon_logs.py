"""Keeps the daemons' logs of a script, so that its failure can be diagnosed."""

import os
import shutil
import sys
from pathlib import Path

LOG_DIRECTORY_VARIABLE = "PAULIMESH_FAULT_LOG_DIRECTORY"


def remove_cluster_directory(directory):
    """Delete `directory`, unless $KEEP_DIRECTORY is set. First move its logs to $PAULIMESH_FAULT_LOG_DIRECTORY."""
    if os.environ.get("KEEP_DIRECTORY"):
        print("kept", directory, file=sys.stderr)
        return
    if log_directory := os.environ.get(LOG_DIRECTORY_VARIABLE):
        for parent, _, names in os.walk(directory):
            destination = Path(log_directory, os.path.relpath(parent, directory.parent))
            for name in names:
                if name.endswith(".log"):
                    try:
                        destination.mkdir(parents=True, exist_ok=True)
                        shutil.move(Path(parent, name), destination / name)
                    except OSError as error:  # Scripts damage the disks that hold logs.
                        print("no log:", error, file=sys.stderr)
    shutil.rmtree(directory, ignore_errors=True)
