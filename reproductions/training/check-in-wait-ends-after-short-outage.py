"""`check-in --wait --model` outlasts an outage of 30 s once its wait has begun.

A proxy answers 503 during the outage. Trigger: it begins with the model's download. Control: it begins with the second check-in.
"""

import http.client
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
from harness import BASE_PORT, BINARY, HOST, IS_CONTROL, Deployment, onesum, run_main, wait_until

OUTAGE_SECONDS = 30


class ProxyHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        proxy, status, body = self.server, 503, b""
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        proxy.check_in_count += "check-in" in self.path
        if not proxy.outage_end_time and (
            proxy.check_in_count > 1 if IS_CONTROL else "/models/" in self.path
        ):
            proxy.outage_end_time = time.monotonic() + OUTAGE_SECONDS
        with suppress(OSError):
            if time.monotonic() > proxy.outage_end_time:
                connection = http.client.HTTPConnection(HOST, BASE_PORT)
                connection.request(self.command, self.path, request_body or None)
                response = connection.getresponse()
                status, body = response.status, response.read()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
            proxy.has_served_schedule |= status == 200

    do_PUT = do_GET

    def log_message(self, *_):
        pass


def main():
    tensors = {"weights": np.zeros(4, np.float32)}
    schema = onesum.Schema(tensors, clip=1, max_weight=1, noise_multiplier=0)
    with Deployment(schema, round_seconds=40) as deployment:
        (device,) = deployment.enroll_devices(1)
        proxy = ThreadingHTTPServer((HOST, BASE_PORT + 20), ProxyHandler)
        proxy.check_in_count, proxy.outage_end_time = 0, 0
        proxy.has_served_schedule = False
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        options = [
            "--device",
            device.path,
            "--model",
            deployment.root / "model",
            "--trust",
            deployment.trust_path,
        ]
        deployment.start_process(
            "device",
            [
                BINARY,
                "check-in",
                "--wait",
                "--training-seconds=1",
                *options,
                f"--url=http://{HOST}:{BASE_PORT + 20}",
            ],
        )
        wait_until(lambda: proxy.has_served_schedule, 120, "no check-in")
        for number in (4, 3, 2, 1):
            deployment.client.publish_model(number, onesum.ModelFile(tensors))
        exit_code = deployment.processes["device"].wait(150)
        assert proxy.check_in_count > 1 and proxy.outage_end_time, deployment.read_log("device")
        return (
            exit_code == 0,
            f"exit code: expected 0; actual {exit_code}: {deployment.read_log('device')[-200:]!r}",
        )


run_main(main)
