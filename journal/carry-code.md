# Format 3's layout: a bound for each run, the degree, and the carry code

## Problem

Traffic is nearly all of the service's cost. At 40,000 clients, format 2 sends 17.5 MB for 8 MB of int32 values, because each slot has room for
every member to put its whole norm into one value. The targets were 14.0 MB for int32 and 6.5 MB for clipped floats, with no device able to abort a round.

## Method

`cargo bench -p onesum-crypto --features format3 --bench format3`, at a1a0ac3b, with the arguments `floats`, `16384`, `uncoded` and `dimension=N`. All layouts
alternated three times on one virtual Zen 5 core with AVX-512 IFMA, at a load average of 130 to 240. Times are the lowest and highest median of five calls,
in ms for one upload. The load makes differences under about 30% meaningless. Each run also checks the exact sum of 40,000 copies of its upload.

The replicas' time is for three signers, two of which verify in batches of 32, and four that add their seeds.

## The steps

Each row has 2,000,000 values, 40,000 clients and four seeds.

| Layout | Upload bytes | Of which proof | Device | Aggregator | Four replicas | Release, kB |
|---|--:|--:|--:|--:|--:|--:|
| int32: a bound for each run | 17,256,672 | 109,984 | 192-224 | 5.6-5.8 | 9.1-11.1 | 220 |
| int32: also degree 32,768 | 15,151,072 | 93,344 | 202-261 | 5.9-6.5 | 15.5-20.7 | 417 |
| int32: also the carry code | 13,885,690 | 110,712 | 229-252 | 5.5-6.5 | 14.4-19.6 | 1,084 |
| int32: the code at degree 16,384 | 15,299,492 | 140,564 | 206-266 | 4.3-5.3 | 15.6-17.5 | 323 |
| Floats: a bound for each run | 7,712,864 | 95,136 | 96-122 | 2.9-3.9 | 8.5-11.5 | 208 |
| Floats: also degree 32,768 | 7,313,600 | 85,632 | 99-159 | 3.2-4.8 | 13.1-20.4 | 404 |
| Floats: also the carry code | 6,079,172 | 104,664 | 136-161 | 3.5-4.6 | 15.2-24.2 | 687 |
| Floats: the code at degree 16,384 | 6,447,520 | 128,336 | 117-158 | 2.5-3.6 | 10.0-16.4 | 488 |

- **A bound for each run** is what the public proof needs anyway. Each group of words has the product of a row's and a column's weight, so six or seven runs share a row.
- **Degree 32,768** saves 12% of an int32 upload by itself, and 5% for floats. The seed check takes about three times as long. A replica's private weights for a round grow from 1.2 to 5.2 MB.
- **The carry code** saves another 8% and 17%. At degree 16,384 it saves 11% and 16%. It costs each replica the pads, and each verifier eight transforms.

The default is the smallest upload. Both degrees remain options, because the choice needs the whole service: at degree 16,384, floats still meet their target,
and a replica needs less time and memory. int32 meets its target only with all three steps.

## Small tasks

A proof ends with one row of scalars. With rows of 2,048, that is 65.6 kB for any task, so the row length is part of the layout.

| Layout | Upload bytes | Of which proof | Device | Aggregator | Four replicas | Release, kB |
|---|--:|--:|--:|--:|--:|--:|
| 1,000 int32 | 19,648 | 7,040 | 6-10 | 0.04-0.05 | 5.9-9.1 | 393 |
| 4,000 int32 | 44,704 | 9,056 | 16-19 | 0.07-0.10 | 7.8-11.5 | 394 |
| 4,000 int32 at degree 16,384 | 45,456 | 8,720 | 6-9 | 0.07-0.13 | 4.2-7.3 | 201 |
| 200,000 int32 | 1,420,818 | 28,520 | 46-64 | 1.37-2.21 | 12.6-19.5 | 471 |

At 1,000 and 4,000 values, the larger degree saves at most 2%, and the seed check is most of the replicas' time. Such tasks should use degree 16,384.

The smallest upload would often take shorter rows than a verifier likes, since each row is one more point to decode and multiply. So the rule takes the longest rows within 1% of the
smallest size. That costs 96 bytes at 1,000 values and 4 kB at 200,000.

## Other choices

| Choice | Reason |
|---|---|
| Tiles by stripe, not by block | A validator holds one stripe of the projection matrix, about 30 kB by its buffers' sizes, instead of a polynomial for each prime, 4.7 MB |
| The load generator regenerates a body in parts | By stripe, every part needs every block's mask. An int32 body takes 25-27 ms in one part, and 44-52 ms in four parts of 3.4 MB |
| The check words are proved against the commitments, not through the link | The link then needs only the projection's 256 rows, and the noise needs no check words |
| Each run's syndrome is padded to whole bytes | The validator can check one run at a time. It costs 68 bytes for floats |
| With short rows, each group of words starts a new row | Otherwise one row would need two norm weights, which do not factor by row and column. It costs 32 bytes for each run |
| A result is Rice-coded by committed row | A device can fetch one row. The index and the parameters add 11 kB to the largest result |

Not built: narrower slots without a code, sized for 1,000 hostile members. By its size formula that gives 13.6 and 5.9 MB, but 1,001 colluders could abort a round.

## A wrong guess

The test of the most carries took their number from the layout's syndrome length. With that length halved, it built a milder sum and still passed. It now derives the number from the norm bound.
