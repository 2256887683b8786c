# Journal

Each file records one decision or measurement as it was made: the problem, the options with their numbers, and what failed. A later decision
may have replaced it, so read the [manual](../README.md#documentation) for today's product. [bugs/](bugs/README.md) has the cause and the fix of each bug.

## The essential decisions

Read these first. They explain most of the design.

| Question | Decision |
|---|---|
| How is an upload checked without being read? | [Row commitments, a public proof and split seeds](public-norm-proof.md) |
| Why is an upload this small? | [The carry code](carry-code.md), and [floats in coarse steps](coarse-floats.md) |
| Why can the operator not fake a sum? | [Certified batches](certified-batches.md), and [the routine check](routine-check.md) |
| Why does a round have only one result? | [The decision log](decision-log.md), and [what a device remembers](device-witness.md) |
| What makes a receipt durable? | [Group commit](group-commit.md), and [placement by zone](zone-placement.md) |
| How does a node know its own data? | [The cluster map](cluster-map.md), and [volume labels](volume-labels.md) |
| How do keys change in service? | [Policies](policies.md), and [the chain of links](chain-format.md) |
| How do tasks share a cluster? | [Many tasks in one replica](tasks-in-the-log.md) |
| Who decides that a device is real? | [The enrolment server](enrolment-server.md) |
| What happens under overload? | [A window of verdicts](admission-window.md) |
| How is the enclave isolated? | [A sandboxed process](enclave-isolation.md) |
| How are faults tested? | [The deterministic simulation](deterministic-simulation.md) |

## Every decision and measurement

<!-- scripts/generate_journal_index.py writes the rest of this page. -->

- [admission-by-latency](admission-by-latency.md): One admission rule for every bottleneck
- [admission-window](admission-window.md): A window of verdicts, and a congestion probe
- [admission](admission.md): Admission on a saturated link
- [aggregator-parts](aggregator-parts.md): Splitting the aggregator into parts
- [aggregator-profile](aggregator-profile.md): What an update costs an aggregator in upload format 3
- [awaited-models](awaited-models.md): A round waits for its model
- [backlog-limit](backlog-limit.md): A limit on the backlog, and a probe that sees the HTTP threads
- [batch-slots](batch-slots.md): One batch limit for a process, and batches that grow at saturation
- [binding-defaults](binding-defaults.md): Unsafe defaults in the bindings
- [bounded-weight](bounded-weight.md): Bounding a device's weight
- [budget-refunds](budget-refunds.md): When a device refunds its privacy budget
- [cancelled-commitments](cancelled-commitments.md): Cancelled commitments
- [carry-code](carry-code.md): Format 3's layout: a bound for each run, the degree, and the carry code
- [certificates](certificates.md): Certificates in service
- [certified-batches](certified-batches.md): Certified batches in the aggregator
- [chain-format](chain-format.md): The chain that devices verify
- [check-in](check-in.md): Check-in, model files and the cache
- [checkpoint-stores](checkpoint-stores.md): Checkpoints apart from the archive
- [checkpoint-writes](checkpoint-writes.md): Checkpoint writes
- [client-resends](client-resends.md): What a client sends again
- [cluster-map](cluster-map.md): The cluster map
- [coarse-floats](coarse-floats.md): Floats in coarse steps
- [commit-cost](commit-cost.md): The fixed cost of a commit
- [commit-latency](commit-latency.md): The time from last byte to receipt
- [commit-pipeline](commit-pipeline.md): The commit as a pipeline with one record
- [commitment](commitment.md): The commitment: a Ring-SIS hash, then Pedersen
- [confinement](confinement.md): Keeping other nodes from a replica's secret
- [connection-limit](connection-limit.md): Bounding connections without letting silent ones starve phones
- [cost-of-the-0-6-fixes](cost-of-the-0-6-fixes.md): What the fixes of 0.6.0 cost a round
- [cross-certificates](cross-certificates.md): The order of cross certificates
- [cryptography-review](cryptography-review.md): Cryptography review
- [curve-arithmetic](curve-arithmetic.md): The verifier and the device without IFMA
- [dead-urls](dead-urls.md): A dead URL in a device's list
- [deadline-function](deadline-function.md): The deadline as a function of facts
- [decision-log](decision-log.md): The decision log
- [decision-procedure](decision-procedure.md): One decision procedure
- [deterministic-simulation](deterministic-simulation.md): The deterministic simulation
- [device-state](device-state.md): Device state
- [device-witness](device-witness.md): What a device remembers of the service
- [direct-body-review](direct-body-review.md): Review of the TLS stream and the direct body reader
- [direct-body](direct-body.md): Reading a body past hyper
- [distributed-noise](distributed-noise.md): Noise on the device
- [enclave-build](enclave-build.md): Building the enclave alone and reproducibly
- [enclave-isolation](enclave-isolation.md): Isolating the enclave
- [enclave-memory](enclave-memory.md): Full-size batches under the enclave's cap
- [enclave-quorum](enclave-quorum.md): The enclave's quorum
- [enclave-threads](enclave-threads.md): Threads in the enclave, and one budget for hedges
- [enrolment-keys](enrolment-keys.md): Rotating the enrolment key
- [enrolment-server](enrolment-server.md): The enrolment server
- [entry-cost](entry-cost.md): The enclave's time per entry
- [epoch-authority](epoch-authority.md): What the owners can do with an epoch
- [epochs](epochs.md): Epochs, recovery and the devices' witness
- [etcd-client](etcd-client.md): The etcd client
- [etcd-member-selection](etcd-member-selection.md): Which etcd member a node uses
- [evaluation-identity](evaluation-identity.md): What identifies an update that holds only metrics
- [failure-domains](failure-domains.md): Declaring zones, and saying what a layout survives
- [fault-testing](fault-testing.md): Fault testing
- [faulty-device-isolation](faulty-device-isolation.md): Isolating faulty devices
- [fencing-delayed-writes](fencing-delayed-writes.md): Fencing delayed writes, and trusting the replicas' evidence
- [finalization-by-ranges](finalization-by-ranges.md): Adding checkpoints by ranges
- [finalization-overlap](finalization-overlap.md): Fewer serial steps from the close to the outcome
- [first-build-upgrade](first-build-upgrade.md): Upgrading from the first build of 0.4.0
- [first-start](first-start.md): Who formats the storage of a new deployment
- [flower-rounds](flower-rounds.md): Flower rounds on a real SuperLink
- [format3-review](format3-review.md): A second reading of format 3
- [full-size-cost](full-size-cost.md): The whole service at full size
- [full-size-format-3](full-size-format-3.md): The first full-size rounds of upload format 3
- [generator-cost](generator-cost.md): The cost of masking an update
- [generator-windows](generator-windows.md): A generator that regenerates bodies, and says when it is the limit
- [group-commit](group-commit.md): Group commit and the round's log
- [grouped-decisions](grouped-decisions.md): Many rounds in one decision
- [idle-tasks](idle-tasks.md): What an idle task costs
- [independent-verifier](independent-verifier.md): An independent verifier
- [ingest-kernels](ingest-kernels.md): The aggregator's CPU time for a full-size upload
- [ingest-roofline](ingest-roofline.md): The roofline of an update
- [ingest](ingest.md): CPU per upload
- [input-validation](input-validation.md): Refusing a faulty upload before its receipt
- [interface-timings](interface-timings.md): Each feature through each interface
- [joint-norm-bound](joint-norm-bound.md): One norm bound for the whole update
- [leader-watermarks](leader-watermarks.md): One writer of watermarks
- [ledger-marks](ledger-marks.md): Watermark quorums, and which ledger is the task's
- [ledger-watch](ledger-watch.md): One watch instead of polling
- [links-in-the-ledger](links-in-the-ledger.md): How the aggregators follow links and joins
- [load-generator](load-generator.md): The load generator
- [log-deletion](log-deletion.md): Deleting a finished round's log
- [log-distribution](log-distribution.md): Who receives the log
- [mask-prf](mask-prf.md): The mask: a Ring-LWR key-homomorphic PRF
- [masked-addition](masked-addition.md): Adding uploads to the running sum
- [migration-by-genesis](migration-by-genesis.md): Migration by a genesis
- [migration-from-0-5](migration-from-0-5.md): Upgrading from 0.5.0 with open rounds
- [migration-to-the-cluster-map](migration-to-the-cluster-map.md): Migrating to the cluster map
- [migration](migration.md): Migrating a deployment of an earlier release
- [mobile-binding](mobile-binding.md): The mobile binding
- [model-binding](model-binding.md): Binding an update to its model
- [model-clip-norm](model-clip-norm.md): A clip norm for each model, 16-bit models, and metrics alone
- [model-digest-in-the-bindings](model-digest-in-the-bindings.md): The model digest in the bindings
- [model-lineage](model-lineage.md): A trainer with a verifiable lineage
- [named-tasks-on-devices](named-tasks-on-devices.md): How a device finds a task, and what its tasks share
- [nginx-readiness](nginx-readiness.md): Readiness checks in nginx
- [ntt](ntt.md): One NTT for every instruction set
- [operator-scripts](operator-scripts.md): Operators' actions in the deterministic simulation
- [overload-collapse](overload-collapse.md): Ending the collapse under overload
- [overload](overload.md): Uploads under other traffic, within one memory budget
- [parallel-finalization](parallel-finalization.md): Unmasking and verifying on all cores
- [permit-delivery](permit-delivery.md): One visit to each host
- [phone-job](phone-job.md): A phone's whole job
- [pinned-genesis](pinned-genesis.md): Pinning the genesis
- [policies](policies.md): Policies
- [process-lifetime](process-lifetime.md): Ending every node with its supervisor
- [projection](projection.md): Projecting an update on every instruction set
- [promise-check-0-5](promise-check-0-5.md): Checking the promises of release 0.5 from outside
- [protocol-version-2](protocol-version-2.md): Two protocol versions in one set of types
- [public-norm-proof](public-norm-proof.md): Format 3's proof: row commitments that replicas verify, and split seeds
- [published-commitments](published-commitments.md): Publishing the members' commitments
- [python-binding](python-binding.md): The Python binding
- [python-packages](python-packages.md): A Python client without the servers
- [quantized-training-loss](quantized-training-loss.md): The loss of training on quantized updates
- [quorum-client](quorum-client.md): The aggregator's client of the decision log
- [ratchet-generation](ratchet-generation.md): Generating the ratchet in the replicas
- [recovery-command](recovery-command.md): `onesum recover` on the cluster map
- [recovery-from-old-states](recovery-from-old-states.md): What a recovery keeps, and who follows it
- [release-checks-0-5](release-checks-0-5.md): The checks before release 0.5.0
- [release-checks-0-6](release-checks-0-6.md): The checks before release 0.6.0
- [replica-addresses](replica-addresses.md): How aggregators find a new replica
- [replica-migration](replica-migration.md): Migrating a replica's state
- [replica-stores](replica-stores.md): Queries beside a replica's disk, and hedges at many aggregators
- [replica-throughput](replica-throughput.md): Fifty tasks at the replicas, and the fixed cost of a batch
- [reshaped-lineage](reshaped-lineage.md): A lineage through a reshape
- [resident-staging](resident-staging.md): Resident staging
- [restore-and-activate](restore-and-activate.md): Restore loads data, and activate switches ledgers
- [restored-devices](restored-devices.md): Restored device files
- [restored-ledger](restored-ledger.md): Detecting a restored ledger
- [retry-load](retry-load.md): What retries and hedges cost the service
- [retry-policy](retry-policy.md): One retry policy for every client
- [revocation-versions](revocation-versions.md): A version for each revocation
- [round-clock](round-clock.md): The round clock
- [round-control](round-control.md): Round control
- [round-duration-facts](round-duration-facts.md): Each cause of a round's duration has its own field
- [round-grid](round-grid.md): Returning to the grid after an outage
- [round-time](round-time.md): Where a full-size round's time goes
- [rounding-error-under-adam](rounding-error-under-adam.md): The rounding error under Adam
- [routine-check](routine-check.md): The routine check's sample
- [scaling](scaling.md): Scaling on one host
- [second-reading-of-tests](second-reading-of-tests.md): A second reading of the changed tests
- [secrets-and-swap](secrets-and-swap.md): Keeping secrets out of swap
- [seed-check](seed-check.md): The seed check, the column weights and the validator
- [send-queue](send-queue.md): The client's send queue
- [separate-machines](separate-machines.md): Running on separate machines
- [simulated-load](simulated-load.md): Load in the deterministic simulation
- [simulated-replica-faults](simulated-replica-faults.md): Making the simulation test the replicas
- [skipped-watch-events](skipped-watch-events.md): Events that etcd skips
- [slow-components](slow-components.md): Naming the slow component
- [slow-etcd-leader](slow-etcd-leader.md): Far nodes, a slow etcd leader, and the loss of a zone
- [slow-uploads](slow-uploads.md): Evicting slow uploads
- [small-budgets](small-budgets.md): Starting in 512 MiB
- [small-rings](small-rings.md): A smaller ring for small tasks
- [soak](soak.md): Flat resources in a soak
- [spec-per-round](spec-per-round.md): A spec for each round
- [specs-in-the-head](specs-in-the-head.md): A task's specs are part of its head
- [stale-models](stale-models.md): Training on stale models
- [stall-detection](stall-detection.md): Stall detection
- [state-binding](state-binding.md): Telling a restored state from the current one
- [storage-review](storage-review.md): Review of the storage layer and the aggregator
- [system-tests](system-tests.md): The store and recovery scripts became system tests
- [task-history](task-history.md): A task's facts only grow
- [task-isolation](task-isolation.md): What a task costs, and how tasks share a cluster
- [task-lifecycle](task-lifecycle.md): Creating and retiring tasks in service
- [task-registry](task-registry.md): Several tasks in one aggregator process
- [tasks-in-the-log](tasks-in-the-log.md): Many tasks in one replica
- [tenfold-phones](tenfold-phones.md): Ten times the phones, on separate machines
- [test-timing](test-timing.md): Tests that pass on a loaded machine
- [total-outage](total-outage.md): Recovering from an outage of all aggregators
- [trainer-trial-0-5](trainer-trial-0-5.md): A trainer's trial of 0.5: every job of a training week
- [training-reports](training-reports.md): Standard errors, learning curves and the privacy of a run
- [two-folds](two-folds.md): Two folds instead of four
- [unbiased-clipping](unbiased-clipping.md): Clipping without bias
- [unsigned-replies](unsigned-replies.md): When a client believes an unsigned reply
- [upload-groups](upload-groups.md): Sending a small task's uploads to few aggregators
- [validated-uploads](validated-uploads.md): The arithmetic of validated uploads
- [validation-cost](validation-cost.md): What validation costs
- [validation-in-the-service](validation-in-the-service.md): Validation in the aggregator
- [validation-kernels](validation-kernels.md): The arithmetic of a validation reply
- [validation-queries](validation-queries.md): Validation queries at the replicas
- [volume-labels](volume-labels.md): Volume labels
- [weighted-link-check](weighted-link-check.md): One small key for each link check
- [weighted-seed-sums](weighted-seed-sums.md): One sum of seeds for each round, and not one for each seed
- [wire-format](wire-format.md): Wire format
- [wrong-digest](wrong-digest.md): A valid upload that got `wrong_digest`
- [wrong-hashes](wrong-hashes.md): Isolating wrong hashes
- [zone-placement](zone-placement.md): Placement by zone
- [zones-at-scale](zones-at-scale.md): The full load and the scale target through the loss of a zone
