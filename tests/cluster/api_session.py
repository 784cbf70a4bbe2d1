"""A standard-library client of the HTTP API that is independent of the product's client."""

import http.client
import json
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

ACTIVE_STATES = ("queued", "running", "paused")


@dataclass(frozen=True)
class Response:
    status: int | None  # None if the outcome is unknown: the connection failed or timed out.
    body: dict

    @property
    def is_definite(self):
        return self.status not in (None, 503)


class ApiSession:
    def __init__(self, cluster_path, token=None):
        config = json.loads(Path(cluster_path).read_text())
        self.addresses = [(url.hostname, url.port) for url in map(urlsplit, config["coordinators"])]
        self.token = config["token"] if token is None else token
        self.tls_context = ssl.create_default_context(cafile=Path(cluster_path).parent / config["tls"]["ca_file"])
        self.preferred_index = 0

    def send_once(self, coordinator_index, method, target, body=None, timeout=5.0):
        """Send one request to one coordinator. `body` is bytes, or a document to encode as JSON."""
        host, port = self.addresses[coordinator_index]
        connection = http.client.HTTPSConnection(host, port, timeout=timeout, context=self.tls_context)
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
        try:
            connection.request(method, target, payload, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return Response(response.status, json.loads(response.read()))
        except (OSError, http.client.HTTPException) as error:
            return Response(None, {"error": {"message": repr(error)}})
        finally:
            connection.close()

    def send_to_coordinator(self, coordinator_index, method, target, body=None, timeout=120.0):
        """Repeat `send_once` until its response is definite or `timeout` has passed.

        On a loaded machine, even a cluster without faults answers 503 while its leader moves to a longer lease.
        """
        deadline = time.monotonic() + timeout
        while True:
            response = self.send_once(coordinator_index, method, target, body, timeout)
            if response.is_definite or time.monotonic() >= deadline:
                return response
            time.sleep(0.05)

    def send_until_response_contains(
        self, text: str, coordinator_index: int, method: str, target: str, body: object = None, timeout: float = 60.0
    ) -> Response:
        """As `send_to_coordinator`, but also return a status 503 whose message contains `text`."""
        deadline = time.monotonic() + timeout
        while True:
            response = self.send_once(coordinator_index, method, target, body, timeout)
            if response.is_definite or text in json.dumps(response.body) or time.monotonic() >= deadline:
                return response
            time.sleep(0.05)

    def send_request(self, method, target, body=None, retry_seconds=120.0):
        """Try the coordinators in turn until one gives a definite response or `retry_seconds` have passed."""
        deadline = time.monotonic() + retry_seconds
        while True:
            response = self.send_once(self.preferred_index, method, target, body)
            if response.is_definite or time.monotonic() >= deadline:
                return response
            self.preferred_index = (self.preferred_index + 1) % len(self.addresses)
            time.sleep(0.05)
