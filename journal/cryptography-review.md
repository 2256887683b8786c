# Cryptography review

This is a review by a model that wrote none of the code. It is not an audit by a cryptographer.

## Scope

The threat model, and the cryptography, protocol and enclave documents, were read against the crates `onesum-crypto`, `-protocol`,
`-enclave` and `-launcher`; the client's history, submission and verification; the encoder of `onesum-tensors`; the submission paths of
the bindings; the aggregator's confinement; and every `unsafe` block.

Not done: timing measurements or a reading of the compiled code, a check of the lattice estimates with another tool, a review of
dependencies, and any proof of Ring-LWR with sum hints.

## Findings

| | Finding | Fix |
|---|---|---|
| 1, high | Stochastic rounding was seeded with the **public** device id. Anyone could compute a device's rounding errors for a candidate tensor, and correlate them with the published sum. With two candidates, 100 members and 5,000 values, that identified the tensor of all 100; the margin is `sqrt(dimension / (2 * members))` standard deviations. A new credential also changed the rounding, which evaded the one-round rule | `Schema::encode` takes the device's `SigningKey`, so no caller can pass a public seed. A test runs the correlation with and without the key |
| 2, medium | The Flower mod let exceptions reach Flower, which sends their text to the server. They named the tensor and index of a NaN or an overflow, and the round of a repeated update. A server that crafts the model could learn, for example, which embedding row one device used | The mod logs the reason on the node, and raises a fixed message without context |
| 3, low | `ConfirmRelease` compared its token in variable time, on the argument that the token was by then obtainable. A replica that has voted for too few members can learn the release certificate from a repeated `VoteOutcome` or from catch-up, and its token must stay secret | Constant-time comparison. A test reaches that state; it does not measure time |
| 4, claim | A value that a device sends in several rounds, such as its weight, follows from two sums that differ in that device. The one-round rule sees only whole updates | Stated as a limit. Only differential privacy would remove it |
| 5, claim | Whether a device submits depends on its update | Stated as a limit |
| 6, claim | `too_few_members` implies a secret sum only if at most one replica lost its state | Qualified |
| 7, claim | On one host, P7 needs Landlock, does not cover the store or etcd processes, and before Linux 6.2 does not prevent truncation | Qualified |
| 8, test | No vector had a receipt with a `storage_lost` abort | Five added. The independent verifier passed them unchanged |

No wire format changed.

## Checked without a finding

- **Bounds.** The rounding error lies in `[0, n]`, and `G = clog(n_max + 1)` holds it, also where `n_max` is a power of two. Slots, hash
  coefficients, the CRT basis and scalars do not wrap for any layout. These were rederived on paper, and `scripts/derive_constants.py` agrees.
- **Binding.** In both packings, sums that pass the range check differ by less than `2^f` per field and `2^252` per scalar. The mode
  depends only on the layout.
- **Domain separation.** Every digest, key derivation and signed type has its own context.
- **Mask reuse.** Each preparation draws a new encapsulation from the operating system, and a retry sends the same bytes.
- **Entries.** One function admits them. A clamped X25519 scalar is never a multiple of the large prime order of the curve or its twist,
  so every accepted encapsulation decapsulates.
