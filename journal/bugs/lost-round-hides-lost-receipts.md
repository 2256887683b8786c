# A round that was marked as lost hid lost receipts

**Found** by a model-run test of [the check of receipts](confirmation-ignores-receipt.md). The ledger's snapshot was one upload older than the replicas'. After a revert of both, 1,010 devices with lost receipts ended the wait, and the published round was certified again as `storage_lost`.

**Cause.** Receipts of a lost round were exempt, on the wrong assumption that replicas which are ahead of the ledger are current.

**Fix.** Devices end no wait while a round is marked as lost. A watermark is only a root, so no receipt can be compared with it, and a halt would also hit a plain restore of the ledger.
Leaving out only that round's devices was rejected: other devices would still confirm, although a ledger that went back during a reboot suggests a revert.

**Test.** `only_an_operator_ends_the_wait_of_a_ledger_that_has_lost_receipts`.

**Cost.** A restore of the ledger that loses receipts and coincides with a reboot of three replicas' hosts needs `onesum confirm`. A power loss alone marks no round.
