"""Proxies between a deployment's nodes, and in front of its aggregators."""

import http.client
import json
import os
import sys
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

from deployment import BASE_PORT, PORT_COUNT, REPOSITORY, wait_for_listener

FIRST_PORT = BASE_PORT + PORT_COUNT


class LedgerLink:
    """Routes all aggregators' connections to etcd through link_proxy.py. Create it before they start."""

    def __init__(self, deployment):
        self.path = deployment.root / "link.json"
        self.set_conditions()
        ports = [urlsplit(node["url"]).port for node in deployment.list_nodes("etcd")]
        routes = list(enumerate(ports, FIRST_PORT))
        table = "".join(
            f'"https://127.0.0.1:{target}" = "https://127.0.0.1:{port}"\n'
            for port, target in routes
        )
        for config in deployment.list_configs():
            config.write_text(f"{config.read_text()}\n[routes]\n{table}")
        command = [sys.executable, Path(__file__).with_name("link_proxy.py"), self.path]
        deployment.start_process("link", command + [f"{port}:{target}" for port, target in routes])
        wait_for_listener(f"tcp://127.0.0.1:{routes[-1][0]}")

    def set_conditions(self, **settings):
        self.path.with_suffix(".new").write_text(json.dumps(settings))
        self.path.with_suffix(".new").rename(self.path)


class ProxyHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with suppress(OSError):
            status, content_type, body = self.server.intercept(self.path) or self.fetch_upstream(
                request_body
            )
            self.send_response(status)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
            self.server.statuses.append(status)

    do_PUT = do_POST = do_GET

    def fetch_upstream(self, body):
        connection = http.client.HTTPConnection(self.server.upstream_address)
        connection.request(self.command, self.path, body or None, dict(self.headers))
        reply = connection.getresponse()
        return reply.status, reply.getheader("Content-Type", "text/plain"), reply.read()

    def log_message(self, *_):
        pass


class HttpProxy(ThreadingHTTPServer):
    """Forwards to aggregator-0, unless `intercept(path)` returns a status, a content type and a body."""

    block_on_close = False

    def __init__(self, deployment, intercept, port=0):
        super().__init__(("127.0.0.1", port), ProxyHandler)
        self.upstream_address, self.intercept = urlsplit(deployment.urls[0]).netloc, intercept
        self.url, self.statuses = f"http://127.0.0.1:{self.server_port}", []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def start_haproxy(deployment, certificate_path, *options):
    """Runs deploy/haproxy.cfg in front of three aggregators with TLS, and returns its port."""
    variables = {
        "ONESUM_LISTEN": f"127.0.0.1:{FIRST_PORT}",
        "ONESUM_CERTIFICATE": str(certificate_path),
        "ONESUM_TLS_AUTHORITY": str(deployment.directory / "authority/tls-authority.pem"),
    }
    for index, url in enumerate(deployment.urls):
        variables[f"ONESUM_AGGREGATOR_{index}"] = urlsplit(url).netloc
    command = ["haproxy", "-db", "-n", "1000", *options, "-f", REPOSITORY / "deploy/haproxy.cfg"]
    deployment.start_process("haproxy", command, env=os.environ | variables)
    wait_for_listener(f"tcp://127.0.0.1:{FIRST_PORT}")
    return FIRST_PORT
