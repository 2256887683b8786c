"""Ends the service's wait after a reboot. A node makes no request to the service unless told to."""

import logging
from contextlib import suppress
from functools import partial

from flwr.app import ConfigRecord, Message, RecordDict
from flwr.serverapp import Grid

from onesum import Client, ResultExpiredError, RoundResult, UnavailableError, WaitTimeoutError
from onesum.flower._outage import retry_during_outage

# The only record of a train message that asks a node for its confirmation.
CONFIRMATION_RECORD_KEY = "onesum-confirm"
CHECK_INTERVAL_SECONDS = 10

logger = logging.getLogger(__name__)


def wait_for_result(
    client: Client, round_number: int, grid: Grid, message_type: str
) -> RoundResult | None:
    """Returns `None`, with a warning, if the run must go on without the result."""
    try:
        return poll_result(client, round_number, grid, message_type)
    except (ResultExpiredError, UnavailableError) as error:
        logger.warning("the model is unchanged after round %d: %s", round_number, error)
        return None


def poll_result(client: Client, round_number: int, grid: Grid, message_type: str) -> RoundResult:
    """Has every node confirm the service, for as long as the result waits for that."""
    fetch_result = partial(client.fetch_result, round_number)
    pending_node_ids = dict[str, int]()
    while True:
        with suppress(WaitTimeoutError):
            return retry_during_outage(partial(fetch_result, timeout=CHECK_INTERVAL_SECONDS))
        try:
            schedule = client.fetch_schedule()
        except UnavailableError as error:
            logger.warning("waiting for the service: %s", error)
            continue
        if schedule.pending_round_number > round_number + 1:
            # After a recovery, a round in its gap gets no verdict while a store is down.
            return fetch_result()
        if schedule.pending_round_number > round_number:
            # Only the download was too slow.
            return retry_during_outage(fetch_result)
        if schedule.needs_confirmation:
            request_confirmations(grid, message_type, pending_node_ids)


def request_confirmations(grid: Grid, message_type: str, pending_node_ids: dict[str, int]) -> None:
    """Asks each node that has no unanswered request. `pending_node_ids` holds those, by message."""
    while pending_node_ids and (replies := list(grid.pull_messages(list(pending_node_ids)))):
        for reply in replies:
            pending_node_ids.pop(reply.metadata.reply_to_message_id, None)
    node_ids = sorted(set(grid.get_node_ids()) - set(pending_node_ids.values()))
    logger.warning("the service has rebooted; asking %d nodes to confirm it", len(node_ids))
    messages = [
        Message(RecordDict({CONFIRMATION_RECORD_KEY: ConfigRecord()}), node_id, message_type)
        for node_id in node_ids
    ]
    message_ids = grid.push_messages(messages) if messages else []
    pending_node_ids.update(
        (message_id, node_id)
        for message_id, node_id in zip(message_ids, node_ids, strict=False)
        if message_id
    )
