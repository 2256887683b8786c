# A delayed commit added members whose seeds only one replica held

**Found by.** A model-run test of the replicas.

**How it showed.** An aggregator paused under load while three replicas got new disks in turn, each after the status showed all four as members. It then resumed, and appended batches that the replaced processes had certified. The round of 1,200 receipts got no outcome.

**Cause.** A repair covers the batches in the log. An append was conditional on the cluster map and the revocations, but not on the replicas that had certified it.

**Fix.** The leader writes `head/replicas/repair-fence` after a join, before it lists the rounds for the repair. An append requires the version that the key had before the certification began. So either the signers ran after the join, or the repair sees the batch. A fenced batch is certified again. [The decision](../fencing-delayed-writes.md) has the alternatives.

**Cost.** One ledger write for each join and task, one condition in each append, and a second certification of the batches in progress at a join. A ledger without the key works as it is.

**Test.** The two tests of new replica disks in the aggregator's `tests/delayed_nodes.rs`, which pauses one node before each kind of write.
