# A repeated update of addresses restarted no aggregator

After an interrupted `apply-update`, an aggregator kept dialling the old etcd address.

## Cause

The restart depended on which files that call had changed, and the interrupted call had changed them all.

## Fix

The update's contents alone decide. A list of addresses now restarts the aggregators also if only a store has moved, which costs one drain.

## Tests

`tests/system/test_host_changes.py`.
