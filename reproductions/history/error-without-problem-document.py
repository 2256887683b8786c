"""Every error is `application/problem+json`. The trigger uses a method that the route does not have."""

from harness import Cluster, run_script


def check_promise(is_control):
    with Cluster("--dimension", 16, "--round-seconds", 3600) as cluster:
        reply = cluster.send_request(
            "aggregator-0", "rounds/1/outcome", "GET" if is_control else "POST"
        )
        if reply.status >= 400 and not reply.problem:
            return f"expected a problem document; actual: status {reply.status} with the body {reply.body!r}"


run_script(check_promise)
