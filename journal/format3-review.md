# A second reading of format 3

## Problem

`onesum_crypto::format3` at 87ab7d7d had been read only by its author. This review compared it with [its specification](../spec/upload-format-3.md).
It found no false proof, wrong sum, abort or panic. It found that honest float updates could be refused, and five missing rules for the service.

## Honest float updates exceeded a run's bound

The rotation had two passes and one final permutation. After one pass, an update of a few values can be zero at most indexes. A run then has far fewer
independent values than its bound assumes. The table counts the random keys under which `CommittedUpdate::new` would refuse an update of four equal values at the clipping norm, at level 2.

| Rotation | 4,000 values, stride 64 | 4,000 values, stride 1 | 1,000 values, stride 64 |
|---|--:|--:|--:|
| Two passes, one permutation | 303 of 10,000 | Not measured | 35 of 20,000 |
| Two passes, a permutation after each | 0 of 10,000 | 305 of 10,000 | 28 of 20,000 |
| **Three passes, a permutation after each** | 0 of 10,000 | 0 of 10,000 | 0 of 20,000 |

The second row was a wrong guess: it only moved the failure to other indexes. The third had no failure in 660,000 trials of seven sparse updates, with 257 to 8,191 values.

No rotation removes the case, because its key is public. `restore_sum` gives an update that rotates into one run, and the aggregator supplies the model that a device trains.
A refused update is a missing upload, which reveals one bit. So `Layout::clip_runs` scales such a run down, with format 2's constant-time clipping.
It alone would prevent that, but would shorten those sparse updates under 3% of the keys.

For 2,000,000 floats, the rotation takes 25 ms and the clipping 6 ms, beside 144 ms for the commitments and the proof. These are medians of
`cargo bench -p onesum-crypto --features format3 --bench format3 -- floats`, at a load average of 80.

## Missing rules

The library has no state, so it cannot enforce these. The specification now lists them.

- The rules limited each replica to one member set, but did not require the same set. Two releases for one set and two for another reveal the difference.
- They did not require a minimum of members, or one upload for each device.
- They did not say who authenticates a round key.
- They did not say which layout checks a proof of fraud.
- They let a device draw a new sample after a missing row, so withholding could hide a wrong row from every device.

## What held

A temporary test ran 3,368 random layouts of up to 2^19 values, 263 of them with the carry code, with overflow checks on. Each summed `max_clients` copies of an update whose runs
were as long as its values could make them, and then tried a false release, four damaged rows and three damaged proofs. Every sum was exact, and nothing panicked, and no false input passed.

The review took the projection lemma, the lattice estimates and the cryptographic dependencies as given. It read the curve code without fuzzing it.
