# Refusing a faulty upload before its receipt

**Verdict: not shipped.** The best construction that we found is sound only up to a factor of 7,590 on each value, and it costs
the enclave 165 times its budget. The prototype is `crates/onesum-protocol/examples/input_validation` at f86b687; 707e836 deleted it.

## The problem

Nothing ties a device's masked vector to its commitment until the round's sum is unmasked. One device that sends a wrong
vector aborts every round that it joins, and the abort does not name it. We wanted to refuse that upload before its receipt,
with the enclave handling only keys and nothing leaked about an update.

An upload is `y = pack(x) + F(k) mod 2^256` with a commitment `C` to `x`. Three different faults abort a round, and a check must
exclude all of them:

1. `C` commits to another vector than the one in `y`.
2. `y − F(k)` has bits set in a guard field. They use up the room for the rounding error, and then carry into a slot.
3. A slot is out of range. It carries into its neighbour, or fails the verifier's range check.

A wrong mask key is faults 2 and 3 at once.

## Published work

We read abstracts and opening pages, not whole papers. The figures are the authors' own.

| System | Approach | Why it does not fit |
|---|---|---|
| ACORN (ePrint 2022/1461) | The client proves norm bounds in zero knowledge | Under 80 s per client for 250,000 16-bit values. Scaled linearly, 2M take about 10 minutes; a round lasts 3 |
| RoFL (arXiv 2107.03311) | Norm bounds on encrypted updates | RiseFL's abstract implies about twice ACORN's client time |
| RiseFL (arXiv 2311.15310) | A probabilistic check makes the proof smaller | Up to 28 times faster than ACORN, which leaves about 20 s |
| Armadillo (arXiv 2511.10863) | Proofs, then removal of bad clients | Three protocol rounds; a phone here sends one message |
| PINE (draft-chen-cfrg-vdaf-pine) | Norm bounds checked between servers that hold shares | The enclave would be one such server, with a model-sized share |
| Willow | One-shot clients, and a committee that helps to decrypt the sum | Its abstract describes no check of a client's vector |

## Measurements

`cargo run --release -p onesum-protocol --example input_validation`: 2,000,000 values, one core of an AMD EPYC (family 26, AVX-512)
shared with other work. Each cell is the median of 9 alternating calls. The second run was slower in every row; the text uses the first.

| Milliseconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Today, phone: mask | 14.3 | 24.4 | 14.2 |
| Today, phone: commit | 35.5 | 56.7 | 34.2 |
| Today, phone: verify the sum | 27.0 | 45.5 | 26.2 |
| Today, server: add an upload | 0.9 | 1.0 | 0.8 |
| Masked commitment, phone: commit | 66.4 | 102.9 | 66.2 |
| Masked commitment, phone: verify and unmask the sum | 62.2 | 104.4 | 60.0 |
| Masked commitment, server: add an upload | 1.4 | 1.8 | 1.4 |
| Masked commitment, server: check a batch | 39.8 | 68.2 | 38.2 |
| Projection, phone and server: sketch | 10.7 | 17.5 | 10.3 |
| Projection, enclave: evaluate and sketch the mask | 25.3 | 42.1 | 24.5 |
| Body in the enclave: unmask and verify | 41.8 | 70.3 | 40.4 |
| Multiscalar multiplication of 32,768 points | 118.6 | 176.6 | 115.3 |

## Options that we rejected

Only the first two rows have measurements. The others were rejected on paper.

| Option | Result |
|---|---|
| Send the body to the enclave | Exact and private, at 42 ms an entry. The enclave would handle model-sized data, which the design exists to avoid |
| An inner-product proof, checked by the aggregator | It needs a multiplication with at least one point per value. At the measured 3.6 µs a point that is about 7 s, before any range proof; wider windows might save a third |
| Open a sample of words | It finds a wrong key. One wrong word among 400,000 aborts the round and is not found |
| Compare a linear function of `y` with one of the commitment's hash | **Our first guess, and wrong.** The hash has 58-bit multipliers, which amplify the PRF's rounding error far above a unit of the hash. If the device supplies a correction term, it can hide any difference in that term |
| The enclave checks the sum of each group commit, and answers yes or no | It amortizes the PRF, but it is model-sized, and it leaks. A hostile aggregator pairs the victim with its own device, whose value sits at the edge of the range. Each answer is then a comparison with one of the victim's values |
| Release the key sums of several groups of 1,000, and drop the bad group | More than one set per round breaks P3, and dropping receipted members breaks P1 |
| The device unmasks and verifies its own upload | 42 ms more on the phone. It catches a memory error, but not a hostile or consistently wrong client |

