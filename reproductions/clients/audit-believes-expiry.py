"""`onesum audit` audits a retained round although its download URL answers `result_expired`.

All three aggregators are healthy and serve the round. The control's download URL forwards every request.
"""

import json

from harness import (
    IS_CONTROL,
    Cluster,
    Proxy,
    describe_result,
    require,
    run_check,
    run_cli,
    write_npy,
)


def check_audit() -> str | None:
    def claim_expiry(request) -> None:
        if not IS_CONTROL and request.path.endswith(("/rounds/2/sum", "/rounds/2/members")):
            request.send_problem(410, "result_expired")
        else:
            request.forward_request()

    with Cluster("--dimension", 4, device_count=1000) as cluster:
        cluster.finish_round(1)
        cluster.fill_round(write_npy(cluster.root / "update.npy", [1, 2, 3, 4]), cluster.devices)
        require(cluster.finish_round(2)["outcome"] == "published", "round 2 must be published")
        cache = ("--download-url", Proxy(cluster.ports[0], claim_expiry).url)

        audit = run_cli("audit", *cluster.build_options(), *cache, "--json")
        audited = {
            line["round"]: line["audited"] for line in map(json.loads, audit.stdout.splitlines())
        }
        result = cluster.fetch_result(2, *cache)
        if (audit.returncode, audited, result.returncode) != (0, {1: True, 2: True}, 0):
            return (
                "expected audited {1: True, 2: True} and `result 2` exit 0, from the aggregators; "
                f"actual audit exit {audit.returncode} with audited {audited}, and `result 2` {describe_result(result)}"
            )

        # With the proxy as its only URL, the audit cannot succeed: round 1 would expire first.
        audit = run_cli("audit", *cluster.build_options([cache[1]]))
        if audit.returncode != (0 if IS_CONTROL else 1):
            return f"expected a false expiry to fail the audit; actual {describe_result(audit)}"
    return None


run_check(check_audit)
