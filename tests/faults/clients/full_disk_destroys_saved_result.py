# Bug 370: fixed
"""On a full disk, `Result.save` truncates the earlier result, and `token issue --output` leaves an unused token."""

import contextlib
import subprocess

import pytest
from client_helpers import LocalCluster, build_ising_job, report_verdict

import paulimesh

with LocalCluster() as cluster:
    disk = cluster.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", disk], check=True)
    try:
        path = disk / "result.json"
        paulimesh.run(build_ising_job(1, size=(2, 2))).save(path)
        path.chmod(0o640)
        earlier_text = path.read_text()
        with contextlib.suppress(OSError):
            (disk / "filler").write_bytes(bytes(1 << 20))
        result = paulimesh.run(build_ising_job(50, size=(2, 2)))
        with pytest.raises(OSError, match="No space left"):
            result.save(path)
        is_result_kept = path.read_text() == earlier_text
        assert cluster.run_command("token", "issue", "ada", "--output", disk / "ada").returncode == 1
        tokens = cluster.run_json_command("token", "list")["tokens"]

        (disk / "filler").unlink()
        (disk / "link.json").symlink_to(path)
        result.save(disk / "link.json")
        assert (paulimesh.load_result(path).document, path.stat().st_mode & 0o777) == (result.document, 0o640)
    finally:
        subprocess.run(["umount", disk], check=True)
report_verdict(not is_result_kept or bool(tokens), f"the earlier result is kept: {is_result_kept}; tokens: {tokens}")
