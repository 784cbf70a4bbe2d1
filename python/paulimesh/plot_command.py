"""The `paulimesh plot` command, which the binary delegates to this module."""

import argparse
import importlib
import io
import os
import sys
from pathlib import Path
from types import ModuleType

from paulimesh.command import EXIT_INVALID_INPUT, MESSAGE_PREFIX
from paulimesh.output_file import replace_file
from paulimesh.result import issue_accuracy_warning, load_result, parse_result


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="paulimesh plot",
        description="Plot a result: values against time, term count and retained norm against layer, and convergence.",
        epilog="Example: paulimesh run job.json | paulimesh plot - --output quench.png",
    )
    parser.add_argument("result", metavar="RESULT", help="output of `paulimesh run` or `result`; - is standard input")
    parser.add_argument(
        "-o", "--output", default="plot.png", help="image to write: .png, .svg or .pdf (default: %(default)s)"
    )
    parser.add_argument(
        "--kind",
        choices=[
            "summary",
            "values",
            "sweep",
            "map",
            "maps",
            "structure-factor",
            "spectrum",
            "terms",
            "norm",
            "convergence",
        ],
        default="summary",
        help="the plot to draw; summary, the default, combines those that apply, except maps and their transforms",
    )
    parser.add_argument("--time-step", type=float, help="time per repetition (default: that of the job's model)")
    parser.add_argument("--table", type=int, default=0, help="index of the convergence table (default: %(default)s)")
    parser.add_argument("--parameter", help="horizontal axis of a sweep (default: the first parameter that varies)")
    parser.add_argument("--repetition", type=int, help="repetition of a map, from 1 (default: the last)")
    parser.add_argument("--name", help="the map to draw or transform, such as spin (default: the only one)")
    return parser.parse_args()


def import_matplotlib() -> None:
    """Import it without the current directory's `matplotlibrc`, in which it would evaluate Python expressions."""
    directory_descriptor = os.open(".", os.O_PATH)
    os.chdir("/")
    try:
        import matplotlib
    finally:
        os.fchdir(directory_descriptor)
        os.close(directory_descriptor)
    matplotlib.use("agg")


def import_map_plots() -> ModuleType:
    """Only these plots need xarray."""
    return importlib.import_module("paulimesh.map_plots")


def write_plot(arguments: argparse.Namespace) -> None:
    import_matplotlib()
    from matplotlib import pyplot

    from paulimesh import plots

    if arguments.result == "-":
        result = issue_accuracy_warning(parse_result(sys.stdin.buffer.read(), "standard input"))
    else:
        result = load_result(arguments.result)
    plot_functions = {
        "summary": lambda: plots.plot_summary(result, time_step=arguments.time_step, table_index=arguments.table),
        "values": lambda: plots.plot_values(result, time_step=arguments.time_step),
        "sweep": lambda: plots.plot_sweep(result, parameter=arguments.parameter),
        "map": lambda: plots.plot_map(result, name=arguments.name, repetition=arguments.repetition),
        "maps": lambda: import_map_plots().plot_map_series(result.get_map(arguments.name)),
        "structure-factor": lambda: import_map_plots().plot_map_series(result.get_structure_factor(arguments.name)),
        "spectrum": lambda: import_map_plots().plot_spectrum(result.get_spectrum(arguments.name)),
        "terms": lambda: plots.plot_term_counts(result),
        "norm": lambda: plots.plot_retained_norm(result),
        "convergence": lambda: plots.plot_convergence(result, table_index=arguments.table),
    }
    plot_functions[arguments.kind]()  # type: ignore[no-untyped-call]
    if not (image_format := os.path.splitext(arguments.output)[1][1:]):
        raise ValueError(f"--output: expected a file name that ends in .png, .svg or .pdf, got {arguments.output!r}")
    image = io.BytesIO()
    pyplot.gcf().savefig(image, format=image_format, dpi=130)
    replace_file(Path(arguments.output), image.getvalue())


def main() -> None:
    arguments = parse_arguments()
    try:
        write_plot(arguments)
    except ModuleNotFoundError as error:
        sys.exit(f"{MESSAGE_PREFIX}plot needs Matplotlib (Debian: python3-matplotlib), and maps need xarray: {error}")
    except (OSError, ValueError) as error:
        print(f"{MESSAGE_PREFIX}{error}", file=sys.stderr)
        sys.exit(EXIT_INVALID_INPUT)
    print(f"Wrote {arguments.output}", file=sys.stderr)
