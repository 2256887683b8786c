# Keeping secrets out of swap

## Problem

The enclave locked its memory only if `RLIMIT_MEMLOCK` covered its 64 MB cap. Under the default 8 MiB it locked nothing.
A search of a process with four running launchers found seven copies of one replica's root secret, and four of its platform key.

## The enclave

| Option | Assessment |
|---|---|
| Refuse to start with swap | The demo would fail on an ordinary laptop. |
| Allocate secrets in locked pages | Misses the copies in the stack, the input buffer and libraries' allocations. |
| A second allocator for public data | Needs `unsafe` in the enclave. |
| Lock everything, and unlock the device ids | Chosen. A new secret is covered without any change. |

A mapping counts against the limit until it is unlocked, so the ids moved from a B-tree to a hash table in 68 KiB segments.
As an unprivileged user, with `max_clients` of 500,000 and 14,437 members, a replica had 3.5 to 4.5 MiB locked, sampled five times a second.

The table takes 21 bytes for each possible member, where the B-tree took 33 for each actual one. So a full round needs less memory, and
a sparse one more: 14 MB resident in that run. Anything else that comes to need megabytes must be unlocked too, or fit the rest of the limit.

## The launcher

Its threads and buffers do not fit the limit. Zeroizing on drop had not been enough, because every move leaves a copy. It now reads the secret
for each use, on 256 KiB of stack that it locks and then erases, and writes the root secret to the pipe without a buffer. The same search finds no copy.
