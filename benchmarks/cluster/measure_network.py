"""Time all-to-all TCP exchanges. Start it on every host at once; each prints one JSON line for each measurement."""

import argparse
import json
import selectors
import socket
import time

CONNECT_TIMEOUT_SECONDS = 60
# (bytes that a host sends in one exchange, over all peers; exchange count). 0 stands for one byte to each peer.
EXCHANGE_SIZES = ((0, 200), (1 << 18, 40), (1 << 21, 15), (1 << 24, 4))


def connect_to_host(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def connect_mesh(hosts: list[str], index: int, port: int) -> dict[int, socket.socket]:
    """Return a non-blocking connection to every other host, by its index in `hosts`."""
    connections = {}
    with socket.create_server(("", port), backlog=len(hosts)) as server:
        for peer in range(index):
            connections[peer] = connect_to_host(hosts[peer], port)
            connections[peer].sendall(index.to_bytes(4))
        for _ in hosts[index + 1 :]:
            connection, _ = server.accept()
            connections[int.from_bytes(connection.recv(4, socket.MSG_WAITALL))] = connection
    for connection in connections.values():
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setblocking(False)
    return connections


def exchange_bytes(connections: list[socket.socket], payload: memoryview) -> None:
    """Send `payload` on each connection, and receive as many bytes from each."""
    buffer = bytearray(len(payload))
    with selectors.DefaultSelector() as selector:
        for connection in connections:
            selector.register(connection, selectors.EVENT_READ | selectors.EVENT_WRITE, [0, 0])
        while selector.get_map():
            for key, events in selector.select():
                assert isinstance(key.fileobj, socket.socket)
                byte_counts = key.data
                if events & selectors.EVENT_WRITE:
                    byte_counts[0] += key.fileobj.send(payload[byte_counts[0] :])
                if events & selectors.EVENT_READ:
                    received_count = key.fileobj.recv_into(buffer, len(payload) - byte_counts[1])
                    if received_count == 0:
                        raise ConnectionResetError(key.fileobj.getpeername())
                    byte_counts[1] += received_count
                pending_events = selectors.EVENT_WRITE * (byte_counts[0] < len(payload))
                pending_events |= selectors.EVENT_READ * (byte_counts[1] < len(payload))
                if pending_events:
                    selector.modify(key.fileobj, pending_events, byte_counts)
                else:
                    selector.unregister(key.fileobj)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--index", type=int, required=True, help="index of this host in HOSTS")
    parser.add_argument("--port", type=int, default=7710)
    parser.add_argument("--group-sizes", type=int, nargs="+", required=True, help="divisors of the host count")
    arguments = parser.parse_args()
    mesh = connect_mesh(arguments.hosts, arguments.index, arguments.port)
    for group_size in arguments.group_sizes:
        group = [mesh[peer] for peer in mesh if peer // group_size == arguments.index // group_size]
        for byte_count, exchange_count in EXCHANGE_SIZES:
            payload = memoryview(bytes(max(byte_count // len(group), 1)))
            exchange_bytes(list(mesh.values()), payload[:1])
            start_time = time.monotonic()
            for _ in range(exchange_count):
                exchange_bytes(group, payload)
            seconds = (time.monotonic() - start_time) / exchange_count
            print(json.dumps({"group_size": group_size, "bytes": len(payload) * len(group), "seconds": seconds}))
    exchange_bytes(list(mesh.values()), memoryview(b"0"))


if __name__ == "__main__":
    main()
