"""The versions of a created or reshaped task (spec/protocol.md#versions-of-a-spec)."""

import re
from dataclasses import dataclass, replace

from .blake3 import derive_key
from .codec import Reader, decode_document
from .ed25519 import is_strong_key
from .errors import VerificationError, require
from .links import append_link
from .task import FIRST_TASK_NAME, Arm, Boundary, LinkKind, Task
from .trust import PARTS_PER_MILLION, Trust, parse_task

_CHECK = "task_versions"
_MAX_TRAINER_KEY_COUNT = 4
_NAME_PATTERN = re.compile(rb"[a-z0-9][a-z0-9_.-]{0,63}")


@dataclass(frozen=True)
class Definition:
    """An unverified `TaskDefinition`."""

    origin: bytes  # The encoding of its first three fields.
    name: bytes
    version: int
    trainer_keys: list[bytes]
    fields: dict[str, object]  # Named as in the trust file's `[task]`.
    arm: Arm | None
    encoded_spec: bytes

    @property
    def is_first_task(self) -> bool:
        return not any(self.origin[32:40])

    @property
    def task_id(self) -> bytes:
        return (
            self.origin[:32] if self.is_first_task else derive_key("onesum v3 task id", self.origin)
        )


def decode_versions(document: bytes) -> list[Definition]:
    """Decodes a task versions document."""
    return decode_document(document, b"1STV", "the task versions", read_versions)


def read_versions(reader: Reader) -> list[Definition]:
    """Reads a `list(TaskVersion)`."""
    return reader.read_list(lambda: _read_version(reader))


def select_task(trust: Trust, versions: list[Definition], spec_digest: bytes) -> Trust:
    """Returns `trust`, which has its chain, as that of the task of `versions`.

    The task has the spec with `spec_digest` if one is listed, and otherwise its first.
    """
    if not versions:
        return trust
    task, first = trust.task, versions[0]
    if not first.is_first_task:
        task = _derive_created_task(task, first)
    specs = {task.spec_digest: task}
    for definition in versions:
        is_of_task = (definition.task_id, definition.name) == (task.digest, task.name.encode())
        require(is_of_task, _CHECK, "a version has another id or name than the task")
        if definition.version != 1:
            spec = _parse_spec(task, definition)
            if definition.is_first_task:
                _verify_protections(task, spec)
            specs[spec.spec_digest] = spec
    selected = _apply_spec(task, specs.get(spec_digest, task), frozenset(specs))
    return replace(trust, task=selected)


def _derive_created_task(first_task: Task, definition: Definition) -> Task:
    """Returns the task with the links from its creation to its deletion."""
    task, task_id = _parse_spec(first_task, definition), definition.task_id
    is_first_spec = definition.version == 1 and task.spec_digest == definition.origin[:32]
    require(is_first_spec, _CHECK, "the first version is not the one that the task's id names")
    task = replace(task, creation_index=int.from_bytes(definition.origin[32:40], "little"))
    digests = [link.digest for link in first_task.links]
    require(definition.origin[40:] in digests, _CHECK, "the chain lacks the task's link")
    creation, *later_links = first_task.links[digests.index(definition.origin[40:]) :]
    boundaries = {task_id: Boundary(creation.rounds[0], 1, bytes(32))}
    task = append_link(
        task, replace(creation, kind=LinkKind.GENESIS, boundaries=boundaries), task_id
    )
    for link in later_links:
        if task_id in link.boundaries:
            task = append_link(task, link, task_id)
        elif link.kind is LinkKind.RECOVERY and task_id not in link.deleted_tasks:
            # The recovery has dropped the task, so its rounds end in a gap.
            last = task.links[-1].boundaries[task_id]
            boundary = Boundary(link.rounds[0], last.first_round, last.last_outcome_digest)
            dropped = append_link(task, replace(link, boundaries={task_id: boundary}), task_id)
            return replace(dropped, links=task.links)
        else:
            return replace(task, end_round=link.deleted_tasks.get(task_id))
    return task


