# Kotlin wrote to a read-only buffer

**Found** by a model-run test of the clients. `copyTensor` overwrote a read-only view, and crashed the JVM on a read-only mapping.

## Cause

UniFFI has one converter for inputs and outputs, and it does not check `isReadOnly`.

## Fix

Each `output` argument passes through `requireWritable`: see [the freed buffer](kotlin-freed-buffer.md).

## Tests

`assertInvalidOutputsRefused`, for all three methods, in `killed_phones_join_a_published_round`.

## Cost

None.
