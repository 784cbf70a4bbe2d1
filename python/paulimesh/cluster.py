"""Jobs that run on a cluster. Requests go through the binary's client commands, which handle TLS and failover."""

import json
import os

from paulimesh.command import Command, JobSource, format_options
from paulimesh.errors import ClusterError, InvalidInputError, JobCancelledError, JobFailedError
from paulimesh.job_handle import JobHandle, JobStatus, parse_status
from paulimesh.result import Result

ACTIVE_STATES = ("queued", "running", "paused")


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
        self.path = os.path.abspath(os.path.expanduser(path))
        self.user = user
        self.command_options = ["--json", *format_options(cluster=self.path, timeout=timeout)]

    def __repr__(self) -> str:
        return f"Cluster({self.path!r})"

    def submit_job(self, job: JobSource) -> "ClusterJob":
        """Return once the job is durable. It then runs whether or not this process continues."""
        command = Command(["submit", *self.command_options, *format_options(user=self.user)], job)
        return self.get_job(json.loads(command.read_output(ClusterError))["id"])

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

    def status(self) -> JobStatus:
        return parse_status(json.loads(self._start_command("status").read_output(ClusterError)))

    def _get_displayed_status(self) -> JobStatus:
        try:
            return self.status()
        except ClusterError as error:  # The wait for the result outlasts an outage.
            return JobStatus("unknown", str(error))

    def result(self, timeout: float | None = None, *, progress: bool | None = None) -> Result:
        command = self._start_command("result", "--wait")
        try:
            self._wait_for_command(command, timeout, progress)
        except KeyboardInterrupt as interrupt:
            raise KeyboardInterrupt(f"job {self.id} continues on the cluster") from interrupt
        finally:
            command.kill_process()
        try:
            return command.read_result(JobFailedError)
        except JobFailedError:
            if self.status().state == "cancelled":
                raise JobCancelledError(f"job {self.id} was cancelled") from None
            raise

    def cancel(self) -> None:
        try:
            self._start_command("cancel").read_output(ClusterError)
        except ClusterError as error:
            if type(error) is not ClusterError or self.status().state in ACTIVE_STATES:
                raise

    def resume(self, *, partition_capacity: int | None = None, from_start: bool = False) -> None:
        """Continue a refused or paused job, optionally with another capacity or from layer 0."""
        options = format_options(partition_capacity=partition_capacity) + ["--from-start"] * from_start
        self._start_command("resume", *options).read_output(ClusterError)
