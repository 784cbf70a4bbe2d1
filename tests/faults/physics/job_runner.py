"""Shared code of the reproductions. The binary is $PAULIMESH_BINARY."""

import json
import os
import subprocess
import sys

import numpy as np

BINARY = os.environ["PAULIMESH_BINARY"]
IS_CONTROL = "--control" in sys.argv
REFERENCE_ROUNDING_ERROR = 1e-12


def run_job(job, timeout_seconds=600):
    """Return the result document of `paulimesh run`, or None if the job is rejected as invalid input."""
    command = [BINARY, "run", "-", "--quiet", "--threads", "2", "--memory", "3G"]
    process = subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, timeout=timeout_seconds)
    if process.returncode == 2:
        print("the job is rejected:", process.stderr.strip())
        return None
    if process.returncode != 0:
        raise RuntimeError(f"paulimesh run exited with code {process.returncode}: {process.stderr}")
    return json.loads(process.stdout)


def check_trusted_values(result, exact_values, point_index=0, state_index=0, min_trusted_count=0):
    """Print the worst errors, and return whether the point's values agree with `exact_values`.

    At least one repetition must be computed, and at least `min_trusted_count` trusted. The error must be at most the
    bar at every computed repetition, trusted or not, and at most the tolerance at every trusted one.
    """
    if result is None:
        return False
    point, tolerance = result["points"][point_index], result["tolerance"]
    trusted_count = point["trusted_repetitions"][state_index]
    values = np.array(point["estimates"][state_index], dtype=float)  # A null becomes NaN.
    bars = np.array(point["errors"][state_index], dtype=float)
    computed_indices = np.flatnonzero(~np.isnan(values))
    truncation = point.get("truncation") or f"cutoff {point['cutoff']:.3g}"
    print(
        f"stop_reason {point.get('stop_reason')}, warning {result.get('warning')}, {truncation}; of "
        f"{len(exact_values)} repetitions, {len(computed_indices)} are computed and {trusted_count} trusted "
        f"(required: {min_trusted_count})"
    )
    if len(computed_indices) == 0 or not len(values) == len(bars) == len(exact_values):
        print(
            f"the point has {len(values)} estimates, of which {len(computed_indices)} are not null, and "
            f"{len(bars)} errors"
        )
        return False
    errors = np.abs(values - np.asarray(exact_values))

    def print_error(label, index):
        print(
            f"{label}: repetition {index + 1}: {values[index]:.6f} +- {bars[index]:.2g}, exact "
            f"{exact_values[index]:.6f}; the error "
            f"is {errors[index] / tolerance:.1f} x the tolerance {tolerance:g} and {bar_ratios[index]:.2f} x the bar"
        )

    bar_ratios = errors / (bars + REFERENCE_ROUNDING_ERROR)
    if trusted_count > 0:
        print_error("largest trusted error", np.argmax(errors[:trusted_count]))
    print_error("largest error / bar", computed_indices[np.argmax(bar_ratios[computed_indices])])
    return bool(
        trusted_count >= min_trusted_count
        and np.all(errors[:trusted_count] <= tolerance)
        and np.all(bar_ratios[computed_indices] <= 1)
    )


def exit_with_verdict(is_correct):
    sys.exit(0 if is_correct else 1)
