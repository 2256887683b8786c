"""The client's side. A trained model and its weight leave the node only in masked form."""

import logging
import os
from collections.abc import Callable, Iterable
from functools import partial

from flwr.app import ArrayRecord, ConfigRecord, Context, Message, MessageType, RecordDict
from flwr.clientapp.typing import ClientAppCallable

from onesum import Client, Device, InvalidUpdateError, OnesumError
from onesum.flower._guarantees import check_outermost_mod
from onesum.flower._instruction import RECORD_KEY, Instruction
from onesum.flower._model import hash_train_message
from onesum.flower._reply import FIT_STATUS_KEY, check_success, select_public_content
from onesum.flower._tensors import name_tensors

DEVICE_CONFIG_KEY = "onesum-device"

# Names in the messages of a `Client` or a `NumPyClient`.
LEGACY_WEIGHT_KEY = "num_examples"
LEGACY_EVALUATE_CONFIG_KEY = "evaluateins.config"
LEGACY_EVALUATE_METRICS = {"loss", LEGACY_WEIGHT_KEY}

logger = logging.getLogger(__name__)


def get_configured_device_path(context: Context) -> str:
    """Returns the path in the node's config."""
    if DEVICE_CONFIG_KEY not in context.node_config:
        raise OnesumError(
            f"the node config has no {DEVICE_CONFIG_KEY!r}; set it to the path of the node's "
            "device file, or pass get_device_path to OnesumMod"
        )
    return str(context.node_config[DEVICE_CONFIG_KEY])


class OnesumMod:
    """Submits the arrays and the weight of each train reply to onesum, and removes them from it.

    No reply of any type reaches the server with arrays, with the app's error text, or with a value
    that `public_metrics` does not name. The mod must be first in `mods`. It stores the latest
    receipt in `context.state["onesum"]["receipt"]`. Any failure raises, and Flower then reports a
    dropout.

    The update is signed with the digest of the train message and the run config. A node that was
    sent other ones than the round's members submits nothing.

    Args:
        client: A client with the node's own copy of the trust file.
        get_device_path: Returns a node's device file. The default reads the node config's
            `onesum-device`.
        weighted_by_key: The metric that holds the weight, in apps on the Message API.
        public_metrics: The names of the metrics and config values that the server may read. The
            weight of a train reply is never sent.
    """

    def __init__(
        self,
        client: Client,
        get_device_path: Callable[[Context], str | os.PathLike[str]] = get_configured_device_path,
        *,
        weighted_by_key: str = "num-examples",
        public_metrics: Iterable[str] = (),
    ) -> None:
        if isinstance(public_metrics, str):
            raise TypeError(f"public_metrics is {public_metrics!r}; expected a list of names")
        self._client = client
        self._get_device_path = get_device_path
        self._weighted_by_key = weighted_by_key
        self._public_metrics = frozenset(public_metrics)

    def __call__(self, message: Message, context: Context, call_next: ClientAppCallable) -> Message:
        # These checks run before the app, so their messages cannot depend on the node's data.
        check_outermost_mod()
        category = message.metadata.message_type.partition(".")[0]
        handle_message = call_next
        if category == MessageType.TRAIN:
            instruction = Instruction.from_record(message.content.config_records.get(RECORD_KEY))
            instruction.schema.check_task(self._client.trust)
            handle_message = partial(self._train_and_submit, instruction, call_next)
        elif category == MessageType.EVALUATE:
            self._check_evaluation_metrics(message)

        try:
            reply = handle_message(message, context)
            check_success(reply)
            content = select_public_content(reply.content, self._public_metrics)
            return Message(content, reply_to=message)
        except Exception:
            logger.exception("the %s message failed", category)
        # Flower sends an exception's text to the server, and with Ray also that of its context, so
        # this is outside the handler.
        raise OnesumError(f"the {category} message failed; the node's log has the reason")

    def _check_evaluation_metrics(self, message: Message) -> None:
        """Flower's server skips a failed evaluation, but ends the run at an incomplete one."""
        is_legacy = LEGACY_EVALUATE_CONFIG_KEY in message.content
        required_names = LEGACY_EVALUATE_METRICS if is_legacy else {self._weighted_by_key}
        if missing_names := required_names - self._public_metrics:
            raise OnesumError(
                f"evaluation reveals the node's {sorted(missing_names)}; list them in the "
                "public_metrics of OnesumMod, or set fraction_evaluate=0"
            )

    def _train_and_submit(
        self, instruction: Instruction, train: ClientAppCallable, message: Message, context: Context
    ) -> Message:
        """Returns the app's reply without its arrays and its weight."""
        device = Device(self._get_device_path(context))
        training_token = device.begin_training()
        # Flower's other mods expect a single ConfigRecord.
        message.content = RecordDict(
            {key: record for key, record in message.content.items() if key != RECORD_KEY}
        )
        # The app may modify the message, so this comes first.
        model = hash_train_message(message, context.run_config)
        reply = train(message, context)
        check_success(reply)

        weight_key = LEGACY_WEIGHT_KEY if FIT_STATUS_KEY in reply.content else self._weighted_by_key
        arrays, weight = remove_arrays(reply.content), remove_weight(reply.content, weight_key)
        update = instruction.schema.encode(
            name_tensors(arrays), weight=weight, device=device, model=model
        )
        if update.clipped_counts:
            logger.warning("values beyond the schema's clip, by tensor: %s", update.clipped_counts)
        receipt = self._client.submit(
            device, update, round_number=instruction.round_number, training_token=training_token
        )
        if receipt.is_clipped:
            logger.warning("the update was scaled down to the schema's clip_norm or the norm_bound")
        context.state[RECORD_KEY] = ConfigRecord({"receipt": bytes(receipt)})
        return reply


def remove_arrays(content: RecordDict) -> ArrayRecord:
    """Removes and returns the only ArrayRecord."""
    keys = list(content.array_records)
    if len(keys) != 1:
        raise InvalidUpdateError(f"the train reply has the ArrayRecords {keys}; expected one")
    return content.array_records.pop(keys[0])


def remove_weight(content: RecordDict, key: str) -> int:
    """Removes and returns the only metric named `key`."""
    match [record.pop(key) for record in content.metric_records.values() if key in record]:
        case [int() | float() as weight] if float(weight).is_integer():
            return int(weight)
    raise InvalidUpdateError(f"the train reply must have exactly one integer metric {key!r}")