- **Releases.** No sequence was found that gives two key sums, one under the floor, the ratchet, or a wrong sum that verifies, within the stated
  limits. All the ignored model scenarios finished without a violation; [enclave-quorum.md](enclave-quorum.md#the-model-check) has their sizes.
  The model does not cover the ratchet's secrecy.
- **Constants.** The floor, quorum and cap are constants that no feature or variable changes. The `testing` feature only adds a module,
  which in the shipped binaries only `onesum bench` calls.
- **Secrets.** Types that hold them zeroize and print nothing. Stack copies are not erased, nor is the hash state inside HPKE.

## Second review: the optimized kernels

Another model, which also wrote none of the code, read every change since 9c3cf9d to the transform, the rounding, the reductions,
batch addition, parallel finalization, the small-order checks and the enclave's feeder. It then checked the threat model and the
cryptography document against the code, with the `claims` records, admission and eviction. It found no wrong sum and no leak.

| | Finding | Fix |
|---|---|---|
| 9, low | Montgomery's reduction of `i64` values has a precondition, a magnitude below 2^61, that `KeySum::from_bytes` did not enforce. A key of `i64::MIN` values gave another mask than at 9c3cf9d. The existing test drew such keys, but compared only the backends, which agree on the wrong value. Two replicas would have to send the key, and verification would reject the sum | The decoder rejects a coefficient that 500,000 keys cannot add up to. A second test compares the extreme accepted key with the big-integer reference |
| 10, test | `subtle`'s `core_hint_black_box` feature replaces the barrier of every constant-time selection in the program, in X25519 and Ed25519 too, and nothing checked the compiled code | The `secret_flow` example. It found nothing, so the feature stays |
| 11, claim | The threat model promised P1 under lost disks without exception, while the operations guide named two | Stated as a limit |
| 12, claim | A trickling upload keeps its staging slot and its connection until the round closes. About 3,300 credentials fill a 40 GiB budget at full size, at every aggregator at once, and appear in no list. This follows from the code and was not run | While others are refused, an upload that would take over two rounds loses its slot, and its device waits a quarter of a round. A phone that slow would have missed the deadline anyway. The remaining cost is stated as a limit |

No wire or stored format changed.

### Differential tests against 9c3cf9d

These were throwaway programs that linked both versions, on a Zen 5. Every result was equal.

| Subject | Inputs |
|---|---|
| Upload, commitment, unmasked sum and opening; serial on AVX-512, AVX2 and portable, parallel on AVX-512 | 590 layouts: 2 to 32 bits, 1 to 500,000 clients, dimensions at block and job boundaries and 2^25. Values all minimal, all maximal, mixed or random; key coefficients up to ±(2^61 − 1) |
| The same on NEON, under qemu; and on x86_64 with overflow checks, which the test profile disables | 54 of those layouts, without the largest dimensions |
| `is_strong` of keys and encapsulations | 1,279,616 encodings: torsion and mixed-order points, values near 0 and p, both top bits, every one-bit change of those, and random ones |

In each layout the parallel verification also refused four out-of-range values with a range error.

### Secret flow in the compiled code

Memcheck 3.19 tracked the seed, blinding, update, signing key and round key through masking, committing, signing and decapsulation.
The builds were the release profile with the curve library's AVX2 and serial backends, and the serial backend without LTO and at
`opt-level = "z"`. No freed heap block depended on a secret. Three branches were reported, and none leaks:

- The range check of values under 32 bits branches once, on whether the whole update is valid.
- HPKE tests whether the shared secret is zero, which it never is for an accepted encapsulation.
- At `"z"`, the X25519 ladder has a branch in each step. It looked like a leak of the key's bits, but the disassembly compares an
  `Option<bool>` with the encoding of `None`, so it goes the same way for both bits.

Valgrind cannot run AVX-512, and NEON was not tracked.

### Checked by reading

- **Lazy reduction.** Forward butterflies stay below 4q and transposed ones below 2q. Montgomery products are in (0, 2q), and wide
  residues in (0, 3q). The terms that reach the rounding are below q, as the bound of `[0, n]` on its error requires.
- **Parallel verification** hashes only after the range check. Each job picks its CRT basis for its own length and reconstructs exact
  integers, so the jobs' results add.
- **Small order.** The curve's torsion has four u-coordinates, and the twist adds only −1. The device key's check no longer
  decompresses the key, which is safe because both single and batch verification of its signature do.
- **Claims** never add a member or sign a receipt, defer only the claimed device, and can be written only while their round is open.
- **The feeder's threshold** changes only when entries are sent. A vote still needs the exact set.
- **`unsafe`.** The new intrinsics take no pointer, and need only the feature that their backend detects.
