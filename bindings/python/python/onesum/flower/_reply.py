"""Reduces an app's reply to the values that the node has chosen to reveal."""

import logging
from typing import Any

from flwr.app import ConfigRecord, Message, MetricRecord, RecordDict
from flwr.common import Code

from onesum import OnesumError

# The records in which a `Client` or a `NumPyClient` returns its status.
FIT_STATUS_KEY = "fitres.status"
STATUS_KEYS = {
    FIT_STATUS_KEY,
    "evaluateres.status",
    "getparametersres.status",
    "getpropertiesres.status",
}
# The server reads these from such a client's reply even if they are empty.
LEGACY_RECORD_KEYS = {"evaluateres.metrics", "getpropertiesres.properties"}

logger = logging.getLogger(__name__)


def check_success(reply: Message) -> None:
    """Raises with the app's own text if `reply` reports a failure."""
    if reply.has_error():
        raise OnesumError(f"the app replied with {reply.error}")
    for key, record in reply.content.config_records.items():
        if key in STATUS_KEYS and record["code"] != Code.OK.value:
            raise OnesumError(f"the app replied with the status {dict(record)}")


def select_public_content(content: RecordDict, public_metrics: frozenset[str]) -> RecordDict:
    """Copies the records of a successful reply, with only the values named in `public_metrics`."""
    if content.array_records:
        raise OnesumError(
            f"the reply has the ArrayRecords {list(content.array_records)}; only a train reply may"
        )
    public_content, removed_names = RecordDict(), set[str]()
    for key, record in content.items():
        if key in STATUS_KEYS:
            public_content[key] = ConfigRecord({"code": Code.OK.value, "message": ""})
            continue
        values: dict[str, Any] = {name: record[name] for name in record if name in public_metrics}
        # The app may have derived a record's name from its data.
        if values or key in LEGACY_RECORD_KEYS:
            is_metric_record = isinstance(record, MetricRecord)
            public_content[key] = MetricRecord(values) if is_metric_record else ConfigRecord(values)
        removed_names |= record.keys() - public_metrics
    if removed_names:
        logger.info("values not in public_metrics were not sent: %s", sorted(removed_names))
    return public_content
