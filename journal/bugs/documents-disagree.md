# The documents contradicted each other and the code

**Found** by a model's comparison of every promise in the documents, and by model-run tests for the last two rows below.

**Cause.** A fact was stated on two pages, and a change updated one. The README also left out conditions that only the threat model gave.

**Fix.** Only documents changed.

| Subject | What holds |
|---|---|
| A compromised aggregator; a reverted snapshot | The table of failures denied a wrong sum. It now marks both as known issues. |
| `storage_lost` | Aggregators give it by themselves after a lost ledger. A lost checkpoint alone waits for `onesum abort`. |
| Redundancy | `init` accepts one store and one etcd member. Surviving any host takes three of each. |
| Final refusals | `revoked` is final while the revocation stands. After `wrong_model`, the entry is not valid for the round. |
| Clocks | The command line's check of a restored device reads one, as does the expiry of a permit. |
| Zero tensors, NaN and excess weight | With noise, none is refused. |
| A schema's norm bound | A version 1 schema sets none. |
| Load balancer | It forwards the two health checks. |
| A published model | A majority of the archive has it, not of all stores. |
| Limits | A device file holds about 490,000 attempts, and a transaction 127 conditions and operations. A body may have the padding of 0.2.0. |
| A round's extension | Its threshold is `min_member_count`. |
| File names in samples | They are now those that `init` writes. |
| A device's clock | The private authority's certificates are valid from 1975, so an earlier date fails TLS. |
| A replica's state | A missing or corrupt one is empty. A read error ends the launcher. |

The README now also states the member floor beside dropouts, clipping to a norm bound, the retention of sums, what a hostile aggregator and Flower's server can do,
and what the cryptographic arguments assume. Some figures still described the default upload from before [its slots grew](default-task-wraps-sum.md).

**Test.** None: no test compares prose with the code, so this can recur. On real programs, a certificate from `init` began in 1975, and a launcher whose `state.sealed` was a directory exited with 1.

**Cost.** None.

## What remains

Where the code is wrong, the promise stands, and the [known issues](../../README.md#known-issues) have the case: a second sum after a reverted memory image, a hostile aggregator's offset,
wrapped sums in earlier tasks, and an update that 999 credentials or one platform secret reveal.
[Aborts through a lying replica](lying-replica-aborts-round.md) and [the wait behind a lost checkpoint](lost-checkpoint-blocks-rounds.md) got their fixes later.

These are documented, but have no known issue and no test that is expected to fail:

- A device whose clock was reset to 1970 cannot connect. An earlier start date for the certificates would end that in new deployments.
- The command line's check of a restored device trusts file times.
- After a recovery that lacked an earlier epoch, that epoch's results are no longer served.
- A round in a gap ends with the owners' signed epoch instead of an outcome certificate.

Outages and a missing model lengthen a round by design, and nothing has run on a phone.

## After 0.5.0

A model's list of the promises of 0.5.0 found 19 more contradictions, and 14 files here whose titles said "(open)". Eleven of those had been fixed, and now say where.

| Subject | What holds |
|---|---|
| Two of six replicas | They may be lost, but only one may be hostile. |
| A lost task's receipts | They get a gap, which is a public abort. |
| "Never reissued" | The README states the exception beside the promise: replicas that are reverted with their memory. |
| The members' commitments | See [the audit's entry](audit-cannot-add-commitments.md). |
| The trusted component | Each of four or six replicas has the 64 MB, and none sees model-sized data. This is a decision, since one process would be a single point of loss and of trust. |
| A round every three minutes | A round under its floor is extended, and one without a model waits. Both are decisions. |
| Surviving a zone | Six replicas in three zones, or four in four. |
| Isolation of tasks | Each task has a fair share, but busy tasks lengthen every task's commit interval. |
| One device's weight | It scales the mean by 0.70 to 1.73. |
| Options of `task create` and `task reshape` | The reference shows the defaults of `init`. Both commands' help now says which apply. |
| Faulty releases | All up to 0.5.0. |
| `revoke-node` | Load balancers refuse a revoked server certificate only after a rotation of the authority. |
| `remaining_ms` | A reached target or an operator can end a round sooner. |
| An update after `invalid_upload` | It is used up. |
| Memory to prepare an upload | The measured figure now stands once. |
| 6.1 MB of floats | That is for equal weights and 40,000 members. |
| Who can read updates | Two replicas, once they have the uploads. |
| Exit codes | The reference of commands links to the one list. |
