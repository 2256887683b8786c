# Migrating a deployment of an earlier release

A migrated trust file fixes `first_round`, and every device pins it. If it is too low, version 1 receipts and outcomes of
later rounds stop verifying. So the command must learn the last version 1 round from a stopped deployment.

## Who finishes the last version 1 round

Release 0.2.0 finalized it. With real processes: stop at 1,000 members, back up, migrate, and the round is published. Restore the
backup, start 0.1.0, add one device, and it is published again. Both bundles verify, and their difference is that device's update.

| Option | Result |
|---|---|
| The new release finalizes it | Rejected: the leak above, and about 1,500 lines of version 1 unmasking with their tests |
| The new release always aborts it | Rejected as the default: it drops up to a whole round of receipted updates. It remains as `--abandon-unfinished-rounds`, which signs a gap and releases nothing. |
| `migrate` runs the old binary | Rejected: it cannot on separate hosts, and the tests have no old binary |
| The operator has the old release finish it | Chosen. `migrate` refuses until then, and prints the steps. |

The new release then never releases a set that the backup from just before `migrate` can release. Rolling that backup back served
the same sum again. A backup from before the old release finished the round can still release it twice, as any restore of 0.1.0 can.
No later release can prevent that, so the command says to delete those.

A busy fleet gives the next round receipts as soon as one closes, so intake must stop first. We expected a staging budget of zero to
do that, but 0.1.0 refuses to start with one. Moving `listen` works without a load balancer: with a device uploading in a loop, the round
was published with all 1,055 receipts, and the next had none.

## Where the round comes from

| Source | Result |
|---|---|
| An option that the operator types | Rejected: a typing error breaks receipts, and nothing would catch it before the trust file is distributed |
| The replicas' sealed state | Rejected: it has the last outcome, and up to 8 later rounds may have receipts. On separate hosts it is out of reach. |
| The ledger | Chosen. On one host the command starts the etcd members itself. For separate hosts it issues itself a client certificate, and the operator runs etcd. |

An empty ledger is either unused or lost. The sealed states tell the two apart: the command accepts an empty ledger only if no replica has
an outcome, and refuses a ledger whose open round already has one. A ledger that lost only receipts, and on which the old release has not
run since, passes: the evidence is in version 1's stored watermarks, which only that release still reads.

## The commit point

In 0.2.0 it was the trust file. On separate hosts the old release could run on after it, which left `first_round` stale and a second
`migrate` with nothing to do. Now the ledger's transaction is last, and the old release refuses the ledger after it. Until then each
attempt computes `first_round` again, and never lowers it. That also repairs a deployment that 0.2.0 left stale.

Committing the ledger first would need a staged trust file, because the ledger holds only the task's digest.

A port check misses an aggregator behind a firewall, or one whose `listen` was just moved. Every release writes the round's clock twice
a second, so the command reads it twice, 2 s apart, and makes its version a condition of the transaction.

## Devices of 0.2.0

Their parser refuses `has_models`, and they refuse an enclave that their file does not list. `upgrade-enclave` already adds a measurement
while nodes run, and leaves `has_models` out, so it is the step before the stop and needs no new option. The old measurement stays,
because the open round's announcement names it.

`has_models` is inferred only from a model, or from 1,000 members without one. In 0.2.0 one device could fix a round's model as none.

## Telling an enclave binary's release

The old binaries have no `--version`, and running a binary to ask is not the same as checking the bytes that are measured. Each
binary now contains a marker, and one without it is of 0.2.0 or earlier. Pinning needs the same release. A launcher accepts its minor
series, so that a patch release does not force a new trust file on every device.
