"""`overloaded` costs a Kotlin device at most ten bodies, and changes its Onesum-Route.

A proxy refuses the first 12 uploads with `overloaded`, before the body if the request has Expect. The control refuses none.
"""

from harness import (
    IS_CONTROL,
    Cluster,
    Proxy,
    ProxyRequest,
    finish_phone,
    require,
    run_check,
    start_phone,
)

REFUSAL_COUNT = 0 if IS_CONTROL else 12


def check_refusal_cost() -> str | None:
    routes, body_sizes = [], []

    def refuse_uploads(request) -> None:
        if request.command == "PUT" and len(routes) < REFUSAL_COUNT:
            routes.append(request.headers.get("Onesum-Route"))
            if "Expect" not in request.headers:
                body_sizes.append(len(request.read_body()))
            request.close_connection = True
            return request.send_problem(503, "overloaded", retry=True)
        if "Expect" in request.headers:
            request.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        request.forward_request()

    ProxyRequest.handle_expect_100 = lambda _: True
    with Cluster() as cluster:
        urls = [Proxy(port, refuse_uploads).url for port in cluster.ports]
        exit_code, output = finish_phone(start_phone(cluster, "upload", urls, 36), 100)
        require(exit_code == 0, output)
    if len(body_sizes) > 10 or len(set(routes)) == 1:
        return f"expected at most 10 refused bodies and a changing Onesum-Route; actual {len(body_sizes)} bodies, {sum(body_sizes)} bytes, routes {set(routes)}"
    return None


run_check(check_refusal_cost)
