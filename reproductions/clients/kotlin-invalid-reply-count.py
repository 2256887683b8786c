"""`InvalidReply` means that every URL gave invalid data, so one misrouted URL does not end an upload.

Of two URLs, one answers 404 with HTML. The other is a healthy aggregator that says `overloaded` to the first three uploads.
In the control, the first URL refuses connections instead.
"""

from harness import (
    IS_CONTROL,
    Cluster,
    Proxy,
    allocate_port,
    finish_phone,
    require,
    run_check,
    start_phone,
)


def check_failover() -> str | None:
    refused_bodies = []

    def refuse_first_uploads(request) -> None:
        if request.command == "PUT" and len(refused_bodies) < 3:
            refused_bodies.append(request.read_body())
            request.send_problem(503, "overloaded", retry=True)
        else:
            request.forward_request()

    def answer_not_found(request) -> None:
        request.read_body()
        request.send_reply(404, {"Content-Type": "text/html"}, b"<h1>Not Found</h1>")

    with Cluster("--dimension", 4) as cluster:
        broken_url = (
            f"http://127.0.0.1:{allocate_port()}"
            if IS_CONTROL
            else Proxy(cluster.ports[0], answer_not_found).url
        )
        urls = [broken_url, Proxy(cluster.ports[0], refuse_first_uploads).url]
        exit_code, output = finish_phone(start_phone(cluster, "upload", urls, 36), 80)
        require(exit_code == 0, output)
    if "status SAVED" not in output:
        return f"expected SAVED through the healthy URL; actual, after {len(refused_bodies)} overloaded replies: {' '.join(output.split()[1:])}"
    return None


run_check(check_failover)
