"""Counts the bytes of a phone's whole round: the Kotlin job, through a TCP proxy before one aggregator."""

import socket
import socketserver
import subprocess
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit


class CountingProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, origin_url: str) -> None:
        super().__init__(("127.0.0.1", 0), _Connection)
        self.origin = urlsplit(origin_url)
        self.byte_counts: Counter[str] = Counter()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, direction: str) -> None:
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                self.byte_counts[direction] += len(chunk)
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_WR)

    def run_job(self, java: Path, directory: Path, last_event: str) -> str:
        """Runs the job of the device in `directory/phone` until `last_event`, and describes its traffic."""
        self.byte_counts.clear()
        url = f"http://127.0.0.1:{self.server_address[1]}"
        subprocess.run([java, "onesum.test.RunUntilEvent", directory, url, last_event], check=True)
        return f"sent {self.byte_counts['sent']:,}, received {self.byte_counts['received']:,} bytes"


class _Connection(socketserver.BaseRequestHandler):
    server: CountingProxy

    def handle(self) -> None:
        proxy = self.server
        with socket.create_connection((proxy.origin.hostname, proxy.origin.port or 80)) as origin:
            arguments = (self.request, origin, "sent")
            threading.Thread(target=proxy.copy_bytes, args=arguments, daemon=True).start()
            proxy.copy_bytes(origin, self.request, "received")
