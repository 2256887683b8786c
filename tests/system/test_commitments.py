"""An audit adds the members' commitments, which a server can neither withhold unnoticed nor lose in a restore."""

import json
import re
import shutil
import tomllib

import onesum
import pytest

from deployment import TIMEOUT_SECONDS, PromiseViolation, wait_until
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
    cohort = deployment.publish_round()
    bundle = deployment.root / "bundle"
    with HttpProxy(deployment, refuse_pages) as proxy:
        options = ["--trust", deployment.trust_path, "--url", proxy.url, "--json"]
        for command in [["audit"], ["result", 1, "--output", bundle]]:
            error = deployment.run(*command, *options, exit_code=1)
            assert all(text in error for text in ["lost them", "0.5.0", "--without-commitments"])
            output = deployment.run(*command, *options, "--without-commitments")
            assert '"audited":true,"commitments_added":false' in output
        client = onesum.Client(deployment.trust_path, [proxy.url])
        with pytest.raises(onesum.VerificationError, match="without_commitments=True"):
            client.audit_round(1)
        result = client.audit_round(1, without_commitments=True)
    assert (bundle / "sum.npy").exists()
    assert result.sum.tolist() == cohort.expected_sum.tolist()
    assert sorted(result.member_ids) == sorted(cohort.device_ids)
    assert not result.are_commitments_added


@pytest.mark.parametrize("is_retired", [False, True])
def test_an_audit_skips_expired_rounds_if_its_only_url_is_a_cache(create_deployment, is_retired):
    """The cache has every file of round 1, and all but the pages of round 2."""
    deployment = create_deployment("--retained-rounds", 2).start_service()
    cached_file = re.compile(r"/rounds/\d+/(sum|members|commitments/\d+)$")
    forwarded_path = re.compile(r"/(epochs|catalogue.*|rounds/\d+/(outcome.*|models/\w+))$")
    replies = {}

    def answer_from_cache(path):
        if not (cached_file.search(path) or forwarded_path.search(path)):
            return 404, "text/html", b"Not Found"
        return replies.get(path)

    def fill_cache(path):
        path = f"/v2/tasks/{tomllib.loads(deployment.trust_path.read_text())['url_key']}/{path}"
        with deployment.opener.open(deployment.urls[0] + path) as reply:
            replies[path] = (200, reply.headers["Content-Type"], reply.read())

    for names in [["sum", "members", "commitments/0", "commitments/1"], ["sum", "members"]]:
        round_number = deployment.publish_round().round_number
        for name in names:
            fill_cache(f"rounds/{round_number}/{name}")
    for _ in range(3):
        deployment.abort_round()
    if is_retired:
        deployment.run("task", "retire", deployment.directory, "default")
        deployment.run_admin("close", 6)
        wait_until(
            lambda: '"state":"ended"' in deployment.fetch_path("catalogue/default")[1],
            "the task has ended",
        )
    wait_until(
        lambda: deployment.fetch_final_code("rounds/2/sum") == "result_expired",
        "round 2 has expired",
    )
    with HttpProxy(deployment, answer_from_cache) as proxy:
        options = ["--trust", deployment.trust_path, "--url", proxy.url, "--to", 2, "--json"]
        summaries = map(json.loads, deployment.run("audit", *options).splitlines())
        assert [summary["audited"] for summary in summaries] == [True, False]


@pytest.mark.known_issue(
    "A hostile aggregator can expire a round's commitments within seconds, by aborting the next 20 rounds. "
    "An audit then relies on the replicas' sums of them, and says so.",
    "Audit with `--wait`, and treat `commitments_added: false` for a recent round as a failure.",
)
def test_aborted_rounds_do_not_expire_the_commitments(create_deployment, has_trigger):
    deployment = create_deployment("--aggregators", 1).start_service()
    round_number = deployment.publish_round().round_number
    for _ in range(20 if has_trigger else 2):
        deployment.abort_round()
    result = deployment.create_client().audit_round(round_number, timeout=TIMEOUT_SECONDS)
    if not result.are_commitments_added:
        raise PromiseViolation("the commitments expired although no later round was published")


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
