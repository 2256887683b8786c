"""One aggregator's unsigned reply must not make `audit` skip rounds that two others serve.

Trigger: a proxy before one aggregator answers `outcome_pending` for round 2, and the other two take 1.5 s for it. Control: they have no delay.
"""

import time

from harness import IS_CONTROL, Cluster, Proxy, run_check, run_cli

AUDIT_COUNT = 20


def check_audit() -> str | None:
    def claim_pending(request) -> None:
        if "/rounds/2/outcome" in request.path:
            request.send_problem(404, "outcome_pending", retry=True)
        else:
            request.forward_request()

    def delay_outcome(request) -> None:
        if not IS_CONTROL and "/rounds/2/outcome" in request.path:
            time.sleep(1.5)
        request.forward_request()

    with Cluster("--dimension", 4) as cluster:
        for round_number in (1, 2, 3):
            cluster.finish_round(round_number)
        urls = [
            Proxy(cluster.ports[0], claim_pending).url,
            *(Proxy(port, delay_outcome).url for port in cluster.ports[1:3]),
        ]
        results = [run_cli("audit", *cluster.build_options(urls)) for _ in range(AUDIT_COUNT)]
    short_count = sum(
        result.returncode == 0 and len(result.stdout.splitlines()) < 3 for result in results
    )
    return (
        f"expected 3 audited rounds; actual: {short_count} of {AUDIT_COUNT} audits exited with 0 after fewer"
        if short_count
        else None
    )


run_check(check_audit)
