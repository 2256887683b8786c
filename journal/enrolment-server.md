# The enrolment server

## Problem

An app had to write a service around `onesum enroll`, and keep the enrolment key online. Each call also gave a key a new random id.
In a trial, one key that was enrolled 1,000 times filled a round by itself, and a revoked device could return under a new id.

## One id for each key

| Option | Result |
|---|---|
| Random ids, with a register that all issuers share | Needs consensus between the servers, and `onesum enroll` works offline |
| The hash of the key | The first choice, and wrong. Selection depends on the id, and a round's seed is public eight rounds ahead. An attacker could search for keys that one round selects, which voids a low selection rate as a defence |
| **A keyed hash of the key** | No shared state. The secret derives from the first enrolment key, so a migrated deployment needs no new file, and a rotation stores it before it replaces that key |

The register remains for two jobs. It lets a known key renew without a new attestation, and it refuses one attestation for a second key.
A key from an earlier release has a random id that nothing recorded. Keeping the id of a presented credential was rejected, since the thief of any
issuer's key could then turn a chosen id into a lasting one.

## What expiry means

A key that only stops *issuing* at a date protects nothing, since a thief signs with any date. So the credentials expire with the key, and devices renew them.

| Where the delegation is | Result |
|---|---|
| In the credential, signed by the enrolment key | 104 more bytes in each entry of 240, and a second entry format in every member list |
| In the policy | One command, without the hosts' permits. But only the latest policy is kept, and an audit needs the keys of each round. A lagging replica would also refuse valid entries, since a batch names no policy |
| **In the roster** | 40 bytes for each key in each link. Audits, replicas and devices already follow the roster by round. A renewal needs the permits of a roster change, once a year |

Aggregators enforce the date. The replicas have no clock, and giving them the host's would let replicas disagree about an entry, which the batch
protocol treats as a fault. They refuse a key once a renewal has removed it. Having devices refuse a roster with an expired key would bind a hostile
aggregator too, but a forgotten renewal or a wrong clock would then stop devices that the server never enrolled. It was not built.

A credential does not name its issuer, and a batch of signatures was verified together only if the roster had one key. With a delegated key in every new
roster, that would have ended. The batch now uses the issuer of its first entry.

## The default admits nobody

`onesum up` starts the server, so a server without a hook must not be open. It admits only the backend's token. The hook must answer
`{"accepted": true}`, because a mistyped URL often answers 200.

## Speed

`cargo bench -p onesum --bench enrolment`, on a development build. The server and the generator shared 8 cores of a Zen 5 machine that had a load average of 25 to 40.
There were 512 open TLS connections, and the server was killed halfway. This is one run.

| Keys | Enrolments a second | Renewals a second | The server's peak memory |
|--:|--:|--:|--:|
| 200,000, on all cores | 31,540 | 32,487 | 66 MB |
| 3,000,000 | 23,372 | 32,488 | 114 MB |

Every key renewed without a token and kept its id, so the kill lost no registered key. The target is 5,000 a second, so nothing was tuned.
A TLS handshake for each phone and a real attestation endpoint were not measured.
