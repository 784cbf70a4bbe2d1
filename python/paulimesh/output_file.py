"""Replacement of a file that keeps it if the write fails."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path


def replace_file(path: Path, content: bytes) -> None:
    """Write `content` to `path`: by a rename if that can keep the file's owner and permissions, or else in place."""
    target = path.resolve()
    is_descriptor = path.parent in (Path("/dev"), Path("/dev/fd"), Path("/proc/self/fd"))
    if not path.exists():
        create_file(target, content)
    elif is_descriptor or not path.is_file():
        path.write_bytes(content)
    elif not (os.access(target, os.W_OK) and os.access(target.parent, os.W_OK) and try_atomic_write(target, content)):
        overwrite_file(target, content)


def write_synced_range(descriptor: int, content: bytes, offset: int) -> None:
    remainder = memoryview(content)
    while remainder:
        remainder = remainder[os.pwrite(descriptor, remainder, offset + len(content) - len(remainder)) :]
    os.fsync(descriptor)


def create_file(path: Path, content: bytes) -> None:
    """A failed write leaves no file."""
    with path.open("wb", buffering=0) as file:
        try:
            write_synced_range(file.fileno(), content, 0)
        except BaseException:
            path.unlink()
            raise


def overwrite_file(path: Path, content: bytes) -> None:
    """Write into the existing inode, and restore its earlier content after a failure."""
    earlier_content = path.read_bytes() if os.access(path, os.R_OK) else b""
    descriptor = os.open(path, os.O_WRONLY)
    try:
        earlier_size = os.fstat(descriptor).st_size
        try:
            # The part that needs new blocks comes first, so that a full disk changes no earlier byte.
            write_synced_range(descriptor, content[earlier_size:], earlier_size)
            write_synced_range(descriptor, content[:earlier_size], 0)
        except BaseException:
            os.ftruncate(descriptor, earlier_size)
            with contextlib.suppress(OSError):  # It can fail at the same offset as the write that it reverts.
                write_synced_range(descriptor, earlier_content, 0)
            raise
        os.ftruncate(descriptor, len(content))
    finally:
        os.close(descriptor)


def try_atomic_write(path: Path, content: bytes) -> bool:
    """Return False if the existing `path` must keep its inode. Raise OSError if `content` does not fit beside it."""
    status = path.stat()
    with tempfile.TemporaryDirectory(prefix=".paulimesh-", dir=path.parent) as directory:
        temporary_path = Path(directory, path.name)
        create_file(temporary_path, content)
        if status.st_nlink > 1:
            return False
        try:
            os.chown(temporary_path, status.st_uid, status.st_gid)
            shutil.copystat(path, temporary_path)
            temporary_path.touch()
            temporary_path.replace(path)
        except OSError:
            return False
    return True
