"""A cluster on this machine for the duration of a measurement."""

import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from benchmarks.circuits import Json


@dataclass(frozen=True)
class LocalCluster:
    binary: Path | str
    directory: Path

    @property
    def config_path(self) -> Path:
        return self.directory / "cluster.json"

    def read_config(self) -> Json:
        config: Json = json.loads(self.config_path.read_text())
        return config

    def read_pids(self, role: str | None = None) -> dict[str, int]:
        """Return the process ids by name."""
        processes = self.read_config()["processes"]
        return {process["name"]: process["pid"] for process in processes if role in (None, process["role"])}

    def start_processes(self, *options: str) -> None:
        """Start the processes that are not running."""
        self._run_command("up", *options)

    def stop_processes(self) -> None:
        self._run_command("down")

    def _run_command(self, *arguments: str) -> None:
        command = [str(self.binary), "cluster", *arguments, "--directory", str(self.directory)]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


@contextlib.contextmanager
def run_local_cluster(binary: Path | str, *options: str, directory: Path | None = None) -> Iterator[LocalCluster]:
    """Yield a cluster started with the `options` of `cluster up`. Without `directory`, its data is temporary."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        cluster = LocalCluster(binary, directory or Path(temporary_directory))
        try:
            cluster.start_processes(*options)
            yield cluster
        finally:
            cluster.stop_processes()
