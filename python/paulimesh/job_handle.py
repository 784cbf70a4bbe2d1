"""The interface that local and cluster jobs share."""

import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Mapping
from contextlib import ExitStack
from dataclasses import dataclass, field, fields
from typing import Any

from paulimesh.command import Command
from paulimesh.result import Result, issue_accuracy_warning

PROGRESS_INTERVAL_SECONDS = 0.5
STATUS_TIMEOUT_SECONDS = 5


@dataclass(frozen=True)
class JobStatus:
    state: str  # queued, running, paused, refused, succeeded, failed or cancelled
    message: str = ""  # Why the job waits, is paused or has ended.
    progress: float = 0.0  # From 0 to 1, over all points.
    layer: int = 0
    layer_count: int = 0
    term_count: int = 0
    saved_layer: int | None = None
    recovery_count: int = 0
    workers: list[str] = field(default_factory=list)
    lost_data: list[str] = field(default_factory=list)  # Such as input, result, operator or saved_layer.


def parse_status(document: Mapping[str, Any]) -> JobStatus:
    return JobStatus(**{entry.name: document[entry.name] for entry in fields(JobStatus) if entry.name in document})


def is_interactive() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


class JobHandle(ABC):
    """A job that has been submitted."""

    @abstractmethod
    def status(self) -> JobStatus:
        """Return the current status without waiting for the job."""

    def result(self, timeout: float | None = None, *, progress: bool | None = None) -> Result:
        """Wait for the job and return its result.

        Args:
            timeout: Seconds after which `TimeoutError` is raised. The job continues.
            progress: Whether to show a progress bar. By default it is shown in a terminal or a notebook.

        Raises:
            InvalidInputError, CapacityExceededError, JobFailedError, JobCancelledError, ClusterError
        """
        return issue_accuracy_warning(self.wait_for_result(timeout, progress))

    @abstractmethod
    def wait_for_result(self, timeout: float | None = None, progress: bool | None = None) -> Result:
        """As `result`, but without an `AccuracyWarning`."""

    @abstractmethod
    def cancel(self) -> None:
        """Stop the job. This has no effect on a job that has ended."""

    def _get_displayed_status(self, timeout: float) -> JobStatus:
        return self.status()

    def _wait_for_command(self, command: Command, timeout: float | None, progress: bool | None) -> None:
        deadline = time.monotonic() + (float("inf") if timeout is None else timeout)
        shows_progress = is_interactive() if progress is None else progress
        bar = None
        with ExitStack() as stack:
            while command.wait_for_exit(min(PROGRESS_INTERVAL_SECONDS, deadline - time.monotonic())) is None:
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"the job has not ended after timeout={timeout} seconds")
                if not shows_progress:
                    continue
                status = self._get_displayed_status(min(deadline - time.monotonic(), STATUS_TIMEOUT_SECONDS))
                if bar is None:
                    from tqdm import tqdm

                    bar_format = "{percentage:3.0f}%|{bar:20}| {elapsed}{postfix}"
                    bar = stack.enter_context(tqdm(total=1, bar_format=bar_format, leave=False))
                bar.n = min(status.progress, 1)
                details = f"{status.state}, layer {status.layer}/{status.layer_count}, {status.term_count:,} terms"
                bar.set_postfix_str(f"{details}: {status.message}" if status.message else details)
