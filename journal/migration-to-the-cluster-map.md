# Migrating to the cluster map

Releases up to 0.4.0 never declared their stores. Each process inferred a store's id from its own `stores` list, the ledger's
`stores/N` and `head/stores` records, and a binding in the store. The records of an open round name checkpoints by those ids, so
the first map must give each store the id that it had. The migration is therefore the last place that has to infer anything.

## Choosing each store's volume

| Option | Result |
|---|---|
| Keep the old inference, run it once, and freeze its answer | Rejected. It is the 1,380 lines that the map deletes, it always gives an answer, and it writes bindings and tokens while it looks. |
| Take the first aggregator's list | Rejected. 0.4.0 accepted lists in any order, lists that still name a removed store, and lists without an added one. In the `stores` fixture the list gives 4 stores, of which one is removed, and misses 2. |
| Have the operator type every store | Rejected as the default, since a typing error is the only new failure that it adds. It remains as `--store NAME=ADDRESS`. |
| Collect every source without a write, and require that they agree | Chosen. |

An address takes its id from the first of: the operator, its binding, the ledger's record of that location, its index. Each id
needs exactly one address, and the ledger's count must match. Otherwise the command prints every address with its evidence.

`--store` overrides evidence that only makes a volume doubtful: a binding to another ledger of the task, a missing move token, a
second address. It never overrides another task's data, another store's binding or another cluster's label.

The check of the binding's ledger costs a step in one legitimate case. A SQLite ledger that was copied, with its stores in a bucket, looks
exactly like a restore test that points at the bucket in service. The `bucket` fixture is such a copy, so its test passes `--store`.

## Where the pending map is kept

| Option | Result |
|---|---|
| In the ledger | Rejected. A ledger that is restored from before the upgrade loses it. By then the aggregators' files have lost `stores` too, so nothing could build the map again. |
| Derive the ids from the task | Rejected. A restore test would then write the same labels as the deployment in service. |
| A file in `authority/` | Chosen. The same file serves a repetition after a crash and a restored ledger. |

The old release can run, and change its stores, until the first `config.toml` is converted. So until then each run builds the map again and
reuses only the random ids. From then on the file is final.

## A store that does not answer

An unlabelled volume with data fits neither form of `set-store`: a move needs the label, and `--format` needs an empty volume.

| Option | Result |
|---|---|
| Refuse to migrate | Rejected. One dead disk would block the upgrade of a deployment that serves without it. A missing majority of the archive is refused, because that is nearly always a store that was not started. |
| Label it at a later `migrate` | Rejected as the only way, since it needs another stop of every node. |
| Let `set-store` label any unlabelled volume | Rejected. Every copy from before the upgrade would pass for its store forever. |
| Record the waiting labels in the ledger | Chosen. `set-store` writes the recorded label and then moves the store, which changes the volume id and so ends the permission. |

An empty volume is treated like an unreachable one, because it may be a missing mount.

## An empty ledger

0.4.0 migrated the files of a deployment whose ledger was empty, and left the rest to `restore`. The map cannot be built without the ledger's record of
added and removed stores, so an empty ledger is now refused if a store or a replica has data. Otherwise the deployment has never run, and is formatted.

We first applied the replica check to every release. `init` of 0.1.0 and 0.2.0 wrote each replica's first state, so their unused deployments were refused.
0.1.0 has its own check, which unseals the round. For 0.2.0 only the stores are checked; an empty ledger there is also refused until `--models` or `--no-models` is given.

## Separate hosts

Before 0.4.0 the round duration, the retention and the list of stores were only in the aggregators' files, which are not on the machine with `DIR`.
The settings from `init` can be wrong: in the `hosts` fixture they say 3,600 s, and the hosts use 7,200. A second command that converts a file on its host would
run after the map is final, and could only complain. So the operator copies the files into `DIR/hosts`, and moves them back with the other new files.

## What stays outside `onesum-migrate`

The replicas are stopped during the migration, so their old mark is replaced at the first start, and its decoders are in `onesum-state`. The first map's version is 1 plus the number of
added and removed stores, which the old mark also counts. So the usual comparison notices a ledger that lost such a change before the upgrade.
The old records of a round's log stay there too: their ledger versions give their order, so they cannot be rewritten.

## Testing a crash after each write

The migration reports each write to an observer, which the command uses to print it. A test's observer fails at the first write that no earlier run has made, and
the test repeats the migration until it finishes. That takes one run for each write on one directory, and then one start of the service, instead of one start for each write.
The conversion of the ledger has its own test, with a failure before and after each commit.

The fixtures of 0.4.0 run on their original ports. The ledger holds the URLs of added stores, and etcd derives its cluster id from its URLs, so a relocated
fixture would be another ledger. On those ports the test takes the real path, on which the first start needs no command. An extracted SQLite file is always a copy, and needs `activate`.
