"""Quantization without a round."""

import pickle
import subprocess
import tracemalloc
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import pytest
from support import LAYOUTS, Array

import onesum
from onesum._command import find_command

TENSORS: dict[str, Array] = {
    "half": np.linspace(-1, 1, 6, dtype=np.float16).reshape(2, 3),
    "single": np.linspace(-1, 1, 24, dtype=np.float32).reshape(2, 3, 4),
    "double": np.linspace(-1, 1, 6).reshape(3, 2),
    "counts": np.arange(-3, 3, dtype=np.int32).reshape(2, 3),
    "steps": np.array([[2**62 + 1, -5], [0, 7]]),
    "empty": np.zeros((0, 3), np.float32),
}
SCHEMA = onesum.Schema(
    TENSORS, clip=1.0, max_weight=100, noise_multiplier=0, max_magnitudes={"counts": 1_000}
)


def encode_values(tensors: Mapping[str, Array], device: onesum.Device) -> Array:
    return SCHEMA.encode(tensors, weight=7, device=device, model=None).values


def replace_last_value(name: str, value: float) -> dict[str, Array]:
    tensor = TENSORS[name].copy()
    tensor.flat[-1] = value
    return {**TENSORS, name: tensor}


def test_tensors_keep_their_order_types_and_shapes(device: onesum.Device) -> None:
    mean = SCHEMA.decode_sum(encode_values(TENSORS, device).astype(">i8"), model=None)
    assert (list(mean.tensors), mean.total_weight) == (list(TENSORS), 7)
    for name, expected in TENSORS.items():
        assert mean.tensors[name].dtype == expected.dtype
        np.testing.assert_allclose(mean.tensors[name], expected, atol=1e-7, rtol=0, strict=True)
    assert mean.tensors["steps"][0, 0] == 2**62 + 1


@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_memory_layout_gives_the_same_update(device: onesum.Device, layout: str) -> None:
    converted = {name: LAYOUTS[layout](tensor) for name, tensor in TENSORS.items()}
    assert (
        onesum.Schema(
            converted, clip=1, max_weight=100, noise_multiplier=0, max_magnitudes={"counts": 1_000}
        )
        == SCHEMA
    )
    np.testing.assert_array_equal(encode_values(converted, device), encode_values(TENSORS, device))


def test_tensors_are_matched_by_name(device: onesum.Device) -> None:
    reordered = dict(reversed(TENSORS.items()))
    np.testing.assert_array_equal(encode_values(reordered, device), encode_values(TENSORS, device))


def test_devices_round_independently(cluster: onesum.LocalCluster) -> None:
    tensors = {"weight": np.full(1_000, 0.3)}
    schema = onesum.Schema(tensors, clip=1, max_weight=1, noise_multiplier=0, value_bits=4)
    first, second = (
        schema.encode(tensors, weight=1, device=device, model=None).values
        for device in cluster.enroll_devices(2)
    )
    assert np.abs(first - second).max() == 1


def test_rounding_does_not_depend_on_the_public_device_id(
    cluster: onesum.LocalCluster, tmp_path: Path
) -> None:
    tensors = {"weight": np.full(1_000, 0.3)}
    schema = onesum.Schema(tensors, clip=1, max_weight=1, noise_multiplier=0, value_bits=4)
    # A key has one id in a deployment.
    path, other_directory = tmp_path / "device.json", tmp_path / "other"
    subprocess.run([find_command(), "init", other_directory], check=True, capture_output=True)
    public_key = onesum.Device.generate_key(path)
    first, second = (
        onesum.Device.install_credential(path, enroller.issue_credential(public_key))
        for enroller in map(onesum.Enroller, (cluster.directory, other_directory))
    )
    assert first.id != second.id
    np.testing.assert_array_equal(
        schema.encode(tensors, weight=1, device=first, model=None).values,
        schema.encode(tensors, weight=1, device=second, model=None).values,
    )


def test_the_caller_chooses_the_range_and_learns_what_was_clipped(device: onesum.Device) -> None:
    values = np.array([-9.0, 0.5, 3.0, 1.0])
    tensors = {"narrow": values, "wide": values, "widest": values}
    schema = onesum.Schema(
        tensors, clip=1, max_weight=1, noise_multiplier=0, clips={"wide": 4, "widest": 9}
    )
    update = schema.encode(tensors, weight=1, device=device, model=None)
    assert update.clipped_counts == {"narrow": 2, "wide": 1}
    mean = schema.decode_sum(update.values.astype(np.int64), model=None).tensors
    np.testing.assert_allclose(mean["narrow"], [-1, 0.5, 1, 1], atol=1e-8)
    np.testing.assert_allclose(mean["wide"], [-4, 0.5, 3, 1], atol=1e-8)


