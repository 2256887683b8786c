# Three more searches took a slow store's blob for absent

**Found by.** A reading of every caller of the prompt listing, after [three bugs](backup-omits-model-of-slow-store.md) with that cause. Each case needs a blob that only a slow store has, as after a format.

**How it showed.** An aggregator answered `round_in_gap` for a round that had been certified. An ended task without a recorded last round got too early a one, for good. `restore` reported a model as missing.

**Cause.** A listing waits only 0.5 s after a majority has answered, and these callers ignored whether it was complete.

**Fix.** The aggregator tells the device to retry while the search is incomplete. The other two wait for every store before they conclude anything.

**Cost.** A silent store delays the first opening of such a task, and a restore with a missing model, by its timeouts.

**Left as they are.**

| Caller | Why |
|---|---|
| The catalogue's import, the copy of schemas, repairs and deletions | They are repeated |
| The search for a certificate that shows a rollback | It also goes on without a store that is down, and an aggregator's start must not wait for one |
| The search for an expiry in a gap | It chooses between two final errors for a file that every store lacks |
| The search for a gap's further directories of certificates | A backup or repair can miss those that only a slow store has, until the next repair |

**Test.** The last three tests in the aggregator's `tests/slow_stores.rs`.
