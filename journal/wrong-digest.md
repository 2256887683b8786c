# A valid upload that got `wrong_digest`

## Problem

In one of eight runs with 48 aggregators on four cores, the simulator reported that "the valid upload" of one phone in 4,000 was
rejected with `wrong_digest`. The run had retries and resumes, so the first suspect was a corrupted prefix in staging.

## Reproduction

d969c7a, 48 aggregators, 1,000 values, everything on four cores of a shared AMD EPYC. Each run had 6,000 phones, and the share that
drops out in mid-upload was raised from 10% to 45%. `--history` recorded every request.

| Run | Generator lag, p50 | Phones with `wrong_digest` |
|---|---:|---:|
| 1 | 5.5 s | 0 |
| 2 | 0.3 s | 0 |
| 3 | 2.0 s | 0 |
| 4 | 9.2 s | 10 |

All ten were scripted to drop out in mid-upload, and they were the only ones of 10,754 such phones that sent their last byte. None of
the 9,636 phones with a complete body got the error, although 2,608 of them were scripted to break off and resume. One of the ten:

| Time, s | Node | Request | Reply |
|---|---:|---|---|
| 44.3 to 56.7 | 8 | Upload, which stops after 28,869 bytes | None: the client abandons it |
| 62.5 | 8 | Lookup | `no_receipt` |
| 68.5 | 8 | Upload from 28,869 to the end | `wrong_digest` |
| 71.7 | 45 | Upload from 0 to the end | `wrong_digest` |

A second node refused the whole body, so the body was wrong and the prefix was not. The first run kept no history, so its phone
cannot be identified, but the checker's message is the same.

## Cause

The generator. To save CPU, a dropout's body is a real header followed by zeros. Its link removed the fault from its queue at the
fault's offset, slept 20 ms so that the bytes reached the socket, and only then ended the phone. If the client's stall detection
abandoned the request during that sleep, the phone lived on without a fault, and sent the zeros. The servers were right, and the
checker's word "valid" was not.

The fault of a dropout now stays in the queue, so no request passes its offset. A test on a paused clock cancels the request after each
millisecond from 0 to 49. It failed at 11 ms, just after the fault.

Run 4's seed, repeated with the fix in a debug build, had a generator lag of 7.0 s. 26 dropouts sent again after their fault, and no phone
got `wrong_digest`. Three runs with a lag under 2 s never reached the race, and six on two cores were too overloaded to finish a round.

## What was ruled out

- **Staging.** A seeded test interleaves requests that start, resume, supersede, break, spill and are cancelled or evicted, and
  compares each completed body with the original. It found nothing in the unchanged code. It fails for each of three mutations:
  skipping repeated bytes by the reported count, keeping a replaced entry's bytes, and letting a superseded request open the body.
  The last survived until the test could switch requests between the two halves of `open_writer`.
- **The generator's buffers.** A buffer returns to its pool only when the last `Bytes` of it is dropped, and the digests are computed
  from the finished body.
- **Damage in transit.** Without TLS it can happen. The client then sends the whole body again, which
  `a_corrupted_prefix_restarts_the_upload_once` checks.

## A wrong guess

On paper the race looked almost impossible: taking a chunk resets the stall timer, and the fault follows within about a second. That
assumed that tasks run roughly in the order in which they wake. In run 4, each of the ten requests lasted 12 to 14 s.