@pytest.mark.parametrize(
    ("tensors", "name", "message"),
    [
        (replace_last_value("single", np.nan), "single", "NaN or infinite at flat index 23"),
        (replace_last_value("half", -np.inf), "half", "NaN or infinite at flat index 5"),
        (replace_last_value("counts", 1_001), "counts", "max_magnitude of 1000"),
        ({**TENSORS, "double": TENSORS["double"].T}, "double", r"shape \[2, 3\]"),
        ({**TENSORS, "single": TENSORS["single"].astype(float)}, "single", "type float64"),
        ({**TENSORS, "counts": TENSORS["counts"] > 0}, "counts", "type bool"),
        ({**TENSORS, "running_mean": np.zeros(2)}, "running_mean", "not in the schema"),
        (dict(list(TENSORS.items())[1:]), "half", "was not given"),
    ],
)
def test_an_invalid_tensor_is_refused_by_name(
    device: onesum.Device, tensors: dict[str, Array], name: str, message: str
) -> None:
    with pytest.raises(onesum.TensorError, match=f'"{name}".*{message}') as raised:
        encode_values(tensors, device)
    assert raised.value.tensor_name == name


@pytest.mark.parametrize("weight", [-1, 101, 2**32 + 1])
def test_a_weight_out_of_range_is_refused(device: onesum.Device, weight: int) -> None:
    with pytest.raises(onesum.InvalidUpdateError, match="max_weight of 100"):
        SCHEMA.encode(TENSORS, weight=weight, device=device, model=None)


def test_an_invalid_schema_is_refused() -> None:
    with pytest.raises(onesum.SchemaError, match="clip"):
        onesum.Schema(TENSORS, clip=float("nan"), max_weight=1, noise_multiplier=0)
    with pytest.raises(onesum.SchemaError, match="singel"):
        onesum.Schema(TENSORS, clip=1, max_weight=1, noise_multiplier=0, clips={"singel": 2})
    with pytest.raises(onesum.SchemaError):
        onesum.Schema.from_json("{}")


def test_clip_norm_is_in_the_units_of_the_floats(device: onesum.Device) -> None:
    tensors = {"first": np.array([3.0]), "second": np.array([-4.0], np.float32)}
    schema = onesum.Schema(
        tensors, clip=10, max_weight=100, noise_multiplier=0, clip_norm=2.5, clips={"first": 4}
    )
    assert pickle.loads(pickle.dumps(schema)).clip_norm == 2.5
    update = schema.encode(tensors, weight=7, device=device, model=None)
    mean = schema.decode_sum(update.values.astype(np.int64), model=None).tensors
    assert update.is_clipped
    np.testing.assert_allclose([*mean["first"], *mean["second"]], [1.5, -2], rtol=1e-6)


def test_a_cluster_refuses_a_norm_bound_beside_a_schema() -> None:
    with pytest.raises(onesum.SchemaError, match="clip_norm"):
        onesum.LocalCluster(SCHEMA, norm_bound=5)


def test_a_schema_survives_json_and_pickle() -> None:
    assert onesum.Schema.from_json(SCHEMA.to_json()).digest == SCHEMA.digest
    assert pickle.loads(pickle.dumps(SCHEMA)) == SCHEMA


def test_numpy_copies_nothing_while_encoding_or_decoding(device: onesum.Device) -> None:
    tensors = {"weight": np.ones((1_000, 500), np.float32)}
    schema = onesum.Schema(tensors, clip=1, max_weight=1, noise_multiplier=0)
    total = schema.encode(tensors, weight=1, device=device, model=None).values.astype(np.int64)
    tracemalloc.start()
    _ = (
        schema.encode(tensors, weight=1, device=device, model=None).values,
        schema.decode_sum(total, model=None).tensors,
    )
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < tensors["weight"].nbytes / 10


def test_only_a_large_model_has_fewer_than_32_bits_by_default() -> None:
    tensors = {"weight": np.zeros(2_000_000, np.float32)}
    schema = onesum.Schema(tensors, clip=1, max_weight=1_000, noise_multiplier=0)
    assert (SCHEMA.value_bits, schema.value_bits) == (32, 19)
    assert onesum.Schema.from_json(schema.to_json()) == schema
    assert (
        onesum.Schema(
            tensors, clip=1, max_weight=1_000, noise_multiplier=0, value_bits=32
        ).value_bits
        == 32
    )
