# Starting in 512 MiB

## Problem

An aggregator reserved the worst case of its task: 65,535 members in nine unfinished rounds and in every cache, four million revocations, and eight
old downloads. The default task therefore refused to start under 1,196 MiB, although a small load uses a fraction of that.

## Options

| Option | Verdict |
|---|---|
| Refuse uploads by the resident size | A close needs memory that no earlier measurement shows, and the simulation could not run it. Not built. |
| One pool, from which staging and the lists lend each other memory | An admitted body and a member cannot be given up, so each would still need its worst case. Not built. |
| **Reserve for the load that the budget holds, and refuse a greater one** | Chosen |

One function gives the memory of a load: members per round, revocations and old files. At start-up it sizes the reserved share, between twice `min_member_count`
and the task's worst case. Before and after each body it tests the open round's members, the complete uploads and the present revocations. So the shares are still
fixed, and only the pages in use follow the load. The first version also counted incomplete uploads, to refuse no body after its last byte. Stalled devices then held
the members' memory, and nothing evicted them while staging had free slots.

The model's size alone still took over 512 MiB. The finalizer now reads four whole checkpoints at once instead of eight, which is all that it has before it
adds by ranges. The least share for traffic fell from 64 to 32 MiB.

## Results

The default task with one aggregator and a budget of 512 MiB holds rounds of 3,808 members. In one run its `RLIMIT_DATA` was 512 MiB, which also counts untouched
mappings. No cgroup limit was tried. Two rounds of 1,300 full-size phones overloaded it, on a host with a load average of 300:

| Measure | Value |
|---|---|
| Resident memory: idle; peak | 33; 185 MiB |
| Peak of what the limit counts | 370 MiB |
| Peak anonymous memory of all processes, with the replicas | 186 MiB |
| Members; sums | 1,287 and 1,293; exact |
| `overloaded` replies | 13,701 |
| Phones that were late, or gave up after only `overloaded` | 16, 4 |

The reservation is over twice the peak, since it assumes that a slow store, a finalization and slow downloads coincide.
