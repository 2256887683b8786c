"""The one exception that invalid input raises."""


class VerificationError(Exception):
    """A failed check. `check` is its name in spec/protocol.md, or the kind of the bad file."""

    def __init__(self, check: str, detail: str) -> None:
        super().__init__(f"{check}: {detail}")
        self.check = check
        self.detail = detail


def require(condition: bool, check: str, detail: str) -> None:
    """Raises a `VerificationError` for `check` unless `condition` holds."""
    if not condition:
        raise VerificationError(check, detail)
