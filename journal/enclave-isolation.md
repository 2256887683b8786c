# Isolating the enclave

## Problem

Without enclave hardware, the trusted component is a process. It must stay under 64 MB by the kernel's
enforcement, without root. It must be small enough to audit, and shaped so that hardware can replace the stand-in.

Figures are from 32 AMD EPYC cores shared with other work, at load averages of 50 to 150, so times are
pessimistic. The command is `cargo bench -p onesum-launcher -- 28000 500000`.

## No network or file code in the trusted binary

| Option | Assessment |
|---|---|
| The enclave serves TLS itself | Puts TLS, X.509, HTTP and threads beside the ratchet, and their buffers under the cap. The sandbox must allow sockets. It protects nothing: every rule already holds against a hostile caller. |
| Frames on standard input and output; the enclave writes its own state file | The sandbox must allow `openat`, which seccomp cannot restrict by path, so confinement would depend on Landlock being present. |
| Frames, and the launcher stores the sealed state too | Chosen. |

SGX and Nitro enclaves have no network or disk of their own either, so this is the split that a port needs.
The enclave still decides when a vote may leave: it waits for the store's acknowledgement. A host that lies about
it has caused a rollback, which the quorum tolerates.

Denied system calls fail with `EPERM` rather than kill. The C library's optional calls differ between versions,
and one unlisted call would otherwise kill all four replicas at the same request.

## The cap

A cgroup needs root or delegation. `RLIMIT_RSS` is not enforced by Linux. `RLIMIT_AS` needs no privilege and bounds
resident and swapped memory together. Its usual drawback, address space reserved by threads and allocator arenas,
does not arise with one thread: the address space was at most 1.5 MB above the resident peak.

`mlockall` with the usual 8 MB `RLIMIT_MEMLOCK` would succeed and then make allocations fail at 8 MB, in the middle
of a large round. [secrets-and-swap.md](secrets-and-swap.md) solves that, and replaces the B-trees below.

Only the set of seen device ids grows. By calculation, two hash tables of 500,000 ids take 36 MB, and 9 MB more
while one resizes. B-trees have no such step. Measured with ascending ids, their worst case:

| Two rounds of | Peak resident | Peak address space |
|---|---|---|
| 28,000 | 5.7 to 6.9 MB | 7.2 MB |
| 500,000 | 41.7 MB | 42.6 MB |

## Time per entry

Four runs took 132, 141, 142 and 158 microseconds of enclave CPU per entry, the last under the profiler. The
time does not grow with the round's size. In the profile, 78% is curve25519-dalek's serial field arithmetic and
Montgomery ladder. That is the X25519 exchange, point decompression, and the `hpke` crate deriving the round's
public key again for each entry. Expanding and adding the mask key is 2%, and hashing 3%.

So the headroom is in a faster X25519 and a hand-assembled HPKE key schedule. Neither was tried: both replace a
vetted crate at the point that guards every update, to save part of 0.6 ms per update across the four replicas.

A request holds at most 256 entries, one signature batch, so a replay delays another request by about 35 ms for
each round being fed. That made a priority queue in the launcher unnecessary.
