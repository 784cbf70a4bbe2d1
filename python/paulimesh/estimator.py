"""Qiskit's Estimator primitive."""

import copy
import math
import threading
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from qiskit.primitives import BaseEstimatorV2, DataBin, PrimitiveJob, PrimitiveResult, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.providers import JobStatus

from paulimesh.accuracy import AccuracyWarning, add_compared_cutoffs, get_last_value
from paulimesh.errors import (
    CapacityExceededError,
    InvalidInputError,
    JobCancelledError,
    JobFailedError,
    JobNotFoundError,
    NonlinearParameterError,
)
from paulimesh.execution import ClusterSource, resolve_cluster, submit
from paulimesh.job_builder import (
    EVOLUTION_PRECISION_FRACTION,
    bound_observable_norm,
    convert_parameter_points,
    merge_arguments,
    pause_garbage_collection,
)
from paulimesh.job_handle import JobHandle
from paulimesh.observables import IDENTITY, convert_observable
from paulimesh.qiskit_circuits import convert_circuit
from paulimesh.resets import split_initial_resets
from paulimesh.result import Point

# The power of the observable's scale to which each field is proportional.
METADATA_DEGREES = {"truncated_norm_squared": 2, "truncated_l1": 1, "retained_fraction": 0, "term_count": 0}
MAX_JOB_POINT_COUNT = 100_000
MAX_NAME_BYTES = 256


@dataclass
class Batch:
    """A job that evaluates each of some observables at each of some parameter points of a PUB."""

    job: dict[str, Any]
    observable_indices: list[int]
    point_indices: list[int]
    observable_scales: list[float]  # The job has each observable divided by its scale.
    evolution_errors: list[float]  # For each observable of the job, a bound on the error from exponentials.

    def select_points(self, points: list[Point]) -> list[Point]:
        """Return the points of the job's first cutoff. The other cutoffs only serve its error bars."""
        stride = len(points) // len(self.observable_indices)
        return [point for index, point in enumerate(points) if index % stride < len(self.point_indices)]


class Estimator(BaseEstimatorV2):  # type: ignore[misc]
    """Computes expectation values by Pauli propagation. There is no shot noise: `stds` are truncation errors.

    Without a `cutoff` or `max_terms`, a positive precision is the tolerance for which the system chooses the cutoffs.
    With `max_terms`, `evs` are the estimates of that term budget, and `stds` only a loose bound on their errors.

    A result's metadata has arrays of the PUB's shape named "truncated_norm_squared", "truncated_l1",
    "retained_fraction" and "term_count". The default `cutoff` of 0 is exact. See `build_job` for `truncation`, and
    `submit` for the other arguments. `seed` exists for compatibility, and changes no value.
    """

    def __init__(
        self,
        *,
        cutoff: float | None = None,
        max_terms: float | None = None,
        truncation: Mapping[str, Any] | None = None,
        cluster: ClusterSource | None = None,
        threads: int | None = None,
        memory: int | str | None = None,
        default_precision: float = 0.0,
        seed: np.random.Generator | int | None = None,
    ) -> None:
        self.default_precision = default_precision
        self.seed = seed
        self._truncation = merge_arguments("truncation", truncation, cutoff=cutoff, max_terms=max_terms)
        cutoff = self._truncation.pop("cutoff", 0.0)
        if not isinstance(cutoff, int | float):
            raise InvalidInputError(f"cutoff: the Estimator requires one number, got {cutoff!r}")
        self._cutoff = float(cutoff)
        if self._cutoff or "max_terms" not in self._truncation:
            self._truncation["cutoff"] = self._cutoff
        self._submit_job = partial(submit, cluster=resolve_cluster(cluster), threads=threads, memory=memory)
        self._is_local = cluster is None

    def run(self, pubs: Iterable[Any], *, precision: float | None = None) -> "EstimatorJob":
        coerced_pubs = [
            EstimatorPub.coerce(pub, self.default_precision if precision is None else precision) for pub in pubs
        ]
        # The circuits are converted before returning, because the caller may modify them afterwards.
        batches = [(pub, list(self._list_batches(pub))) for pub in coerced_pubs]
        return EstimatorJob(batches, self._submit_job, self._is_local)

    @pause_garbage_collection()
    def _build_job(self, circuit: Any, precision: float, norm: float) -> tuple[dict[str, Any], float]:
        """Return the job without observables, and the error of a value from exponentials, relative to `norm`."""
        value_error = min(filter(None, (self._cutoff, EVOLUTION_PRECISION_FRACTION * precision)), default=0.0)
        tolerance = value_error / (2 * (norm or 1))
        entries, error = convert_circuit(circuit, allows_measurements=True, evolution_tolerance=tolerance)
        _, gates = split_initial_resets(entries)
        job = {"qubits": circuit.num_qubits, "circuit": {"gates": gates}, "initial_states": ["0" * circuit.num_qubits]}
        return job, 2 * error if value_error else 0.0

    def _build_truncation(self, observables: list[dict[str, Any]], precision: float) -> dict[str, Any]:
        if "max_terms" in self._truncation:
            return {"truncation": self._truncation}
        if precision and self._cutoff == 0 and "branch_cutoff" not in self._truncation:
            limits = {name: value for name, value in self._truncation.items() if name != "cutoff"}
            return {"accuracy": {"tolerance": precision}, "truncation": limits}
        max_cutoff = min(find_largest_magnitude(observable["terms"]) for observable in observables)
        is_constant = max_cutoff == math.inf
        return {"truncation": self._truncation if is_constant else add_compared_cutoffs(self._truncation, max_cutoff)}

    def _list_batches(self, pub: EstimatorPub) -> Iterator[Batch]:
        observables: list[dict[str, Any]] = [
            {"name": str(index), "terms": convert_observable(observable, pub.circuit.num_qubits)}
            for index, observable in enumerate(pub.observables.sparse_observables_array().flat)
        ]
        scales = [normalize_small_observable(observable["terms"], self._cutoff) for observable in observables]
        names = [parameter.name for parameter in pub.circuit.parameters]
        points = pub.parameter_values.as_array(pub.circuit.parameters).reshape(pub.parameter_values.size, len(names))
        norms = [bound_observable_norm(observable["terms"]) for observable in observables]
        build_job = partial(self._build_job, precision=pub.precision, norm=max(norms, default=0.0))
        try:
            is_named = all(name.isprintable() and len(name.encode()) <= MAX_NAME_BYTES for name in names)
            template = build_job(pub.circuit) if is_named else None
        except NonlinearParameterError:
            template = None
        for point_indices, observable_indices in group_observables(pub).items():
            selection = {"observables": [observables[index] for index in observable_indices]}
            selection |= self._build_truncation(selection["observables"], pub.precision)
            selected_scales = [scales[index] for index in observable_indices]
            batch_size = 1 if template is None else MAX_JOB_POINT_COUNT
            for start in range(0, len(point_indices), batch_size):
                indices = list(point_indices[start : start + batch_size])
                job, error = template or build_job(pub.circuit.assign_parameters(points[indices[0]]))
                if template is not None:
                    job = job | {"parameters": convert_parameter_points(points[indices], names)}
                errors = [error * norms[index] for index in observable_indices]
                yield Batch(job | selection, observable_indices, indices, selected_scales, errors)


