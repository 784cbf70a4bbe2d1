"""Light asynchronous clients for benchmarks/control_plane.py: an HTTP connection and a model worker."""

import asyncio
import functools
import json
import random
import ssl
import time
from typing import Any
from urllib.parse import urlsplit

RETRY_SECONDS = 60
MEAN_RUN_SECONDS = 50


@functools.cache
def make_tls_context(ca_file: str, certificate_file: str, key_file: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=ca_file)
    context.load_cert_chain(certificate_file, key_file)
    return context


class ApiConnection:
    """One persistent connection to a random server, which moves on to the next one after a failure."""

    def __init__(self, config: dict[str, Any], url_field: str = "coordinators") -> None:
        self._urls: list[str] = config[url_field]
        self._index = random.randrange(len(self._urls))
        self._context = make_tls_context(**config["tls"])
        self._authorization = f"Authorization: Bearer {config['token']}\r\n" if url_field == "coordinators" else ""
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def _exchange_messages(self, method: str, target: str, body: bytes) -> tuple[int, bytes]:
        url = urlsplit(self._urls[self._index % len(self._urls)])
        self._streams = self._streams or await asyncio.open_connection(url.hostname, url.port, ssl=self._context)
        reader, writer = self._streams
        header = f"{method} {target} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {len(body)}\r\n"
        writer.write(f"{header}{self._authorization}\r\n".encode() + body)
        response = (await reader.readuntil(b"\r\n\r\n")).lower()
        return int(response.split()[1]), await reader.readexactly(int(response.split(b"content-length:")[1].split()[0]))

    def close(self) -> None:
        if self._streams:
            self._streams[1].close()
        self._streams = None

    async def send_request(self, method: str, target: str, body: object = None) -> bytes:
        deadline = time.monotonic() + RETRY_SECONDS
        while True:
            try:
                status, text = await self._exchange_messages(
                    method, target, b"" if body is None else json.dumps(body).encode()
                )
            except (OSError, asyncio.IncompleteReadError) as error:
                status, text = 503, str(error).encode()
            if status < 300:
                return text
            if status != 503 or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {target} returned status {status}: {text.decode()}")
            self.close()
            self._index += 1
            await asyncio.sleep(0.05)

    async def fetch_json(self, method: str, target: str, body: object = None) -> Any:
        return json.loads(await self.send_request(method, target, body))


class ModelWorker:
    """A worker with one thread that reports each attempt as running, and as finished after a random time."""

    def __init__(self, config: dict[str, Any], name: str) -> None:
        self._config = config
        self._key = {"name": name, "incarnation": name, "leader_term": 0}
        self._identity = {
            "worker": {"name": name, "address": "127.0.0.1:0"},
            "machine": name,
            "arithmetic_version": config["arithmetic_version"],
            "thread_count": 1,
            "memory_bytes": 4 << 30,
        }
        self._end_times: dict[int, float] = {}
        self._suspended_epochs: set[int] = set()
        self._pilots: list[dict[str, Any]] = []

    def _build_report(self, epoch: int) -> dict[str, Any]:
        if epoch in self._suspended_epochs:
            return {"attempt_id": epoch, "epoch": epoch, "phase": 4}
        if time.monotonic() < self._end_times[epoch]:
            return {"attempt_id": epoch, "epoch": epoch, "phase": 1, "step_count": 40, "term_count": 1000}
        result = {"values": [[]], "gradients": [], "steps": [], "operator_digest": "model"}
        return {"attempt_id": epoch, "epoch": epoch, "phase": 3, "result": result}

    async def send_heartbeats(self) -> None:
        api = ApiConnection(self._config)
        needs_registration = True
        while True:
            heartbeat = {
                "key": self._key,
                "sequence_number": time.monotonic_ns(),
                "registration": {"identity": self._identity} if needs_registration else None,
                "report": {
                    "attempts": [self._build_report(epoch) for epoch in self._end_times],
                    "pilots": self._pilots,
                },
            }
            reply = await api.fetch_json("POST", "/control/v1/heartbeat", heartbeat)
            self._key["leader_term"] = reply["leader_term"]
            needs_registration = reply["needs_registration"]
            await asyncio.sleep(reply["interval_seconds"])

    async def poll_orders(self) -> None:
        api = ApiConnection(self._config)
        version = 0
        while True:
            reply = await api.fetch_json("POST", "/control/v1/poll", {"key": self._key, "version": version})
            version = reply["version"]
            if reply["state"] is None:
                await asyncio.sleep(0.1)
                continue
            forecast = {"max_run_work": MEAN_RUN_SECONDS, "mean_run_work": MEAN_RUN_SECONDS, "step_count": 40}
            self._pilots = [forecast | {"order": order} for order in reply["state"]["pilots"]]
            self._suspended_epochs = {
                order["plan"]["epoch"] for order in reply["state"]["attempts"] if order["directive"]
            }
            epochs = [order["plan"]["epoch"] for order in reply["state"]["attempts"]]
            self._end_times = {
                epoch: self._end_times.get(epoch, time.monotonic() + random.expovariate(1 / MEAN_RUN_SECONDS))
                for epoch in epochs
            }


def run_model_workers(config: dict[str, Any], names: list[str]) -> None:
    async def run_workers() -> None:
        version = (await ApiConnection(config).fetch_json("GET", "/v1/cluster"))["workers"][-1]["arithmetic_version"]
        workers = [ModelWorker(config | {"arithmetic_version": version}, name) for name in names]
        await asyncio.gather(*(loop for worker in workers for loop in (worker.send_heartbeats(), worker.poll_orders())))

    asyncio.run(run_workers())
