# Splitting the aggregator into parts

## Problem

Ten tasks shared one object with 15 public fields, and with methods in ten files. No signature said what a function touched, and
most files imported each other. Three faults came from that sharing:

| Fault | Cause | Now |
|---|---|---|
| One revocation among a million could make every node unready | The list was reread under the lock of the ledger's view | Its own task, which rereads one of 256 shards |
| After 4 to 8 s every node finalized, and read every checkpoint | Followers shared the announcer's timeout | The finalizer renews a lease, and one node takes it over |
| A node said `outcome_pending` for a round that another had served | The handler trusted whatever view there was | It needs a read that began during the request |

## Options

| Option | Verdict |
|---|---|
| Actors with channels | Every receipt lookup would pass through one task. Not built. |
| The shared object behind a trait per user | It hides the coupling and keeps it. Not built. |
| **Plain structs that hold the parts they use** | Chosen. One file connects them, and a test rejects any cycle of imports. |

The crate grew: each part lists its dependencies, and the wiring lists them again. That is the price of seeing them.

The ledger's proposal record is gone. It kept aggregators from splitting the replicas' votes, which ballots now make harmless.
