# Bug 509: open, slow
"""`mv` takes `data_directory` to another file system while the machines run. The members go on with deleted files.

They confirm jobs, and `machine stop` then destroys the only data and says "Keep" the outdated one.
With --control the move is a rename within the file system.
"""

import shutil
import subprocess
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment(3) as deployment:
    old_path, new_path = deployment.directory / "data", deployment.directory / "new-data"
    assert deployment.start_cluster(120)
    expected_points = deployment.client.compute_results([build_job(0)])
    new_path.mkdir()
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "none", new_path], check=True)
    subprocess.run(["mv", *old_path.iterdir(), new_path], check=True)
    time.sleep(10)
    expected_points |= deployment.client.compute_results([build_job(1)])
    deployment.defaults["data_directory"] = new_path.name
    deployment.write_file()
    for name in deployment.machines:
        print(deployment.stop_machine(name))
    for path in old_path.glob("*/*/files/[!_]*"):
        shutil.copy(path, new_path / path.relative_to(old_path))
    assert deployment.start_cluster(120)
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=20)
    assert not errors, errors
