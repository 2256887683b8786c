"""OnesumStrategy must refuse a strategy that holds a central DP wrapper in its attributes.

Trigger: it holds the wrapper in a NumPy object array, or through a weak proxy.
Control: it holds it in a list, or directly.
"""

import numpy as np
from harness import IS_CONTROL, Deployment, onesum, run_main


def main():
    import weakref

    from flwr.serverapp.strategy import DifferentialPrivacyServerSideFixedClipping, FedAvg
    from onesum.flower import OnesumStrategy

    wrapper = DifferentialPrivacyServerSideFixedClipping(FedAvg(), 1.0, 1.0, 1000)
    attributes = (
        {"list": [wrapper], "direct": wrapper}
        if IS_CONTROL
        else {
            "object array": np.random.permutation([wrapper, FedAvg()]),
            "weak proxy": weakref.proxy(wrapper),
        }
    )
    schema = onesum.Schema({"0": np.zeros(4, np.float32)}, clip=1, max_weight=1, noise_multiplier=0)
    accepted_names = []
    with Deployment(schema) as deployment:
        for name, attribute in attributes.items():
            holder = FedAvg()
            holder.candidates = attribute
            try:
                OnesumStrategy(holder, deployment.client, schema)
                accepted_names.append(name)
            except ValueError as error:
                assert "differential privacy" in str(error)
    return not accepted_names, f"accepted holders: expected none; actual {accepted_names}"


run_main(main)
