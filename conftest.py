"""Settings for all pytest directories."""

import os


def pytest_configure(config):
    # A session is a scheduler autogroup, and each daemon has one. In that of make, the commands of all tests would
    # share the weight of one daemon (journal/ci-steadiness.md).
    if hasattr(config, "workerinput"):
        os.setsid()
