# After a recovery on a new ledger, a store that started late was refused

**Found by.** A model-run test of [the fix for a drill's stores](drill-store-halts-live-task.md), which caused it.

**Symptom.** The task ran on two stores. On the local backend, a race between the first bindings showed it in 2 of 14 runs.

**Cause, fix and test.** Those of [the refused added store](recovery-refuses-added-store.md): once the ledger had recorded one store, the others were at new locations.
