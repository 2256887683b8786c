# No receipt key could be retired after about 800 tasks

**Found by.** A model-run test of tasks, which created 1,023 of them and filled the policy with delegates.

**How it showed.** The retirement exceeded the policy's 32 KiB. After 272 added delegates, `revoke-node` was refused too.

**Cause.** A retired key listed every task that had ever existed, and nothing reserved room for a revocation.

**Fix.** The [retirement table](../policies.md#the-retirement-table) lists no ended task. The lists for clients of release 0.5.0 give way to every other content, and so do all but the latest eight retired keys.
Delegates may take half of the policy.

**What remains.** Revoked certificates are never dropped, so the policy is full after about 1,200 of them, or 400 beside the most delegates.
A policy that release 0.5.0 has filled needs `remove-delegate`, or one more `rotate-receipt-key --retire`, which builds the table.

**Test.** `a_receipt_key_can_be_retired_after_thousands_of_tasks` and `revocations_displace_the_lists_of_a_full_policy` in `crates/onesum-protocol/tests/protocol/receipt_keys.rs`,
`revocations_fit_beside_the_most_delegates_and_many_retired_receipt_keys` in `crates/onesum-admin`, and `tests/system/test_receipt_keys.py`.