def find_largest_magnitude(terms: list[dict[str, Any]]) -> float:
    """Return that of the coefficients apart from the identity's, or infinity if there is none."""
    return float(max((abs(term["coefficient"]) for term in terms if term["pauli"] != IDENTITY), default=math.inf))


def normalize_small_observable(terms: list[dict[str, Any]], cutoff: float) -> float:
    """If `cutoff` would remove all `terms`, divide them by a power of 2 that makes it relative. Return the divisor."""
    largest = find_largest_magnitude(terms)
    if largest > cutoff:
        return 1.0
    scale = math.ldexp(0.5, math.frexp(largest)[1])
    for term in terms:
        term["coefficient"] /= scale
    return scale


def list_index_pairs(pub: EstimatorPub) -> list[tuple[int, int]]:
    """Return the flat indices of the observable and of the parameter point for each element of the PUB's shape."""
    observable_indices, point_indices = (
        np.broadcast_to(np.arange(array.size).reshape(array.shape), pub.shape).ravel().tolist()
        for array in (pub.observables, pub.parameter_values)
    )
    return list(zip(observable_indices, point_indices, strict=True))


def group_observables(pub: EstimatorPub) -> dict[tuple[int, ...], list[int]]:
    """Map point indices to the observables that broadcasting pairs with exactly these, so no other pair is computed."""
    points_of_observable = defaultdict(list)
    for observable_index, point_index in list_index_pairs(pub):
        points_of_observable[observable_index].append(point_index)
    groups = defaultdict(list)
    for observable_index, point_indices in points_of_observable.items():
        groups[tuple(point_indices)].append(observable_index)
    return groups


def build_pub_result(
    pub: EstimatorPub, circuit_metadata: Any, points: Mapping[tuple[int, int], tuple[Point, float, float]]
) -> PubResult:
    """`points` has the point, the observable's scale and the error from exponentials for each pair of indices."""
    elements = [points[pair] for pair in list_index_pairs(pub)]
    pairs = []
    for point, scale, evolution_error in elements:
        value, error = get_last_value(point)
        pairs.append([scale * value, scale * ((error or 0.0) + evolution_error)])
    values, stds = np.reshape(np.transpose(pairs), (2, *pub.shape))
    if pub.precision and np.any(stds > pub.precision):
        message = f"an error bar exceeds the precision {pub.precision:g}; see `stds`"
        warnings.warn(message, AccuracyWarning, stacklevel=2)
    metadata = {
        name: np.array(
            [point.steps[name][-1] * (scale**degree if degree else 1) for point, scale, _ in elements]
        ).reshape(pub.shape)
        for name, degree in METADATA_DEGREES.items()
    }
    return PubResult(
        DataBin(evs=np.asarray(values), stds=np.asarray(stds), shape=pub.shape),
        metadata={"target_precision": pub.precision, "circuit_metadata": circuit_metadata, **metadata},
    )


