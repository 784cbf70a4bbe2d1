"""Jobs that run on this machine."""

import signal
from collections.abc import Mapping
from dataclasses import replace

from paulimesh.command import EXIT_REFUSED, Command, JobSource, encode_json, format_options
from paulimesh.errors import JobCancelledError, JobFailedError
from paulimesh.job_handle import JobHandle, JobStatus, parse_status
from paulimesh.result import Result

# Ctrl-C in a terminal also reaches the child process, so SIGINT is a cancellation.
FINAL_STATES = {0: "succeeded", EXIT_REFUSED: "refused", -signal.SIGINT: "cancelled"}


class LocalJob(JobHandle):
    """A `paulimesh run` process. It ends with this object or with the interpreter."""

    def __init__(self, job: JobSource, threads: int | None, memory: int | str | None) -> None:
        options = format_options(threads=threads, memory=memory)
        job = encode_json(job) if isinstance(job, Mapping) else job
        self._command = Command(["run", "--json", "--progress-json", *options], job, is_interruptible=True)
        self._is_cancelled = False
        # The caller may rewrite a job file or an OpenQASM file next. The first progress shows that both have been read.
        if not isinstance(job, bytes) or b'"qasm"' in job:
            try:
                self._command.stderr.started.wait()
            except KeyboardInterrupt:
                self.cancel()
                raise

    def _get_state(self) -> str:
        exit_code = self._command.wait_for_exit(0)
        if exit_code is None:
            return "running"
        return FINAL_STATES.get(exit_code, "cancelled" if self._is_cancelled else "failed")

    def status(self) -> JobStatus:
        state = self._get_state()
        record = self._command.stderr.progress
        status = parse_status({**record, "state": state, "message": self._command.get_message()})
        if state == "succeeded":
            return replace(status, progress=1.0, layer=status.layer_count)
        if record.get("point_count", 1) > 1:
            return replace(status, progress=record["finished_point_count"] / record["point_count"])
        return replace(status, progress=status.layer / max(status.layer_count, 1))

    def wait_for_result(self, timeout: float | None = None, progress: bool | None = None) -> Result:
        try:
            self._wait_for_command(self._command, timeout, progress)
        except KeyboardInterrupt:
            self.cancel()
            raise
        if self._get_state() == "cancelled":
            raise JobCancelledError("the job was cancelled")
        return self._command.read_result(JobFailedError)

    def cancel(self) -> None:
        if self._get_state() == "running":
            self._is_cancelled = True
            self._command.kill_process()