## The prototype

No single check covered all three faults, so it has two.

### Commit to the masked vector

The device commits to `y` instead of `x`. The aggregator holds `y`, so it can check the commitment alone: exactly, with no enclave
and no leak. The commitment is linear, so one check covers a group commit, and only a failed batch is bisected. The result
publishes the sum of the `y` and the certified key sum, and each verifier unmasks it. Carries are not linear, so sums are kept as
3.2M unreduced 32-bit limbs, which doubles a checkpoint.

This removes fault 1 by definition, and answers the question as it was asked. It does not solve the problem: every `y` is now
the valid upload of some vector. A device with a wrong key no longer aborts the round, but turns the sum into verified noise.

### Project the masked vector

A sketch is 128 random signed subset sums of the words, modulo 2^256, with coefficients from the body's digest. The device signs
its sketch, and the aggregator recomputes it. The enclave subtracts the sketch of `F(k)`, and accepts if in every row the guard bits are
zero and each slot is at most 6·√400,000·2^31 in magnitude. The 16 spare bits of a slot leave room for that.

- **Rounding error:** none arises, because the enclave evaluates the same `F(k)` as the device. That is also why it is slow.
- **Completeness:** a slot of a row is sub-Gaussian with variance proxy 400,000·2^62/2, so it exceeds the bound with probability
  at most 2·e^−36. An honest upload is refused with probability below 2^−41.
- **Soundness:** fix all of a row's coefficients but one. If the row passes both with and without that word, the word is the difference
  of two passing values. Any other word passes all rows with probability 2^−128. So the guard bits of an accepted upload are exactly
  zero, and its values are at most 7,590 times the permitted range.
- **Privacy:** the enclave answers only for a signed sketch, and for an honest device the answer is always yes.

| Upload | Masked commitment | Projection |
|---|---|---|
| Honest, random or all minimum | accepts | accepts |
| One value differs from the commitment | **refuses** | accepts |
| Wrong mask key | accepts | **refuses** |
| One guard bit set | accepts | **refuses** |
| One value 1,000 times the range | accepts | accepts |
| One value 8,000 times the range | accepts | **refuses** |

### The fast variant leaks

With one projection per round, kept secret from the devices, 40 rows suffice and the phone does nothing. The enclave could project
the PRF's public polynomials once, and then need only 40 inner products with each key: by our estimate a 26 MB table and under 1 ms an
entry. But a device cannot sign a sketch whose coefficients it does not know, and the enclave cannot tell a true sketch from a
shifted one. The example shifts a sketch and bisects: **44 verdicts reveal one projection of the update exactly.** A limit of one
verdict per device would still leak a bit for each replica and each restart.

## Against the targets

| Measure | Target | Today | Both checks |
|---|---|---|---|
| Phone: prepare | 80 ms | 50 ms | 91 ms; about 65 with a variable-time commitment, since `y` is public |
| Phone: check the result | 60 ms | 27 ms | 62 ms |
| Server CPU per update | 20 ms in all | | 12.7 ms more, at six group commits and 156 updates a second, plus the enclave's |
| Enclave per entry | 0.15 ms, whatever the dimension | | 25 ms more, linear in the dimension: 700 core-seconds in a 180 s round |
| Download, 28,000 uniform updates | | 10.5 MB | 16.8 MB |
| Receipts while the enclave is down | yes | yes | no |

The slack matters as much as the cost. Between four and eight colluding devices can still push a coordinate of a 28,000-member sum out of
its range. Room for the slack takes 13 more bits per slot, so four slots per word and a 16 MB upload.

onesum therefore keeps the public abort with its member list, `onesum suspects` and revocation. A way for the enclave to
authenticate a sketch under a projection that the device does not know would reopen the question.
