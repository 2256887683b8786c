# The Python binding

## Problem

ML engineers need the client from NumPy and Flower, at the Rust client's speed, and a cluster for
tests that works from one installed wheel. The cluster needs two executables, and the enclave's
must be a file of its own, because its digest is the measurement that devices pin.

## Executables in the wheel

| Option | Result |
|---|---|
| maturin alone | It builds one Cargo package as a library or as executables, not both. Not built. |
| Run the nodes inside the interpreter | Python would be the measured binary, under the 64 MB cap. Not built. |
| `cargo build` from `build.rs` | The outer build locks the target directory, so the inner one needs its own and compiles everything again, also for `cargo test`. Not built. |
| A PEP 517 backend that runs Cargo, then maturin | **Chosen.** It is 60 lines, and serves a path, a git URL and `pip wheel` alike. |

The two builds select different Cargo features, so the second compiles many dependencies again:
1 min 39 s of a cold 3 min 15 s development build (12 jobs on a loaded 32-core AMD EPYC). `make test`
would pay for both after its own build. It therefore lays the package out from the artifacts of
`cargo test`, and `scripts/check-installation` covers the wheel.

A wheel that pip builds is tagged `linux_x86_64`, and needs the builder's glibc. `maturin --zig` would fix only the library, since the backend
runs Cargo itself for the executables. `scripts/build-wheel` therefore makes Zig the compiler and linker of all three builds, with no change to
the backend. Each of the three files then needs at most `GLIBC_2.28`, on a host with 2.36. The wheel has 26 MB. A cold build took 37 CPU minutes
(11 minutes with 8 jobs on a loaded host), so it is not part of CI. It was not run on a host with an older glibc.

## Blocking calls

Each call drives the Rust future in slices of 100 ms without the GIL, and runs Python's signal
handlers between slices. Ctrl-C drops the future, which the client treats as a crash. An asyncio
API would have doubled the surface for users whose training loops are synchronous.

A cancelled submission can still be masking on a blocking thread, so the update cannot be a borrow.
It is a counted reference to the array and a pointer, which is the binding's only `unsafe`.

Data loaders and `multiprocessing` fork. A child inherits a runtime without its threads, pooled
connections that the parent also reads, and a cluster handle that kills nodes when dropped. Each of
them is tagged with its process id; a child leaks its copy and creates its own.

## Overhead

`benches/compare_with_rust.py` alternates the two clients against one cluster. These are ratios of
Python's median to Rust's, from two runs of 60 repeats on the same machine at a load of about 100.

| Operation | 1,000 values, CPU | 1,000 values, wall | 2,000,000 values, CPU | 2,000,000 values, wall |
|---|---|---|---|---|
| prepare | 0.96, 1.07 | 1.00, 1.08 | 1.07, 0.98 | 1.05, 0.95 |
| submit | 1.10, 1.24 | 1.03, 1.11 | 1.00, 0.97 | 0.46, 0.99 |
| verify | 1.04, 1.13 | 1.06, 1.25 | 1.00, 1.07 | 1.00, 1.09 |

At full size the binding is within 10%. At the small size it adds up to 1.3 ms of CPU, which in one
run exceeded 10%; the cause was not isolated from the load. A full-size submission mostly waits for
the next group commit, so the 0.46 is not a gain. Skipping `numpy.asarray` and `numpy.require` for
arrays that need no conversion made no difference that this noise could show.

## Rounds in tests

A round needs 1,000 members, so a fixed deadline is either too short on a loaded machine or wasted
on a fast one. `LocalCluster.close_round` performs the deadline's ledger write on demand. Tests use
one-hour rounds, and one test checks that a deadline closes a round by itself.

## Flower

The first plan was one mod and one strategy. But SecAgg+ exists only on Flower's legacy API, so an
app that leaves it needs a workflow, and a new app needs a strategy. Both share one averager.

- The wrapped strategy gets a single reply with the mean. A reply per node, each with a copy of the
  mean as in SecAgg+, would need each node's weight in the clear.
- Nodes send parameters, not differences, as with SecAgg+, so `clip` means the same in both.
- The server sends the schema, which is safe because the node's trust file pins its digest. It never
  sends URLs or keys.
- `FedAvg` multiplies by a float, which turns an int64 counter into float64, and the schema would
  refuse that in the next round. The wrapper restores the types.
- The tests use Flower's simulation runtime with a thread backend. A node waits for its receipt, and
  32 Ray processes do not fit a small CI machine.

## The example's corpus and optimizer

Shakespeare by speaking role is the usual federated corpus, but it has about 1,100 usable roles,
and 1,000 survivors at 30% dropouts need 1,429. The State of the Union addresses give 1,500 devices
1,436 consecutive tokens each. The server applies Adam, because a run has only tens of rounds. Its
rate was chosen on 50 unquantized devices a round, by the held-out loss after 20 rounds: 5.67 at
0.01, 5.40 at 0.02 and 5.31 at 0.04, with a less even start. The example uses 0.03.

## The gap at 1,000 values

It was an error of measurement. On an idle Zen 3, three runs gave CPU ratios of 1.02, 1.53 and 0.87 for `prepare`: either side took
3.5 ms or over 5 ms for a whole run, presumably by the virtual core that it stayed on. With both main threads pinned to one core, three
runs gave 0.98 to 1.07 for `prepare`, 0.91 to 1.08 for `submit` and 1.01 to 1.03 for `verify`. The binding did not change.
