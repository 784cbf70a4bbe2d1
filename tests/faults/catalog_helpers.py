"""Reads the catalog's records from etcd, and its versions from the workers' disks."""

import base64
import json

from deployment_helpers import wait_until


def read_record(deployment, etcd_name, key):
    request = {"key": base64.b64encode(f"paulimesh/{key}".encode()).decode()}
    entries = deployment.call_etcd_with_retries(etcd_name, "kv/range", request).get("kvs")
    return entries and json.loads(base64.b64decode(entries[0]["value"]))


def wait_for_stored_catalog_version(deployment, etcd_name, worker_names):
    """Wait until the disks of `worker_names` have the version in etcd. A release before 0.7.0 has none."""

    def has_version(worker_name):
        path = deployment.get_machine_directory(worker_name) / worker_name / "files/_catalog-versions"
        version = read_record(deployment, etcd_name, "catalog")
        stored_versions = json.loads(path.read_text())["stores"].values() if path.exists() else []
        return not version or any(stored.items() <= version.items() for stored in stored_versions)

    assert wait_until(lambda: all(map(has_version, worker_names)), 60)
