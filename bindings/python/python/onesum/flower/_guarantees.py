"""Refuses Flower features whose guarantee would be lost without notice."""

import gc
import inspect
import traceback
import weakref
from collections.abc import Iterator
from contextlib import suppress
from types import FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np
from flwr.client.mod import make_ffn
from flwr.clientapp import ClientApp
from flwr.server import strategy as legacy_strategies
from flwr.serverapp import strategy as strategies
from flwr.serverapp.strategy.dp_adaptive_clipping import DifferentialPrivacyAdaptiveBase
from flwr.serverapp.strategy.dp_fixed_clipping import DifferentialPrivacyFixedClippingBase

from onesum import OnesumError

SCALAR_TYPES = {bool, bytes, float, int, str}

CENTRAL_PRIVACY_CLASSES = (
    DifferentialPrivacyAdaptiveBase,
    DifferentialPrivacyFixedClippingBase,
    legacy_strategies.DifferentialPrivacyClientSideAdaptiveClipping,
    legacy_strategies.DifferentialPrivacyClientSideFixedClipping,
    legacy_strategies.DifferentialPrivacyServerSideAdaptiveClipping,
    legacy_strategies.DifferentialPrivacyServerSideFixedClipping,
    legacy_strategies.DPFedAvgFixed,
)

SINGLE_UPDATE_CLASSES = (
    strategies.Bulyan,
    strategies.FedMedian,
    strategies.FedTrimmedAvg,
    strategies.MultiKrum,
    strategies.QFedAvg,
    legacy_strategies.Bulyan,
    legacy_strategies.FedMedian,
    legacy_strategies.FedTrimmedAvg,
    legacy_strategies.Krum,
    legacy_strategies.QFedAvg,
)

REFUSAL_REASONS = {
    CENTRAL_PRIVACY_CLASSES: (
        "gives no differential privacy with onesum, which publishes the mean before the server "
        "adds noise; give the Schema a noise_multiplier and a clip_norm, so that the nodes clip "
        "and add the noise"
    ),
    SINGLE_UPDATE_CLASSES: (
        "needs each node's update, but onesum reveals only their mean; use a strategy such as "
        "FedAvg or FedAdam"
    ),
}


def check_strategy(strategy: object) -> None:
    """Raises ValueError if `strategy` is, or holds, one that cannot work on a published mean."""
    for value_type in set(map(type, walk_referenced_objects(strategy))):
        for classes, reason in REFUSAL_REASONS.items():
            if issubclass(value_type, classes):
                raise ValueError(f"{value_type.__name__} {reason}")  # noqa: TRY004 (it is a Strategy)


def walk_referenced_objects(root: object) -> Iterator[Any]:
    """Yields `root` and each object in its attributes and containers, at any depth."""
    # It keeps each object alive, so that no other gets its id.
    pending, visited = [root], {}
    while pending:
        value = pending.pop()
        # These types lead to global variables, and so to strategies that `root` does not use.
        is_scope = issubclass(type(value), type | ModuleType | FunctionType | FrameType)
        if not is_scope and id(value) not in visited:
            visited[id(value)] = value
            yield value
            pending += (item for item in list_referents(value) if type(item) not in SCALAR_TYPES)


def list_referents(value: Any) -> list[object]:
    """Adds the references that the garbage collector does not follow to those that it does."""
    referents = gc.get_referents(value)
    # `isinstance` would ask a proxy for its referent's class.
    if issubclass(type(value), weakref.ref):
        referents.append(weakref.ref.__call__(value))
    elif type(value) in weakref.ProxyTypes:
        # A proxy gives its referent away only as the receiver of a method.
        with suppress(ReferenceError, AttributeError):
            referents.append(value.__repr__.__self__)
    elif issubclass(type(value), np.ndarray | np.void) and value.dtype.hasobject:
        referents.append(np.asarray(value).tolist())
    return referents


def check_outermost_mod() -> None:
    """Raises if the calling mod runs inside another, which would clip or add noise too late.

    Flower does not tell a mod its position, but calls each one from a frame in one module.
    """
    file_names = [
        frame.f_code.co_filename for frame, _ in traceback.walk_stack(inspect.currentframe())
    ]
    mod_count = file_names.count(make_ffn.__code__.co_filename)
    # Without the ClientApp's frame, an earlier mod has moved the call to another thread or process.
    if mod_count > 1 or (mod_count and ClientApp.__call__.__code__.co_filename not in file_names):
        raise OnesumError(
            "OnesumMod must be first in mods: an earlier mod sees the reply only after the update "
            "has been submitted"
        )
