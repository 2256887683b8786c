"""The links of a version 3 chain (spec/protocol.md#chain): their decoder and their checks."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from .codec import Reader, decode_document
from .ed25519 import is_strong_key
from .epochs import SignedEpoch, read_epochs, verify_epochs
from .errors import require
from .policy import SignedPolicy, read_policy, verify_policy
from .task import Boundary, Epoch, Link, LinkKind, Roster, Task
from .trust import OWNER_COUNT, REPLICA_COUNTS, Trust
from .votes import OWNER_THRESHOLD, Vote, compute_quorum_size, read_votes, verify_votes

MAX_TASK_COUNT = 64
MAX_MEASUREMENT_COUNT = 16
MAX_DELEGATED_KEY_COUNT = 3
MAX_ENROLMENT_KEY_COUNT = 2


@dataclass(frozen=True)
class SignedLink:
    """One unverified link, with the fields that only its own checks need."""

    link: Link
    previous_digest: bytes
    proposal_digest: bytes
    absent_indexes: list[int]
    earlier_epochs: list[SignedEpoch]
    spec_digests: list[bytes]
    owner_votes: list[Vote]
    replica_votes: list[Vote]


@dataclass(frozen=True)
class Chain:
    """An unverified chain: the epochs of an earlier release, or links."""

    epochs: list[SignedEpoch]
    links: list[SignedLink]
    policy: SignedPolicy | None = None


def decode_chain(document: bytes) -> Chain:
    """Decodes a chain document of either version."""

    def read_document(reader: Reader) -> Chain:
        return Chain(read_epochs(reader), []) if reader.version == 1 else read_chain(reader)

    return decode_document(document, b"1SEC", "the epoch chain", read_document)


def read_chain(reader: Reader) -> Chain:
    """Reads an `EpochChain`."""
    tag = reader.read_tag("chain tag", 3)
    if tag == 0:
        return Chain(read_epochs(reader), [])
    links = reader.read_list(lambda: _read_signed_link(reader))
    return Chain([], links, read_policy(reader) if tag == 2 else None)


def verify_chain(trust: Trust, chain: Chain) -> Trust:
    """Returns the trust file `trust` with the task at the end of `chain`."""
    if not chain.links:
        require(chain.policy is None, "policy", "the chain has a policy, but no link")
        return verify_epochs(trust, chain.epochs)
    file_task, genesis = trust.task, chain.links[0]
    previous = None
    for number, signed in enumerate(chain.links):
        _verify_link(trust, previous, signed, f"link {number}")
        previous = signed.link
    if chain.policy:
        verify_policy(chain.policy, [signed.link for signed in chain.links])
    require(
        trust.genesis_digest in (None, genesis.link.digest)
        or chain.links[-1].link.recovery_count > 0,
        "chain_genesis",
        "the chain's genesis is not the trust file's genesis_digest",
    )
    require(
        file_task.version > 1
        and genesis.spec_digests[:1] == [file_task.spec_digest]
        and all(file_task.digest in signed.link.boundaries for signed in chain.links),
        "chain_task",
        "the chain lacks the trust file's task, or gives it other parameters",
    )
    task = verify_epochs(trust, genesis.earlier_epochs).task
    for signed in chain.links:
        task = append_link(task, signed.link, file_task.digest)
    return replace(trust, task=task, policy=chain.policy)


def append_link(task: Task, link: Link, task_id: bytes) -> Task:
    """Returns `task` after the verified `link`, which has its boundary."""
    boundary = link.boundaries[task_id]
    linked = replace(task, version=3, task_id=task_id, links=(*task.links, link))
    if link.kind is LinkKind.ROSTER_CHANGE:
        return linked
    is_new_task = task.version == 3 and not task.links
    has_no_history = (boundary.gap_start, boundary.last_outcome_digest) == (1, bytes(32))
    require(
        boundary.first_round >= task.first_round and (has_no_history or not is_new_task),
        "epoch_range",
        "a link takes the rounds of its predecessor, or gives a new task earlier outcomes",
    )
    if is_new_task and boundary.first_round == 1:
        return linked
    epoch = Epoch(
        recovery_count=link.recovery_count,
        boundary=boundary,
        digest=link.digest,
        first_previous_digest=boundary.last_outcome_digest,
    )
    return replace(linked, first_round=boundary.first_round, epoch=epoch, predecessor=task)


def _verify_link(trust: Trust, previous: Link | None, signed: SignedLink, name: str) -> None:
    link, task = signed.link, trust.task
    # The genesis must repeat the trust file's keys. Its platform keys and measurements are its own.
    current = (
        previous.roster
        if previous
        else replace(
            link.roster,
            deployment_id=task.digest,
            voting_keys=task.voting_keys,
            owner_keys=trust.owner_keys,
            enrolment_keys=[task.enrolment_key],
        )
    )
    require(
        signed.previous_digest == (previous.digest if previous else task.digest),
        "link_previous",
        f"{name} does not name its predecessor",
    )
    owner_keys = dict(enumerate(current.owner_keys))
    verify_votes(
        signed.owner_votes, signed.proposal_digest, owner_keys, OWNER_THRESHOLD, "link_owners"
    )
    require(_is_valid_roster(link.roster), "link_proposal", f"the roster of {name} is invalid")

    replica_count, absent = len(current.voting_keys), signed.absent_indexes
    keys = {index: key for index, key in enumerate(current.voting_keys) if index not in absent}
    vote_count = len(keys)
    if previous is None or link.kind is LinkKind.GENESIS:
        is_permitted = previous is None and link.kind is LinkKind.GENESIS and link.roster == current
    elif link.kind is LinkKind.ROSTER_CHANGE:
        require(
            _is_successor(current, link.roster), "link_proposal", f"{name} makes a forbidden change"
        )
        is_permitted = link.recovery_count == previous.recovery_count
        vote_count = compute_quorum_size(replica_count)
    else:
        is_permitted = (
            link.recovery_count > previous.recovery_count
            and link.roster == current
            and absent == sorted(set(absent) & set(range(replica_count)))
            and vote_count >= compute_quorum_size(replica_count)
        )
    require(is_permitted, "link_proposal", f"the kind of {name} forbids its position or its fields")
    require(
        _has_valid_boundaries(previous, link), "link_boundary", f"{name} has an invalid boundary"
    )
    verify_votes(signed.replica_votes, link.digest, keys, vote_count, "link_votes")


def _is_valid_roster(roster: Roster) -> bool:
    key_lists = [
        roster.voting_keys + roster.owner_keys,
        [*roster.platform_keys, *roster.list_issuer_keys()],
    ]
    return (
        len(roster.voting_keys) == len(roster.platform_keys) in REPLICA_COUNTS
        and 1 <= len(roster.enrolment_keys) <= MAX_ENROLMENT_KEY_COUNT
        and len(roster.delegated_enrolment_keys) <= MAX_DELEGATED_KEY_COUNT
        and 1 <= len(roster.measurements) <= MAX_MEASUREMENT_COUNT
        and all(len(set(keys)) == len(keys) and all(map(is_strong_key, keys)) for keys in key_lists)
    )


def _is_successor(current: Roster, roster: Roster) -> bool:
    """Whether each replica keeps both of its keys, or has two that `current` lacks."""
    old_pairs, pairs = (
        list(zip(r.voting_keys, r.platform_keys, strict=True)) for r in (current, roster)
    )
    used_keys = {*current.voting_keys, *current.platform_keys}
    return (
        roster.deployment_id == current.deployment_id
        and len(pairs) >= len(old_pairs)
        and all(
            [pair] == old_pairs[i : i + 1] or used_keys.isdisjoint(pair)
            for i, pair in enumerate(pairs)
        )
    )


def _has_valid_boundaries(previous: Link | None, link: Link) -> bool:
    def is_valid(task_id: bytes, boundary: Boundary) -> bool:
        earlier = previous.boundaries.get(task_id) if previous else None
        permitted_rounds: Sequence[int] = {
            LinkKind.GENESIS: link.rounds,
            LinkKind.ROSTER_CHANGE: [boundary.gap_start],
            LinkKind.RECOVERY: link.rounds[:1],
        }[link.kind]
        min_round = earlier.first_round if earlier else 1
        return min_round <= boundary.gap_start <= boundary.first_round in permitted_rounds

    return (
        len(link.boundaries) <= MAX_TASK_COUNT
        and link.task_ids == sorted(link.boundaries)
        and all(is_valid(*item) for item in link.boundaries.items())
    )


def _read_signed_link(reader: Reader) -> SignedLink:
    def read_keys() -> list[bytes]:
        return reader.read_list(lambda: reader.read_bytes(32))

    def read_boundary() -> tuple[bytes, Boundary]:
        task_id, first_round, gap_start = (
            reader.read_bytes(32),
            reader.read_integer(8),
            reader.read_integer(8),
        )
        return task_id, Boundary(first_round, gap_start, reader.read_bytes(32))

    start = reader.offset
    previous_digest, recovery_count = reader.read_bytes(32), reader.read_integer(4)
    roster = Roster(
        deployment_id=reader.read_bytes(32),
        voting_keys=read_keys(),
        owner_keys=[reader.read_bytes(32) for _ in range(OWNER_COUNT)],
        platform_keys=read_keys(),
        enrolment_keys=read_keys(),
        delegated_enrolment_keys=reader.read_list(
            lambda: (reader.read_bytes(32), reader.read_integer(8))
        ),
        measurements=read_keys(),
    )
    kind = LinkKind(reader.read_tag("link kind", len(LinkKind)))
    earlier_epochs, spec_digests, absent_indexes = [], [], []
    if kind is LinkKind.GENESIS:
        earlier_epochs = read_epochs(reader)
        # A task's other fields only propose its boundary.
        spec_digests = reader.read_list(lambda: reader.read_bytes(80)[:32])
        reader.read_bytes(32 * reader.read_tag("delegate_key", 2))
        reader.read_bytes(32)  # nonce
    elif kind is LinkKind.RECOVERY:
        reader.read_bytes(32)  # base_digest
        absent_indexes = reader.read_list(lambda: reader.read_integer(1))
        reader.read_bytes(32)  # nonce
    proposal_digest = reader.hash_since(start, "onesum v3 link proposal")
    reader.read_bytes(8 + 32)  # log_index and members_digest
    boundaries = reader.read_list(read_boundary)
    deleted_tasks = reader.read_list(lambda: (reader.read_bytes(32), reader.read_integer(8)))
    digest = reader.hash_since(start, "onesum v3 link")
    task_ids = [task_id for task_id, _ in boundaries]
    return SignedLink(
        link=Link(
            kind, recovery_count, roster, task_ids, dict(boundaries), dict(deleted_tasks), digest
        ),
        previous_digest=previous_digest,
        proposal_digest=proposal_digest,
        absent_indexes=absent_indexes,
        earlier_epochs=earlier_epochs,
        spec_digests=spec_digests,
        owner_votes=read_votes(reader),
        replica_votes=read_votes(reader),
    )
