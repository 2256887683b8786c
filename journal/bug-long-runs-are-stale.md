# The long runs predate the code that they vouch for (open)

**Found by.** A reading of the documents against the history.

**Symptom.** The 200,000 seeds, the fault campaign and the soak ran before the current ledger and commit code. The model checks that take minutes never run in CI.

**State.** They have not been repeated, since each further fix would outdate them again. They are due after the last change to the product: at least 20,000 new seeds, `scenarios/faults-cluster.toml`,
`scenarios/faults-soak.toml`, `scenarios/full-size.toml`, and the ignored tests of `onesum-enclave`.

**Test.** None: this is missing evidence, not a behaviour.
