"""Tensors of a type that NumPy lacks, from JAX's `ml_dtypes` and from PyTorch."""

import ml_dtypes
import numpy as np
import pytest

import onesum

VALUES = np.array([[0.5, -0.25, 0.125], [1.0, 0.0, -0.0078125]], np.float32)
ARRAYS = {"weight": VALUES.astype(ml_dtypes.bfloat16)}
SCHEMA = onesum.Schema(ARRAYS, clip=1, max_weight=1, noise_multiplier=0)


def encode_values(tensors, device):
    return SCHEMA.encode(tensors, weight=1, device=device, model=None).values


def test_the_mean_of_bfloat16_arrays_is_float32(device):
    values = encode_values({"weight": np.asfortranarray(ARRAYS["weight"])}, device)
    mean = SCHEMA.decode_sum(values.astype(np.int64), model=None).tensors["weight"]
    assert mean.dtype == np.float32
    np.testing.assert_allclose(mean, VALUES, atol=1e-8)


def test_pytorch_parameters_and_state_dicts_equal_arrays(device):
    torch = pytest.importorskip("torch", reason="PyTorch takes several GB, so it is optional")
    layer = torch.nn.Linear(3, 2, bias=False, dtype=torch.bfloat16)
    layer.load_state_dict({"weight": torch.from_numpy(VALUES)})
    for tensors in (layer.state_dict(), dict(layer.named_parameters())):
        assert onesum.Schema(tensors, clip=1, max_weight=1, noise_multiplier=0) == SCHEMA
        assert onesum.hash_model(tensors) == onesum.hash_model(ARRAYS)
        np.testing.assert_array_equal(encode_values(tensors, device), encode_values(ARRAYS, device))


def test_the_byte_order_changes_nothing(device):
    array = ARRAYS["weight"]
    swapped = {"weight": array.view(np.int16).byteswap().view(array.dtype.newbyteorder())}
    np.testing.assert_array_equal(encode_values(swapped, device), encode_values(ARRAYS, device))
    assert onesum.hash_model(swapped) == onesum.hash_model(ARRAYS)
