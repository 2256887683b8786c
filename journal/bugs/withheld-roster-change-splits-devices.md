# A withheld roster change split the devices

**Found by.** A model's review of the [decision log's design](../decision-log.md).

**How it showed.** An aggregator certified a roster change and showed it to nobody. The owners recovered without it. A device that was then shown the change refused the recovered chain for good.

**Cause.** A device refused every chain that omits a roster change, so that a removed roster cannot undo its removal.

**Fix.** That threat needs two changes. One change keeps a quorum of the replicas, so a recovery that omits only one has the vote of an honest current replica, and its host's permit.
A withheld change is also the last link, and no policy names it, since the owners never saw its digest. A device now drops such a link, if some roster of the new chain lacks all that the change removed.

| The withheld change | The device follows the recovered chain |
|---|---|
| Adds replicas, a binary or an enrolment key | At once |
| Replaces a replica or the owners, or retires a binary or a key | Once the owners repeat the command, also with other new keys |

Launchers and stores apply the rule too, since a withheld link would otherwise make them refuse every later revocation. Replicas, backups and the ledger keep the strict rule.

| Rejected option | Reason |
|---|---|
| Drop any single change | The chain of a recovered copy would bring back a stolen key |
| A recovery names the proposals that it cancels | It changes the link, which earlier apps could not decode |
| Require the same roster again | A repeated command may generate other keys |

**Cost.** Apps of release 0.5.0 keep the strict rule. A device can follow a recovered copy across one change that removed nothing, as it could before that change.

**Test.** `a_withheld_roster_change_splits_no_devices_after_a_recovery` in `onesum-log`, `a_device_that_saw_a_withheld_replacement_returns_once_the_owners_repeat_it` in `onesum-client`, and five vectors in `epochs.json`.
