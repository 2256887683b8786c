# Clipping turned a very large update into zeros

**Found by.** A model-run test of the arithmetic.

**Symptom.** With `norm_bound` 99 and 10,000 values of 2^31 - 1, every device got a receipt, and the sum was zero.

**Cause.** The scale had 32 fractional bits, but a norm has up to 44. The scale was then 0 or 1 in its last bit. Values of 2^29 already lost a
quarter.

**Fix.** The scale has 63 fractional bits, and the product is taken in two halves. Refusing such bounds was rejected, since stored tasks have them.
Clipping is local to a device, so nothing else has to agree. The test vectors are unchanged.

**Test.** `clipping_gives_the_same_mean_however_large_the_update` kept 7,427 of 9,801 values before the fix.

**Cost.** One more multiplication for each value in each of the 11 passes; not timed.
