"""Each test asserts a promise that one of the README's known issues breaks."""

import numpy as np
import pytest

from onesum.flower._tensors import restore_types, widen_types


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_list_with_a_frozen_tensor_keeps_its_types() -> None:
    mean = {"0": np.zeros(4, np.float16)}
    model = widen_types(mean) | {"1": np.ones(6, np.float16)}
    assert restore_types(model, mean)["0"].dtype == np.float16
