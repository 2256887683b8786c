# Each feature through each interface

Only preparing and verifying had been timed outside Rust, at two sizes. A cost that one interface adds, or that appears at one size, could go unseen.

## Method

```sh
cargo build --release -p onesum -p onesum-python --bins --example time_features
scripts/build-mobile && pip install ./bindings/python
python bindings/python/benches/time_interfaces.py --dimensions 1000 100000 --threads 16
python bindings/python/benches/time_interfaces.py --dimensions 20000000 --repeats 3 --threads 7
```

The interfaces take turns against one local cluster without TLS, each sample with a new device. The input is one `float32` tensor of fresh draws
from Student's t-distribution, which is also the model. A result has about 1,000 members, and is checked without a receipt. At 20,000,000 values the
schema chooses 28 bits, and the last three rows are from a second cluster.

The host was Zen 5 with a load average of 35 to 110 on 32 vCPUs, and a busy disk. **Elapsed times are therefore rough, and CPU times vary by half.**
A first run of one comparison below loaded the same library on both sides, and its medians still differed by 13%.

## Before the changes

Commit 7e53b65. A cell has the client's median **elapsed / CPU milliseconds** of nine samples, or three at the largest size. It is empty if the interface lacks the feature.

| Values | Feature | curl | Command line | Rust | Python | Kotlin |
|---:|---|---:|---:|---:|---:|---:|
| 1,024 | check-in | 17.3 / 12.3 | 10.7 / 8.4 | 1.1 / 0.8 | 1.3 / 1.0 | 7.7 / 3.9 |
| 1,024 | publish | | 81.0 / 7.9 | 76.2 / 0.7 | 72.1 / 1.1 | |
| 1,024 | download | 17.0 / 11.2 | 26.2 / 9.5 | 0.7 / 0.5 | 1.6 / 0.6 | 13.4 / 3.4 |
| 1,024 | encode | | | 0.1 / 0.0 | 0.2 / 0.2 | 0.6 / 0.7 |
| 1,024 | encode-noise | | | 0.1 / 0.1 | 0.2 / 0.2 | 0.5 / 0.6 |
| 1,024 | prepare | | | 24.3 / 5.8 | 18.6 / 5.6 | 33.4 / 7.1 |
| 1,024 | submit | 56.1 / 12.9 | 129.8 / 26.1 | 93.4 / 8.2 | 96.3 / 7.6 | 94.7 / 12.1 |
| 1,024 | verify | 14.3 / 12.7 | | 5.4 / 4.9 | 5.7 / 4.9 | 14.4 / 10.9 |
| 1,024 | audit | 15.4 / 13.1 | 71.8 / 62.2 | 42.2 / 40.9 | 40.5 / 39.2 | 55.3 / 45.9 |
| 1,024 | decode | | 47.9 / 46.9 | 0.0 / 0.0 | 0.1 / 0.1 | 0.3 / 0.3 |
| 100,024 | check-in | 13.8 / 12.8 | 9.0 / 8.3 | 1.5 / 1.2 | 1.6 / 1.3 | 3.8 / 3.5 |
| 100,024 | publish | | 69.2 / 9.0 | 61.0 / 1.1 | 99.6 / 1.4 | |
| 100,024 | download | 11.7 / 10.5 | 15.0 / 11.8 | 2.4 / 2.0 | 2.4 / 1.9 | 6.7 / 4.9 |
| 100,024 | encode | | | 0.3 / 0.3 | 0.5 / 0.5 | 1.0 / 1.1 |
| 100,024 | encode-noise | | | 1.4 / 1.4 | 1.7 / 1.6 | 2.3 / 2.1 |
| 100,024 | prepare | | | 29.8 / 13.0 | 27.7 / 11.7 | 43.5 / 15.2 |
| 100,024 | submit | 210.9 / 11.6 | 170.1 / 47.9 | 259.6 / 14.8 | 306.7 / 18.4 | 126.8 / 22.9 |
| 100,024 | verify | 15.7 / 13.9 | | 14.6 / 13.6 | 13.7 / 12.5 | 24.3 / 19.4 |
| 100,024 | audit | 15.9 / 13.3 | 93.3 / 82.0 | 52.5 / 46.1 | 52.8 / 46.5 | 66.0 / 57.0 |
| 100,024 | decode | | 85.8 / 73.4 | 0.2 / 0.2 | 0.2 / 0.2 | 0.5 / 0.6 |
| 20,000,000 | check-in | 13.7 / 9.6 | 20.6 / 8.8 | 4.1 / 1.4 | 1.5 / 1.1 | 5.6 / 3.6 |
| 20,000,000 | publish | | 468.3 / 205.1 | 400.3 / 47.3 | 356.0 / 52.5 | |
| 20,000,000 | download | 94.9 / 46.8 | 506.2 / 440.6 | 386.7 / 333.7 | 349.6 / 282.9 | 544.4 / 480.0 |
| 20,000,000 | encode | | | 127.0 / 127.0 | 123.5 / 122.7 | 210.4 / 204.3 |
| 20,000,000 | encode-noise | | | 353.9 / 352.4 | 360.0 / 356.2 | 375.5 / 362.0 |
| 20,000,000 | prepare | | | 868.1 / 864.6 | 795.2 / 788.6 | 1,385.1 / 1,310.9 |
| 20,000,000 | submit | 392.7 / 87.8 | 2,189.0 / 1,301.6 | 1,076.9 / 869.3 | 1,328.8 / 1,018.5 | 1,829.4 / 1,430.1 |
| 20,000,000 | verify | 157.5 / 37.1 | | 1,327.1 / 712.9 | 1,192.7 / 669.5 | 2,246.0 / 1,182.7 |
| 20,000,000 | audit | 133.3 / 47.7 | 3,177.4 / 1,662.2 | 1,098.9 / 727.1 | 1,058.7 / 849.0 | 1,688.2 / 1,158.3 |
| 20,000,000 | decode | | 3,663.6 / 1,373.0 | 287.3 / 98.0 | 197.5 / 92.5 | 187.3 / 91.1 |

