"""Starts a job on this machine or on a cluster."""

import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, overload

from paulimesh.cluster import Cluster, ClusterJob
from paulimesh.command import Command, JobSource, format_options
from paulimesh.errors import InvalidInputError, JobFailedError
from paulimesh.job_handle import JobHandle
from paulimesh.local_job import LocalJob
from paulimesh.result import Result

ClusterSource = Cluster | str | os.PathLike[str]


def resolve_cluster(cluster: ClusterSource | None) -> Cluster | None:
    """Fix the meaning of a relative path, for a caller that submits jobs later."""
    return cluster if cluster is None or isinstance(cluster, Cluster) else Cluster(cluster)


def embed_qasm_files(job: Mapping[str, Any]) -> dict[str, Any]:
    """Return `job` with the text of its OpenQASM files, for a caller that submits it several times."""
    job = dict(job)
    for key in ("circuit", "prepare"):
        part = job.get(key)
        if isinstance(part, Mapping) and isinstance(part.get("qasm"), str) and "qasm_source" not in part:
            fields = job[key] = dict(part)
            try:
                fields["qasm_source"] = Path(fields.pop("qasm")).read_text(encoding="utf-8-sig", errors="replace")
            except (OSError, ValueError) as error:
                raise InvalidInputError(f"{key}.qasm: {error}") from error
    return job


@overload
def submit(
    job: JobSource, cluster: ClusterSource, *, threads: int | None = None, memory: int | str | None = None
) -> ClusterJob: ...
@overload
def submit(
    job: JobSource, cluster: None = None, *, threads: int | None = None, memory: int | str | None = None
) -> JobHandle: ...
def submit(
    job: JobSource, cluster: ClusterSource | None = None, *, threads: int | None = None, memory: int | str | None = None
) -> JobHandle:
    """Start a job and return its handle.

    Args:
        job: The path of a job file, or its content as a dictionary, such as the one that `build_job` returns.
        cluster: A `Cluster` or the path of its file. Without one, the job runs on this machine.
        threads: The threads of a local run; by default all. A cluster sizes jobs itself.
        memory: The memory limit of a local run, in bytes or as text such as "8G".
    """
    if cluster is None:
        return LocalJob(job, threads, memory)
    return (cluster if isinstance(cluster, Cluster) else Cluster(cluster)).submit_job(job)


def run(
    job: JobSource,
    cluster: ClusterSource | None = None,
    *,
    threads: int | None = None,
    memory: int | str | None = None,
    progress: bool | None = None,
) -> Result:
    """Run a job and return its result. See `submit` and `JobHandle.result` for the arguments and exceptions."""
    return submit(job, cluster, threads=threads, memory=memory).result(progress=progress)


def estimate(
    job: JobSource,
    *,
    threads: int | None = None,
    memory: int | str | None = None,
    pilot_seconds: float | None = None,
    pilot_terms: float | None = None,
) -> dict[str, Any]:
    """Return the output of `paulimesh estimate`: the job's predicted terms, memory and time on this machine."""
    options = format_options(threads=threads, memory=memory, pilot_seconds=pilot_seconds, pilot_terms=pilot_terms)
    return dict(json.loads(Command(["estimate", "--json", "--quiet", *options], job).read_output(JobFailedError)))
