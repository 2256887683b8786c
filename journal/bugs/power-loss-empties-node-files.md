# A power loss during a command emptied node files

**Found by.** A model-run test of storage faults.

**How it showed.** On XFS, a power loss before a command's last `syncfs` left `nodes.toml`, or all 19 TLS files, empty.

**Cause.** `files::write_file` renamed a file before it was synced. The nodes' own syncs made the rename durable.

**Fix.** Every temporary file is synced before it gets its name. A new staged key's directory is synced too, before the key enters a policy.

**Cost.** One `fsync` for each file that a command writes.

**Test.** `test_a_killed_command_can_be_repeated` traces each command, and requires a sync before every rename.
