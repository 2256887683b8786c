"""The trainer, which can be killed at any time. It runs in the cluster's directory."""

import argparse
import json
import sys
from pathlib import Path

import onesum

SETTINGS = json.dumps({"learning_rate": 0.1})

# This is RMSProp. Momentum oscillates on stale changes.
OPTIMIZER = onesum.FedAdam(0.015, beta1=0, beta2=0.99, epsilon=1e-7)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", action="append", required=True)
    parser.add_argument("--lead", type=int, default=3, help="round N's result is in model N + LEAD")
    arguments = parser.parse_args()
    trainer = onesum.Trainer(
        onesum.Client("trust.toml", arguments.url),
        onesum.Schema.from_json(Path("schema.json").read_text("utf-8")),
        state_directory="lineage",
        initial_model=onesum.ModelFile(Path("initial.safetensors").read_bytes()),
        optimizer=OPTIMIZER,
        settings=SETTINGS,
        lead_round_count=arguments.lead,
    )
    for step in trainer.iterate_steps():
        print(f"trainer: {step}", file=sys.stderr, flush=True)


if __name__ == "__main__":
    main()
