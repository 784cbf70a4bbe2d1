"""Jobs that run on a cluster. Requests go through the binary's client commands, which handle TLS and failover."""

import json
import os
from collections.abc import Sequence
from datetime import date
from pathlib import Path
from typing import Any

from paulimesh.command import Command, JobSource, format_options
from paulimesh.errors import ClusterError, InvalidInputError, JobCancelledError, JobFailedError
from paulimesh.job_handle import STATUS_TIMEOUT_SECONDS, JobHandle, JobStatus, parse_status
from paulimesh.result import Result

ACTIVE_STATES = ("queued", "running", "paused")
RESULT_TIMEOUT_SECONDS = 20


def format_tags(tags: Sequence[str]) -> list[str]:
    return [f"--tag={tag}" for tag in ([tags] if isinstance(tags, str) else tags)]


class ListedJob(dict[str, Any]):
    """A status document, whose fields are also attributes, as those of a `JobStatus` are."""

    def __getattr__(self, name: str) -> Any:
        if name not in self:
            raise AttributeError(f"a job's status has no field {name!r}")
        return self[name]


class Cluster:
    """The cluster that the file `path` describes; by default, the file in $PAULIMESH_CLUSTER.

    With the administrator's token, `user` submits jobs in that user's name. `timeout` is the number of seconds for
    which a request is retried while the cluster is unavailable; the default is that of the command line.
    """

    def __init__(
        self, path: str | os.PathLike[str] | None = None, *, user: str | None = None, timeout: float | None = None
    ) -> None:
        path = path or os.environ.get("PAULIMESH_CLUSTER")
        if not path:
            raise InvalidInputError("Cluster needs a path, because PAULIMESH_CLUSTER is not set")
        self.path = str(Path(os.path.expanduser(path)).absolute())
        self.user = user
        self.command_options = ["--json", *format_options(cluster=self.path, timeout=timeout)]

    def __repr__(self) -> str:
        return f"Cluster({self.path!r})"

    def submit_job(self, job: JobSource, *, tags: Sequence[str] = ()) -> "ClusterJob":
        """Return once the job is durable. It then runs whether or not this process continues."""
        if isinstance(job, str | os.PathLike) and os.path.isdir(os.path.expanduser(job)):
            raise InvalidInputError(f"{os.fspath(job)} is a directory; submit each of its job files")
        command = Command(["submit", *self.command_options, *format_options(user=self.user), *format_tags(tags)], job)
        return self.get_job(json.loads(command.read_output(ClusterError))["id"])

    def list_jobs(
        self,
        *,
        state: str | None = None,
        tags: Sequence[str] = (),
        name: str | None = None,
        since: date | str | None = None,
        until: date | str | None = None,
        lost: bool = False,
    ) -> list[ListedJob]:
        """Return the statuses of the jobs that match all filters, newest first, as `paulimesh jobs` prints them."""
        options = format_options(user=self.user, state=state, name=name, since=since, until=until) + format_tags(tags)
        command = Command(["jobs", "--all", *self.command_options, *options, *["--lost"] * lost])
        return [ListedJob(status) for status in json.loads(command.read_output(ClusterError))["jobs"]]

    def cancel_jobs(self, tags: Sequence[str]) -> int:
        """Cancel this user's active jobs that have all of `tags`, and return their number."""
        command = Command(["cancel", *self.command_options, *format_options(user=self.user), *format_tags(tags)])
        return int(json.loads(command.read_output(ClusterError))["job_count"])

    def get_job(self, job_id: str) -> "ClusterJob":
        """Reattach to a job. For an unknown `job_id`, the handle's methods raise `JobNotFoundError`."""
        return ClusterJob(self, job_id)


class ClusterJob(JobHandle):
    """A job on a cluster. Ctrl-C interrupts the wait for it, and the job continues."""

    def __init__(self, cluster: Cluster, job_id: str) -> None:
        self.cluster = cluster
        self.id = job_id

    def __repr__(self) -> str:
        return f"ClusterJob({self.cluster!r}, {self.id!r})"

    def _start_command(self, *arguments: str) -> Command:
        return Command([*arguments, *self.cluster.command_options, "--", self.id])

    def _fetch_status_document(self) -> dict[str, Any]:
        return dict(json.loads(self._start_command("status").read_output(ClusterError)))

    def status(self) -> JobStatus:
        return parse_status(self._fetch_status_document())

    def _get_displayed_status(self, timeout: float) -> JobStatus:
        command = self._start_command("status")
        try:
            exit_code = command.wait_for_exit(timeout)
        finally:
            command.kill_process()
        if exit_code is None:
            return JobStatus("unknown", "no coordinator responds")
        try:
            return parse_status(json.loads(command.read_output(ClusterError)))
        except ClusterError as error:  # The wait for the result outlasts an outage.
            return JobStatus("unknown", str(error))

    def wait_for_result(self, timeout: float | None = None, progress: bool | None = None) -> Result:
        command = self._start_command("result", "--wait")
        try:
            self._wait_for_command(command, timeout, progress)
        except TimeoutError:
            # `timeout` limits the wait for the job, not the transfer of a result that exists.
            state = self._get_displayed_status(STATUS_TIMEOUT_SECONDS).state
            if command.wait_for_exit(0 if state in (*ACTIVE_STATES, "unknown") else RESULT_TIMEOUT_SECONDS) is None:
                raise
        except KeyboardInterrupt as interrupt:
            raise KeyboardInterrupt(f"job {self.id} continues on the cluster") from interrupt
        finally:
            command.kill_process()
        try:
            return command.read_result(JobFailedError)
        except JobFailedError as error:
            status = self._fetch_status_document()
            if status["state"] == "cancelled":
                raise JobCancelledError(f"job {self.id} was cancelled") from None
            if (status.get("error") or {}).get("code") == "invalid_input":
                raise InvalidInputError(str(error)) from None
            if status["state"] in (*ACTIVE_STATES, "succeeded"):
                raise ClusterError(f"job {self.id} is {status['state']}, but the wait for it failed: {error}") from None
            raise

    def cancel(self) -> None:
        try:
            self._start_command("cancel").read_output(ClusterError)
        except ClusterError as error:
            if type(error) is not ClusterError or self.status().state in ACTIVE_STATES:
                raise

    def resume(self, *, partition_capacity: float | None = None, from_start: bool = False) -> None:
        """Continue a refused or paused job, also with another capacity or from layer 0, or recompute lost data."""
        options = format_options(partition_capacity=partition_capacity) + ["--from-start"] * from_start
        self._start_command("resume", *options).read_output(ClusterError)

    def extend(self, repeat: int) -> None:
        """Continue a job that has succeeded with checkpoint.keep_operator, to `repeat` repetitions in total."""
        self._start_command("extend", *format_options(repeat=repeat)).read_output(ClusterError)

    def refine(
        self,
        *,
        tolerance: float | None = None,
        max_terms: float | None = None,
        max_work: float | None = None,
        max_seconds: float | None = None,
    ) -> None:
        """Continue an ended job with `accuracy` to a smaller tolerance or larger limits, reusing its coarser runs."""
        options = format_options(tolerance=tolerance, max_terms=max_terms, max_work=max_work, max_seconds=max_seconds)
        self._start_command("refine", *options).read_output(ClusterError)
