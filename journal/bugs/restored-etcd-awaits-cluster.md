# etcd did not start from backups that followed `replace-host`

`recover --backup` then failed with a timeout of etcd.

## Cause

`replace-host` wrote `initial-cluster-state: existing`, which stayed in the config and so in its backups. Such members wait for a cluster that nobody creates.

## Fix

The config always says `new`, and a file in `data/`, which no backup has, makes the first start a join. Asking the peers was no option: a member that has lost its disk would then rejoin under its old id.

## Tests

`tests/system/test_host_changes.py`.