- `submit` is from an encoded update to its receipt, so it includes `prepare`. `verify` and `audit` include the download.
- curl only transfers, and takes 10 ms to start. Publishing with it needs an assignment that another program has signed, and was not timed.
- The command line's `download` also checks in and syncs the file. Its `submit` also hashes the model and encodes, its `audit` writes a bundle, and its `decode` audits one.
- Kotlin's CPU time is that of the calling thread, without the JVM's compiler and collector.

## The gaps

Old and new builds alternated. The figures are medians and ranges, in milliseconds, and each change is the only one on its operation's path.

| Change | Operation | Samples | Before | After |
|---|---|---:|---:|---:|
| Check only a model's header | Download 20,000,000 values, CPU: Rust | 11 | 258 (210-335) | 174 (146-230) |
| | Command line | 11 | 282 (251-570) | 213 (148-464) |
| | Kotlin | 11 | 632 (409-799) | 328 (275-563) |
| Write `sum.npy` in chunks | `onesum result` of 20,000,000 values, CPU | 5 | 1,660 (1,350-1,880) | 1,220 (1,060-1,300) |
| | Peak memory, MB | 5 | 599 | 440 |
| One write for witness and attempt | Prepare 1,024 values, elapsed: Rust | 31 | 26.5 (12.6-57.2) | 15.6 (6.2-51.7) |
| | Kotlin | 31 | 42.5 (23.7-65.1) | 32.0 (11.7-77.8) |

**The download was the worst gap on a phone's path:** 6 to 10 times curl's CPU. To check that a model file has the one permitted encoding, the client
encoded all of it again and compared. Kotlin did so twice, on arrival and in `openModel`. Parsing already proves that the header accounts for every
later byte, so only the header is compared now. Two earlier runs of the Rust comparison gave 288 against 214, and 249 against 163.

**`onesum result` had the largest absolute gap,** 0.9 s over the library's audit. The kernel had 64% of its profile, mostly to clear new pages. It built
`sum.npy` in memory, one value at a time. It now writes 256 KiB at a time, with 25% fewer page faults and an identical bundle. It still decodes the sum a second time.

**Preparing a small update waited for the disk.** `strace` showed two replacements of the device file, with two syncs each. `DeviceStore::record_upload`
makes them one. A device that sees a new outcome still saves that first, since it must be durable even if no upload follows.

## Suspects that were not gaps

- **The commit interval.** It counts from the start of the node's last commit, so an idle node commits at once, and it shrinks with the sum. curl had
  its receipt for 20,000,000 values after 393 ms, transfer included. Uploads that follow each other closely do wait for it.
- **The noise.** Encoding 2,000,000 values takes 6.7 ms of CPU without it and 27.9 ms with it, so it costs 21 ms against the target of 30.
  `cargo bench -p onesum-tensors` gave 9.1 and 33.9 ms of elapsed time, at a load average of 130. The sampler alone takes
  14 to 19 ms, of which ChaCha12 takes 7. Drawing its words in blocks of 512 gave 12 to 16 ms. That was not worth a second path in code that the privacy guarantee rests on.

## What remains

- Python is level with Rust, to within the noise.
- At 20,000,000 values Kotlin takes about 0.5 s more CPU to prepare or to verify. It keeps every body in a file, so that a killed app can resume. It also
  rewrites a verified download instead of renaming it. Neither was profiled.
- The command line takes 8 ms to start. A profile of a small `submit` is mostly field arithmetic of the curve, probably the generators that each process derives once.

## With the public proof

```sh
python bindings/python/benches/time_interfaces.py --dimensions 1000 2000000 --repeats 5 --threads 4
```

Three cores of an Intel Xeon with AVX-512, on a host with a load average of 100 to 290. The model now has 16 bits, `max_weight` is 1, and `check` is the routine check.
A cell has the median **elapsed / CPU milliseconds** of five samples, after the changes below.

