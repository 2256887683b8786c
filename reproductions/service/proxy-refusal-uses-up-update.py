"""An update whose body no aggregator could receive stays usable once the proxy is corrected. Needs nginx.

The proxy is nginx with its default body limit of 1 MB. With --chunked it re-frames each body with chunked
transfer coding. With --control it is nginx without a limit.
"""

import http.client
import http.server
import sys
import threading

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    fetch_url,
    get_last_line,
    read_metric,
    require,
    run_test,
    wait_until,
)

PROXY_PORT = BASE_PORT + 20


class ChunkingProxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {
            name: value
            for name, value in self.headers.items()
            if name.lower() not in ("content-length", "expect")
        }
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT, timeout=30)
        connection.request(self.command, self.path, iter([body]) if body else None, headers)
        response = connection.getresponse()
        reply = response.read()
        self.send_response(response.status)
        self.send_header("Content-Type", response.getheader("Content-Type", ""))
        self.send_header("Content-Length", len(reply))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = do_POST = forward_request

    def log_message(self, *arguments):
        pass


def test(workspace):
    deployment = Deployment(workspace, BINARY, dimension=200_000)
    deployment.initialize()
    deployment.enroll(1)
    deployment.start(90)
    if "--chunked" in sys.argv:
        threading.Thread(
            target=http.server.ThreadingHTTPServer(
                ("127.0.0.1", PROXY_PORT), ChunkingProxy
            ).serve_forever,
            daemon=True,
        ).start()
    else:
        temporary_paths = " ".join(
            f"{name}_temp_path {name};"
            for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        (workspace.root / "nginx.conf").write_text(
            f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{PROXY_PORT};"
            f"{'client_max_body_size 0;' if IS_CONTROL else ''} location / {{ proxy_pass {deployment.urls[0]}; }} }} }}"
        )
        workspace.spawn(
            "nginx",
            "nginx",
            "-e",
            "stderr",
            "-p",
            workspace.root,
            "-c",
            workspace.root / "nginx.conf",
        )
    url = f"http://127.0.0.1:{PROXY_PORT}"
    require(wait_until(lambda: fetch_url(url + "/readyz")[0] == 200, 20), "the proxy did not start")
    first = deployment.submit(0, urls=[url], timeout=400)
    print(f"through the proxy: exit code {first.returncode}: {first.stderr}")
    if first.returncode == 0:
        return None
    require(
        read_metric(deployment.urls[0], "onesum_open_round_members") == [0], "the update was saved"
    )
    deployment.close_round(1)
    require(
        wait_until(
            lambda: all(read_metric(url, "onesum_open_round") == [2] for url in deployment.urls), 20
        ),
        "round 2 did not open",
    )
    second = deployment.submit(0)
    return (
        second.returncode
        and f"expected a receipt in round 2 without the proxy; actual: {get_last_line(second.stderr)}"
    )


run_test(test)
