# Telling a restored state from the current one

## Problem

Restoring a copy of a one-host deployment rolled all four replicas back. A round was then published twice, and the
difference was one device's update. A host has no monotonic counter that an ordinary user can rely on.

## Options

| Bind to | Result |
|---|---|
| The device id | It can change at a reboot, which would empty all four replicas at once. |
| The directory's inode and birth time | Misses a restore into the existing directory. |
| One file that is overwritten in place | The cheapest store, but it misses `cp -a backup/. data`, which keeps the inode. |
| The change time | It is not known before the write, and `chmod` changes it. |
| A new inode for each version | Chosen. An old version names an old inode, however it comes back. |

A backup of hard links keeps the old inode itself, so each replaced version is overwritten before the reply leaves. It has a
second name until then. Without that name, a crash after the rename would leave the backup valid for good.

Files from `onesum init` must be copied to their hosts, so they are unbound. That would let a copy of the fresh directory
over a used one pass, hence the marker file.

## Cost

`cargo bench --profile dev -p onesum-launcher --bench store`: 4,000 bytes on ext4 on a virtual disk, AMD EPYC at a load
average of about 20 on 32 cores. Three runs, with the methods interleaved.

| Store | Median latency | CPU |
|---|---|---|
| One synced write in place | 0.58 to 0.61 ms | 0.23 to 0.24 ms |
| An atomic replacement | 1.7 to 2.3 ms | 0.73 to 1.31 ms |
| Bound, with the erasure | 2.0 to 2.7 ms | 0.90 to 1.49 ms |

Erasing after the reply would save at most 0.35 ms, and a power loss could then leave a valid backup of a superseded state.

## File systems that cannot bind

A review restored 12 backups in place on ext4 with 128-byte inodes, which has no birth times, and 10 passed for the current state.
A musl build had none on any file system, because Rust's standard library calls `statx` only with glibc. And on unionfs-fuse, one
remount renumbered the inodes and emptied all four replicas.

| Option | Result |
|---|---|
| Call `statx` directly | Chosen. It gives musl the values that glibc builds recorded, so the format stays. |
| Add the inode's generation (`FS_IOC_GETVERSION`) | Needs a second format and an unsafe call, for a deprecated ext4 layout. It does nothing for FUSE or NFS. |
| Test whether inode numbers persist | Needs a remount. |
| Refuse known bad types | FUSE is one type with both behaviours, and the next file system would pass unnoticed. |
| Accept known good types that report a birth time | Chosen, at every start, with one key to skip it. |

## The host id

An empty replica needs only two peers on the host of its last voter, since the lock on the platform secret shows that the voter has
ended. The id was the secret's inode number and change time. overlayfs shows both unchanged in every mount of an image, and gives
each mount its own lock. The id now names the lock: it adds the device id, which differs between live mounts, and the boot id, since
two machines can have equal device ids. A replica that loses its disk across a reboot therefore waits for all three peers.

## What passes

Snapshots below the file system; an unbound copy restored into a directory without the marker; a directory that is renamed away
and back; and an in-place restore of a version that got the current one's inode number within the same tick of the kernel's clock.
