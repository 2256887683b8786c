# One visit to each host

## Problem

A routine job may take five commands, and one for each host that it touches. With six replicas, three jobs took more, all because each permit was a visit of its own:
a restore at new addresses took 18 (limit 14), an enclave upgrade 17 (11), and a rotation of the enrolment key 10 (9).

## Options

| Option | Verdict |
|---|---|
| Permits over the nodes' TLS connections | The authority's directory has the owner keys and the TLS key, so its thief would need no administrator |
| One command that runs `ssh` for every host | It hides the visits, and needs one person with access to all replicas |
| **The host's update carries the permit** | An update can already replace the binary, the trust file and the permit file, so it gives no new power. It verifies the owners' signatures, and prints the roster |

That saved nothing by itself, since each job still needed two visits. Three more changes removed the second.

- **A retirement needs no permit.** I first wanted the first permit to cover the second link too. That link's proposal names the first link's digest, which does not exist yet, so the launcher would have had to derive permits.
  The rule in the enclave has no state. It drops only keys other than the newest, and never the replica's own binary. Owners alone can thus lock out devices early, which a policy already lets them do. It saves four commands.
- **The launcher activates a staged binary on request.** Installing the binary with the permit fails: until a quorum has permitted it, devices refuse that replica's round keys. A timer would restart all replicas on a broken binary.
  The command restarts one replica at a time, and only while all vote. A replica that does not answer gets the binary as a file, so a rollback needs no launcher. It saves four commands.
- **A restored replica that has not reached its host counts as empty.** `recover` then signs before those replicas start, and their first update has the permit. It saves six commands.

`tests/system/test_rotations.py` and `test_host_changes.py` count the commands of each job.