| Values | Feature | curl | Command line | Rust | Python | Kotlin |
|---:|---|---:|---:|---:|---:|---:|
| 1,000 | check-in | 12.9 / 9.6 | 18.9 / 7.9 | 7.2 / 1.1 | 5.5 / 1.2 | 23.8 / 4.6 |
| 1,000 | publish | | 81.1 / 8.4 | 78.4 / 0.9 | 74.2 / 1.0 | |
| 1,000 | download | 11.7 / 8.7 | 22.3 / 8.8 | 0.6 / 0.3 | 0.7 / 0.4 | 18.9 / 2.5 |
| 1,000 | encode | | | 0.1 / 0.1 | 0.2 / 0.2 | 1.1 / 0.7 |
| 1,000 | encode-noise | | | 0.1 / 0.1 | 0.2 / 0.2 | 1.9 / 1.2 |
| 1,000 | prepare | | | 21.8 / 11.9 | 26.0 / 13.1 | 35.7 / 13.2 |
| 1,000 | submit | 43.0 / 10.1 | 123.6 / 31.6 | 84.8 / 16.6 | 123.2 / 17.2 | 151.7 / 24.9 |
| 1,000 | check | | 23.3 / 12.1 | 4.3 / 3.3 | 4.5 / 2.8 | 98.2 / 23.2 |
| 1,000 | verify | 13.6 / 8.9 | | 2.5 / 1.9 | 2.2 / 1.9 | 67.8 / 11.7 |
| 1,000 | audit | 12.4 / 10.2 | 94.5 / 49.5 | 38.4 / 34.7 | 36.8 / 33.7 | 115.0 / 46.1 |
| 1,000 | decode | | 52.4 / 40.9 | 0.0 / 0.0 | 0.1 / 0.1 | 0.2 / 0.3 |
| 2,000,000 | check-in | 11.2 / 8.6 | 15.3 / 9.0 | 9.0 / 1.2 | 6.6 / 1.5 | 31.0 / 4.7 |
| 2,000,000 | publish | | 88.4 / 17.2 | 82.0 / 2.3 | 70.0 / 2.4 | |
| 2,000,000 | download | 15.0 / 11.2 | 46.6 / 21.7 | 6.0 / 4.1 | 7.4 / 5.8 | 39.4 / 8.6 |
| 2,000,000 | encode | | | 86.0 / 79.5 | 79.5 / 73.4 | 91.1 / 89.9 |
| 2,000,000 | encode-noise | | | 51.7 / 49.7 | 53.9 / 49.5 | 62.5 / 56.0 |
| 2,000,000 | prepare | | | 306.5 / 288.6 | 294.5 / 274.2 | 288.9 / 267.2 |
| 2,000,000 | submit | 119.0 / 12.5 | 626.1 / 458.4 | 436.1 / 273.9 | 453.6 / 299.9 | 581.7 / 308.7 |
| 2,000,000 | check | | 60.2 / 29.6 | 32.9 / 17.6 | 32.1 / 16.5 | 113.4 / 40.2 |
| 2,000,000 | verify | 23.0 / 10.8 | | 99.5 / 51.9 | 89.7 / 60.3 | 107.6 / 63.0 |
| 2,000,000 | audit | 14.6 / 10.3 | 266.3 / 177.0 | 117.3 / 87.2 | 109.5 / 86.2 | 159.1 / 100.0 |
| 2,000,000 | decode | | 346.4 / 282.6 | 103.6 / 61.6 | 87.0 / 55.8 | 86.3 / 60.3 |

| Change | Operation, CPU milliseconds | Samples | Before | After |
|---|---|---:|---:|---:|
| Open each sampled row once | Kotlin's check of 2,000,000 values | 11 | 106 (96-131) | 40 (36-43) |
| | Of 1,000 values | 11 | 33 (30-38) | 28 (25-34) |

**The worst gap was Kotlin's routine check,** at six times Rust's CPU. A phone derives its next request from its files, and so opened every stored row again after each reply. It now opens a row on arrival, and marks a wrong one by its file name.
The remaining 20 ms do not depend on the size. In a profile, half of the process's samples were the JVM's, and the library's were mostly the certificates' signatures, which each step verifies again.

The job also encoded each change twice, to report a wrong shape early. It now checks only names and shapes then, which saves one `encode`.

Encoding without noise costs more than with it, because of the rotation. The `encode` and `decode` rows at 2,000,000 values are of a trial with a tiled transposition and two Hadamard levels a pass, which took 70 to 76 ms instead of 88 to 95, with equal bits.
An equivalent change to the rotation landed first, so the trial was dropped.

A first run showed `submit` at 1.0 s through Kotlin and the command line, and 0.45 s through Rust. The samples followed each other closely, and so met an aggregator's commit interval. The benchmark now pauses before each.

### A phone's traffic

The Kotlin job ran through a counting proxy, over HTTP without TLS, in a round of about 1,030 members. The schema had 2,000,000 values and Python's default `value_bits`.

| `max_weight` | Sent to the receipt | Received to the receipt | The check | Total; target 11 MB |
|---:|---:|---:|---:|---:|
| 1 | 6,293,240 | 4,027,044 | 93,535 | 10.41 MB |
| 100 | 7,260,039 | 4,027,044 | 88,177 | **11.38 MB** |

The default precision stops falling once an update of weight 1 would be erased, so a wide range of weights costs bits.
