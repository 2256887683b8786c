# Python misread a big-endian bfloat16 array

**Found by.** A model-run test of the clients.

**Symptom.** The mean of [0.5, 1, -2, 3] was [0, 0, 0, 3], in an audited round.

**Cause.** The binding viewed the array as native `int16`, which dropped its byte order.

**Fix.** The view keeps the byte order, so the conversion that all other types use applies.

**Test.** `test_the_byte_order_changes_nothing` failed before the fix.

**Cost.** None.
