"""Run a command while another process of this machine, such as a worker, runs only a fifth of the time."""

import argparse
import subprocess

from benchmarks.stragglers import throttle_process


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    with throttle_process(arguments.pid):
        raise SystemExit(subprocess.call(arguments.command))


if __name__ == "__main__":
    main()
