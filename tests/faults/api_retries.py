"""Repeats API requests as the product's clients do, since any request may get status 503 (docs/api.md)."""

import os
import time
from collections.abc import Callable
from typing import TypeVar

Body = TypeVar("Body")
RETRY_SECONDS = 40
# Status 0 stands for a failed connection or a timeout.
RETRYABLE_STATUSES = (0, 503)


def add_request_id(method: str, path: str) -> str:
    """Return `path`, with a `request_id` if it submits a job without one, so that a retry creates no second job."""
    route, _, query = path.partition("?")
    if (method, route) != ("POST", "/v1/jobs") or "request_id=" in query:
        return path
    return f"{path}{'&' if query else '?'}request_id={os.urandom(8).hex()}"


def retry_request(
    send_request: Callable[[], tuple[int, Body]], retry_seconds: float = RETRY_SECONDS
) -> tuple[int, Body]:
    """Return the first (status, body) whose status is not retryable, or the last one after `retry_seconds`."""
    deadline = time.monotonic() + retry_seconds
    while (response := send_request())[0] in RETRYABLE_STATUSES and time.monotonic() < deadline:
        time.sleep(0.1)
    return response
