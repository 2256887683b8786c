# `revoke-node` waited for the etcd member that it had revoked

**Found** by a model-run test on separate hosts. `revoke-node etcd-1` took 91 s, and only then named the member's new files. Meanwhile etcd had no member to spare.

## Cause

The command delivers the policy twice, and each time waited 40 s for the acknowledgement of every member that listened. The revoked member listened, but its peers refused it.

## Fix

The command waits for no member whose new certificate still awaits `update-host`, and reports that it needs that one. On one host the member has it already.

The first fix asked each member for its certificate. That failed in two of six runs of the test, since the policy also restarts the member, which then completes no handshake.

## Tests

`tests/system/test_rotations.py`.
