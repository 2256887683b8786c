# `result` could delete the old bundle or the working directory

**Found** by a model-run test of the clients, which injected SIGKILL and ENOSPC at each rename, and ran `--output .`.

## Cause

The old directory was renamed into a temporary one, which is deleted on any return, before the new one was renamed into place. For `.`, the shell stayed in the deleted directory.

## Fix

One `RENAME_EXCHANGE` swaps the directories. The working directory is refused before any download.

## Tests

`reproductions/clients/bundle-replacement.py`.
It fails without either part of the fix.

## Cost

`--output .` no longer works. A file system without an atomic exchange, such as NFS, still takes two renames: an error puts the old bundle back, and a kill between them leaves both bundles in a temporary directory beside the output. No test covers that path.
