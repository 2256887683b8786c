"""Checks every version's epochs.json against the specification."""

from dataclasses import replace

import pytest
from test_protocol_vectors import TRUST, verify_result
from vectors import EPOCHS, EPOCHS_V2, TRUST_V2, Case, find_failing_check, get_bytes

from onesum_verifier import links
from onesum_verifier.errors import require
from onesum_verifier.task import Link, LinkKind, Task
from onesum_verifier.trust import Trust, parse_trust

SUITES = {
    "v2": (TRUST_V2, EPOCHS_V2, ""),
    "v3": (TRUST, EPOCHS, ""),
    "migrated": (parse_trust(EPOCHS["migrated_trust"].encode()), EPOCHS, "migrated_"),
}


def parametrize_cases(field: str) -> pytest.MarkDecorator:
    parameters = [
        pytest.param(trust, case, id=f"{name}: {case['name']}")
        for name, (trust, vectors, prefix) in SUITES.items()
        for case in vectors[prefix + field]
    ]
    return pytest.mark.parametrize(("trust", "case"), parameters)


def verify_chain(trust: Trust, case: Case, field: str = "epochs") -> Trust:
    if "genesis_digest" in case:
        trust = replace(trust, genesis_digest=get_bytes(case, "genesis_digest"))
    return links.verify_chain(trust, links.decode_chain(get_bytes(case, field)))


def list_roster_items(link: Link) -> set[bytes]:
    roster = link.roster
    keys = [*roster.voting_keys, *roster.owner_keys, *roster.platform_keys]
    return {*keys, *roster.list_issuer_keys(), *roster.measurements}


def may_omit_last_link(known: Trust, offered: Task) -> bool:
    """Whether the last link is a roster change without a policy, whose removals the fork has."""
    *earlier, last = known.task.links
    if not earlier or (known.policy and known.policy.link_digest == last.digest):
        return False
    removed = list_roster_items(earlier[-1]) - list_roster_items(last)
    fork = [link for link in offered.links if link not in earlier]
    return any(removed.isdisjoint(list_roster_items(link)) for link in fork)


def is_successor(trust: Trust, offered: Task) -> bool:
    """The check `epoch_successor`, which an audit lacks because it holds no earlier chain."""
    known = trust.task
    if not offered.links:
        is_extension = offered.get_round_task(known.first_round).digest == known.digest
        return not known.links and (is_extension or offered.recovery_count > known.recovery_count)
    replaced = [link for link in known.links if link not in offered.links]
    return all(
        link.recovery_count < offered.recovery_count
        and (
            link.kind is not LinkKind.ROSTER_CHANGE
            or (link == known.links[-1] and may_omit_last_link(trust, offered))
        )
        for link in replaced
    )


def test_digests() -> None:
    epochs = links.decode_chain(get_bytes(EPOCHS_V2, "chain")).epochs
    assert [signed.epoch.digest.hex() for signed in epochs] == EPOCHS_V2["epoch_digests"]
    chain = links.decode_chain(get_bytes(EPOCHS, "chain"))
    assert [signed.link.digest.hex() for signed in chain.links] == EPOCHS["link_digests"]


@parametrize_cases("chains")
def test_chain(trust: Trust, case: Case) -> None:
    def verify_successor() -> None:
        known = verify_chain(trust, case, "known_epochs")
        require(is_successor(known, verify_chain(trust, case).task), "epoch_successor", "of a fork")

    assert find_failing_check(verify_successor) == case["failing_step"]


@parametrize_cases("results")
def test_result(trust: Trust, case: Case) -> None:
    trust = verify_chain(trust, case)
    assert find_failing_check(lambda: verify_result(trust, case)) == case["failing_step"]
