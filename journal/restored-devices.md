# Restored device files

## Problem

The rule that an update joins one round rests on the history in the device file. The live file refused an update in round 2,
and a copy from before round 1 got a receipt for it. The only defence was a sentence in the manual.

The options were compared on paper. `tests/client/restore.rs` runs the chosen ones; five of its tests failed before.

## Detection

| Option | Verdict |
|---|---|
| A keystore key that is not backed up | Differs per platform, and Linux has none. |
| The enclave's bound file, with a binary header | The device file is documented as JSON. Only `FileIdentity` is shared. |
| **The file's inode and birth time, as a JSON field** | Chosen. It misses the reproduction above: an enrolled file reaches its device as an unused copy, which must work. |
| **An unused file names its origin** | Chosen. If that directory is visible and the file there has been replaced, the original was used. |
| A marker file beside the device file | Breaks programs that list a directory of devices. |
| A marker under the home directory | Hidden global state, and services often have no home. |
| **An attempt count in an extended attribute of the directory** | Chosen. It catches a configuration tool that deploys the pristine file again, version 1 backups, and reused inode numbers on Android. |
| Asking the service for the device's rounds | The service is the adversary, certified lists expire, and an entry does not identify its update. |

A hard link keeps a valid binding with an old history. Erasing it would destroy someone's backup of a key, and leaves a window
at a crash, so a file with two links is not written.

## Taking part again

Values do not show when they were computed, so some statement by the caller is unavoidable.

| Option | Verdict |
|---|---|
| Enrol again | Needs an operator, and the new identity would accept the old update. |
| Refuse only the first update | An app with two stored updates leaks the second. |
| An acknowledgement | One call readmits every stored update. |
| A training time | A new phone whose clock reads 1970 would admit every old update once the clock is set. |
| **A random token, taken before training and stored with the update** | Chosen. A restored update brings its old token, and no clock is involved. |

The easy misuse is to catch the error, take a new token and retry. So a refused update's hash is stored, and refused for good.
The command line does not run the training, and has only the update file's modification time to go by.

## Waiting for a round

A device that waited for a named round slept up to 60 s, and noticed an early close after 59.7 s in virtual time. A long poll on
the outcome would hold one connection per waiting phone, and returns only when the round is finalized. Polling every 3 s costs
13,000 requests a second for a cohort of 40,000, but a million for a fleet of 3 million. The next round's selection seed is not
announced, so a phone cannot know that it is in the next cohort. Phones that wait for selection therefore divide the interval by
the selection rate. That also exposed that all of them asked within the same 250 ms after each deadline; it is now 18 s.
