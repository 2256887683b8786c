# What a recovery keeps, and who follows it

## A base without the latest roster or policy

A recovery continued one certified state. If that state was old, the policy fell, so a revoked certificate or a retired key returned. A roster change that
only a device's witness had could not be continued at all, and that device refused the recovered chain for good.

| Option | Verdict |
|---|---|
| Set the later policy after the recovery | The old policy is in force in between, and a crash leaves it so. It does nothing for rosters |
| **The proposal extends its base with links and a policy** | One mechanism for both. A link has each task's boundary, which is all that a recovery needs of the lost state |

The extension stops at the last roster change. A later recovery link can be that of a copy which forked earlier, and taking it would void the original's outcomes.
A policy under such a link is signed again. The authority keeps `chain.bin` as one more source, and a device keeps its policy across a recovery.

## Consent of an empty replica

An empty replica followed any certified state, so the aggregator of a recovered copy could take it from the original. A permit could not fix that: it is erased
after its use, and a later one replaces it. That second property also stranded an absent replica whose permit a roster change had overwritten.

The host already recorded its highest `recovery_count`. It now records the proposals, and that record is the consent to *follow* a log. The permit remains the
consent to *sign*. The cost is one `onesum permit` for a host that was absent, or that was restored from before the recovery.

A replica that the recovered roster lacked was exempt at first, since a new replica must adopt a state before it can enter the roster. But a copy's roster also lacks each replica that the original has added since,
so the copy could take it. The exemption is gone, and `replace-replica` and `add-replicas` write the current recovery into the new host's record.

## A store that does not answer

A change of the cluster map succeeds with one store, so no quorum of stores proves that the ledger's map is the latest. Without a ledger mark, `recover`
needs an answer from each store or `--without-store`, as it does for replicas.

## A model's file after the loss of every store

No server can return the file, and dropping the assignment would let a round get two models. `onesum.Trainer` keeps the files of coming rounds and publishes them again.
A download is no test of the stores, since one aggregator can have the file in memory while the others lack it. The trainer asks a route that lists the stores.

## Equal outcomes from several proposers

Two proposers of one outcome can collect different seed shares, and then open a ballot. Waiting for the lowest indexes would make their commands equal, but
would delay every outcome while one of those replicas is paused. Only a change of leader has two proposers, so I kept the first quorum that answers.
