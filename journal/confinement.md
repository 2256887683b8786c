# Keeping other nodes from a replica's secret

One `platform.key` exposes every later update. At f86b687 the sample hosts file put three replicas beside an aggregator,
a store and etcd, all as one user. Only the aggregator was confined, and without Landlock it warned and ran on.

## Deciding whether a node may run

| Option | Result |
|---|---|
| List the bad cases: no Landlock, a deployment under `/usr/lib` or in a spill directory | Each needs its own path comparison, and links and bind mounts defeat those |
| Always require Landlock | Refuses hosts that hold no secret, and those with one user per role |
| **Confine, then try to open each secret** | One check for every cause. Chosen |

The check finds only secrets in the node's own deployment directory. It makes `onesum up` fail in sandboxes without
Landlock, so trials have an explicit opt-out, which does not excuse a secret inside a readable directory.

## What Landlock leaves open

Truncation is covered from Linux 6.2, Unix sockets by path only from ABI 9, and modes and owners never. Refusing kernels
before 6.2 would have excluded Debian 12 and Ubuntu 22.04, so a seccomp filter denies these calls on every kernel.
It cannot deny `socketpair`, which the runtime's signal handling uses, and denies only the datagram kind, which can also
send to a path. `io_uring` and `openat2` are denied because a filter cannot read their arguments.

etcd could be confined between `fork` and `exec`, but that needs `unsafe` code that must not allocate, and would leave
the systemd unit unconfined. `onesum etcd` confines itself and then executes etcd.

## Replaced resolver files

A Landlock rule belongs to an inode. With replicas named in `/etc/hosts`, after `sed -i` on that file and a restart of one
replica, f86b687 showed that replica as unavailable.

| Option | Cost |
|---|---|
| Drain and exit when a resolver file becomes unreadable | One configuration change drains every aggregator at once |
| Let every node read `/etc` | A node that runs as root reads the host's keys, also where it resolves nothing |
| **Let only nodes that resolve names read it** | Chosen. The same run shows the replica voting |

## Placement

`init` compares normalized addresses and resolves no name, because the ceremony's machine may be offline. Existing
deployments that share a host still start: moving a replica needs a new address and certificate, which no command issues.
The originals on the ceremony's machine are checked by `onesum enroll`, the one step that runs there before any upload.
