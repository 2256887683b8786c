"""The client's side. A trained model and its weight leave the node only in masked form."""

import logging
import os
import time
from collections.abc import Callable, Iterable
from functools import partial

from flwr.app import ConfigRecord, Context, Message, MessageType, RecordDict
from flwr.clientapp.typing import ClientAppCallable

from onesum import (
    Client,
    ConflictingUpdateError,
    Device,
    EncodedUpdate,
    ModelPendingError,
    OnesumError,
    Receipt,
)
from onesum.flower._confirmation import CONFIRMATION_RECORD_KEY
from onesum.flower._guarantees import check_outermost_mod
from onesum.flower._instruction import RECORD_KEY, Instruction
from onesum.flower._model import hash_train_message
from onesum.flower._outage import FIRST_REPLY_TIMEOUT_SECONDS, retry_during_outage
from onesum.flower._reply import check_success, select_public_content
from onesum.flower._tensors import read_baseline
from onesum.flower._update import LEGACY_WEIGHT_KEY, UpdateEncoder

DEVICE_CONFIG_KEY = "onesum-device"
SCHEDULE_POLL_SECONDS = 1

# Names in the messages of a `Client` or a `NumPyClient`.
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
    """Moves the arrays, the weight and the schema's metrics of each train reply to onesum.

    No reply of any type reaches the server with arrays, with the app's error text, or with a value
    that `public_metrics` does not name. The mod must be first in `mods`. It stores the latest
    receipt in `context.state["onesum"]["receipt"]`. Any failure raises, and Flower then reports a
    dropout.

    A node that the round does not select replies without training. If the schema has noise, a train
    reply is always empty, and a failure of the app gives the zero update.

    The update is signed with the digest of the train message and the run config. A node that was
    sent other ones than the round's members submits nothing.

    Args:
        client: A client with the node's own copy of the trust file, and the task's name.
        get_device_path: Returns a node's device file. The default reads the node config's
            `onesum-device`.
        weighted_by_key: The metric that holds the weight, in apps on the Message API.
        public_metrics: The names of the metrics and config values that the server may read. The
            weight and the schema's metrics of a train reply are never sent.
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
            if CONFIRMATION_RECORD_KEY in message.content:
                confirm = partial(
                    self._client.fetch_open_round, Device(self._get_device_path(context))
                )
                retry_during_outage(confirm, FIRST_REPLY_TIMEOUT_SECONDS)
                return Message(RecordDict(), reply_to=message)
            instruction = Instruction.from_record(message.content.config_records.get(RECORD_KEY))
            retry_during_outage(
                partial(self._client._check_schema, instruction.schema), FIRST_REPLY_TIMEOUT_SECONDS
            )
            device = Device(self._get_device_path(context))
            if not self._is_selected(device, instruction.round_number):
                logger.info("round %d does not select this node", instruction.round_number)
                return Message(RecordDict(), reply_to=message)
            handle_message = partial(self._train_and_submit, instruction, device, call_next)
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

    def _is_selected(self, device: Device, round_number: int) -> bool:
        """Waits until the round is announced. Raises if it has closed."""
        fetch_schedule = partial(
            retry_during_outage, self._client.fetch_schedule, FIRST_REPLY_TIMEOUT_SECONDS
        )
        while (schedule := fetch_schedule()).open_round_number <= round_number:
            if (is_selected := schedule.is_selected(round_number, device)) is not None:
                return is_selected
            time.sleep(SCHEDULE_POLL_SECONDS)
        raise OnesumError(f"round {round_number} closed before this node began to train")

    def _train_and_submit(
        self,
        instruction: Instruction,
        device: Device,
        train: ClientAppCallable,
        message: Message,
        context: Context,
    ) -> Message:
        """Returns what remains of the app's reply."""
        schema = instruction.schema
        submit = partial(
            self._submit_update,
            device,
            round_number=instruction.round_number,
            training_token=device.begin_training(),
            expiry_time=time.monotonic() + message.metadata.ttl,
        )
        # Flower's other mods expect a single ConfigRecord.
        message.content = RecordDict(
            {key: record for key, record in message.content.items() if key != RECORD_KEY}
        )
        # The app may modify the message, so this comes first.
        encoder = UpdateEncoder(
            schema,
            device,
            hash_train_message(message, context.run_config),
            read_baseline(message.content, schema),
            self._weighted_by_key,
            frozenset().union(*message.content.array_records.values()),
        )
        if schema.noise_multiplier == 0:
            reply = train(message, context)
            receipt = submit(encoder.encode_reply(reply))
        else:
            # The guarantee needs both the reply and the membership to be independent of the data.
            reply = Message(RecordDict(), reply_to=message)
            try:
                update = encoder.encode_reply(train(message, context))
            except KeyboardInterrupt:
                raise
            except BaseException:
                logger.exception("the update is zero, since training failed")
                update = encoder.encode_zero()
            try:
                receipt = submit(update)
            except ConflictingUpdateError as error:
                # The train message is a repeated one, and an equal result would have succeeded.
                logger.warning("round %d keeps the node's earlier update", instruction.round_number)
                receipt = error.receipt
        if receipt.is_repeated:
            logger.warning("the update is zero, since its tensors were in another round")
        if receipt.is_clipped:
            logger.warning("the update was scaled down to the schema's clip_norm or the norm_bound")
        context.state[RECORD_KEY] = ConfigRecord({"receipt": bytes(receipt)})
        return reply

    def _submit_update(
        self,
        device: Device,
        update: EncodedUpdate,
        *,
        round_number: int,
        training_token: str,
        expiry_time: float,
    ) -> Receipt:
        """Waits for the round, which the server starts late if training takes long."""
        submit = partial(
            self._client.submit,
            device,
            update,
            round_number=round_number,
            training_token=training_token,
        )
        while True:
            try:
                return retry_during_outage(submit, expiry_time - time.monotonic())
            except ModelPendingError:
                if time.monotonic() >= expiry_time:
                    raise
                time.sleep(SCHEDULE_POLL_SECONDS)
