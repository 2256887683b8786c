# `onesum verify` accepted a `sum.npy` that NumPy cannot load

**Found by.** A model-run test of 327 altered bundles, which noted it as a lead.

**Symptom.** With an extra key, `'shape': [7]`, `(3+4,)` or `'<i08'` in the header, `onesum verify` said "verified", and the independent verifier refused the bundle. No such header changed a value.

**Cause.** `npyz` parses more than NumPy does, and the bundle's reader checked only the parsed type and shape.

**Fix.** A sum's header must consist of the three specified items, in any order, spacing and quotes. Comparing it with the bytes that onesum writes would have been shorter, but would refuse a sum that
NumPy has saved again. An update's header stays lenient.

**Test.** `test_sum_header_outside_the_specification` runs both verifiers. Its four cases failed without the fix.
