"""A trainer's copies of the files of coming rounds, which no server has after the loss of every store."""

import logging
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from onesum._native import Client, ModelFile
from onesum.errors import ModelConflictError, RoundClosedError

_LOGGER = logging.getLogger(__name__)


def _sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class PublishedFiles:
    """Keeps each file in `directory` as `ROUND-DIGEST`, until the lineage has recorded its round.

    `onesum privacy` counts the rounds of these files.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def save_file(self, round_number: int, model: ModelFile) -> None:
        """Stores `model` durably before it is published for `round_number`."""
        path = self._directory / f"{round_number}-{model.digest}"
        if not path.exists():
            self._directory.mkdir(exist_ok=True)
            with (self._directory / "partial").open("wb") as file:
                file.write(model.to_bytes())
                file.flush()
                os.fsync(file.fileno())
            os.replace(file.name, path)
        # An earlier process may have been killed before this.
        _sync_directory(self._directory)
        _sync_directory(self._directory.parent)

    def restore_files(
        self, client: Client, next_round_number: int, model_digests: Mapping[int, str]
    ) -> None:
        """Publishes each file of `model_digests` that the stores lack, and deletes those of recorded rounds."""
        for path in self._directory.glob("[0-9]*-*"):
            prefix, _, digest = path.name.partition("-")
            number = int(prefix)
            if number < next_round_number:
                path.unlink()
            elif model_digests.get(number) == digest and not client.is_model_stored(number, digest):
                _LOGGER.warning("onesum.Trainer publishes the lost model of round %d again", number)
                with suppress(ModelConflictError, RoundClosedError):
                    client.publish_model(number, ModelFile(path.read_bytes()))
