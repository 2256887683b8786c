"""Carries a Flower run through an outage of the service."""

import logging
import math
import time
from collections.abc import Callable
from typing import TypeVar

from onesum import UnavailableError
from onesum._native import draw_outage_pause

# Until the service has answered once, the cause may be a wrong URL, and nothing is lost by failing.
FIRST_REPLY_TIMEOUT_SECONDS = 300

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def retry_during_outage(call: Callable[[], Result], timeout_seconds: float = math.inf) -> Result:
    """Repeats `call`, with a warning, while no aggregator gives it a usable reply."""
    expiry_time = time.monotonic() + timeout_seconds
    while True:
        try:
            return call()
        except UnavailableError as error:
            if time.monotonic() >= expiry_time:
                raise
            logger.warning("waiting for the service: %s", error)
        time.sleep(draw_outage_pause())
