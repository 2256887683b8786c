"""A device refuses the tensors of one update file in a second round or task.

Case 1: the next round, with another --weight. Case 2: a task from `init --from` with another clip_norm.
Both have the first round's model, and the schemas have noise. The control keeps the weight and the schema.
"""

import tempfile
from pathlib import Path

from harness import IS_CONTROL, Cluster, require, require_cli, run_check, write_safetensors


def check_one_round_rule() -> str | None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        model = write_safetensors(directory / "model.safetensors", [0.0] * 8)
        update = write_safetensors(
            directory / "update.safetensors", [0.01 * index for index in range(8)]
        )
        schemas = [directory / "first.json", directory / "second.json"]
        for path, clip_norm in zip(schemas, (1, 1 if IS_CONTROL else 1.5)):
            path.write_text(
                require_cli(
                    "schema",
                    model,
                    "--clip-norm",
                    clip_norm,
                    "--noise-multiplier",
                    1,
                    "--max-weight",
                    100,
                )
            )

        with (
            Cluster("--schema", schemas[0]) as first,
            Cluster("--from", first.directory, "--schema", schemas[1], port_offset=10) as second,
        ):

            def count_members(
                cluster: Cluster, round_number: int, schema: Path, weight: int
            ) -> int:
                trainer_key = cluster.directory / "authority/trainer.key"
                require_cli(
                    "set-model",
                    model,
                    "--round",
                    round_number,
                    *cluster.build_options(),
                    "--trainer-key",
                    trainer_key,
                )
                cluster.submit_update(
                    update,
                    first.devices[0],
                    "--round",
                    round_number,
                    "--schema",
                    schema,
                    "--model",
                    model,
                    "--weight",
                    weight,
                )
                return cluster.finish_round(round_number)["member_count"]

            require(
                count_members(first, 1, schemas[0], 50) == 1, "the first submission must be saved"
            )
            member_counts = {
                "next round": count_members(first, 2, schemas[0], 50 if IS_CONTROL else 51),
                "second task": count_members(second, 1, schemas[1], 50),
            }
    if any(member_counts.values()):
        return f"expected UpdateReused and 0 members for the same update file; actual member counts {member_counts}"
    return None


run_check(check_one_round_rule)
