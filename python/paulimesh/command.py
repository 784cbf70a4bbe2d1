"""Runs the engine's binary as a child process."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import weakref
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import IO, Any

import numpy as np

from paulimesh import errors
from paulimesh.result import Result, parse_result
from paulimesh_executable import find_binary

# A job file's path, its content as a dictionary, or that dictionary already encoded.
JobSource = str | os.PathLike[str] | Mapping[str, Any] | bytes

EXIT_INVALID_INPUT = 2
EXIT_REFUSED = 3
MESSAGE_PREFIX = "paulimesh: "
ERROR_TYPES: dict[str, type[errors.PaulimeshError]] = {
    "invalid_input": errors.InvalidInputError,
    "too_large": errors.InvalidInputError,
    "unauthorized": errors.AuthorizationError,
    "forbidden": errors.AuthorizationError,
    "not_found": errors.JobNotFoundError,
    "data_lost": errors.DataLostError,
    "unavailable": errors.ClusterUnavailableError,
}


def is_qiskit_expression(value: object) -> bool:
    """Return whether `value` is a `Parameter` or a `ParameterExpression`, without importing Qiskit."""
    module = sys.modules.get("qiskit.circuit")
    return module is not None and isinstance(value, module.ParameterExpression)


class ParameterRegistry:
    """The Qiskit parameters of one job. The job format identifies a parameter by its name alone."""

    def __init__(self) -> None:
        self._parameters: dict[str, Any] = {}

    def add_parameters(self, parameters: Any) -> None:
        for parameter in parameters:
            if self._parameters.setdefault(parameter.name, parameter) != parameter:
                raise errors.InvalidInputError(
                    f'two distinct Qiskit parameters have the name "{parameter.name}"; rename one, for example with '
                    "parameter_prefix, or use the same Parameter object in both parts of the job"
                )


def convert_library_value(registry: ParameterRegistry, value: Any) -> Any:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, complex):
        return [value.real, value.imag]
    if isinstance(value, range):
        return list(value)
    if is_qiskit_expression(value):
        from paulimesh.qiskit_angles import convert_angle

        registry.add_parameters(value.parameters)
        return convert_angle({}, value)
    raise TypeError(f"{value!r} of type {type(value).__name__} is not a JSON value")


def encode_json(document: Mapping[str, Any], registry: ParameterRegistry | None = None) -> bytes:
    convert_value = partial(convert_library_value, registry or ParameterRegistry())
    try:
        return json.dumps(
            document, allow_nan=False, check_circular=False, separators=(",", ":"), default=convert_value
        ).encode()
    except (TypeError, ValueError) as error:
        raise errors.InvalidInputError(f"the job cannot be written as JSON: {error}") from error


@dataclass
class ErrorStream:
    """The parsed standard error of a command. It does not refer to the command, which can thus be collected."""

    progress: dict[str, Any] = field(default_factory=dict)
    error: dict[str, Any] = field(default_factory=dict)
    messages: list[str] = field(default_factory=list)
    closed: threading.Event = field(default_factory=threading.Event)
    started: threading.Event = field(default_factory=threading.Event)  # Set by the first progress, or with `closed`.

    def read_lines(self, stream: IO[str]) -> None:
        with stream:
            for line in stream:
                try:
                    record = dict(json.loads(line))
                except (TypeError, ValueError):
                    self.messages.append(line.removeprefix(MESSAGE_PREFIX).rstrip())
                    continue
                if "state" in record:
                    self.progress = record
                    self.started.set()
                else:
                    self.error = record.get("error", {})
        self.closed.set()
        self.started.set()


def release_process(process: "subprocess.Popen[str]", output: IO[bytes]) -> None:
    process.kill()
    process.wait()
    output.close()


@contextmanager
def block_interrupts() -> Iterator[None]:
    """Block SIGINT in this thread. A child process that it starts meanwhile inherits the mask."""
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


class Command:
    """A child process. It is killed when this object is collected or the interpreter exits.

    Ctrl-C reaches the whole process group. Unless `is_interruptible`, it ends only a command for which the interrupted
    thread waits.
    """

    def __init__(
        self, arguments: Sequence[str], job: JobSource | None = None, *, is_interruptible: bool = False
    ) -> None:
        self._parent_id = os.getpid()
        self._output_lock = threading.Lock()
        # Files instead of pipes: neither side blocks, whatever the size of the job and of the result.
        with tempfile.TemporaryFile() as input_file:
            if isinstance(job, bytes | Mapping):
                input_file.write(job if isinstance(job, bytes) else encode_json(job))
                input_file.seek(0)
                arguments = [*arguments, "-"]
            elif job is not None:
                arguments = [*arguments, str(Path(os.path.expanduser(job)).absolute())]
            self._output = tempfile.TemporaryFile()  # noqa: SIM115
            try:
                with nullcontext() if is_interruptible else block_interrupts():
                    self._process = subprocess.Popen(
                        [find_binary(), *arguments],
                        stdin=input_file,
                        stdout=self._output,
                        stderr=subprocess.PIPE,
                        encoding="utf-8",
                        errors="replace",
                    )
                    weakref.finalize(self, release_process, self._process, self._output)
            except OSError as error:
                self._output.close()
                raise errors.PaulimeshError(f"cannot start {find_binary()}: {error}; set PAULIMESH_BINARY") from error
        self.stderr = ErrorStream()
        threading.Thread(target=self.stderr.read_lines, args=(self._process.stderr,), daemon=True).start()

    def wait_for_exit(self, timeout: float | None = None) -> int | None:
        """Return the exit code, the negated signal number, or None if the process still runs after `timeout`."""
        if os.getpid() != self._parent_id and self._process.returncode is None:
            raise errors.PaulimeshError(f"only process {self._parent_id}, which started the job, can wait for it")
        # Popen.wait with a timeout polls, which would add milliseconds to a short job.
        return self._process.wait() if self.stderr.closed.wait(timeout) else None

    def kill_process(self) -> None:
        self._process.kill()
        self.wait_for_exit()

    def get_message(self) -> str:
        return str(self.stderr.error.get("message") or "\n".join(self.stderr.messages))

    def read_output(self, error_type: type[errors.PaulimeshError]) -> bytes:
        """Wait for the process and return its output. A failure without a more specific class raises `error_type`."""
        try:
            exit_code = self.wait_for_exit()
        except KeyboardInterrupt:
            self.kill_process()
            raise
        if exit_code == 0 and self.stderr.error and signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
            exit_code = None  # The kernel has discarded the exit code, and Popen reports 0.
        if exit_code in (0, EXIT_REFUSED):
            with self._output_lock:
                self._output.seek(0)
                output = self._output.read()
            if exit_code == EXIT_REFUSED and not output:
                raise errors.CapacityExceededError(self.get_message(), None)
            return output
        message = self.get_message()
        if exit_code is not None and exit_code < 0:
            message = f"paulimesh was terminated by signal {-exit_code} ({signal.strsignal(-exit_code)})\n{message}"
        if exit_code == EXIT_INVALID_INPUT:
            error_type = errors.InvalidInputError
        raise ERROR_TYPES.get(self.stderr.error.get("code", ""), error_type)(message.rstrip())

    def read_result(self, error_type: type[errors.PaulimeshError]) -> Result:
        result = parse_result(self.read_output(error_type), "the output of paulimesh")
        if result.error is not None:
            raise errors.CapacityExceededError(result.error["message"], result)
        return result


def format_options(**options: object) -> list[str]:
    """Return "--name=value" for each option that is not None."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items() if value is not None]
