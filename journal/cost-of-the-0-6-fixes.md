# What the fixes of 0.6.0 cost a round

**Question.** Several fixes touch the path of an upload: a fence in each append, a check of the ledger's mark before watermarks, a check of the checkpoints every 5 s, and an exact memory estimate in the enclave. Each bug's file has its own cost. This is their sum.

**Method.** Release builds of cfa5e4ac and df0d279c alternated three times on an otherwise idle 32-core AMD EPYC. Each run was one round of `onesum simulate` on the local backend with TLS:
1,500 phones, 2,000,000 values, 40 s, and 20% dropouts. A few small fixes followed df0d279c.

| Pair | Server CPU per update, ms: before; after | Last byte to receipt, p99, s | Deadline to result, ms |
|---|---|---|---|
| 1 | 57.7; 52.8 | 1.20; 1.18 | 289; 295 |
| 2 | 51.3; 52.4 | 1.20; 1.20 | 269; 322 |
| 3 | 61.5; 60.2 | 1.22; 1.24 | 333; 363 |

All six sums were exact. The CPU and the receipts differ by less than equal runs do. The result was 6 to 53 ms later in each pair.
Full-size rounds, etcd and many tasks were not measured.

**The later results are within the noise.** The time includes the wait for the nodes' next polls of the round, which are 100 ms apart, so it depends on where the deadline falls between two polls.
The fixes added no step from the close to the outcome. Builds of cfa5e4ac and 0f3c66ad alternated three times on a busy host, with ten rounds of ten phones each, which close and take both decisions.
From the deadline to the result, the means were 143.8 and 144.5 ms, with standard deviations of 46 and 39 ms. These rounds abort, so they do not show a cost in adding or unmasking a large sum.

## The commitments and the checksum

Release builds of 476ec9ef and 324ec38e alternated three times on an otherwise idle host with 32 AMD EPYC vCPUs and AVX2. Each run was one round of `scenarios/full-size.toml` at its full rate, shortened to 10,000 phones and 45 s. Every sum was exact, and at least 99.98% of the phones were on time.

| Pair | Server CPU per update, ms: before; after | Last byte to receipt, p99, s | Deadline to result, ms |
|---|---|---|---|
| 1 | 102.5; 57.9 | 1.32; 1.30 | 615; 610 |
| 2 | 55.4; 55.9 | 1.27; 1.29 | 659; 625 |
| 3 | 55.0; 58.5 | 1.31; 1.30 | 625; 742 |

The first run waited 33 s for its host's CPUs. The other two pairs put the cost at 1 to 6% of the CPU, which three runs cannot tell from noise.
