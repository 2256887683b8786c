# The routine check's sample

**Problem.** A phone downloaded the whole sum, 10.8 MB, to check a round. With row commitments it can check single rows. But a wrong row is found only if the phone insists on it:
a server that withholds the row, or damages it in transit, proves nothing against itself. If the phone then picks other rows, every phone passes in the end.

## Where the sample comes from

| Option | Survives a failed request | Survives another call | Survives a restart | State |
|---|---|---|---|---|
| Draw it in each call | Yes | No | No | None |
| Store the drawn rows in the device file | Yes | Yes | Yes | A synced write for each check, and nothing for a caller without a device |
| **Derive it from a secret key and the outcome's digest** | Yes | Yes | If the key does | None for a device |

The derivation leaves no code path that could draw again. The server learns the rows only after the outcome is certified, and another outcome gives an independent sample.

`onesum check` may run without a device, and a script reruns it until it succeeds. So it keeps a key file until the check has passed. A file that was written only after a failure
would miss a run that a stalling server makes the user interrupt. A permanent key would make every later run check the same rows.

## How many rows

A row packs at most 2,048 scalars of 250 bits, so it has at most 64 kB in any layout. For 2,000,000 int32 values a row has at most 54 kB and the index 17 kB.
Four rows need at most 233 kB. Five need 287 kB, which leaves too little for the certificates, a chain of several links and the headers.
A count that fills the budget would check more rows of a small task, at one request each. Such a task's full check is about as cheap, so the count is fixed.

## Bundles

A bundle of format 2 held the values once, in `sum.npy`, and the audit rebuilt the result file from them. A bundle of format 3 holds both files, and reading it compares them.
Rebuilding would save the result file's size, but would need a second container for the blindings and the index, and could not hold a wrongly encoded row.

## The witness under links

A task's digest no longer changes at a recovery, so the witness orders by round number instead. Clearing any outcome that does not verify under a new chain would be the direct port.
But it would let a migration or a roster change of a reverted copy erase the only evidence against it. Now only a recovery, which jumps past every earlier round, may drop an outcome.

A client that knew a later chain than its device used to start from an empty witness, and so skipped the comparison with the witnessed round. With recoveries only, that outcome
had ended anyway. With roster changes it has not, so the client now applies its chain to the device's witness.

## Measured

On a local cluster with 1,000 members and 2,000,000 int32 values, five checks with a receipt and a new client downloaded 167,535 to 194,937 bytes each, for 4 of 256 rows.
