"""An upload fails only after `--retry-seconds` without progress, and resumes after a broken connection.

A TCP proxy carries the upload at a steady 1.5 MB/s, and resets the connection once, after 12 MB (8 s).
The trigger is one earlier 503 from the proxy. The control leaves that out.
"""

import socket
import struct
import threading
import time

from harness import (
    IS_CONTROL,
    Cluster,
    allocate_port,
    describe_result,
    require,
    run_check,
    write_npy,
)

RETRY_SECONDS = 5
BYTES_PER_SECOND = 1_500_000
RESET_OFFSET = 12_000_000


class ThrottlingProxy:
    def __init__(self, upstream_port: int) -> None:
        self.upstream_port, self.must_refuse, self.has_reset = upstream_port, not IS_CONTROL, False
        self.listener = socket.create_server(("127.0.0.1", allocate_port()))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        for _ in range(1000):
            threading.Thread(
                target=self.copy_requests, args=(self.listener.accept()[0],), daemon=True
            ).start()

    def copy_replies(self, server: socket.socket, client: socket.socket) -> None:
        try:
            while chunk := server.recv(1 << 16):
                client.sendall(chunk)
            client.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def copy_requests(self, client: socket.socket) -> None:
        with client, socket.create_connection(("127.0.0.1", self.upstream_port)) as server:
            threading.Thread(target=self.copy_replies, args=(server, client), daemon=True).start()
            byte_count = 0
            try:
                while chunk := client.recv(1 << 16):
                    if chunk.startswith(b"PUT ") and self.must_refuse:
                        self.must_refuse = False
                        client.sendall(
                            b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                        )
                        break
                    server.sendall(chunk)
                    byte_count += len(chunk)
                    time.sleep(len(chunk) / BYTES_PER_SECOND)
                    if byte_count > RESET_OFFSET and not self.has_reset:
                        self.has_reset = True
                        client.setsockopt(
                            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                        )
                        break
                server.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def check_resumption() -> str | None:
    with Cluster() as cluster:
        proxy = ThrottlingProxy(cluster.ports[0])
        update = write_npy(cluster.root / "update.npy", [1] * 2_000_000)
        result = cluster.submit_update(
            update, cluster.devices[0], "--retry-seconds", RETRY_SECONDS, urls=[proxy.url]
        )
        require(
            proxy.has_reset,
            f"the upload ended before byte {RESET_OFFSET}: {describe_result(result)}",
        )
        if result.returncode != 0:
            return f"expected a resumed upload and exit 0, since it progressed until the reset; actual {describe_result(result)}"
    return None


run_check(check_resumption)
