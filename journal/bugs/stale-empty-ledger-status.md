# `recover --backup` was refused for the ledger that it had just restored

An aggregator still reported an unformatted ledger, so the command asked for a restore. A wait of up to 30 s had hidden that.

## Cause

The status repeated the verdict of the aggregator's last read, which could precede the restore.

## Fix

A status waits up to 1 s for a read that began after the request, and reports `has_ledger_mismatch` only from such a read. The wait in the command is gone.

## Tests

`tests/system/test_ledger_health.py`.
