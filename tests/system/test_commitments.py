"""An audit adds the members' commitments, which a server can neither withhold unnoticed nor lose in a restore."""

import json
import shutil

import pytest

from deployment import TIMEOUT_SECONDS
from proxies import HttpProxy


def test_an_audit_does_not_believe_that_a_round_has_no_commitments(create_deployment, has_trigger):
    """The trigger's only URL says that they have expired."""

    def claim_expiry(path):
        problem = {"status": 410, "code": "result_expired", "detail": "expired", "retry": False}
        reply = (410, "application/problem+json", json.dumps(problem).encode())
        return has_trigger and "/commitments/" in path and reply

    deployment = create_deployment().start_service()
    deployment.publish_round()
    expected = (
        "does not provide the members' commitments" if has_trigger else '"commitments_added":true'
    )
    with HttpProxy(deployment, claim_expiry) as proxy:
        options = ["--trust", deployment.trust_path, "--url", proxy.url, "--json"]
        for command in [["audit"], ["result", 1, "--output", deployment.root / "bundle"]]:
            assert expected in deployment.run(*command, *options, exit_code=int(has_trigger))


@pytest.mark.parametrize(("status", "code"), [(410, "outcome_lost"), (404, "not_found")])
def test_a_sum_without_commitments_is_verified_on_request(create_deployment, status, code):
    """A service that lost the pages answers `outcome_lost`, and release 0.5.0 `not_found`."""

    def refuse_pages(path):
        problem = {"status": status, "code": code, "detail": code, "retry": False}
        reply = (status, "application/problem+json", json.dumps(problem).encode())
        return "/commitments/" in path and reply

    deployment = create_deployment().start_service()
    deployment.publish_round()
    bundle = deployment.root / "bundle"
    with HttpProxy(deployment, refuse_pages) as proxy:
        options = ["--trust", deployment.trust_path, "--url", proxy.url, "--json"]
        for command in [["audit"], ["result", 1, "--output", bundle]]:
            error = deployment.run(*command, *options, exit_code=1)
            assert all(text in error for text in ["lost them", "0.5.0", "--without-commitments"])
            output = deployment.run(*command, *options, "--without-commitments")
            assert '"audited":true,"commitments_added":false' in output
    assert (bundle / "sum.npy").exists()


def test_a_backup_restores_the_commitments(create_deployment):
    deployment = create_deployment().start_service()
    round_number = deployment.publish_round().round_number
    deployment.run_admin("backup", deployment.backup)
    deployment.stop_nodes("aggregator")
    for disk in deployment.list_disks():
        shutil.rmtree(disk / "commitments", ignore_errors=True)
    deployment.restore_ledger(deployment.backup)
    client = deployment.start_service().create_client()
    assert client.audit_round(round_number, timeout=TIMEOUT_SECONDS).are_commitments_added
    assert not client.fetch_result(round_number, timeout=TIMEOUT_SECONDS).are_commitments_added
