# A recovered file copy of etcd still erases the live ratchet (open)

**Found by.** A model-run test of [the fix for a drill's ledger](bug-drill-ledger-erases-live-ratchet.md).

**Symptom.** With a drill's endpoints, `add-store`, an unforced `recover`, or the start of an aggregator on a file copy moved the live replicas into the drill's epoch.

**Cause.** The two commands lacked the comparison with the replicas' mark. A file copy passes it, since it has the original's id.

**Fix.** The commands are fixed, and the finder's script passes for both. No fix was tried for the file copy.

**Test.** `reproductions/recovery/recovered-etcd-copy-erases-ratchet.py`, an expected failure. The two commands have none.
