"""A failed write keeps the earlier file. RLIMIT_FSIZE makes writes fail as a full disk does."""

import os
import resource
import subprocess
import sys
from contextlib import contextmanager

import pytest
from sample_jobs import build_ising_job

import paulimesh

MAX_FILE_BYTES = 1000


def limit_file_size():
    resource.setrlimit(resource.RLIMIT_FSIZE, (MAX_FILE_BYTES, resource.getrlimit(resource.RLIMIT_FSIZE)[1]))


@contextmanager
def expect_failed_write():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with pytest.raises(OSError, match="File too large"):  # noqa: PT012
        try:
            limit_file_size()
            yield
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.fixture(scope="module")
def result():
    return paulimesh.run(build_ising_job(qubit_count=3))


@pytest.mark.parametrize("earlier_size", [10, 100_000])
def test_save_without_write_access_to_the_directory(result, earlier_size, tmp_path, monkeypatch):
    path = tmp_path / "result.json"
    path.write_text("x" * earlier_size)
    inode = path.stat().st_ino
    monkeypatch.setattr(os, "access", lambda target, mode: target != tmp_path)  # Modes do not restrict root.
    with expect_failed_write():
        result.save(path)
    assert path.read_text() == "x" * earlier_size
    result.save(path)
    assert (paulimesh.load_result(path).document, path.stat().st_ino) == (result.document, inode)


def test_failed_save_creates_no_file(result, tmp_path):
    with expect_failed_write():
        result.save(tmp_path / "result.json")
    assert list(tmp_path.iterdir()) == []


def test_failed_plot_keeps_the_earlier_image(result, tmp_path):
    result.save(tmp_path / "result.json")
    (tmp_path / "plot.png").write_text("earlier")
    program = f"""
import resource, matplotlib.pyplot
from paulimesh.plot_command import main
resource.setrlimit(resource.RLIMIT_FSIZE, ({MAX_FILE_BYTES}, {MAX_FILE_BYTES}))
main()
"""
    command = [sys.executable, "-B", "-c", program, "result.json", "--kind", "values"]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "File too large" in process.stderr
    assert (tmp_path / "plot.png").read_text() == "earlier"
