"""The exceptions of onesum. Each can be pickled, so it can leave a worker process."""

from typing import TYPE_CHECKING, Literal

if TYPE_CHECKING:
    from onesum._native import Receipt

AbortReason = Literal["too_few_members", "commitment_mismatch", "storage_lost", "round_in_gap"]


class OnesumError(Exception):
    """The base class. The first argument is the message, and any others are also attributes."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class InvalidUpdateError(OnesumError, ValueError):
    """An update has the wrong length, type, range or weight. Nothing was sent."""


class TensorError(InvalidUpdateError):
    """A tensor is missing, unexpected, not finite, too large, or of the wrong type or shape."""

    def __init__(self, message: str, tensor_name: str) -> None:
        super().__init__(message, tensor_name)
        self.tensor_name = tensor_name


class SchemaError(OnesumError, ValueError):
    """A schema is invalid."""


class SchemaMismatchError(SchemaError):
    """The task pins another schema, or a sum has no mean under this one."""


class FileError(OnesumError):
    """A trust file, device file or bundle cannot be read, parsed or written."""


class CredentialError(OnesumError):
    """A device's credential or the trainer key is missing, or is not valid for the task."""


class UpdateReusedError(OnesumError):
    """The update was already tied to another round. `receipt` is set if it was saved there."""

    def __init__(self, message: str, round_number: int, receipt: "Receipt | None") -> None:
        super().__init__(message, round_number, receipt)
        self.round_number = round_number
        self.receipt = receipt


class StaleUpdateError(OnesumError):
    """The device file is a copy, and the update has no `training_token` from after the copy."""


class PrivacyBudgetError(OnesumError):
    """The update has no noise, or its round would exceed the device's privacy budget.

    A device file that was copied or restored has none left until `Device.renew_privacy_budget`.
    """


class ConflictingUpdateError(OnesumError):
    """The round already has a different update of this device, which `receipt` is for."""

    def __init__(self, message: str, receipt: "Receipt") -> None:
        super().__init__(message, receipt)
        self.receipt = receipt


class RefusedError(OnesumError):
    """The request was refused. `code` is the error code of the HTTP API."""

    def __init__(self, message: str, code: str) -> None:
        super().__init__(message, code)
        self.code = code


class RoundClosedError(RefusedError):
    """The round has closed, or is full, without this device."""


class RoundInGapError(RoundClosedError):
    """A recovery gave the round up. The task continues at `next_round_number`."""

    def __init__(self, message: str, next_round_number: int) -> None:
        super().__init__(message, "round_in_gap")
        self.args = (message, next_round_number)
        self.next_round_number = next_round_number


class NotSelectedError(RefusedError):
    """The device is not in the round's cohort, or joined a round too recently. The update is unused."""


class WrongModelError(RefusedError):
    """The round admits another model. An update that was not yet prepared is still unused."""


class InvalidUploadError(RefusedError):
    """The upload arrived intact and failed validation. The device cannot join this round."""


class ModelConflictError(RefusedError):
    """The round already has another model, so it cannot be assigned this one."""


class ModelPendingError(RefusedError):
    """The trainer has not yet assigned the round's model. Retry later with the same update."""


class UnknownTaskError(RefusedError):
    """No task has the name or the id."""


class TaskRetiredError(RefusedError):
    """The task takes no more uploads. Its results remain, and a later task may have its name."""


class OutcomePendingError(RefusedError):
    """The round has no outcome yet, and `wait` is false."""


class ResultExpiredError(RefusedError):
    """The round's sum and member list are no longer retained, or the service has lost its files."""


class UnavailableError(OnesumError):
    """No aggregator gave a usable reply. The message has the last failure of each URL."""


class RollbackError(UnavailableError):
    """The service is behind what the device has seen, so it gets no upload."""


class WaitTimeoutError(OnesumError, TimeoutError):
    """The call's `timeout` elapsed."""


class VerificationError(OnesumError):
    """An announcement, receipt or result is not authentic under the trust file."""


class FraudError(VerificationError):
    """The outcome certifies a wrong row. Save `proof` in a file, which `onesum verify` confirms."""

    def __init__(self, message: str, proof: bytes) -> None:
        super().__init__(message, proof)
        self.proof = proof


class RoundAbortedError(OnesumError):
    """A sum was requested from an aborted round."""

    def __init__(self, message: str, reason: AbortReason) -> None:
        super().__init__(message, reason)
        self.reason = reason


class LineageError(OnesumError):
    """A trainer's `state_directory` has another lineage, an altered one, or a second trainer."""


class ClusterError(OnesumError):
    """A local cluster cannot be started or controlled."""
