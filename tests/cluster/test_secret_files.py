"""No documented procedure leaves a token or a key readable by other users (bug 1003)."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from test_deployment import Deployment

BACKUP_PAGE = Path(__file__).resolve().parents[2] / "docs/backup.md"


@pytest.fixture
def default_umask():
    previous_umask = os.umask(0o022)
    yield
    os.umask(previous_umask)


@pytest.mark.usefixtures("default_umask")
def test_secrets_are_only_in_private_files_outside_the_data_directory(tmp_path):
    deployment = Deployment(tmp_path)
    deployment.configure_machines("a")
    deployment.start_machines("a")
    try:
        deployment.client.run_command("token", "issue", "user", "--output", tmp_path / "user")
        deployment.run_job(1)
        deployment.client.run_command("backup", tmp_path / "backup")
    finally:
        deployment.stop_machines("a")
    (archive_command,) = re.findall(r"^.*\btar .*$", BACKUP_PAGE.read_text(), re.MULTILINE)
    subprocess.run(archive_command.replace("/backup/", "./"), shell=True, check=True, cwd=tmp_path)

    user_token = re.search(r'"token": "(\w+)"', (tmp_path / "user/cluster.json").read_text())[1]
    secrets = [(tmp_path / "credentials/administrator.token").read_bytes(), user_token.encode(), b"PRIVATE KEY-----"]
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    secret_files = [path for path in files if any(map(path.read_bytes().__contains__, secrets))]
    top_names = {path.relative_to(tmp_path).parts[0] for path in secret_files}
    assert top_names == {"credentials", "user", "credentials.tar"}
    assert [path for path in [*secret_files, *(tmp_path / "backup").iterdir()] if path.stat().st_mode & 0o077] == []
