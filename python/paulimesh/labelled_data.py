"""Reads the labels of tables and arrays from other libraries, without importing them."""

from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from paulimesh.errors import InvalidInputError
from paulimesh.observables import get_library_names


def get_label_name(label: Any) -> Any:
    """A label may be a Qiskit `Parameter`."""
    return getattr(label, "name", label)


def list_dimension_labels(array: Any, dimension: Hashable, names: Sequence[str]) -> list[Any]:
    """Return the coordinate along `dimension` of a `DataArray` that has one of `names`, or else its own coordinate."""
    coordinates = {key: item.values.tolist() for key, item in array.coords.items() if item.dims == (dimension,)}
    own_labels: list[Any] = coordinates.get(dimension, [])
    name_set = set(names)
    candidates = (own_labels, *coordinates.values())
    return next((labels for labels in candidates if not name_set.isdisjoint(map(get_label_name, labels))), own_labels)


def list_axis_labels(table: Any, names: Sequence[str]) -> list[list[Any]]:
    """Return the labels of each axis. An axis without labels has an empty list."""
    libraries = get_library_names(table)
    if "pandas" in libraries and hasattr(table, "axes"):
        return [list(axis) for axis in table.axes]
    if "xarray" in libraries and hasattr(table, "dtype"):
        return [list_dimension_labels(table, dimension, names) for dimension in table.dims]
    if isinstance(table, tuple) and hasattr(table, "_fields"):
        return [list(table._fields)]
    if libraries & {"polars", "pyarrow"} and hasattr(table, "schema"):
        return [[], list(table.column_names if "pyarrow" in libraries else table.columns)]
    return []


def convert_labelled_points(points: Any, names: Sequence[str]) -> Any:
    """Return a dictionary for a labelled vector, a list of them for a labelled table, and anything else unchanged.

    The labelled axis is the last one that has one of `names`, or else the last axis of a pandas object unless it has
    integers.
    """
    if isinstance(points, np.ndarray | np.void) and points.dtype.names:
        rows = [dict(zip(points.dtype.names, row, strict=True)) for row in np.ravel(points).tolist()]
        return rows if points.ndim else rows[0]
    axes = list_axis_labels(points, names)
    name_set = set(names) if axes else set()
    indices = [index for index, labels in enumerate(axes) if not name_set.isdisjoint(map(get_label_name, labels))]
    if not indices and axes and ("pandas" in get_library_names(points) or not names):
        indices = [] if all(isinstance(label, int | np.integer) for label in axes[-1]) else [len(axes) - 1]
    if not indices:
        return points
    labels = axes[indices[-1]]
    if len(axes) > 2 or len(set(labels)) < len(labels):
        raise InvalidInputError(f"expected a vector or a table with distinct labels, got {len(axes)} axes and {labels}")
    values = np.moveaxis(np.asarray(points), indices[-1], -1)
    rows = [dict(zip(labels, row, strict=True)) for row in np.atleast_2d(values).tolist()]
    return rows if len(axes) == 2 else rows[0]


def convert_labelled_rows(points: Any, names: Sequence[str]) -> Any:
    """As `convert_labelled_points`, and also for each element of a list of vectors."""
    points = convert_labelled_points(points, names)
    if isinstance(points, list | tuple) and points and (isinstance(points[0], np.void) or not np.isscalar(points[0])):
        return [convert_labelled_points(point, names) for point in points]
    return points