def _parse_spec(keys_task: Task, definition: Definition) -> Task:
    """Returns a task without links that has the spec, and the keys of `keys_task`."""
    keys = {
        "enrolment_key": keys_task.enrolment_key.hex(),
        "voting_keys": [key.hex() for key in keys_task.voting_keys],
    }
    arm = definition.arm
    require(
        _NAME_PATTERN.fullmatch(definition.name) is not None
        and len(definition.trainer_keys) <= _MAX_TRAINER_KEY_COUNT
        and all(map(is_strong_key, definition.trainer_keys))
        and (
            arm is None
            or (
                _NAME_PATTERN.fullmatch(arm.experiment) is not None
                and arm.start_ppm < arm.end_ppm <= PARTS_PER_MILLION
            )
        ),
        _CHECK,
        "a spec has an invalid name, trainer key or arm",
    )
    try:
        task = parse_task({**definition.fields, **keys, "first_round": 1}, 3)
        contents = definition.encoded_spec + task.layout.encode_parameters()
    except VerificationError as error:
        raise VerificationError(_CHECK, f"a spec is invalid: {error.detail}") from error
    digest = derive_key("onesum v3 created task spec", contents)
    return replace(task, name=definition.name.decode(), arm=arm, listed_spec_digest=digest)


def _verify_protections(original: Task, spec: Task) -> None:
    def has_noise(task: Task) -> bool:
        return task.floats is not None and task.floats.squared_radius is not None

    def has_bound(task: Task) -> bool:
        return task.floats is not None or task.parameters.norm_bound is not None

    require(
        spec.min_member_count >= original.min_member_count
        and spec.selection_ppm <= original.selection_ppm
        and has_noise(spec) >= has_noise(original)
        and has_bound(spec) >= has_bound(original),
        _CHECK,
        f"a version of the task `{FIRST_TASK_NAME}` weakens a setting of the trust file",
    )


def _apply_spec(task: Task, spec: Task, known_digests: frozenset[bytes]) -> Task:
    """Gives `spec` to each version 3 epoch of `task`."""
    if task.version != 3:
        return task
    return replace(
        task,
        parameters=spec.parameters,
        selection_ppm=spec.selection_ppm,
        schema_digest=spec.schema_digest,
        min_member_count=spec.min_member_count,
        floats=spec.floats,
        arm=spec.arm,
        listed_spec_digest=spec.spec_digest,
        known_spec_digests=known_digests,
        predecessor=task.predecessor and _apply_spec(task.predecessor, spec, known_digests),
    )


def _read_version(reader: Reader) -> Definition:
    def read_text() -> bytes:
        return reader.read_bytes(reader.read_integer(4))

    def read_fields(**sizes: int) -> dict[str, object]:
        return {name: reader.read_integer(size) for name, size in sizes.items()}

    reader.read_integer(8)  # first_round, which is only a hint
    origin, start = reader.read_bytes(72), reader.offset
    name, version = read_text(), reader.read_integer(4)
    trainer_keys = reader.read_list(lambda: reader.read_bytes(32))
    fields = read_fields(dimension=4, value_bits=4)
    if reader.read_tag("norm_bound", 2):
        fields |= read_fields(norm_bound=8)
    match reader.read_tag("value_type", 3):
        case 0:
            fields["value_type"] = "integers"
        case 1:
            fields["value_type"] = {"floats": read_fields(level=4, scalar_count=4, scalar_bound=8)}
        case _:
            noisy = read_fields(level=4, squared_radius=8, scalar_count=4, scalar_bound=8)
            fields["value_type"] = {"noisy_floats": noisy}
    fields |= read_fields(min_member_count=4, max_clients=4, selection_ppm=4)
    if reader.read_tag("schema_digest", 2):
        fields["schema_digest"] = reader.read_bytes(32).hex()
    reader.read_integer(4)  # noise_permille, which only a device compares with the schema
    arm = None
    if reader.read_tag("arm", 2):
        arm = Arm(read_text(), reader.read_integer(4), reader.read_integer(4))
    return Definition(
        origin, name, version, trainer_keys, fields, arm, reader.get_bytes_since(start)
    )
