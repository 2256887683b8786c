# How aggregators find a new replica

## The problem

A replaced or added replica has a new address, and `enclave_urls` is a key of each aggregator's config.
The operator's machine does not have those configs, since they are on other hosts and may have been edited.
A replacement should take at most five commands and one for each host, and abort no round.

## Options

| Option | Commands for `a` aggregators | What goes wrong |
|---|---|---|
| Edit each config, and restart | `2a` | Each restart drains uploads for up to 60 s. On one host that is six commands. |
| The new replica takes the old address | 0 | The old replica must stop first, so a change that does not finish leaves a bare quorum. It cannot grow the roster. |
| Addresses in the cluster map | 0 | `restore` and `activate` need the replicas in order to find the right map. A drill on a copied ledger would dial the live replicas, whatever its config says. |
| **A file that each aggregator follows** | 0 on one host, `a` copies otherwise | It overrides a key of the config. |

Only the last option was built. The others were rejected by reading the procedures that they would break.
An address is no authority: the roster decides whose replies count, so a wrong file costs only availability.

The file is in a directory of its own, because a Landlock rule belongs to an inode, and an atomic replacement changes the file's.

## What else had to change

- The new replica runs beside the old one, under the name `enclave-INDEX-GENERATION`. The command dials it directly, and writes the aggregators' files only after the link.
  For a growth it writes them first, since the quorum becomes four.
- The aggregator started one watermark writer for each replica of the trust file. It now starts six, of which two wait for a growth.
- A launcher compared its secret with the trust file, which cannot change because its voting keys are in the task's id. A new replica's config names its platform key.
- `onesum permit` verified the owners against the trust file. The request's file now carries the chain, so that it works after a rotation of the owner keys.

## Moving a host

A host's address is in certificates, in four kinds of config file, in etcd's member list and in the cluster map.

| Option | What goes wrong |
|---|---|
| Regenerate each host's configs at the authority | It drops the operator's edits, which the authority cannot see. |
| Route the old URLs to the new ones, and change nothing else | The map keeps addresses that another machine may later get. |
| **One public list of all addresses, which each host applies to its own files** | It takes one command on every host, and a restart of the aggregators for a moved etcd member. |

The list is declarative, so a host that missed one move is corrected by the next. Only this option was built.
