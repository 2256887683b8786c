"""Aggregators stay ready on a bucket that takes one write per second and key, as R2 and Cloud Storage do."""

import http.client
import http.server
import threading
import time
from contextlib import closing

from deployment import wait_until
from minio import MINIO_PORT, start_bucket

AGGREGATOR_COUNT = 6
# Each aggregator probes the bucket every 2 s, so this takes 40 s.
PROBE_COUNT = 20 * AGGREGATOR_COUNT
PROXY_PORT = MINIO_PORT + 2


class LimitingProxy(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", PROXY_PORT), RequestHandler)
        self.lock, self.write_times, self.probe_count = threading.Lock(), {}, 0

    def admit_write(self, path):
        with self.lock:
            self.probe_count += "/health-check/" in path
            if time.monotonic() - self.write_times.get(path, 0) < 1:
                return False
            self.write_times[path] = time.monotonic()
            return True

    def handle_error(self, request, client_address):
        """The nodes reset their connections when they end."""


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, headers, reply = 429, [], b"<Error><Code>SlowDown</Code></Error>"
        if self.command != "PUT" or self.server.admit_write(self.path):
            with closing(http.client.HTTPConnection("127.0.0.1", MINIO_PORT, timeout=20)) as minio:
                minio.request(self.command, self.path, body, dict(self.headers))
                response = minio.getresponse()
                status, headers, reply = response.status, response.getheaders(), response.read()
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(reply))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = do_DELETE = forward_request


def test_health_probes_stay_within_the_write_rate_of_a_key(create_deployment, request):
    deployment = create_deployment("--aggregators", AGGREGATOR_COUNT)
    deployment.plan_stores({"store-0": start_bucket(deployment, PROXY_PORT)})
    proxy = LimitingProxy()
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    request.addfinalizer(proxy.server_close)
    request.addfinalizer(proxy.shutdown)
    deployment.start_service()

    def check_readiness():
        for index in range(AGGREGATOR_COUNT):
            status, reason = deployment.fetch_path("/readyz", index)
            assert status == 200, reason
        return proxy.probe_count >= PROBE_COUNT

    wait_until(check_readiness, f"{PROBE_COUNT} health probes")
    deployment.publish_round()
