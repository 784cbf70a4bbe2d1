"""A TCP proxy in front of a worker's data port, with adjustable delay, rate for each connection, and bit flips."""

import asyncio
import random
import socket
import threading
import time


class DataPortProxy:
    """Restarts the worker `name` so that it advertises 127.0.0.2, where this proxy listens, and listens on
    127.0.0.1."""

    def __init__(self, cluster, name):
        self.delay_seconds, self.flips_per_byte, self.flip_count, self.bytes_per_second = 0, 0, 0, None
        command_line = cluster.command_lines[name]
        index = command_line.index("--address") + 1
        self.port = int(command_line[index].rsplit(":", 1)[1])
        command_line[index] = f"127.0.0.2:{self.port}"
        cluster.kill_process(name)
        threading.Thread(target=lambda: asyncio.run(self.serve_connections()), daemon=True).start()
        cluster.restart_process(name)

    async def serve_connections(self):
        await (await asyncio.start_server(self.forward_connection, "127.0.0.2", self.port)).serve_forever()

    async def forward_connection(self, client_reader, client_writer):
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", self.port)
        except OSError:
            return client_writer.close()
        # The proxy's own socket buffers must not absorb a transfer whose receiver has stopped reading.
        server_writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        client_writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 17)
        await asyncio.gather(
            self.forward_bytes(client_reader, server_writer), self.forward_bytes(server_reader, client_writer)
        )
        return None

    async def forward_bytes(self, reader, writer):
        queue = asyncio.Queue(4)

        async def read_chunks():
            while True:
                try:
                    chunk = await reader.read(1 << 15)
                except OSError:
                    chunk = b""
                await queue.put((time.monotonic() + self.delay_seconds, chunk))
                if not chunk:
                    return

        task = asyncio.create_task(read_chunks())
        try:
            while True:
                due_time, chunk = await queue.get()
                if due_time > time.monotonic():
                    await asyncio.sleep(due_time - time.monotonic())
                if not chunk:
                    break
                if random.random() < self.flips_per_byte * len(chunk):
                    chunk = bytearray(chunk)
                    chunk[random.randrange(len(chunk))] ^= 1 << random.randrange(8)
                    self.flip_count += 1
                writer.write(chunk)
                await writer.drain()
                if self.bytes_per_second:
                    await asyncio.sleep(len(chunk) / self.bytes_per_second)
        except OSError:
            pass
        task.cancel()
        writer.close()
