"""Means over the realizations of a model's `disorder`."""

from __future__ import annotations

import math
import warnings
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from paulimesh.errors import InvalidInputError
from paulimesh.execution import ClusterSource, embed_qasm_files, resolve_cluster, run
from paulimesh.job_builder import convert_to_json
from paulimesh.result import AccuracyWarning, Result

if TYPE_CHECKING:
    import xarray as xr

# The statistical part of an error bar, in standard errors: about 95% confidence.
STANDARD_ERROR_FACTOR = 2
# With fewer, a standard error is too uncertain to stop on.
MIN_SEED_COUNT = 16
# Limit the growth of an ensemble from one job to the next.
MIN_GROWTH_FACTOR = 1.25
MAX_GROWTH_FACTOR = 4


def get_ensemble_field(model: Mapping[str, Any] | None) -> Mapping[str, Any]:
    disorder = (model or {}).get("disorder")
    if not isinstance(disorder, Mapping) or "seeds" not in disorder:
        raise InvalidInputError('model.disorder: an ensemble requires this field, with "seeds"')
    return disorder


def collect_realizations(result: Result) -> xr.Dataset:
    """Return the best values and their error bars, with "seed" as a dimension beside "parameter_point"."""
    import xarray as xr

    seed_count = int(get_ensemble_field(result.model)["seeds"])
    table = result.to_xarray()
    values = table["estimate" if result.has_estimates else "value"]
    if "imaginary_value" in table:
        values = values + 1j * table["imaginary_value"]
    is_exact = not any(point.steps["truncated_l1"].any() for point in result.points)
    errors = table["error"] if result.has_errors else xr.full_like(table["value"], 0 if is_exact else np.nan)
    indices = np.arange(table.sizes["parameter_point"]).reshape(-1, seed_count)
    labels = {name: array.variable for name, array in table.coords.items() if array.dims == ("parameter_point",)}
    seeds = labels.pop("parameter:seed").values[:seed_count].astype(np.int64)
    realizations = xr.Dataset({"realization": values, "realization_error": errors}).drop_vars(
        [*labels, "parameter:seed"]
    )
    realizations = realizations.isel(parameter_point=xr.DataArray(indices, dims=("parameter_point", "seed")))
    return realizations.assign_coords({name: array[::seed_count] for name, array in labels.items()} | {"seed": seeds})


def average_realizations(realizations: xr.Dataset) -> xr.Dataset:
    """Add the mean and its errors. Truncation errors can share a sign, so they do not decrease with the seed count."""
    seed_count = realizations.sizes["seed"]
    if seed_count < 2:
        raise InvalidInputError(f"model.disorder.seeds: a standard error requires at least 2, got {seed_count}")
    standard_error = realizations["realization"].std("seed", ddof=1, skipna=False) / math.sqrt(seed_count)
    truncation_error = realizations["realization_error"].mean("seed", skipna=False)
    return realizations.assign(
        mean=realizations["realization"].mean("seed", skipna=False),
        standard_error=standard_error,
        truncation_error=truncation_error,
        error=STANDARD_ERROR_FACTOR * standard_error + truncation_error,
    )


def predict_seed_count(ensemble: xr.Dataset, tolerance: float, realization_tolerance: float) -> float:
    """Return the seeds that the means need whose truncation error is within `realization_tolerance`."""
    margins = (tolerance - ensemble["truncation_error"]).where(ensemble["truncation_error"] <= realization_tolerance)
    ratios = (STANDARD_ERROR_FACTOR * ensemble["standard_error"] / margins).fillna(0)
    return ensemble.sizes["seed"] * float(ratios.max()) ** 2


def run_ensemble(
    job: Mapping[str, Any],
    cluster: ClusterSource | None = None,
    *,
    tolerance: float,
    max_seeds: int = 1000,
    threads: int | None = None,
    memory: int | str | None = None,
    progress: bool | None = None,
) -> xr.Dataset:
    """Add realizations to those of `job` until the `error` of each mean is within `tolerance`.

    The job has no "truncation", and its accuracy.tolerance is by default half of `tolerance`. The return value is that
    of `Result.get_ensemble_mean`. A missed tolerance issues an `AccuracyWarning`. See `run` for the other arguments.
    """
    import xarray as xr

    job, cluster = convert_to_json(embed_qasm_files(job)), resolve_cluster(cluster)
    disorder = get_ensemble_field(job.get("model"))
    accuracy = {"tolerance": tolerance / 2, **job.get("accuracy", {})}
    if job.get("truncation"):
        raise InvalidInputError('truncation: a tolerance for the mean requires "accuracy", or neither field')
    if not 0 < accuracy["tolerance"] < tolerance:
        raise InvalidInputError(
            f"tolerance: expected more than 0 and than accuracy.tolerance, {accuracy['tolerance']}, got {tolerance}"
        )
    target_count = max(disorder["seeds"], MIN_SEED_COUNT)
    if max_seeds < target_count:
        raise InvalidInputError(f"max_seeds: expected at least {target_count}, got {max_seeds}")
    batches: list[xr.Dataset] = []
    seed_count = 0
    while seed_count < target_count:
        seeds = {"first_seed": disorder.get("first_seed", 0) + seed_count, "seeds": target_count - seed_count}
        batch_job = {**job, "model": {**job["model"], "disorder": {**disorder, **seeds}}, "accuracy": accuracy}
        batches.append(collect_realizations(run(batch_job, cluster, threads=threads, memory=memory, progress=progress)))
        ensemble = average_realizations(xr.concat(batches, "seed"))
        seed_count = target_count
        if (required_count := predict_seed_count(ensemble, tolerance, accuracy["tolerance"])) > seed_count:
            next_count = min(max(required_count, MIN_GROWTH_FACTOR * seed_count), MAX_GROWTH_FACTOR * seed_count)
            target_count = math.ceil(min(next_count, max_seeds))
    if missed_count := int((~(ensemble["error"] <= tolerance)).sum()):
        warnings.warn(
            f"tolerance {tolerance} missed by {missed_count} of {ensemble['error'].size} means "
            f"with {seed_count} seeds; raise {'max_seeds' if required_count > seed_count else 'accuracy.max_terms'}",
            AccuracyWarning,
            stacklevel=2,
        )
    return ensemble
