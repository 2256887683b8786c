# A copy of the output of `init` reused round numbers

**Found** by a model's reading of the documents, which stated it as a limit. `copy_of_the_output_of_init_halts` reproduced it: the copy became ready at round 1.
A deployment that lost all its disks did the same.

**Cause.** An empty replica cannot tell a new task from a lost disk, and took both for the first.

**Fix.** `init`, and `migrate` from 0.1.0, write `platform.permit` beside each platform secret. A replica generates the ratchet of epoch 0 only with it, and its launcher erases it once the ratchet is stored.

| Shape | The permit is valid |
|---|---|
| One host | In the inode that was written, so in no copy |
| Separate hosts | In any copy, for seven days, on a host that does not remember its use |

The directories of separate hosts must be copied once, and no file can tell the first copy from the second. An activation command on each host would be repeated by whatever repeats the copy.
One at the authority would change every installation, and the authority's directory is restored from backups too. So a second copy within seven days, onto rebooted or new hosts, [remains](memory-image-publishes-twice.md).

Keeping the permit in `data/` would have left it out of backups, but a disk that is mounted there would hide it.

**Tests.** The one above, `deployment_that_lost_its_replicas_and_its_ledger_halts`, and for separate hosts `two_starts_from_one_installation_share_no_round_key`.
`deployment_that_lost_its_replicas_and_its_ledger_halts` fails without the fix.

**Cost.** A one-host directory must be created where it runs, or renamed there. A copy, or hosts that start after seven days, need `onesum recover`, and begin at round 1,000,001.
The launcher must be able to write the platform secret's directory.
