# Publishing the members' commitments

**Problem.** [An audit trusted the replicas' sums](bugs/audit-cannot-add-commitments.md). The commitments are 8,416 bytes for each member at 2,000,000 values, or 337 MB for 40,000 members.
They must not delay the result, and a server must not be able to withhold them unnoticed.

## Where they are stored

Only the last option was built.

| Option | Why it was not chosen |
|---|---|
| One file, written by the finalizer | It puts 337 MB on the path to publication, and in memory. |
| One file, written after the outcome | An audit would wait for it, and the batch files with their envelopes would outlive the round. |
| A third blob in each commit, with an index | It changes the ledger's batch record. Repair, backup and store removal would each need a new kind of blob. |
| **In the batch file, and copied to the archive in pages while the round is open** | Chosen. Receipts wait for no further write, and the finalizer adds one page. |

The pages were first under `results/`. Their own directory keeps that listing short, and keeps writes of an open round out of it.
They expire after 20 rounds, since the default of 480 would take 162 GB on each store.

## How an audit knows that a round has them

| Option | Why it was not chosen |
|---|---|
| A field in the outcome or the descriptor | Apps of 0.5.0 could not decode it, and the replicas that sign it are the adversary. |
| A field in the trust file | Existing trust files never change. |
| A marker in the roster | A server could withhold the link that adds it. |
| Only a note in the output | Every server could then pass. |
| **Required unless signed records excuse them** | Chosen. It needs no new signed format, and a withheld link only makes the audit stricter. |

The excuses are the outcome that expires them, a later recovery, and a roster change that adds an enclave binary, as the migration from 0.5.0 does.
The last is wider than needed: every later upgrade of the enclave also excuses the rounds described before it. An audit still adds the commitments of such a round if it gets them.

The price is that an audit fails for up to 20 rounds if the pages are really lost. `fetch_result` still returns the sum. Backups therefore include the pages.

## Cost

One round of 1,100 members with 2,000,000 values ran on 8 cores of a loaded Xeon, with one aggregator and three directories as stores. The last column is scaled, not measured.

| | 1,100 members | 40,000 members |
|---|--:|--:|
| Pages on each store of the archive, for each round | 9.3 MB | 337 MB, and 7 GB for 21 rounds |
| Growth of the batch files, on two stores until the outcome | 9.3 MB | 337 MB |
| The finalizer's last page, beside 231 ms of addition, release, unmasking and storage | 15 ms | At most 256 members, as here |
| CPU time of `onesum verify`, in three runs | 0.41 to 0.44 s, against 0.19 to 0.21 s without | 8 s more |

A round now waits while both holders of a batch file of its last page are unreachable, although the replicas could release it from memory. `onesum abort` then [publishes it without the page](bugs/abort-discards-sum-for-unreadable-batch-file.md).
The leader reads each batch file a second time. An aggregator serves a page from the memory that it reserves for old rounds' files. An auditor holds the whole list in memory.

A deployment of 0.5.0 with one published round and 600 members in the next was migrated. Both rounds passed their audits without commitments, and the third with them. The client of 0.5.0 audited all three.
