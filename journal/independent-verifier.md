# An independent verifier

## Problem

The test vectors are generated by the code that they test, so they cannot show that spec/protocol.md and
docs/cryptography.md are enough for a second implementation. `verifier/` was written from the documents and the
vectors by an author who had not read the Rust source or the Python scripts.

## What the documents got wrong

Nothing about bytes. The first run accepted a live round with a hashed commitment, and the first run of the tests
matched every vector: masks, HPKE, ZIP-215 edge cases and the first failing check of each invalid case.

The gaps were around the wire format. The vectors do not cover files, so the truth for those came from running
`onesum verify` on altered bundles.

| Gap | Settled by | Now says |
|---|---|---|
| `members.bin` was present "for a full audit", yet a missing file is a failure | Binary | Always present |
| A `sum.npy` beside an aborted outcome | Binary | A failure |
| `previous-outcome.bin` in round 1, and other files | Binary | Ignored |
| The versions, byte order, `fortran_order` and trailing bytes of `sum.npy` | Binary | Listed |
| The encoding of `bundle.json`, and its unknown or repeated keys | Binary | UTF-8; each key once, and no other |
| The format of the `--receipt` file | Binary | The binary receipt document |
| Defaults, uppercase digits, a byte-order mark and `tls_authority` in the trust file | Binary | No defaults; accepted; ignored; not interpreted offline |
| "Every key in the file" could mean a TOML key, or a measurement | Binary | Every `PublicKey` |
| Whether an omitted receipt fails an aborted round | Vectors | It does |
| Which checks `storage_lost` skips | docs/client.md; no vector covers it | `receipted_entry` |
| What "certified" means for the previous outcome, and when a proof is decoded | Vectors, in part | `decode` and `certificate`, reported as `chain`; before `inclusion_proof` |
| Most `steps` of crypto.json, `context` and `is_hashed` were undefined | Vectors | Defined |

The comparison also found four inputs that this verifier accepted and the binary refused: a repeated key and UTF-16
in `bundle.json`, and a float dimension and a non-boolean `fortran_order` in `sum.npy`. Python's `json` and `==` are
lenient. The verifier now refuses them, and each is a test.

## Version 2

The update was again written before its author opened the Rust source. Its first run matched every vector: 164 layouts,
twelve uploads with their replies, and each case's first failing check. One statement was wrong: `bundle.json` has the
round's version, not always 1. The documents now also define the largest `noise_size`, the sign of the shares in the
link, and two fields of layouts.json. The Rust parser accepted `owner_keys = []` in a version 1 trust file, against the
documents; it now refuses it.

## Version 3

This part is weaker evidence: its author had worked on the Rust code. The checks of a result, and those of an upload in the tests, follow
spec/upload-format-3.md, which writing them made more explicit about the claim. The message checks were matched to spec/protocol.md
before they first ran, and then gave the first failing check of every case of a chain, an entry, a result and a proof of fraud.
Someone who has not read the Rust code should still implement both pages.

The tests no longer prepare uploads, which would need X-Wing and a prover in Python. They check the vectors' uploads instead.

## Speed

The standard library has no BLAKE3, AES or elliptic curve. A dependency would be faster, but common Ed25519 libraries
do not follow ZIP-215, and an auditor should be able to read all of the code. Three choices keep it usable; no
alternative was timed.

- Signatures are verified in batches of 256 entries, with the bucket method that the commitment needs anyway. A
  failed batch is repeated one by one, to name the entry.
- AES works on byte planes of thousands of blocks, so that `bytes.translate` and large integers do the inner loops.
- The linear hash uses one large multiplication per block, as docs/cryptography.md suggests.

One run of each part, in CPU time on CPython 3.11, on a 32-core AMD EPYC at a load average over 100:

| Part | Input | Seconds |
|---|---|---:|
| Member list | The 1,000 members of the test vectors | 2.7 |
| Sum encoding and decoding | 2,000,000 random 41-bit values | 2.4 |
| BLAKE3 of that sum document | 10.25 MB | 12.9 |
| Commitment | The same values | 28.7 |

That extrapolates to about 150 s for 40,000 members and 2,000,000 values. No bundle of that size was audited.

The masks of the 300,001-value vector took 76 s, so the suite omits them; they matched in that one run.
