"""Client of the paulimesh Pauli propagation engine.

`paulimesh.estimator` holds the Qiskit primitive, and `paulimesh.plots` the plots.
"""

from paulimesh.accuracy import AccuracyWarning
from paulimesh.cluster import Cluster, ClusterJob
from paulimesh.ensembles import run_ensemble
from paulimesh.errors import (
    AuthorizationError,
    CapacityExceededError,
    ClusterError,
    ClusterUnavailableError,
    DataLostError,
    InvalidInputError,
    JobCancelledError,
    JobFailedError,
    JobNotFoundError,
    NonlinearParameterError,
    PaulimeshError,
)
from paulimesh.execution import estimate, run, submit
from paulimesh.job_builder import build_job
from paulimesh.job_handle import JobHandle, JobStatus
from paulimesh.model_builder import build_model_job
from paulimesh.objective import Objective
from paulimesh.result import ConvergenceTable, Point, Result, ResultBatch, load_result, load_results

__all__ = [
    "AccuracyWarning",
    "AuthorizationError",
    "CapacityExceededError",
    "Cluster",
    "ClusterError",
    "ClusterJob",
    "ClusterUnavailableError",
    "ConvergenceTable",
    "DataLostError",
    "InvalidInputError",
    "JobCancelledError",
    "JobFailedError",
    "JobHandle",
    "JobNotFoundError",
    "JobStatus",
    "NonlinearParameterError",
    "Objective",
    "PaulimeshError",
    "Point",
    "Result",
    "ResultBatch",
    "build_job",
    "build_model_job",
    "estimate",
    "load_result",
    "load_results",
    "run",
    "run_ensemble",
    "submit",
]
