# The store and recovery scripts became system tests

**Problem.** Forty-two scripts in `reproductions/recovery` and `reproductions/storage` each showed one bug of store bindings, with two harnesses. The cluster map
removed the commands and keys that they used. Most checked an exit code, or that a sum existed.

| Option | Verdict |
|---|---|
| Edit each script | It keeps tests of mechanisms that are gone, such as five variants of `--take-over-stores`. |
| Rely on the Rust service tests | They were written with the map, and have no mounts, namespaces or second deployment on the live volumes. |
| **Port each operator's situation to pytest** | Chosen. Variants become parameters, and every sum and member list is compared with the updates. |

**What the port found.** Each of these was a regression of the cluster map, and is fixed.

- `recover` of a restore test relabelled the live stores through bind mounts, and as root it could start no replica under deploy/systemd. See [the command](recovery-command.md).
- [A lower retention could not free a full disk](bugs/full-disk-blocks-lower-retention.md).
- After the loss of the replicas' states in a recovered epoch, `/readyz` advised `onesum permit`, which could give that epoch a second ratchet. It now names `onesum recover`.

Earlier entries name the scripts. Their scenarios are now in these modules of `tests/system`:

| Module | Scripts |
|---|---|
| `test_disks.py` | copied-store-displaces-original, copy-displaces-added-store, recent-disk-copy-aborts-round, new-task-binds-store-without-certificate, replaced-directory-stays-unwritable |
| `test_mounts.py` | failed- and hung-store-directory-blocks-start, slow-mount-restarts-aggregators, remounted-disk-stays-denied |
| `test_store_changes.py` | store-moved-back-\*, restore-lets-original-displace-moved-store, one-path-names-two-directories, moved-\*-gets-removed-id, edited-directories-never-start, take-over-\*, failed-take-over-removes-live-store, archive-enlargement-stops-aggregators, enlarged-archive-blocks-restore, lost-only-store-blocks-removals, remove-lost-store-after-recovery |
| `test_restores.py` | edited-list-drops-live-store, restore-ignores-store-changes-after-edit, emptied-stores-are-renumbered, old-backup-revives-removed-store, restore-revives-\*, recovery-refuses-added-store, lowered-retention-keeps-stale-mark, gap-hides-expired-rounds, restored-round-lacks-model-file, commands-succeed-\*, recovery-omits-unstartable-replicas |
| `test_restore_tests.py` | drill-on-mounted-directories, drill-reaches-added-store, stopped-drill-erases-live-ratchet |
| `test_name_resolution.py` | dead-nameserver-stops-service |

## The remaining scripts

Twenty-seven scripts still had seven harnesses of their own, and no runner passed `--control`. The runner read the README to learn which scripts must fail, and took any exit code 1 for the bug.
They now use the same fixture. The control is a parameter, a known issue must raise `PromiseViolation`, and the README's table is generated from the markers.

| Module | Scripts |
|---|---|
| `test_known_issues.py` | memory-image-publishes-twice, colluding-members-reveal-update, default-task-binds-no-model, repeated-value-leaks, device-snapshot-repeats-update |
| `test_spill_disks.py` | hung-spill-disk-stays-ready, replaced-spill-disk-stays-unready, unmounted-spill-disk-restarts-node, full-spill-disk-traps-devices |
| `test_ledger_links.py` | high-latency-shrinks-batches, slow-ledger-link |
| `test_client_commands.py` | audit-believes-expiry, bundle-replacement, temporary-files-keep-keys, budget-option-resets-dishonest-share, check-in-wait-ends-after-short-outage |
| `test_node_certificates.py` | etcd-certificate-has-every-role, removed-aggregator-keeps-access, public-certificate-procedure |
| `test_systemd.py` | systemd-aggregator-cannot-read-manifest, recover-as-root-breaks-etcd, recover-as-root-breaks-sqlite |
| `test_separate_hosts.py` | etcd-rejects-secondary-addresses, up-breaks-etcd-replacement, separate-hosts-copy-after-recovery |
| `test_federations.py` | flower-sample-waits-for-dead-node, flower-trailing-frozen-tensor-is-refused |
| `test_full_disk.py`, which existed | full-disk-blocks-expiry |
