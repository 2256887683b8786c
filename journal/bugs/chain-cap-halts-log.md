# The roster change that filled the chain halted every task

**Found by.** A model-run test of the replicas' limits.

**How it showed.** With 64 tasks, the 162nd `rotate-owner-keys` hung. Every replica then answered each decision with 413, a round of 1,000 receipts got no outcome, and `recover` failed too.

**Cause.** A request to a replica had the chain's own limit, 1 MiB, but carries the chain together with the tasks' states. Nothing compared a link with either limit before the replicas had locked it.

**Fix.** There is now one binding limit, the 1 MiB that released clients accept, and it is checked before the owners sign.

- A request may have 320 KiB more than the chain. Beside its links, the largest recovery has about 170 KiB for 64 tasks and their outcomes, 40 KiB of deleted tasks and two policies of 32 KiB. That is calculated, not measured. The limit is also below that of a ledger transaction.
- `check_chain_size` refuses a roster change unless the largest link, the largest policy and 100 KiB for recoveries still fit. A recovery, and the link of `onesum migrate`, may use those 100 KiB.

| Other option | Why not |
|---|---|
| Refuse in the log's `apply_command` | A log of 0.5.0 that has locked such a change could then never finish it. Only owners can sign a link, so a check before their signatures suffices. |
| Send a replica only the links that it lacks | Devices accept no more than 1 MiB anyway, so it would gain nothing over a longer request. |

**Cost.** A roster change is refused after 841 KiB of links, which with 64 tasks is about 30 links before the old halt. A deployment at that point cannot replace a stolen key, and needs a successor from `init --from`.
A replica's ordered request, and its sealed state, may be 320 KiB longer.

**Test.** `a_full_chain_refuses_a_roster_change_and_leaves_room_for_rounds_policies_and_recoveries` in `crates/onesum-admin/tests/commands/chain_limit.rs`.