class EstimatorJob(PrimitiveJob):  # type: ignore[misc]
    """Runs the batches of the PUBs: in sequence on this machine, and all at once on a cluster.

    Cluster jobs are cancelled only by `cancel`, or if one of them ends without a result.
    """

    def __init__(
        self,
        pubs: list[tuple[EstimatorPub, list[Batch]]],
        submit_job: Callable[[dict[str, Any]], JobHandle],
        is_local: bool,
    ) -> None:
        super().__init__(self._run_pubs, pubs)
        self._submit_job = submit_job
        self._is_local = is_local
        self._lock = threading.Lock()
        self._active_handles: set[JobHandle] = set()
        self._is_cancelled = False
        self._circuit_metadata = [copy.copy(pub.circuit.metadata) for pub, _ in pubs]
        if is_local:
            self._submit()
            return
        # The interpreter joins the thread of `_submit` at its exit, which Ctrl-C would then not achieve.
        self._future: Future[PrimitiveResult] = Future()
        self._future.set_running_or_notify_cancel()
        threading.Thread(target=self._complete_future, args=(pubs,), daemon=True).start()

    def _complete_future(self, pubs: list[tuple[EstimatorPub, list[Batch]]]) -> None:
        try:
            self._future.set_result(self._run_pubs(pubs))
        except BaseException as error:
            self._future.set_exception(error)

    def __getstate__(self) -> dict[str, Any]:
        """Wait for the result, which is all that a copy needs."""
        state = super().__getstate__()
        return {name: value for name, value in state.items() if name not in ("_lock", "_submit_job")}

    def _start_batch(self, batch: Batch) -> JobHandle:
        with self._lock:
            if self._is_cancelled:
                raise JobCancelledError("the job was cancelled")
            handle = self._submit_job(batch.job)
            self._active_handles.add(handle)
            return handle

    def _run_pubs(self, pubs: list[tuple[EstimatorPub, list[Batch]]]) -> PrimitiveResult:
        handles: Iterator[JobHandle] = (self._start_batch(batch) for _, batches in pubs for batch in batches)
        results = []
        try:
            if not self._is_local:
                handles = iter(list(handles))
            for (pub, batches), circuit_metadata in zip(pubs, self._circuit_metadata, strict=True):
                points: dict[tuple[int, int], tuple[Point, float, float]] = {}
                for batch in batches:
                    handle = next(handles)
                    pairs = [(first, second) for first in batch.observable_indices for second in batch.point_indices]
                    scales = [scale for scale in batch.observable_scales for _ in batch.point_indices]
                    errors = [error for error in batch.evolution_errors for _ in batch.point_indices]
                    selected_points = batch.select_points(self._collect_points(handle))
                    points.update(zip(pairs, zip(selected_points, scales, errors, strict=True), strict=True))
                results.append(build_pub_result(pub, circuit_metadata, points))
        except (CapacityExceededError, InvalidInputError, JobCancelledError, JobFailedError):
            self._cancel_handles()
            raise
        return PrimitiveResult(results, metadata={"version": 2})

    def _collect_points(self, handle: JobHandle) -> list[Point]:
        """A job that has ended is no longer cancelled, so that a refused one can be resumed."""
        try:
            points = handle.result().points
        except CapacityExceededError:
            self._discard_handle(handle)
            raise
        self._discard_handle(handle)
        return points

    def _discard_handle(self, handle: JobHandle) -> None:
        with self._lock:
            self._active_handles.discard(handle)

    def _cancel_handles(self) -> None:
        """A handle whose request fails stays active, so that `cancel` can be repeated."""
        with self._lock:
            for handle in list(self._active_handles):
                with suppress(JobNotFoundError):  # The job has been deleted.
                    handle.cancel()
                self._active_handles.discard(handle)

    def result(self) -> PrimitiveResult:
        try:
            return super().result()
        except KeyboardInterrupt as interrupt:
            if not self._is_local:
                raise KeyboardInterrupt("the jobs continue on the cluster; cancel() stops them") from interrupt
            self.cancel()
            raise

    def status(self) -> JobStatus:
        status = super().status()
        return JobStatus.CANCELLED if self._is_cancelled and status != JobStatus.DONE else status

    def cancel(self) -> bool:
        if self.in_final_state() and not self._active_handles:
            return False
        self._is_cancelled = True
        self._cancel_handles()
        return True
