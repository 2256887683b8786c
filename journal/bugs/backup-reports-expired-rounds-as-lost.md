# After `migrate`, `backup` reported expired rounds as lost

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** For 20 rounds after an upgrade, each backup printed that every store had lost the rounds that the old release had deleted.

**Cause.** A new retention record has no boundary until it permits deletion.

**Fix.** The backup's boundary covers the rounds that the settings call expired and that precede the first stored result.

**Cost.** None.

**Test.** `a_backup_does_not_report_as_lost_what_an_earlier_release_has_expired` in the aggregator's `tests/retention.rs`.
