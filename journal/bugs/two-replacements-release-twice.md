# Two replacements at once allowed two decisions

**Found** by a model's reading of docs/enclave.md, which stated it as a limit. The model check reproduced it after 25 million states, with the faults `Replace(0)`, `Replace(1)` and `Wipe(2)`:
two locks in one ballot, from the quorums {0', 1', 3} and {0, 1, 2}.

**Cause.** A replacement needed all three peers, but only two of them had to be admitted. So 0' and 1' registered at each other, and neither old process learned of them. The old pair then admitted the wiped replica 2.

**Fix.** All three peers must be admitted, so replacements follow each other.

By itself, that would halt a task that really lost two hosts, which the deterministic simulation requires to survive. No rule can serve both cases: if two sites each replace the other's two replicas,
each side sees exactly what it would after a real loss. So the operator supplies the missing fact, with the file `predecessor.stopped` on one new host. That start counts as a restart.
A request could not carry the statement, because any aggregator could send it.

Two healthy cases also began new generations, and two of them at once would now have halted. A participant that lags in the generation of the ratchet is now admitted if it imports its own candidate.
And an admitted replacement at once claims its first restart, so that an empty start on its host is recognized. That also fixes `empty-replica-on-same-host`.
The halt has its own message, which also names that of `permanent-halt-is-not-named`.

**Tests.** `concurrent_replacements_do_not_admit_each_other`, `replacement_that_loses_its_disk_on_its_own_host_needs_two_peers`, `two_replicas_on_new_hosts_vote_once_an_old_process_is_declared_stopped`,
and the ignored model check `two_replacements_and_a_wipe_are_tolerated`. With votes at any time, that had no verdict after 30 minutes. With votes only after the faults,
it passes with 65 million states in 7 minutes, and still finds the violation under the old rule. The model's progress check and the simulation's site loss now include the operator's step.
`concurrent_replacements_do_not_admit_each_other` fails without the fix.

**Cost.** Two replicas that lose both their state and their host, or reboot without their state, wait for the operator. A replacement takes one more exchange.
That exchange multiplied the model's states for two replacements by nine, so the reduced scenarios take it as one step.
