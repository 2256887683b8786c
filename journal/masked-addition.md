# Adding uploads to the running sum

## Problem

`add_masked` was 7% of the server's CPU. A group commit adds about 26 bodies from DRAM to each 256 KiB chunk of
the sum. The kernel had been judged to be at its limit, because an XOR of the same two buffers was hardly faster.
That was the wrong roofline: one sequential read does not saturate a core's path to memory.

## Options

Medians of nine runs, for 24 bodies of 12.8 MB in 4 KiB pages, on a busy Zen 5.

| Bodies in one pass | Addition, ms | With software prefetching | Only reading them |
|---:|---:|---:|---:|
| 1 | 34.9 | 27.4 | 22.2 |
| 2 | 23.6 | | |
| **4** | **19.5** | 20.6 to 23.6 | 20.1 |
| 6 | 28.4 | | |
| 8 | 17.1 | 17.0 | 16.8 |
| 12 | 34.6 | | |

Prefetching helps only a single stream, and needs `unsafe`. Twelve streams lose the whole gain. The likely cause is that
chunks are aligned alike and share a set of the 12-way first-level cache. Zen 3's has eight ways, so eight
was not risked for its last 12%. The figure for six is unexplained, and may be noise.

## Choice

Four bodies a pass, in `add_masked_batch`. On an idle Zen 3, 26 bodies take 16 to 19 ms against 30 to 33 ms, and
reading one byte of each of their cache lines takes 13 to 16 ms (`cargo bench -p onesum-crypto --features baseline`).
That saves about 0.55 ms per update. Spilled chunks are still added singly: reading one puts it in cache.
